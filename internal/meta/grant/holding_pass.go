package grant

import (
	"context"
	"slices"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/net/wire"
)

// maxBusy bounds the inodes of one Pass.
const maxBusy = 1 + api.MaxFinished

// A Pass lets the transactions of one call change keys of its caller's holdings without a recall. The ledger's lock guards it.
type Pass struct {
	// Origin is for the transactions' context. See kv.Gate.
	Origin uint64

	ledger *ledger
	busy   map[paddock.Inode]*holding
	// dir is the holding that is busy as a whole, if any. Files that the call names there join it.
	dir     *holding
	changed []kv.Key
}

// Pass returns nil unless all the holdings stand, and are the caller's. The caller must End or Abandon any other.
func (g *Grantor) Pass(ctx context.Context, p paddock.Partition, busy []api.Busy) *Pass {
	if len(busy) == 0 || len(busy) > maxBusy {
		return nil
	}
	l, _ := g.ledger(p)
	if l == nil {
		return nil
	}
	pass := &Pass{Origin: unguessable(), ledger: l, busy: make(map[paddock.Inode]*holding, len(busy))}
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, b := range busy {
		h := l.dirs.covers[b.Inode].holding
		if h == nil || h.id != b.Holding || h.spoilt || h.holder.holder != wire.PeerOf(ctx).Name {
			return nil
		}
		if pass.busy[b.Inode] = h; b.Inode == h.dir {
			pass.dir = h
		}
	}
	l.dirs.passes[pass.Origin] = pass
	return pass
}

func (p *Pass) lets(h *holding, inode paddock.Inode) bool {
	return h != nil && (h == p.dir || h == p.busy[inode])
}

// Abandon is for a call that has failed, or whose earlier attempt may have changed something. No news can be whole then.
// If any key has passed, it returns only once the holdings are recalled. So a refusal leaves them true.
func (p *Pass) Abandon(ctx context.Context) error {
	l := p.ledger
	l.mu.Lock()
	delete(l.dirs.passes, p.Origin)
	l.mu.Unlock()
	if len(p.changed) == 0 {
		return nil
	}
	leave, err := l.enter(ctx, p.spoil(), Unseen)
	if err != nil {
		return paddock.ErrUnavailable
	}
	leave()
	return nil
}

// End returns the present values of the keys that have passed, or nil if they cannot be read.
func (p *Pass) End() *api.News {
	news := p.cover()
	if len(news.Updates) == 0 {
		return news
	}
	l := p.ledger
	err := l.db.View(kv.TrustingClocks(l.ctx), l.partition, func(tx kv.Tx) error {
		for i := range news.Updates {
			news.Updates[i].Value = tx.Get(kv.Key(news.Updates[i].Key))
		}
		return nil
	})
	if err != nil {
		p.spoil()
		return nil
	}
	p.uncoverStrays(news)
	return news
}

// cover adds the files that the call has changed to the directory's holding, and lists the keys to read.
func (p *Pass) cover() *api.News {
	l := p.ledger
	l.mu.Lock()
	defer l.mu.Unlock()
	delete(l.dirs.passes, p.Origin)
	l.dirs.news++
	news := &api.News{Number: l.dirs.news}
	slices.Sort(p.changed)
	for _, k := range slices.Compact(p.changed) {
		inode := InodeOf(k)
		h := l.dirs.covers[inode].holding
		if h == nil && p.dir != nil && l.dirs.byDir[p.dir.dir] == p.dir && len(p.dir.files) < MaxHeld && len(l.dirs.covers) < maxCovers && l.gate.claim(tokenOf(k), k) {
			h, p.dir.files[inode] = p.dir, struct{}{}
		}
		if p.lets(h, inode) {
			l.dirs.covers[inode] = cover{h, news.Number}
			news.Updates = append(news.Updates, api.Update{Holding: h.id, Key: string(k)})
		}
	}
	return news
}

// uncoverStrays takes out of the holdings what proves to be no file of their directories, or to have too long a record.
func (p *Pass) uncoverStrays(news *api.News) {
	l := p.ledger
	for i, update := range news.Updates {
		inode := InodeOf(kv.Key(update.Key))
		h := p.busy[inode]
		if h == nil {
			h = p.dir
		}
		if inode == h.dir || len(update.Value) <= MaxValueBytes && isFileIn(h.dir, update.Value) {
			continue
		}
		news.Updates[i].Value = nil
		l.mu.Lock()
		if l.dirs.covers[inode] == (cover{h, news.Number}) { // or else later news has it
			delete(l.dirs.covers, inode)
			delete(h.files, inode)
		}
		l.mu.Unlock()
	}
}

func isFileIn(dir paddock.Inode, value []byte) bool {
	record := schema.Decoded[schema.Inode](value)
	return record != nil && !record.IsDir() && slices.ContainsFunc(record.Links, func(link schema.Link) bool { return link.Dir == dir })
}

// spoil asks for the holdings back, and returns their keys.
func (p *Pass) spoil() (keys []kv.Key) {
	p.ledger.mu.Lock()
	defer p.ledger.mu.Unlock()
	for _, h := range p.busy {
		if !h.spoilt && !h.holder.over {
			h.holder.recall(HoldingKey(h.dir))
		}
		h.spoilt, keys = true, append(keys, HoldingKey(h.dir))
	}
	slices.Sort(keys)
	return slices.Compact(keys)
}
