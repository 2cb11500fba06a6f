package kv

import (
	"context"

	"github.com/paddockfs/paddock"
)

// A DB runs transactions. It is all that most code needs to know of the store.
type DB interface {
	// Update runs fn, and commits its changes atomically if all that it read still
	// holds. Otherwise it runs fn again. The outcome is decided in home's log.
	//
	// If fn fails or changes nothing, Update returns its result once what it read is
	// known to have held at one moment during the call. ErrUnavailable means that the
	// outcome is unknown. Update works on any server, and is fastest on home's leader.
	// There it is bound to the term in which it began, and fails if that ends:
	// with ErrNotLeader if nothing was done.
	Update(ctx context.Context, home paddock.Partition, fn func(Tx) error) error
	// View is Update for a function that only reads.
	View(ctx context.Context, home paddock.Partition, fn func(Tx) error) error
	// Partitions returns how many partitions there are.
	Partitions() int
}

// A Gate is asked before keys change, on the leader of their partition. It is how
// those who have cached a key come to hear of the change first. A change is
// committed or prepared in the term in which it passed the gate, or not at all.
type Gate interface {
	// Enter returns once the keys may change. The store calls leave when reads can
	// no longer see their old values without waiting, or the change is known to have failed.
	// It may do so a few seconds later, to keep the keys for another attempt (gate.go).
	// Origin is whatever store.WithOrigin put in the context of the Update.
	// Term is closed when the term of leadership ends, and no wait may outlast it.
	Enter(ctx context.Context, term <-chan struct{}, p paddock.Partition, keys []Key, origin uint64) (leave func(), err error)
}

type clockKey struct{}

// TrustingClocks lets the Views that are run under the returned context do without
// a round trip to the other replicas. They are then as fresh as any other only if
// the servers' clocks run at nearly the same rate, so no write may depend on them.
func TrustingClocks(ctx context.Context) context.Context {
	return context.WithValue(ctx, clockKey{}, true)
}

type glanceKey struct{}

// Glancing lets a View within one partition take effect at its last read, and not at its end. It is no less linearizable,
// and a key that is written all the time cannot spoil it. It suits a function that does nothing but read and compute.
func Glancing(ctx context.Context) context.Context { return context.WithValue(ctx, glanceKey{}, true) }

// Glances reports whether ctx came from Glancing.
func Glances(ctx context.Context) bool { return ctx.Value(glanceKey{}) != nil }

// TrustsClocks reports whether ctx came from TrustingClocks.
func TrustsClocks(ctx context.Context) bool { return ctx.Value(clockKey{}) != nil }
