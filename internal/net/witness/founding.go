package witness

import (
	"context"
	"math/rand/v2"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/net/route"
)

// A Founding tells apart two filesystems that were formatted from one description. Their marks, replicas and arenas have the same
// numbers and nothing else in common. So a server takes no mark, entry or order from one of another founding, and neither's disks are overwritten.
//
// It spreads with the marks, and is zero on a disk that has yet to hear of one.
type Founding uint64

// NewFounding draws one.
func NewFounding() Founding { return Founding(rand.Uint64() | 1<<63) }

// Conflicts reports whether the two are known to differ.
func (f Founding) Conflicts(other Founding) bool { return f != 0 && other != 0 && f != other }

func (t *testimony) isForeign(other *testimony) bool {
	return Founding(t.Founding).Conflicts(Founding(other.Founding))
}

// Founding returns the founding that this witness's disk belongs to.
func (w *Witness) Founding() Founding { return Founding(w.latest.Load().Founding) }

// Incarnation returns the latest that this witness has heard of.
func (w *Witness) Incarnation() uint64 { return w.latest.Load().Incarnation }

// Learn durably gives the witness a founding, unless it has one, and an incarnation of that, unless it has a later one.
func (w *Witness) Learn(ctx context.Context, founding Founding, incarnation uint64) error {
	_, err := w.exchange(ctx, &statement{Testimony: testimony{Founding: uint64(founding), Incarnation: incarnation}})
	return err
}

// Join gives a disk that has no founding the one of the control partition's leader.
// It is for a block server, which no panel may ever call.
func (w *Witness) Join(ctx context.Context, router *route.Router) error {
	if w.Founding() != 0 {
		return nil
	}
	said, err := route.Call(ctx, router, paddock.Control, exchange, &statement{})
	if err == nil {
		_, err = w.exchange(ctx, said.Testimony.tell(nil))
	}
	return err
}
