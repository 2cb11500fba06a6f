package store

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/kv"
)

// everywhere runs a test on a transaction's home leader, and on a server that must ask it for everything.
func everywhere(t *testing.T, test func(t *testing.T, c *cluster, s *Store)) {
	for name, p := range map[string]paddock.Partition{"on the leader": 0, "elsewhere": 1} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 3, 3, func(t *testing.T, c *cluster) {
				c.boot()
				test(t, c, c.leader(p).store())
			})
		})
	}
}

// hammer runs fn over and over in several goroutines, until the returned function is called.
func hammer(goroutines int, fn func(ctx context.Context, name string)) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	for g := range goroutines {
		running.Go(func() {
			for turn := 0; ctx.Err() == nil; turn++ {
				fn(ctx, fmt.Sprint(g, "-", turn))
				time.Sleep(time.Duration(g+1) * 50 * time.Microsecond)
			}
		})
	}
	return func() { cancel(); running.Wait() }
}

func TestReadsSeeTheTransactionsOwnPutsAndDeletes(t *testing.T) {
	t.Parallel()
	everywhere(t, func(t *testing.T, c *cluster, s *Store) {
		for _, name := range []string{"a", "b", "c", "e"} {
			c.put(key(0, name), "old")
		}
		c.must(s.Update(t.Context(), 0, func(tx kv.Tx) error {
			tx.Delete(key(0, "a"))
			tx.Delete(key(0, "b"))
			tx.Put(key(0, "d"), []byte("new"))
			want := []kv.Pair{{Key: key(0, "c"), Value: []byte("old")}, {Key: key(0, "d"), Value: []byte("new")}}
			if got := tx.Scan(table(0), 2); fmt.Sprint(got) != fmt.Sprint(want) {
				t.Errorf("scanned %q, want %q", got, want)
			}
			for i := range 2 * searchedChanges {
				tx.Put(key(1, i), []byte{1})
				if tx.Get(key(1, i)) == nil || tx.Get(key(0, "a")) != nil || string(tx.Get(key(0, "d"))) != "new" {
					t.Fatalf("after %d more changes, a read missed one", i)
				}
			}
			return nil
		}))
	})
}

func TestAScanPassesItsOwnDeletesInFewReads(t *testing.T) {
	t.Parallel()
	const deleted = 1000
	everywhere(t, func(t *testing.T, c *cluster, s *Store) {
		row := func(i int) kv.Key { return key(0, fmt.Sprintf("%04d", i)) }
		c.update(0, func(tx kv.Tx) error {
			for i := range 2 * deleted {
				tx.Put(row(i), []byte("old"))
			}
			return nil
		})
		time.Sleep(time.Second) // until they are applied
		c.must(s.Update(t.Context(), 0, func(running kv.Tx) error {
			for i := range deleted {
				running.Put(row(i+1), []byte("new"))
				running.Delete(row(i))
			}
			want := []kv.Pair{{Key: row(deleted), Value: []byte("new")}, {Key: row(deleted + 1), Value: []byte("old")}}
			if got := running.Scan(table(0), 2); fmt.Sprint(got) != fmt.Sprint(want) {
				t.Errorf("scanned %q, want %q", got, want)
			}
			if reads := len(running.(*tx).parts[0].Reads); reads > 20 {
				t.Errorf("that took %d reads", reads)
			}
			return nil
		}))
	})
}

func TestAKeyIsAbsentWhicheverServerDeletedIt(t *testing.T) {
	everywhere(t, func(t *testing.T, c *cluster, s *Store) {
		k := key(0, "doomed")
		c.put(k, "here")
		c.must(s.Update(t.Context(), 0, func(tx kv.Tx) error { tx.Delete(k); return nil }))
		c.update(0, func(tx kv.Tx) error {
			if value := tx.Get(k); value != nil {
				t.Errorf("the deleted key reads as %q", value)
			}
			return nil
		})
	})
}

func TestChangesToOneCounterTakeEffectInOrder(t *testing.T) {
	t.Parallel()
	everywhere(t, func(t *testing.T, c *cluster, s *Store) {
		for p := range paddock.Partition(3) {
			c.must(s.Update(t.Context(), 0, func(tx kv.Tx) error {
				for i := range int(p/2) * searchedChanges {
					tx.Add(key(p, i), 1)
				}
				tx.Max(key(p, "raised"), 7)
				tx.Add(key(p, "raised"), 1)
				tx.Max(key(p, "raised"), 3)
				tx.Add(key(p, "reset"), 5)
				tx.Put(key(p, "reset"), kv.CounterValue(10))
				tx.Add(key(p, "reset"), 1)
				tx.Add(key(p, "undone"), 1)
				tx.Add(key(p, "undone"), -1)
				return nil
			}))
			c.expect(key(p, "raised"), string(kv.CounterValue(8)))
			c.expect(key(p, "reset"), string(kv.CounterValue(11)))
			c.expect(key(p, "undone"), "")
		}
	})
}

