package store

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/store/host"
)

// sparsely runs a test on a cluster whose only table is sparse.
func sparsely(t *testing.T, founders int, test func(*testing.T, *cluster)) {
	t.Parallel()
	simulate(t, founders, 1, func(t *testing.T, c *cluster) {
		c.config.SparseTables = []byte{key(0, "")[2]}
		c.boot()
		test(t, c)
	})
}

// filtering returns the leader once it has a filter.
func (c *cluster) filtering() (l *leader) {
	c.eventually("the leader has a filter", func() bool {
		l = c.leader(0).store().leader(0)
		return l != nil && l.sparse.current.Load() != nil
	})
	return l
}

func sparseKey(stem int, rest any) kv.Key { return key(0, fmt.Sprintf("%08d%v", stem, rest)) }

func (l *leader) expectUnsearched(t *testing.T, k kv.Key) {
	t.Helper()
	l.expectGlances(t, k, "")
	if l.window.peek(k) != nil {
		t.Errorf("the state was searched for %q", k)
	}
}

func TestASparseTableIsSearchedOnlyForTheStemsThatItHas(t *testing.T) {
	sparsely(t, 3, func(t *testing.T, c *cluster) {
		keys := []kv.Key{key(0, "short"), sparseKey(1, "")}
		for i := range 3 * stemsPerPage {
			keys = append(keys, sparseKey(2, i), sparseKey(100+i, "only"))
		}
		l := c.filtering()
		c.update(0, func(tx kv.Tx) error {
			for _, k := range keys {
				tx.Put(k, []byte("here"))
			}
			return nil
		})
		for range 2 {
			l.forget(c)
			for _, k := range keys {
				l.expectGlances(t, k, "here")
			}
			l.expectUnsearched(t, sparseKey(3, ""))
			first := c.leader(0)
			c.stop(first)
			l = c.filtering()
			c.start(first)
		}
	})
}

func TestAKeyThatAFilterLackedIsCompared(t *testing.T) {
	sparsely(t, 1, func(t *testing.T, c *cluster) {
		l, k, seen := c.filtering(), sparseKey(1, ""), key(0, "seen")
		c.must(l.store.Update(t.Context(), 0, func(tx kv.Tx) error {
			value := tx.Get(k)
			if value == nil {
				c.put(k, "new")
			}
			tx.Put(seen, append([]byte("it was "), value...))
			return nil
		}))
		c.expect(seen, "it was new")
	})
}

func TestANewFilterHasTheWritesThatWereUnderWay(t *testing.T) {
	sparsely(t, 3, func(t *testing.T, c *cluster) {
		l, before, meanwhile := c.filtering(), sparseKey(1, ""), sparseKey(2, "")
		c.slowSyncs(20 * time.Millisecond)
		go l.store.Update(t.Context(), 0, put(before, "here"))
		synctest.Wait()
		go l.refilter()
		time.Sleep(10 * time.Millisecond)
		c.must(l.store.Update(t.Context(), 0, put(meanwhile, "here")))
		time.Sleep(time.Second)
		l.expectGlances(t, before, "here")
		l.expectGlances(t, meanwhile, "here")
	})
}

func TestAFilterThatIsReplacedDuringAReadSaysNothing(t *testing.T) {
	var s sparseStems
	k := sparseKey(1, "")
	s.current.Store(newStemFilter())
	_, absent := s.isKnownAbsent(k, func() host.Seq {
		s.current.Store(newStemFilter())
		s.current.Load().add(k)
		return 1
	})
	if absent {
		t.Error("wrong read: a key that only the new filter has is absent")
	}
}

func TestACrowdedFilterIsReplaced(t *testing.T) {
	sparsely(t, 1, func(t *testing.T, c *cluster) {
		l, kept, gone := c.filtering(), sparseKey(1, ""), sparseKey(2, "")
		c.put(kept, "here")
		c.put(gone, "here")
		c.update(0, func(tx kv.Tx) error { tx.Delete(gone); return nil })
		for i := range 2 * stemsPerFilter {
			l.sparse.current.Load().add(sparseKey(100+i, ""))
		}
		time.Sleep(refilterPause + time.Second)
		l.forget(c)
		l.expectGlances(t, kept, "here")
		l.expectUnsearched(t, gone)
	})
}
