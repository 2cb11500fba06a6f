package store

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/kv"
)

func putEverywhere(tx kv.Tx) error {
	for p := range paddock.Partition(3) {
		tx.Add(key(p, "n"), 1)
	}
	return nil
}

// A commit across three partitions takes some milliseconds of virtual time, and
// every step in it at least a fifth of one. So striking at every fifth of a
// millisecond strikes during each step, and between each two.
func TestACommitAcrossPartitionsIsWholeOrAbsentWhereverItIsStruck(t *testing.T) {
	t.Parallel()
	strikes := map[string]func(c *cluster){
		"home's leader crashes":          func(c *cluster) { c.crash(c.servers[0]) },
		"a participant's leader crashes": func(c *cluster) { c.crash(c.servers[1]) },
		"home's leader is cut off":       func(c *cluster) { c.net.Isolate("meta1") },
		"the two cannot talk":            func(c *cluster) { c.net.Partition([]string{"meta1"}, []string{"meta2"}) },
		"the power fails":                func(c *cluster) { c.crash(c.servers...); c.start(c.servers...) },
	}
	for name, strike := range strikes {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			outcomes := map[int64]bool{}
			for delay := time.Duration(0); delay < 6*time.Millisecond; delay += 200 * time.Microsecond {
				simulate(t, 3, 3, func(t *testing.T, c *cluster) { outcomes[strikeCommit(c, delay, strike)] = true })
			}
			if !outcomes[0] || !outcomes[1] {
				t.Errorf("the strikes did not span the commit: %v", outcomes)
			}
		})
	}
}

// strikeCommit returns how many times the transaction took effect.
func strikeCommit(c *cluster, delay time.Duration, strike func(*cluster)) int64 {
	c.slowSyncs(300 * time.Microsecond)
	c.boot()
	home, done := c.leader(0).store(), make(chan error, 1)
	ctx := within(c.t, 300*time.Millisecond)
	go func() { done <- home.Update(ctx, 0, putEverywhere) }()
	time.Sleep(delay)
	strike(c)
	struckAt, told := time.Now(), <-done
	var counts [3]int64
	c.must(c.servers[2].store().View(within(c.t, 2*time.Second-time.Since(struckAt)), 2, func(tx kv.Tx) error {
		for p := range paddock.Partition(3) {
			counts[p] = kv.Counter(tx.Get(key(p, "n")))
		}
		return nil
	}))
	if counts != [3]int64{1, 1, 1} && (told == nil || counts != [3]int64{}) {
		c.t.Errorf("struck after %v, it was told %v and left %v", delay, told, counts)
	}
	return counts[0]
}

// Each goes ahead only if the other has not, and neither writes where it reads.
func TestAComparePreparedElsewhereHoldsUntilTheDecision(t *testing.T) {
	t.Parallel()
	for delay := time.Duration(0); delay < 3*time.Millisecond; delay += 300 * time.Microsecond {
		simulate(t, 3, 3, func(t *testing.T, c *cluster) {
			c.slowSyncs(time.Millisecond)
			c.boot()
			var went atomic.Int32
			var both sync.WaitGroup
			for home := range paddock.Partition(2) {
				s := c.leader(home).store()
				both.Go(func() {
					time.Sleep(delay * time.Duration(home))
					if s.Update(t.Context(), home, func(tx kv.Tx) error {
						if tx.Get(key(1-home, "went")) != nil {
							return syscall.EEXIST
						}
						return put(key(home, "went"), "yes")(tx)
					}) == nil {
						went.Add(1)
					}
				})
			}
			if both.Wait(); went.Load() != 1 {
				t.Errorf("%v apart, %d went ahead", delay, went.Load())
			}
		})
	}
}

func TestADeposedLeaderDoesNotSayThatAPartIsFinished(t *testing.T) {
	t.Parallel()
	simulate(t, 3, 1, func(t *testing.T, c *cluster) {
		c.boot()
		old := c.leader(0)
		c.net.Isolate(old.name)
		if _, err := old.store().leader(0).serveFinish(t.Context(), &outcome{ID: txID{Number: 1}, Committed: true}); err == nil {
			t.Error("it answered for a part that its successor may have prepared")
		}
	})
}

func TestACommitLeavesNoRecordsBehindEvenIfItsCoordinatorDies(t *testing.T) {
	t.Parallel()
	simulate(t, 3, 3, func(t *testing.T, c *cluster) {
		c.boot()
		c.must(c.leader(0).store().Update(t.Context(), 0, putEverywhere))
		c.crash(c.leader(0))
		for p := range paddock.Partition(3) {
			c.expect(key(p, "n"), string(kv.CounterValue(1)))
			c.eventually(fmt.Sprint("partition ", p, " was tidy"), func() bool {
				left, _, err := c.leader(p).store().leader(p).loadRange(kv.Range{From: ownKey(p, decidedTable), To: ownKey(p, preparedTable+1)}, 1)
				return err == nil && len(left) == 0
			})
		}
	})
}

func TestASnapshotHasEveryCommitThatCameBeforeItAndNoneAfter(t *testing.T) {
	t.Parallel()
	simulate(t, 3, 3, func(t *testing.T, c *cluster) {
		c.boot()
		home, other := c.leader(0).store(), c.leader(1).store()
		c.must(home.Update(t.Context(), 0, putEverywhere)) // still only prepared in partition 1
		snapshot, err := other.Snapshot(t.Context(), 1)
		c.must(err)
		defer snapshot.Close()
		c.must(home.Update(t.Context(), 0, putEverywhere))
		c.put(key(1, "later"), "v")
		iter := snapshot.Iterate(table(1))
		if !iter.Next() || iter.Key() != key(1, "n") || kv.Counter(iter.Value()) != 1 || iter.Next() {
			t.Error("the snapshot is not of one moment")
		}
		c.must(iter.Close())
	})
}