func TestTheLargestTransactionReachesTheFollowers(t *testing.T) {
	t.Parallel()
	everywhere(t, func(t *testing.T, c *cluster, s *Store) {
		const values = 64
		value := strings.Repeat("v", maxChangeBytes/values-100)
		for p := range paddock.Partition(2) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			c.must(s.Update(ctx, 0, func(tx kv.Tx) error {
				for i := range values {
					tx.Put(key(p, i), []byte(value))
				}
				return nil
			}))
			c.expect(key(p, values-1), value)
		}
	})
}

func TestAFailedOrOversizedTransactionChangesNothing(t *testing.T) {
	t.Parallel()
	everywhere(t, func(t *testing.T, c *cluster, s *Store) {
		for want, fn := range map[error]func(kv.Tx) error{
			syscall.ENOENT: func(kv.Tx) error { return syscall.ENOENT },
			syscall.EEXIST: func(tx kv.Tx) error { tx.Fail(syscall.EEXIST); return nil },
			syscall.E2BIG:  func(tx kv.Tx) error { tx.Put(key(0, "big"), make([]byte, maxChangeBytes)); return nil },
			syscall.EINVAL: func(tx kv.Tx) error { tx.Get(key(3, "nowhere")); return nil },
		} {
			if err := s.Update(t.Context(), 0, func(tx kv.Tx) error { tx.Put(key(0, "k"), []byte("v")); return fn(tx) }); !errors.Is(err, want) {
				t.Errorf("got %v, want %v", err, want)
			}
		}
		if err := s.View(t.Context(), 0, put(key(0, "k"), "v")); err != errViewWrote {
			t.Errorf("a View that wrote gave %v", err)
		}
		c.expect(key(0, "k"), "")
	})
}

func TestAFunctionRunsAgainIfWhatItReadHasChanged(t *testing.T) {
	t.Parallel()
	reads := map[string]func(kv.Tx, paddock.Partition) bool{
		"an absent key":  func(tx kv.Tx, p paddock.Partition) bool { return tx.Get(key(p, "k")) != nil },
		"an empty range": func(tx kv.Tx, p paddock.Partition) bool { return len(tx.Scan(table(p), 1)) > 0 },
	}
	endings := map[string]func(kv.Tx) error{
		"succeeds": func(kv.Tx) error { return nil },
		"fails":    func(kv.Tx) error { return syscall.ENOENT },
		"writes":   put(ownKey(0, 'z'), "v"),
	}
	everywhere(t, func(t *testing.T, c *cluster, s *Store) {
		for p := range paddock.Partition(3) {
			for what, read := range reads {
				for how, end := range endings {
					found, runs := false, 0
					s.Update(t.Context(), 0, func(tx kv.Tx) error {
						if found, runs = read(tx, p), runs+1; runs == 1 {
							c.put(key(p, "k"), "v")
						}
						return end(tx)
					})
					if !found {
						t.Errorf("a function that read %s in partition %d and %s was not run again", what, p, how)
					}
					c.update(p, func(tx kv.Tx) error { tx.Delete(key(p, "k")); return nil })
				}
			}
		}
	})
}

func TestAReadThatIsOlderThanTheWindowIsMadeAgain(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 1, func(t *testing.T, c *cluster) {
		c.boot()
		var seen []byte
		runs := 0
		c.update(0, func(tx kv.Tx) error {
			if seen, runs = tx.Get(key(0, "k")), runs+1; runs == 1 {
				c.put(key(0, "k"), "v")
				fill(c, 0, 1<<20)
			}
			return nil
		})
		if seen == nil {
			t.Error("a write that had left the window went unnoticed")
		}
	})
}

// fill puts about that many bytes in p.
func fill(c *cluster, p paddock.Partition, bytes int) {
	for i := range bytes >> 14 {
		c.put(key(p, fmt.Sprint("filler", i)), string(make([]byte, 1<<14)))
	}
}

