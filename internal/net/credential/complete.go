package credential

import (
	"context"
	"fmt"
	"sync/atomic"
	"syscall"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/net/wire"
)

// Servers that run on copies cannot know what was revoked after the copies were made. So a server admits no mount while its list of
// revocations is incomplete. The list becomes complete when the server has judged its disk, and has either compared the list with
// one that is complete, or been given the authority's. Administrators and servers are needed before that; see clearance.go.

// ErrIncomplete comes with paddock.ErrBusy, so callers keep trying.
const ErrIncomplete = syscall.ENOKEY

// ForgetFile is made in a server's data directory by an operator who does without the authority's list.
const ForgetFile = "forget-revocations"

// Incomplete says what an operator must do about it.
const Incomplete = `the servers were restored, or run on old disks or without their notes in joined/, so they refuse callers until they know what has been revoked; ` +
	`run "paddock status" where the authority is or, if that is lost, make the file ` + ForgetFile + ` in each metadata server's data directory`

var errIncomplete = incompleteError{}

type incompleteError struct{}

func (incompleteError) Error() string   { return Incomplete }
func (incompleteError) Unwrap() []error { return []error{paddock.ErrBusy, ErrIncomplete} }

// A Register remembers whether a server's revocations are complete.
type Register interface {
	// Completeness fills in Known, Complete, Incarnation and Footing.
	Completeness() Completeness
	// Complete is told that they now hold all that is known in an incarnation of the filesystem.
	Complete(incarnation uint64)
}

// A RunRegister is for a block server, which starts with an incomplete list each time.
type RunRegister struct{ isComplete atomic.Bool }

// Completeness implements Register.
func (r *RunRegister) Completeness() Completeness {
	return Completeness{Known: true, Complete: r.isComplete.Load(), Footing: NoRecord}
}

// Complete implements Register.
func (r *RunRegister) Complete(uint64) { r.isComplete.Store(true) }

func (n *Network) completeness() Completeness {
	if n.Completion == nil {
		return Completeness{Known: true, Complete: true, Cleared: true}
	}
	c := n.Completion.Completeness()
	c.Signed = n.clearance.isSigned.Load()
	if c.Vouches() {
		n.clearance.isGiven.Store(true)
	}
	c.Cleared = n.clearance.isGiven.Load()
	return c
}

// BarsMounts is false for a server that has yet to judge its disk, and has no reason to doubt it, since that has nothing to serve to them.
func (c Completeness) BarsMounts() bool { return c.Known && !c.Complete || c.BarsAll() }

// CheckComplete fails while the server must admit no mount.
func (n *Network) CheckComplete() error {
	if n.completeness().BarsMounts() {
		return errIncomplete
	}
	return nil
}

func (n *Network) serveCompleteness(server *wire.Server) {
	AskCompleteness.Handle(server, func(context.Context, *wire.Empty) (*Completeness, error) {
		n.reconsider()
		c := n.completeness()
		c.Challenge = n.clearance.challenge
		return &c, nil
	})
	giveList.Handle(server, func(_ context.Context, list *signedList) (*wire.Empty, error) { return nil, n.takeList(list) })
}

// reconsider acts on what has happened on this machine: the operator may have done without the authority, or the disk may have been judged.
func (n *Network) reconsider() {
	if n.Forgets != nil && n.Forgets() {
		n.Log.Warn("the operator does without the authority's list, so credentials that were revoked after this disk was copied may be admitted")
		n.clearance.isSigned.Store(true)
	}
	if c := n.completeness(); c.Signed && c.Known && !c.Complete {
		n.complete(c.Incarnation) // the next call tries again
	}
}

// complete sees first that a restart will not lose what has made the list complete.
func (n *Network) complete(incarnation uint64) error {
	if err := n.saveAgain(); err != nil {
		return fmt.Errorf("the revocations could not be saved: %w", err)
	}
	if n.Completion != nil {
		n.Completion.Complete(incarnation)
	}
	return nil
}

// compareAndComplete is Compare for a server. It asks for the other's completeness first, so that the list which follows has all that that promises.
func (n *Network) compareAndComplete(ctx context.Context, server *wire.Client) error {
	if n.completeness().Complete {
		return n.Compare(ctx, server)
	}
	theirs, err := AskCompleteness.Call(ctx, server, &wire.Empty{})
	if err == nil {
		err = n.Compare(ctx, server)
	}
	if err == nil && theirs.Vouches() {
		n.noteVoucher(server.Addr())
	}
	if err == nil && theirs.Complete && n.completeness().Cleared {
		err = n.complete(theirs.Incarnation)
	}
	return err
}
