package witness

import (
	"context"
	"math/rand/v2"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/net/route"
)

// A Founding tells apart two filesystems that were made from one description, as when every server started
// before its disk was mounted. Their marks, replicas and arenas have the same numbers and nothing else in common.
// So a server takes no mark, entry or order from one of another founding, and neither's disks are overwritten.
//
// The first founder draws it, and it spreads with the marks. It is zero on a disk that has yet to hear of one.
type Founding uint64

const (
	// foundingKey is where a testimony has the founding. It is no server's name, and an older program passes it on like a mark.
	foundingKey = "/founding"
	// A founding is drawn from leastDrawn up, and its marks are leastDrawn plus a time of day.
	leastDrawn = 1 << 62
	// undrawn stands for a founding that drew nothing, as an older program's did. Its marks are times of day, which are below leastDrawn.
	undrawn Founding = 1
)

// Conflicts reports whether the two are known to differ.
func (f Founding) Conflicts(other Founding) bool { return f != 0 && other != 0 && f != other }

func (t *testimony) founding() Founding {
	if drawn := t.Marks[foundingKey]; drawn != 0 {
		return Founding(drawn)
	}
	for _, mark := range t.Marks {
		if mark != 0 && mark < leastDrawn {
			return undrawn
		}
	}
	return 0
}

// Founding returns the founding that this witness's disk belongs to.
func (w *Witness) Founding() Founding { return w.latest.Load().founding() }

// Join gives a disk that has no founding the one of the control partition's leader.
// It is for a block server, which no panel may ever call.
func (w *Witness) Join(ctx context.Context, router *route.Router) error {
	if w.Founding() != 0 {
		return nil
	}
	said, err := route.Call(ctx, router, paddock.Control, exchange, &testimony{})
	if err == nil {
		_, err = w.exchange(ctx, said)
	}
	return err
}

// Found draws a founding, unless one is known. Only one server of a filesystem may call it.
func (p *Panel) Found(ctx context.Context) {
	if p.known.founding() == 0 {
		p.known.Marks[foundingKey] = leastDrawn + rand.Uint64N(leastDrawn)
		p.keepFounding(ctx)
	}
}

// IsFounded reports whether any witness has been heard to know of a founding, or of any mark.
func (p *Panel) IsFounded() bool {
	for _, mark := range p.known.Marks {
		if mark != 0 {
			return true
		}
	}
	return false
}

// MarkBase returns what a start adds to the time of day to make its mark.
func (p *Panel) MarkBase() uint64 {
	if !p.IsFounded() || p.known.founding() == undrawn {
		return 0
	}
	return leastDrawn
}

// keepFounding gives this server's own disk the founding. If it has no room, a later call tries again.
func (p *Panel) keepFounding(ctx context.Context) {
	if p.Own != nil && p.Own.Founding() == 0 && p.known.founding() != 0 {
		p.Own.exchange(ctx, &p.known)
	}
}
