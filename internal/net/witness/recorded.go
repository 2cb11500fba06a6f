package witness

import (
	"context"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/paddockfs/paddock/internal/net/wire"
	"github.com/paddockfs/paddock/internal/wait"
)

// A mark is *recorded* once so many witnesses have it that every later start of its server must hear of it.
// A server that has lost such a mark went back together with its witnesses, and has forgotten what it confirmed.
// Whoever was left out of that can still show it, so each witness keeps the last recorded mark that each server told it.
//
// Only a mark's own server judges it, by its Lineage, and only after it has been shown the mark. So no verdict
// comes from a lineage that is older than the mark, and a witness keeps the mark of one boot until the next has judged it.

const (
	// A server introduces itself to each witness once in introductionInterval, since any may have come back on an older disk.
	introductionInterval = 10 * time.Second
	introductionPause    = 500 * time.Millisecond
)

// A self is the metadata server that a witness belongs to, once that has judged its disk.
type self struct {
	name    string
	lineage Lineage
	// first is never called recorded, since a boot that died before any witness heard of it may have left the same count on another copy of the disk.
	first    uint64
	recorded atomic.Uint64
}

func (s *self) mark() Mark { return Mark{s.lineage[len(s.lineage)-1].ID, s.recorded.Load()} }

// SpeakFor has the witness answer for its own server, whose boot has that first mark.
func (w *Witness) SpeakFor(name string, lineage Lineage, first uint64) {
	w.self.Store(&self{name: name, lineage: lineage, first: first})
}

// FallSilent undoes SpeakFor.
func (w *Witness) FallSilent() { w.self.Store(nil) }

// noteRecorded takes the news that a mark of this witness's own server has been recorded.
func (w *Witness) noteRecorded(mark uint64) {
	s := w.self.Load()
	for s != nil && mark > s.first {
		if last := s.recorded.Load(); last >= mark || s.recorded.CompareAndSwap(last, mark) {
			return
		}
	}
}

// tell returns what the server whose witness is own passes on of t. Own may be nil.
func (t *testimony) tell(own *Witness) *statement {
	told := &statement{Testimony: testimony{Founding: t.Founding, Incarnation: t.Incarnation, Marks: maps.Clone(t.Marks)}}
	if own == nil {
		return told
	}
	if s := own.self.Load(); s != nil {
		told.Teller, told.Recorded = s.name, s.mark()
	}
	view := own.View()
	told.Testimony.Seen, told.Testimony.Lineages = view.Seen, view.Lineages
	return told
}

// takeRecorded keeps what the teller says of itself, and reports whether that is worth a save.
func (t *testimony) takeRecorded(told *statement) (mustSave bool) {
	seen, known := t.Seen[told.Teller]
	isJudged := known && seen == told.Judged
	if told.Recorded.Count == 0 || known && !isJudged && (seen.Boot != told.Recorded.Boot || seen.Count >= told.Recorded.Count) {
		return false
	}
	if isJudged && told.Abandons {
		t.Marks = map[string]uint64{} // they would make the disks of the live history count as old
	}
	next := Recorded{}
	if isJudged && told.Lost {
		t.Rollback, t.Abandoned, t.Lineages = told.Recorded.Boot, t.Abandoned || told.Abandons, nil
	} else {
		maps.Copy(next, t.Seen)
	}
	next[told.Teller], t.Seen = told.Recorded, next
	return isJudged || !known
}

// KeepIntroduced has this witness's server judge what the others have seen of its earlier boots, until ctx ends. It follows SpeakFor.
func (w *Witness) KeepIntroduced(ctx context.Context, pool *wire.Pool, addrs func() []string) {
	for ctx.Err() == nil {
		round, cancel := context.WithTimeout(ctx, introductionInterval)
		var calls sync.WaitGroup
		for _, addr := range union(addrs()) {
			calls.Go(func() {
				for !w.introduce(round, pool.To(addr)) && wait.For(round, introductionPause) {
				}
			})
		}
		<-round.Done()
		calls.Wait()
		cancel()
	}
}

func (w *Witness) introduce(ctx context.Context, other *wire.Client) (done bool) {
	s, told := w.self.Load(), w.latest.Load().tell(w)
	if told.Recorded.Count == 0 {
		return false
	}
	told.Lineage = s.lineage.told()
	said, err := exchange.Call(ctx, other, told)
	if err != nil {
		return false
	}
	if seen, known := said.Testimony.Seen[s.name]; known && seen.Boot != told.Recorded.Boot {
		told.Judged, told.Lost, told.Abandons = seen, s.lineage.Lost(seen), s.lineage.Abandons(seen)
		if said, err = exchange.Call(ctx, other, told); err != nil {
			return false
		}
	}
	if theirs := &said.Testimony; !told.Testimony.forks(theirs) && theirs.Marks[s.name] > s.recorded.Load() {
		w.exchange(ctx, theirs.tell(nil)) // the server must pass that mark, and nobody may ever call its witness
	}
	return true
}

// Abandons reports whether whoever has seen that mark of this witness's own server took part in a history that the server has abandoned.
func (w *Witness) Abandons(m Mark) bool {
	s := w.self.Load()
	return s != nil && s.lineage.Abandons(m)
}

// IsAbandoned reports whether another server has abandoned a history that this witness took part in.
func (w *Witness) IsAbandoned() bool { return w.latest.Load().Abandoned }

// Evidence returns what a block server can show of a rollback of the metadata servers: the boot that last
// admitted one, or zero, and the marks that may have yet to be judged. Its arenas may be of the history that was lost.
func (w *Witness) Evidence() (rollback uint64, seen Recorded) {
	known := w.latest.Load()
	return known.Rollback, known.Seen
}

func (t *testimony) dropEvidence() { t.Seen, t.Lineages, t.Rollback, t.Abandoned = nil, nil, 0, false }

// DropEvidence is for a block server whose arenas go back with the metadata servers.
func (w *Witness) DropEvidence(ctx context.Context) error {
	_, err := w.update(ctx, func(t *testimony) bool {
		t.dropEvidence()
		return true
	})
	return err
}

// RollbackPast returns the present boot of this witness's own server if that has lost its mark among those, or else zero.
func (w *Witness) RollbackPast(seen Recorded) uint64 {
	if s := w.self.Load(); s != nil && s.lineage.Lost(seen[s.name]) {
		return s.mark().Boot
	}
	return 0
}
