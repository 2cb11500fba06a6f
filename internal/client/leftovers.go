package client

import (
	"cmp"
	"context"
	"slices"
	"time"
)

// No close follows the stores to a map whose descriptor was closed first. They are published after the file's release,
// when their process may have been killed and run again elsewhere. They cannot simply be dropped if the file
// has changed, as a deserted draft is: other nodes may be storing to their own parts of it, with nothing amiss.
//
// So such leftovers give way only if the file changes after the release. They all do to a truncation to nothing, and they lengthen
// no file. Each run of them does if the file has anything there but the bytes that it replaced, or its own.

// releasePatience is how long a release waits to learn the file's version. A later answer may show the rerun already.
const releasePatience = 250 * time.Millisecond

// markLeftovers must follow the release of a handle.
func (d *draft) markLeftovers() {
	f := d.file
	f.mu.Lock()
	left := slices.DeleteFunc(slices.Clone(d.pieces), func(p *piece) bool { return !p.isMapped() || f.isStorable() })
	f.mu.Unlock()
	if len(left) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(d.life.lease.Context(), releasePatience)
	defer cancel()
	_, _ = f.client.GetAttr(ctx, f.inode) // or else the last that was heard will do
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, p := range left {
		p.leftAt = cmp.Or(p.leftAt, new(f.attr.Version))
	}
}

// advanceLeftovers is for a version of the draft's own making. It needs file.mu.
func (d *draft) advanceLeftovers(version uint64) {
	for _, p := range d.pieces {
		if p.leftAt != nil && *p.leftAt+1 == version {
			p.leftAt = new(version)
		}
	}
}

// room returns where the piece's stores must end, and whether they must give way short of that.
func (f *file) room(p *piece) (end uint64, givesWay bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	switch {
	case p.leftAt == nil || *p.leftAt == f.attr.Version:
		return p.end(), false
	case *p.leftAt < f.attr.EmptiedAt:
		return 0, false
	}
	return f.attr.Size, !p.stores.blind
}

// giveWay unmarks each run of stores, within one page, that the bytes beneath show to have been overwritten.
func (o *overlay) giveWay() {
	for _, page := range (stretch{o.onto.from, o.onto.end()}).pages {
		for from := page.start; from < page.end; from++ {
			run, overwritten := from, false
			for ; from < page.end && o.stores.has(from-o.start); from++ {
				present := o.onto.into[from-o.onto.from]
				overwritten = overwritten || present != o.stores.replacedAt(from-o.start) && present != o.pages.into[from-o.onto.from]
			}
			for ; overwritten && run < from; run++ {
				o.stores.unmark(run - o.start)
			}
		}
	}
}