func TestCountersNeverConflictAndManyChangesShareAnEntry(t *testing.T) {
	t.Parallel()
	simulate(t, 3, 2, func(t *testing.T, c *cluster) {
		c.boot()
		const each = 200
		var running sync.WaitGroup
		for i := range 2 * each {
			home := paddock.Partition(i % 2)
			s := c.leader(home).store()
			running.Go(func() {
				if err := s.Update(t.Context(), home, func(tx kv.Tx) error {
					tx.Get(key(0, "directory"))
					tx.Add(key(0, "count"), 1)
					tx.Put(key(0, i), []byte("entry"))
					return nil
				}); err != nil {
					t.Error(err)
				}
			})
		}
		running.Wait()
		c.expect(key(0, "count"), string(kv.CounterValue(2*each)))
		if n := c.leader(0).count("conflicts") + c.leader(1).count("conflicts"); n > 0 {
			t.Errorf("%v conflicts", n)
		}
		if transactions, entries := c.leader(0).count("transactions"), c.leader(0).count("entries"); transactions < 10*entries {
			t.Errorf("%v transactions took %v entries", transactions, entries)
		}
	})
}

func TestASlowTransactionIsNotStarvedByQuickOnes(t *testing.T) {
	t.Parallel()
	everywhere(t, func(t *testing.T, c *cluster, s *Store) {
		quick := []*Store{c.leader(0).store(), c.leader(1).store(), c.leader(2).store()}
		defer hammer(6, func(ctx context.Context, name string) {
			home := paddock.Partition(name[0]-'0') % 3
			quick[home].Update(ctx, home, func(tx kv.Tx) error {
				tx.Get(key(2, "directory"))
				tx.Add(key(0, "count"), 1)
				tx.Add(key(2, "count"), 1)
				return nil
			})
		})()
		look := func(tx kv.Tx) error {
			tx.Scan(table(0), 10)
			tx.Get(key(2, "count"))
			time.Sleep(20 * time.Millisecond)
			return nil
		}
		c.must(s.View(within(t, time.Second), 0, look))
		c.must(s.Update(within(t, time.Second), 0, func(tx kv.Tx) error { tx.Put(key(1, "sum"), []byte("v")); return look(tx) }))
		c.must(s.Update(within(t, time.Second), 0, put(key(2, "directory"), "blindly")))
		snapshot, err := quick[2].Snapshot(within(t, time.Second), 2)
		c.must(err)
		snapshot.Close()
	})
}

func TestAClaimOnWhatIsOnlyReadHoldsUpNoOtherReader(t *testing.T) {
	t.Parallel()
	simulate(t, 3, 2, func(t *testing.T, c *cluster) {
		c.boot()
		holder := c.leader(1).store()
		_, _, err := holder.leader(1).get(within(t, time.Second), key(1, "directory"), holder.ticketSince(time.Now()))
		c.must(err)
		attempts := 0
		c.must(c.leader(0).store().Update(within(t, 10*time.Second), 0, func(tx kv.Tx) error {
			attempts++
			tx.Get(key(1, "directory"))
			tx.Put(key(1, "entry"), []byte("v"))
			tx.Put(key(0, "inode"), []byte("v"))
			return nil
		}))
		if attempts != 1 {
			t.Errorf("it took %d attempts", attempts)
		}
	})
}

func TestChangesThatHaveMetALockGoOnTogether(t *testing.T) {
	t.Parallel()
	simulate(t, 3, 2, func(t *testing.T, c *cluster) {
		c.boot()
		s := c.leader(1).store()
		s.leader(1).mu.Lock()
		s.leader(1).claim(s.ticketSince(time.Now()), read{From: key(1, "entries")}, claimedToChange)
		s.leader(1).mu.Unlock()
		attempts := 0
		c.must(s.Update(within(t, 10*time.Second), 1, func(tx kv.Tx) error {
			attempts++
			tx.Add(key(1, "entries"), 1)
			return nil
		}))
		if attempts != 1 {
			t.Errorf("it took %d attempts", attempts)
		}
	})
}

func TestPreparedReadsStarveNeitherAWriterNorASnapshot(t *testing.T) {
	t.Parallel()
	simulate(t, 3, 2, func(t *testing.T, c *cluster) {
		c.boot()
		c.slowSyncs(10 * time.Millisecond)
		home, other := c.leader(0).store(), c.leader(1).store()
		defer hammer(16, func(ctx context.Context, name string) {
			time.Sleep(time.Duration(name[len(name)-1]-'0') * time.Millisecond)
			home.Update(ctx, 0, func(tx kv.Tx) error {
				tx.Get(key(1, "directory"))
				tx.Add(key(0, "count"), 1)
				return nil
			})
		})()
		for range 5 {
			c.must(other.Update(within(t, 2*time.Second), 1, func(tx kv.Tx) error {
				tx.Put(key(1, "directory"), kv.CounterValue(kv.Counter(tx.Get(key(1, "directory")))+1))
				return nil
			}))
			time.Sleep(200 * time.Millisecond)
			snapshot, err := other.Snapshot(within(t, 2*time.Second), 1)
			c.must(err)
			snapshot.Close()
		}
	})
}

