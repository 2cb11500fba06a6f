package grant

import (
	"context"
	"slices"
	"time"

	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/wait"
)

// A new leader waits out the window of a watch that it has inherited and does not hear from. If each began that afresh,
// a partition whose leaders last less than a window would never be rid of a dead mount. So a leader that has a change
// waiting stores, in the watch's mark, how long the silence has lasted, and the next waits only for the rest.
//
// Invariant: no leader extends a window while its mark has a silence. So none has been extended since that began.

const (
	// leastSilence spares most living mounts, which soon find the new leader, the commit that ends their silences.
	leastSilence = 250 * time.Millisecond
	silenceLevel = 2
)

// A watch's mark is its holder's name. After that may come a zero and a counter, which is the silence.
func markWithSilence(holder string, silence time.Duration) []byte {
	return slices.Concat([]byte(holder), []byte{0}, kv.CounterValue(int64(silence)))
}

func parseWatchMark(mark []byte) (holder string, silence time.Duration) {
	if end := len(mark) - nameBytes - 1; end >= 0 && mark[end] == 0 && kv.IsCounter(mark[end+1:]) {
		return string(mark[:end]), max(time.Duration(kv.Counter(mark[end+1:])), 0)
	}
	return string(mark), 0
}

// isSilent needs the lock.
func (w *watch) isSilent() bool { return w.inherited && w.heard.IsZero() && !w.over }

// storeSilences lasts as long as the term.
func (l *ledger) storeSilences() {
	for wait.For(l.ctx, leastSilence) {
		if l.storeSilencesOnce() {
			continue
		}
		select {
		case <-l.awaitsSilent:
			l.storeSilencesOnce()
		case <-l.ctx.Done():
		}
	}
}

// storeSilencesOnce reports whether any change is waiting for a silent watch.
func (l *ledger) storeSilencesOnce() bool {
	var silent []*watch
	l.mu.Lock()
	for _, w := range l.watches {
		if w.isSilent() && len(w.pending) > 0 {
			silent = append(silent, w)
		}
	}
	l.mu.Unlock()
	if silent == nil {
		return false
	}
	_ = l.db.Update(l.ctx, l.partition, func(tx kv.Tx) error { // a failure costs only time
		if schema.LevelOf(tx, l.partition) >= silenceLevel {
			for _, w := range silent {
				l.storeSilence(tx, w)
			}
		}
		return nil
	})
	return true
}

// storeSilence reads the mark before it looks at the watch. A poll that comes after that look rewrites the mark, and so either follows this transaction or spoils it.
func (l *ledger) storeSilence(tx kv.Tx, w *watch) {
	key := schema.WatchMarkKey(l.partition, uint64(w.id))
	isMarked := tx.Get(key) != nil
	l.mu.Lock()
	isSilent, silence := isMarked && w.isSilent(), maxWindow-time.Until(w.closes)
	w.hasSilence = w.hasSilence || isSilent
	l.mu.Unlock()
	if isSilent {
		tx.Put(key, markWithSilence(w.holder, silence))
	}
}

// hear must succeed before a poll is answered.
func (l *ledger) hear(ctx context.Context, id WatchID) error {
	l.mu.Lock()
	w := l.find(ctx, id)
	l.mu.Unlock()
	if w == nil {
		return nil
	}
	return l.endSilence(w)
}

func (l *ledger) endSilence(w *watch) error {
	l.mu.Lock()
	w.heard = time.Now()
	hasSilence := w.hasSilence
	l.mu.Unlock()
	if !hasSilence {
		return nil
	}
	err := l.db.Update(l.ctx, l.partition, func(tx kv.Tx) error {
		if key := schema.WatchMarkKey(l.partition, uint64(w.id)); tx.Get(key) != nil {
			tx.Put(key, []byte(w.holder))
		}
		return nil
	})
	l.mu.Lock()
	defer l.mu.Unlock()
	w.hasSilence = w.hasSilence && err != nil
	return err
}