func TestAPartitionWithoutAMajorityStopsOnlyThoseWhoNeedIt(t *testing.T) {
	t.Parallel()
	simulate(t, 6, 6, func(t *testing.T, c *cluster) {
		c.boot()
		lost := c.status(c.servers[0]).Partitions[0].Replicas[:2]
		for _, s := range c.servers {
			if s.name == lost[0] || s.name == lost[1] {
				c.crash(s)
			}
		}
		time.Sleep(2 * time.Second)
		var whole []paddock.Partition
		for p, status := range c.status(c.running()[0]).Partitions {
			if status.Leader != "" {
				whole = append(whole, paddock.Partition(p))
			}
		}
		s, a, b := c.leader(whole[0]).store(), key(whole[0], "k"), key(whole[1], "k")
		done, ctx := make(chan error), within(t, 5*time.Second)
		go func() {
			done <- s.Update(ctx, whole[0], func(tx kv.Tx) error {
				for _, k := range []kv.Key{a, b, key(0, "k")} {
					tx.Put(k, []byte("stuck"))
				}
				return nil
			})
		}()
		for range 20 {
			time.Sleep(200 * time.Millisecond)
			c.must(s.Update(within(t, 50*time.Millisecond), whole[0], func(tx kv.Tx) error { tx.Put(a, []byte("a")); return put(b, "b")(tx) }))
		}
		if err := <-done; !paddock.Transient(err) {
			t.Errorf("a transaction that needed partition 0 gave %v", err)
		}
	})
}

// keepPreparing has partition 0's transactions keep changes to k prepared in its partition, one overlapping the next.
func (c *cluster) keepPreparing(k kv.Key) (stop func()) {
	home := c.leader(0).store()
	return hammer(8, func(ctx context.Context, name string) {
		time.Sleep(time.Duration(name[len(name)-1]-'0') * time.Millisecond)
		home.Update(ctx, 0, func(tx kv.Tx) error {
			tx.Add(k, 1)
			tx.Add(key(0, "count"), 1)
			return nil
		})
	})
}

func TestASnapshotHoldsUpNoChange(t *testing.T) {
	t.Parallel()
	simulate(t, 3, 2, func(t *testing.T, c *cluster) {
		c.boot()
		c.put(key(1, "wanted"), "v")
		c.slowSyncs(10 * time.Millisecond)
		defer c.keepPreparing(key(1, "busy"))()
		s := c.leader(1).store()
		conflictsBeside := func(look func()) float64 {
			defer hammer(1, func(ctx context.Context, _ string) { s.Update(ctx, 1, put(key(1, "other"), "v")) })()
			before := c.leader(1).count("conflicts")
			for range 20 {
				time.Sleep(50 * time.Millisecond)
				look()
			}
			return c.leader(1).count("conflicts") - before
		}
		snapshotOf := func(span kv.Range) func() {
			return func() {
				snapshot, err := s.SnapshotOf(within(t, 2*time.Second), 1, span)
				c.must(err)
				if value, err := snapshot.Get(key(1, "wanted")); string(value) != "v" {
					t.Errorf("it has %q; error %v", value, err)
				}
				c.must(snapshot.Close())
			}
		}
		if narrow, whole := conflictsBeside(snapshotOf(kv.Only(key(1, "wanted")))), conflictsBeside(snapshotOf(table(1))); narrow > 0 || whole > 0 {
			t.Errorf("%v changes ran again beside snapshots of one key, and %v beside those of all", narrow, whole)
		}
		claimAll := func() {
			place := s.ticketSince(time.Now())
			c.must(s.leader(1).awaitReadable(within(t, 2*time.Second), read{From: table(1).From, To: table(1).To}, place))
			time.Sleep(50 * time.Millisecond)
			s.leader(1).releaseClaims(place)
		}
		if conflictsBeside(claimAll) == 0 {
			t.Error("no change ran again beside a reader that claims every key, so the count shows nothing")
		}
	})
}

func TestASnapshotOfSomeKeysHasEveryEarlierCommitToThemAndReadsNoOthers(t *testing.T) {
	t.Parallel()
	simulate(t, 3, 2, func(t *testing.T, c *cluster) {
		c.boot()
		c.slowSyncs(10 * time.Millisecond)
		busy := key(1, "busy")
		defer c.keepPreparing(busy)()
		for range 20 {
			var committed int64
			c.must(c.leader(0).store().View(t.Context(), 0, func(tx kv.Tx) error {
				committed = kv.Counter(kv.Peek(tx, key(0, "count")))
				return nil
			}))
			snapshot, err := c.leader(1).store().SnapshotOf(within(t, 2*time.Second), 1, kv.Only(key(1, "quiet")), kv.Only(busy))
			c.must(err)
			view := snapshot.Tx(1)
			if seen := kv.Counter(view.Get(busy)); seen < committed || view.Err() != nil {
				t.Errorf("it has %d of %d commits; error %v", seen, committed, view.Err())
			}
			view.Get(key(1, "other"))
			_, err = snapshot.Get(key(1, "other"))
			for _, err := range []error{err, view.Err(), snapshot.Iterate(table(1)).Close()} {
				if !errors.Is(err, ErrBeyondSnapshot) {
					t.Errorf("a read of other keys gave %v", err)
				}
			}
			c.must(snapshot.Close())
			time.Sleep(23 * time.Millisecond)
		}
	})
}