func TestTransactionsThatCrossInOppositeDirectionsAllFinish(t *testing.T) {
	t.Parallel()
	simulate(t, 3, 3, func(t *testing.T, c *cluster) {
		c.boot()
		const count = 60
		var running sync.WaitGroup
		for i := range count {
			home := paddock.Partition(i % 3)
			s, ctx := c.leader(home).store(), within(t, 10*time.Second)
			running.Go(func() {
				if err := s.Update(ctx, home, func(tx kv.Tx) error {
					for p := range paddock.Partition(3) {
						k := key((home+p)%3, "n")
						tx.Put(k, kv.CounterValue(kv.Counter(tx.Get(k))+1))
					}
					return nil
				}); err != nil {
					t.Error(err)
				}
			})
		}
		running.Wait()
		for p := range paddock.Partition(3) {
			c.expect(key(p, "n"), string(kv.CounterValue(count)))
		}
	})
}

// A heldGate stops changes to one key until it is opened.
type heldGate struct {
	key    kv.Key
	open   chan struct{}
	inside atomic.Int32
}

func (g *heldGate) Enter(ctx context.Context, _ <-chan struct{}, p paddock.Partition, keys []kv.Key, origin uint64) (func(), error) {
	if slices.ContainsFunc(keys, func(k kv.Key) bool { return k.Partition() != p }) {
		return nil, errors.New("the gate was shown another partition's key")
	}
	if origin == 7 && slices.Contains(keys, g.key) {
		<-g.open
	}
	g.inside.Add(1)
	return func() { g.inside.Add(-1) }, nil
}

func TestATransactionThatWaitsAtAGateHoldsNothing(t *testing.T) {
	t.Parallel()
	for held := range paddock.Partition(3) {
		simulate(t, 3, 3, func(t *testing.T, c *cluster) {
			gate := &heldGate{key: key(held, "k"), open: make(chan struct{})}
			c.config.Gate = gate
			c.boot()
			s, done := c.leader(0).store(), make(chan error)
			go func() {
				done <- s.Update(WithOrigin(t.Context(), 7), 0, func(tx kv.Tx) error {
					for p := range paddock.Partition(3) {
						tx.Put(key(p, "k"), []byte("late"))
					}
					return nil
				})
			}()
			time.Sleep(100 * time.Millisecond)
			for p := range paddock.Partition(3) {
				c.must(s.Update(within(t, 100*time.Millisecond), p, put(key(p, "k"), "early")))
			}
			time.Sleep(5 * time.Second)
			c.expect(key(held, "k"), "early")
			close(gate.open)
			c.must(<-done)
			for p := range paddock.Partition(3) {
				c.expect(key(p, "k"), "late")
			}
			if synctest.Wait(); gate.inside.Load() != 0 {
				t.Errorf("%d changes never left the gate", gate.inside.Load())
			}
		})
	}
}

func TestADutysTransactionsEndWithItsTerm(t *testing.T) {
	t.Parallel()
	simulate(t, 3, 1, func(t *testing.T, c *cluster) {
		duties := make(chan context.Context, 10)
		c.prepare = func(_ *server, s *Store) {
			s.WhileLeading(func(ctx context.Context, _ paddock.Partition) { duties <- ctx })
		}
		c.boot()
		first, duty := c.leader(0), <-duties
		mend := c.net.Isolate(first.name)
		<-duty.Done()
		c.put(key(0, "k"), "new")
		mend()
		c.eventually("the lead came back", func() bool { return first.store().Leads(0) })
		if err := first.store().Update(context.WithoutCancel(duty), 0, put(key(0, "k"), "stale")); !errors.Is(err, paddock.ErrNotLeader) {
			t.Errorf("got %v", err)
		}
		c.expect(key(0, "k"), "new")
	})
}

func TestTwoTransactionsThatRefuseEachOtherSoonTakeTurns(t *testing.T) {
	t.Parallel()
	simulate(t, 3, 2, func(t *testing.T, c *cluster) {
		c.boot()
		c.slowSyncs(10 * time.Millisecond)
		var running sync.WaitGroup
		for home := range paddock.Partition(2) {
			s, ctx := c.leader(home).store(), within(t, 10*time.Second)
			running.Go(func() {
				attempts := 0
				err := s.Update(ctx, home, func(tx kv.Tx) error {
					attempts++
					for p := range paddock.Partition(2) {
						tx.Put(key(p, "n"), kv.CounterValue(kv.Counter(tx.Get(key(p, "n")))+1))
					}
					return nil
				})
				if err != nil || attempts > 3 {
					t.Errorf("it took %d attempts, and gave %v", attempts, err)
				}
			})
		}
		running.Wait()
	})
}
