package witness

import (
	"cmp"
	"context"
	"slices"
)

// A disk can also be too new. If the other servers were all put back to a backup, one that was left out
// has a history that they have abandoned, in which the terms are as high as theirs or higher.
//
// Marks show this too. A start skips from the disk's mark to the time of day, and the witnesses remember
// that gap. No server reaches a mark in one of its own gaps, except in a history that it has lost.
// So a disk whose ledger has such marks was part of that history.

// maxGaps keeps a ledger within the room that a block server has for it. The oldest are forgotten.
const maxGaps = 128

// mergeGaps returns the newest of the gaps in either list, the newest first.
func mergeGaps(gaps, more []gap) []gap {
	merged := slices.Concat(gaps, more)
	slices.SortFunc(merged, func(a, b gap) int {
		return cmp.Or(cmp.Compare(b.Before, a.Before), cmp.Compare(a.After, b.After), cmp.Compare(a.Server, b.Server))
	})
	merged = slices.Compact(merged)
	return merged[:min(len(merged), maxGaps)]
}

// Skip notes that this server has carried on from a disk with one mark, and raised it to another. Record tells the witnesses.
// Vouched means that an operator answered for the disk.
func (p *Panel) Skip(ctx context.Context, from, to uint64, vouched bool) {
	news := &testimony{Gaps: mergeGaps(p.known.Gaps, []gap{{p.name, from, to}})}
	if vouched {
		news.Marks = map[string]uint64{vouchedKey(p.name): to}
	}
	p.known.absorb(news)
	if p.Own != nil {
		p.Own.exchange(ctx, news) // if that fails, the others will tell it
	}
}

// IsAbandoned reports, after Ask, whether the other metadata servers have carried on from before what
// this server once heard of them. Ledger is what its own Ledger held before anybody could call it.
func (p *Panel) IsAbandoned(ledger []byte) bool {
	heard := decode(ledger)
	return heard.isAbandoned(p.name, p.known.Gaps) || p.known.abandons(heard.Recorded)
}

// isAbandoned wants two others to have gone back, since one may return without a mark that only this server had heard.
// It cannot ask for a majority, since the history that is in doubt may have had more servers. For one alone, see recorded.go.
func (t *testimony) isAbandoned(self string, gaps []gap) bool {
	return t.countSkipped(self, gaps) >= 2 && t.countSkipped(self, withoutUndone(self, gaps)) >= 2
}

// withoutUndone leaves out the gaps from before a start at which the server carried on from a mark that it had once skipped.
// A second restore has then brought back the history that the first abandoned. The gaps are the newest first.
func withoutUndone(self string, gaps []gap) []gap {
	for i, start := range gaps {
		skipped := func(older gap) bool { return older.Server == self && older.has(start.After) }
		if start.Server == self && slices.ContainsFunc(gaps[i+1:], skipped) {
			return gaps[:i]
		}
	}
	return gaps
}

// countSkipped returns how many of the other servers' marks lie in their gaps.
func (t *testimony) countSkipped(self string, gaps []gap) int {
	wentBack := map[string]bool{}
	for _, g := range gaps {
		if g.Server != self && g.has(t.Marks[g.Server]) {
			wentBack[g.Server] = true
		}
	}
	return len(wentBack)
}

func (g gap) has(mark uint64) bool { return g.After < mark && mark < g.Before }

// Heard returns the highest mark that the witness has for a server.
func (w *Witness) Heard(server string) uint64 { return w.latest.Load().Marks[server] }

// Skipped reports whether the witness knows that the server has skipped the mark.
func (w *Witness) Skipped(server string, mark uint64) bool {
	return isSkipped(w.latest.Load().Gaps, server, mark)
}

func isSkipped(gaps []gap, server string, mark uint64) bool {
	return slices.ContainsFunc(gaps, func(g gap) bool { return g.Server == server && g.has(mark) })
}

// A sentry watches for a running server, which may be cut off while the others are put back.
type sentry struct {
	self      string
	abandoned func(ctx context.Context, ledger []byte) error
}

// OnAbandoned names a function that is given the ledger, just before the news that it is of an abandoned history overwrites it.
func (w *Witness) OnAbandoned(self string, fn func(ctx context.Context, ledger []byte) error) {
	w.sentry.Store(&sentry{self, fn})
}

// warn is called before the witness goes from one testimony to the next.
func (w *Witness) warn(ctx context.Context, known, next *testimony) error {
	if s := w.sentry.Load(); s != nil && (known.isAbandoned(s.self, next.Gaps) || next.abandons(known.Recorded)) {
		return s.abandoned(ctx, encode(known))
	}
	return nil
}
