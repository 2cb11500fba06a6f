package credential

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/net/wire"
)

// A server needs other servers to judge its disk, and an administrator to restore it. Any of them may have been revoked since the disk
// was copied. So a server that has reason to doubt its disk admits nobody until it is *cleared*, which lasts until its process ends:
//
//   - by the authority's list, signed together with a challenge that this process drew, so that no earlier one can be shown again;
//   - by whoever runs its machine, through ForgetFile; or
//   - by the lists of two servers that vouch for their own, since one may be revoked itself.
//
// The holder of a stolen credential can bring none of these about. A server that was only cleared by others vouches for nothing until its list is complete.

// A Footing is what a server can tell of its list from its own machine, before it has asked anybody.
type Footing uint8

// The footings.
const (
	// Unread is the footing of a server that has yet to open its disk.
	Unread Footing = iota
	// Sound means that the list was complete when the server last ran, and that its note shows this to be the disk that it ran on.
	Sound
	// Doubtful is any other disk that has been used.
	Doubtful
	// Blank is an empty disk. It must admit callers, since it may be about to be formatted, and has nothing to lose until it is filled.
	Blank
	// NoRecord is for a server that takes its list from the metadata servers: a block server, or one whose blank disk is being filled.
	NoRecord
)

type clearance struct {
	challenge         string
	isGiven, isSigned atomic.Bool

	mu sync.Mutex
	// vouchers has the names of the servers whose lists have been taken up.
	vouchers map[string]bool
}

func newClearance() *clearance {
	return &clearance{challenge: rand.Text(), vouchers: map[string]bool{}}
}

// Vouches reports whether the server's list has every revocation, as far as it can tell.
func (c Completeness) Vouches() bool { return c.Complete || c.Signed || c.Footing == Sound }

// BarsAll reports whether the server refuses administrators and servers too.
func (c Completeness) BarsAll() bool {
	return !c.Cleared && (c.Footing == Doubtful || c.Footing == NoRecord)
}

// CheckCleared fails for every method but those that clear a server, while it must admit nobody.
func (n *Network) CheckCleared(method uint16) error {
	if n.clearance.isGiven.Load() || method == AskCompleteness.ID || method == giveList.ID {
		return nil
	}
	c := n.completeness()
	for began := time.Now(); !c.Cleared && c.Footing == Unread && time.Since(began) < shutPatience; c = n.completeness() {
		time.Sleep(shutPatience / 100) // so that a start goes unnoticed
	}
	switch {
	case c.BarsAll():
		return errIncomplete
	case !c.Cleared && c.Footing == Unread:
		return fmt.Errorf("the server is opening its disk: %w", paddock.ErrBusy)
	}
	return nil
}

func (n *Network) noteVoucher(addr string) {
	footing, c := n.completeness().Footing, n.clearance
	n.mu.Lock()
	name := n.dialled[addr]
	n.mu.Unlock()
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.vouchers[name] = true; len(c.vouchers) > 1 || footing == Blank || footing == NoRecord {
		c.isGiven.Store(true)
	}
}

// GiveList signs all the revocations that the network knows as the whole list, for the server that gave the challenge.
func (n *Network) GiveList(ctx context.Context, a *Authority, server *wire.Client, challenge string) (err error) {
	list := &signedList{List: n.Revocations().List}
	if list.Signature, err = a.sign(list.statement(challenge)); err == nil {
		_, err = giveList.Call(ctx, server, list)
	}
	return err
}

func (l *signedList) statement(challenge string) []byte {
	sum := sha256.New()
	for _, r := range l.List {
		sum.Write(append(r.statement(), '\n'))
	}
	return fmt.Appendf(nil, "paddock tells %q that it has revoked only %x", challenge, sum.Sum(nil))
}

func (n *Network) takeList(list *signedList) error {
	if !n.isSigned(list.statement(n.clearance.challenge), list.Signature) {
		return fmt.Errorf("the authority has not signed that list for this start of the server: %w", paddock.ErrDenied)
	}
	if err := n.Learn(list.List); err != nil {
		return err
	}
	n.clearance.isSigned.Store(true)
	n.reconsider()
	return nil
}
