package client

import (
	"context"
	"errors"
	"slices"

	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/schema"
)

// The kernel writes a memory map back in whole pages, and does not say which bytes were stored to. The others,
// the filler, are as old as the page. So a write-back is compared with its pages' images (pages.go), and its
// piece notes the bytes that differ. While no other mount has changed the file, the piece is published like any other,
// on that condition. Otherwise only its stores count: they are laid over the file's present bytes, to read and to publish.
//
// A write for each run of stores would need no condition, but a page of numbers has a thousand runs.

// stores says which bytes of a piece were stored to a memory map.
type stores struct {
	bits []byte // one for each of the piece's bytes
	load uint64 // the earliest that any filler is from; see Pages
	end  int    // of the last of them
}

// add notes the first n bytes of the part, which go to that place in the piece.
func (s *stores) add(at int, part *Part, n int) {
	s.bits = append(s.bits, make([]byte, (at+n+7)/8-len(s.bits))...)
	for i, stored := range part.stored[:n] {
		if stored {
			s.bits[(at+i)/8] |= 1 << ((at + i) % 8)
			s.end = at + i + 1
		}
	}
	s.load, part.stored = min(s.load, part.load), part.stored[n:]
}

func (s *stores) has(at uint64) bool { return s.bits[at/8]&(1<<(at%8)) != 0 }

func (p *piece) isMapped() bool { return p.stores != nil }

// reach is the size that the piece gives the file at least. Filler gives it none, since another mount may have cut that off.
func (p *piece) reach() uint64 {
	switch {
	case !p.isMapped():
		return p.end()
	case p.stores.end == 0:
		return 0
	}
	return p.start + uint64(p.stores.end)
}

// hasStaleFiller needs f.mu.
func (f *file) hasStaleFiller(p *piece) bool { return p.isMapped() && p.stores.load <= f.pages.Stale }

// An overlay lays a piece's stores over a span that a plan has filled with what lies beneath them.
type overlay struct {
	onto   span
	pages  span // of the same range, for the piece's bytes
	source plan // which fills pages
	start  uint64
	stores stores
}

// overlay needs file.mu, unless the piece has been stored.
func (p *plan) overlay(piece *piece, onto span) {
	if onto = onto.within(piece.start, piece.end()); len(onto.into) == 0 {
		return
	}
	o := overlay{onto: onto, pages: span{onto.from, make([]byte, len(onto.into))}, start: piece.start, stores: stores{bits: slices.Clone(piece.stores.bits)}}
	o.source.unclaimed = []span{o.pages}
	o.source.claimForPiece(piece)
	p.overlays = append(p.overlays, o)
}

func (o *overlay) apply(ctx context.Context, c *Client) error {
	if err := o.source.carryOut(ctx, c, new(readAhead)); err != nil {
		return err
	}
	for i, b := range o.pages.into {
		if o.stores.has(o.onto.from - o.start + uint64(i)) {
			o.onto.into[i] = b
		}
	}
	return nil
}

// publishMapped publishes a cut that has pages of a memory map. If their filler will not do, the calls go first, all
// together, and then the stores, a piece at a time. That way a busy part of the file holds up no other.
func (d *draft) publishMapped(author Caller, pieces []*piece) error {
	f := d.file
	f.mu.Lock()
	version, stale := f.attr.Version, slices.ContainsFunc(pieces, f.hasStaleFiller)
	f.mu.Unlock()
	if !stale {
		err := d.publishWrites(author, &api.PublishRequest{Inode: f.inode, Writes: writesOf(pieces), IfVersion: version, IfUnwritten: version == 0})
		if !errors.Is(err, api.ErrChanged) {
			return err
		}
	}
	if calls := slices.DeleteFunc(slices.Clone(pieces), (*piece).isMapped); len(calls) > 0 {
		if err := d.publishWrites(author, &api.PublishRequest{Inode: f.inode, Writes: writesOf(calls)}); err != nil {
			return err
		}
	}
	for i, p := range pieces {
		if p.isMapped() {
			if err := d.publishStores(author, p, pieces[i+1:]); err != nil {
				return err
			}
		}
	}
	return nil
}

// publishStores leaves out the stores that later calls, which are published already, have overwritten.
func (d *draft) publishStores(author Caller, p *piece, later []*piece) (err error) {
	ranges := []stretch{{p.start, p.end()}}
	for _, call := range later {
		if !call.isMapped() && !call.appended {
			ranges = without(ranges, stretch{call.start, call.end()})
		}
	}
	for _, r := range ranges {
		for r = p.storedWithin(r); !r.isEmpty(); r = p.storedWithin(r) {
			r.start, err = d.stepPatiently(r.start, r.end, func(ctx context.Context, from, end uint64) (uint64, error) {
				return d.merge(ctx, author, p, from, end)
			})
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// storedWithin trims the filler off both ends of a range of the piece.
func (p *piece) storedWithin(r stretch) stretch {
	for !r.isEmpty() && !p.stores.has(r.start-p.start) {
		r.start++
	}
	for !r.isEmpty() && !p.stores.has(r.end-1-p.start) {
		r.end--
	}
	return r
}

// merge publishes the file's present bytes with the piece's stores among them, as far towards end as one window reaches.
func (d *draft) merge(ctx context.Context, author Caller, stored *piece, from, end uint64) (reached uint64, err error) {
	w, size, err := d.file.needWindow(ctx, from)
	if err != nil {
		return end, err
	}
	if w.through < size {
		end = min(end, w.through)
	}
	limit := d.file.room(stored)
	if limit <= from {
		return end, nil
	}
	end = min(end, limit)
	merged, extents := span{from, make([]byte, end-from)}, w.overlapping(from, end)
	p := planOf(merged, extents)
	p.overlay(stored, merged)
	if err := p.carryOut(ctx, d.file.client, new(readAhead)); err != nil {
		return 0, err
	}
	if len(extents) == 0 {
		extents = []schema.Extent{api.NoExtents}
	}
	return end, d.rewrite(ctx, author, merged, w.version, extents)
}
