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
// revocations is incomplete. The list becomes complete when the server has compared it with one that is, or when a command that runs
// beside the authority has passed on the notes there. Administrators and servers are admitted meanwhile, since the command is one.

// ErrIncomplete comes with paddock.ErrBusy, so mounts keep trying.
const ErrIncomplete = syscall.ENOKEY

// Incomplete says what an operator must do about it.
const Incomplete = `the servers were restored, or run without their notes in joined/, so they admit no mount until they know what has been revoked; ` +
	`run "paddock status" where the authority is or, if that is lost, "paddock restore --forget-revocations"`

var errIncomplete = incompleteError{}

type incompleteError struct{}

func (incompleteError) Error() string   { return Incomplete }
func (incompleteError) Unwrap() []error { return []error{paddock.ErrBusy, ErrIncomplete} }

// A Register remembers whether a server's revocations are complete.
type Register interface {
	Completeness() Completeness
	// Complete is told that they now hold all that is known in an incarnation of the filesystem.
	Complete(incarnation uint64)
}

// A RunRegister is for a block server, which starts with an incomplete list each time.
type RunRegister struct{ isComplete atomic.Bool }

// Completeness implements Register.
func (r *RunRegister) Completeness() Completeness {
	return Completeness{Known: true, Complete: r.isComplete.Load()}
}

// Complete implements Register.
func (r *RunRegister) Complete(uint64) { r.isComplete.Store(true) }

func (n *Network) completeness() Completeness {
	if n.Completion == nil {
		return Completeness{Known: true, Complete: true}
	}
	return n.Completion.Completeness()
}

// BarsMounts is false for a server that has yet to judge its disk, since that has nothing to serve to them.
func (c Completeness) BarsMounts() bool { return c.Known && !c.Complete }

// CheckComplete fails while the server must admit no mount.
func (n *Network) CheckComplete() error {
	if n.completeness().BarsMounts() {
		return errIncomplete
	}
	return nil
}

func (n *Network) serveCompleteness(server *wire.Server) {
	AskCompleteness.Handle(server, func(context.Context, *wire.Empty) (*Completeness, error) { return new(n.completeness()), nil })
	DeclareComplete.Handle(server, func(_ context.Context, declared *Completeness) (*wire.Empty, error) {
		return nil, n.complete(declared.Incarnation)
	})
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
	if err == nil && theirs.Complete {
		err = n.complete(theirs.Incarnation)
	}
	return err
}
