package store

import (
	"bytes"
	"fmt"
	"runtime"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/store/host"
)

// These tests force the races of the reads that do without the leader's mutex. Package sabotage shows that each fails without its safeguard.

// alone runs a test on the leader of a cluster of one, which commits without time passing.
func alone(t *testing.T, test func(*testing.T, *cluster, *leader)) {
	t.Parallel()
	simulate(t, 1, 1, func(t *testing.T, c *cluster) {
		c.boot()
		test(t, c, c.leader(0).store().leader(0))
	})
}

// oneStem begins keys that share a stem.
var oneStem = key(0, "one stem")

// readPaths each return what a glance at k sees, by a different path.
func readPaths(k kv.Key) map[string]func(kv.Tx) []byte {
	return map[string]func(kv.Tx) []byte{
		"get": func(tx kv.Tx) []byte { return tx.Get(k) },
		"scan": func(tx kv.Tx) []byte {
			if rows := tx.Scan(kv.Only(k), 1); len(rows) > 0 {
				return rows[0].Value
			}
			return nil
		},
	}
}

func (l *leader) glance(t *testing.T, read func(kv.Tx) []byte) (got string, err error) {
	err = l.store.View(kv.Glancing(t.Context()), 0, func(tx kv.Tx) error { got = string(read(tx)); return nil })
	return got, err
}

func (l *leader) expectGlances(t *testing.T, k kv.Key, want string) {
	t.Helper()
	for name, read := range readPaths(k) {
		if got, err := l.glance(t, read); got != want || err != nil {
			t.Errorf("wrong read: a %s gave %q and %v, want %q", name, got, err, want)
		}
	}
}

// keyBeside returns a key that has neither k's shard nor the chain of its stem.
func (l *leader) keyBeside(k kv.Key) kv.Key {
	for i := 0; ; i++ {
		other, w := key(0, i), &l.window
		if w.shardOf(hashOf(other)) != w.shardOf(hashOf(k)) && w.chain(ofStem, other) != w.chain(ofStem, k) {
			return other
		}
	}
}

// forget has the window drop all that it has.
func (l *leader) forget(c *cluster) {
	c.must(l.term.CatchUp(c.t.Context()))
	l.mu.Lock()
	defer l.mu.Unlock()
	l.window.age(l.term.Applied())
	l.window.age(l.term.Applied())
}

// runUntilLocked starts fn, and returns once that has ended or waits for a mutex, which virtual time cannot wait for.
func runUntilLocked(fn func()) (done chan struct{}) {
	done, id := make(chan struct{}), make(chan []byte)
	go func() {
		defer close(done)
		stack := make([]byte, 64)
		id <- bytes.Fields(stack[:runtime.Stack(stack, false)])[1]
		fn()
	}()
	locked, stacks := fmt.Appendf(nil, "goroutine %s [sync.Mutex.Lock", <-id), make([]byte, 64<<20)
	for !bytes.Contains(stacks[:runtime.Stack(stacks, true)], locked) {
		select {
		case <-done:
			return done
		default:
			runtime.Gosched()
		}
	}
	return done
}

func TestNoReadMissesACommitThatIsStalledBetweenTheLogAndTheWindow(t *testing.T) {
	simulate(t, 1, 1, func(t *testing.T, c *cluster) {
		c.boot()
		l, k := c.leader(0).store().leader(0), oneStem+"k"
		for name, read := range readPaths(k) {
			c.put(k, "old")
			first, before, deadline := l.keyBeside(k), l.term.Committed(), time.Now().Add(time.Second)
			stall := l.window.shardOf(hashOf(first))
			stall.mu.Lock()
			go l.store.Update(WithDeadline(t.Context(), deadline), 0, func(tx kv.Tx) error {
				tx.Put(first, []byte("new"))
				tx.Put(k, []byte("new"))
				return nil
			})
			for l.term.Committed() == before {
				runtime.Gosched()
			}
			if soonest := l.soonest.Load(); soonest == nil || soonest.After(deadline) {
				t.Error("wrong read: none would wait for the admission once its deadline had passed")
			}
			done := runUntilLocked(func() {
				if got, err := l.glance(t, read); got != "new" || err != nil {
					t.Errorf("wrong read: a %s gave %q and %v after the commit", name, got, err)
				}
			})
			stall.mu.Unlock()
			<-done
			time.Sleep(2 * time.Second)
			l.expectGlances(t, k, "new")
		}
	})
}

func TestNoEntryIsSettledWhileItIsEnteringWhereverItsStepsFall(t *testing.T) {
	// An admission marks itself as entering, is committed, and has then filled the window. The reader makes two loads.
	states := []struct{ entering, committed, inWindow host.Seq }{{0, 4, 4}, {5, 4, 4}, {5, 5, 4}, {0, 5, 5}}
	for first := range states {
		for second := first; second < len(states); second++ {
			moments := []int{first, second}
			next := func() int { moment := moments[0]; moments = moments[1:]; return moment }
			at, ok := settled(func() host.Seq { return states[next()].committed }, func() host.Seq { return states[next()].entering })
			if ok && at > states[second].inWindow {
				t.Errorf("wrong read: entry %d was settled by loads at steps %d and %d", at, first, second)
			}
		}
	}
}

func TestALoadThatAWriteOvertookGivesTheWrite(t *testing.T) {
	alone(t, func(t *testing.T, c *cluster, l *leader) {
		k := oneStem + "k"
		lackedAt := l.term.Committed()
		c.put(k, "new")
		if value, at := l.catchUp(k, nil, lackedAt); string(value) != "new" || at != l.term.Committed() {
			t.Errorf("wrong read: %q as of %d", value, at)
		}
		l.expectGlances(t, k, "new")
	})
}

func TestALoadThatAForgottenWriteOvertookIsNeitherCachedNorValid(t *testing.T) {
	alone(t, func(t *testing.T, c *cluster, l *leader) {
		k := oneStem + "k"
		lackedAt := l.term.Committed()
		c.put(k, "new")
		l.forget(c)
		_, at := l.catchUp(k, nil, lackedAt)
		if err := l.validateGlance(t.Context(), &part{Term: l.term.Number, Reads: []read{{From: k, At: at}}}); err != errConflict {
			t.Errorf("wrong read: a glance at the old value gave %v", err)
		}
		l.expectGlances(t, k, "new")
	})
}

func TestAReadFindsTheLastCommittedOfManyVersionsAcrossAnAgeing(t *testing.T) {
	t.Parallel()
	simulate(t, 3, 1, func(t *testing.T, c *cluster) {
		c.boot()
		l, k := c.leader(0).store().leader(0), oneStem+"k"
		c.net.Delay(c.leader(0).name, c.except(c.leader(0))[0].name, 40*time.Millisecond)
		c.net.Delay(c.leader(0).name, c.except(c.leader(0))[1].name, 40*time.Millisecond)
		c.must(l.store.Update(t.Context(), 0, put(k, "0")))
		written, deepest := map[host.Seq]string{l.term.Committed(): "0"}, host.Seq(0)
		for i := 1; i <= 200; i++ {
			go l.store.Update(t.Context(), 0, put(k, fmt.Sprint(i)))
			time.Sleep(3 * time.Millisecond)
			synctest.Wait()
			l.mu.Lock()
			l.window.age(l.term.Applied())
			latest := l.window.latest
			l.mu.Unlock()
			written[latest] = fmt.Sprint(i)
			value, at, err := l.get(t.Context(), k, ticket{})
			if deepest = max(deepest, latest-at); string(value) != written[at] || err != nil {
				t.Fatalf("wrong read: %q and %v, want %q", value, err, written[at])
			}
		}
		if deepest < 3 || l.window.floor.load() == 0 {
			t.Errorf("at most %d entries were uncommitted, and the floor is %d", deepest, l.window.floor.load())
		}
	})
}

func TestAGlanceIsOfItsLastRead(t *testing.T) {
	alone(t, func(t *testing.T, c *cluster, l *leader) {
		a, b := oneStem+"a", oneStem+"b"
		setBoth := func(value string) {
			c.update(0, func(tx kv.Tx) error { tx.Put(a, []byte(value)); return put(b, value)(tx) })
		}
		setBoth("1")
		attempts := 0
		got, err := l.glance(t, func(tx kv.Tx) []byte {
			first := tx.Get(a)
			if attempts++; attempts == 1 {
				setBoth("2")
			}
			defer setBoth("3")
			return slices.Concat(first, tx.Get(b))
		})
		if got != "33" || attempts != 2 || err != nil {
			t.Errorf("wrong read: %q and %v at attempt %d", got, err, attempts)
		}
	})
}

// A part takes effect at its decision. A later change may be committed here before the part is, and a read of both may have found no lock yet.
func TestAGlanceThatMissedAPreparedPartIsNotValid(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 2, func(t *testing.T, c *cluster) {
		c.boot()
		l, cause, effect := c.leader(0).store().leader(0), oneStem+"cause", oneStem+"effect"
		for i, span := range []read{{From: cause}, {From: cause, To: cause + "\x00"}} {
			id := txID{Home: 1, Term: 1, Number: uint64(i)}
			entry, err := l.prepare(t.Context(), &partRequest{ID: id, Part: part{Changes: []change{{Key: cause, Value: []byte("new")}}}})
			c.must(err)
			c.must(entry.Wait(t.Context()))
			c.put(effect, "new")
			span.At = l.term.Committed()
			glance := &part{Term: l.term.Number, Reads: []read{span, {From: effect, At: span.At}}}
			whileLocked, valueRead := make(chan error, 1), make(chan []byte, 1)
			go func() { whileLocked <- l.validateGlance(t.Context(), glance) }()
			go func() { value, _, _ := l.get(t.Context(), cause, ticket{}); valueRead <- value }()
			synctest.Wait()
			_, err = l.serveFinish(t.Context(), &outcome{ID: id, Committed: true})
			c.must(err)
			if before, after, value := <-whileLocked, l.validateGlance(t.Context(), glance), <-valueRead; before != errConflict || after != errConflict || string(value) != "new" {
				t.Errorf("wrong read: it gave %v before the part was finished and %v after, and a get gave %q", before, after, value)
			}
		}
	})
}

func TestAGlanceAtALeaderThatHasBeenReplacedFails(t *testing.T) {
	t.Parallel()
	simulate(t, 3, 1, func(t *testing.T, c *cluster) {
		c.boot()
		old, k := c.leader(0), oneStem+"k"
		l := old.store().leader(0)
		c.put(k, "old")
		got, err := l.glance(t, func(tx kv.Tx) []byte {
			c.net.Isolate(old.name)
			c.eventually("the term ended", func() bool { return l.ctx.Err() != nil })
			c.put(k, "new")
			return tx.Get(k)
		})
		if err == nil {
			t.Errorf("wrong read: %q", got)
		}
	})
}

func TestNoKeyIsReadOnceReplicasAreSeenToDiffer(t *testing.T) {
	t.Parallel()
	simulate(t, 3, 1, func(t *testing.T, c *cluster) {
		c.boot()
		l, k := c.leader(0).store().leader(0), oneStem+"k"
		c.stop(c.except(c.leader(0))[0])
		c.must(l.term.Disk.State.Set([]byte(k), []byte("wrong"), pebble.NoSync))
		time.Sleep(2 * time.Minute)
		for name, read := range readPaths(k) {
			if got, err := l.glance(t, read); err == nil {
				t.Errorf("wrong read: a %s gave %q", name, got)
			}
		}
	})
}

// mirrorRows puts that many rows in a stem, and scans them until it is mirrored, if it can be.
func mirrorRows(c *cluster, l *leader, stem kv.Key, rows int) *mirror {
	c.update(0, func(tx kv.Tx) error {
		for i := range rows {
			tx.Put(stem+kv.Key(fmt.Sprint(i)), []byte("old"))
		}
		return nil
	})
	c.must(l.term.CatchUp(c.t.Context()))
	for range mirrorAfter {
		l.expectRows(c, stem, rows)
	}
	synctest.Wait()
	return l.mirrorOf(read{From: stem, To: kv.Prefix(stem).To}, longScan)
}

func (l *leader) expectRows(c *cluster, stem kv.Key, want int) {
	c.t.Helper()
	reply, err := l.serveRead(c.t.Context(), &readRequest{From: stem, To: kv.Prefix(stem).To, Limit: 1 << 20})
	if c.must(err); len(reply.Pairs) != want || reply.Read.At != l.term.Committed() {
		c.t.Fatalf("wrong read: %d rows as of %d, want %d as of %d", len(reply.Pairs), reply.Read.At, want, l.term.Committed())
	}
}

func TestAMirrorThatFallsBehindTheWindowIsGivenUp(t *testing.T) {
	alone(t, func(t *testing.T, c *cluster, l *leader) {
		if mirrorRows(c, l, oneStem, longScan) == nil {
			t.Fatal("the stem was not mirrored")
		}
		c.put(oneStem+"seen", "new")
		l.expectRows(c, oneStem, longScan+1)
		c.put(oneStem+"forgotten", "new")
		l.forget(c)
		l.expectRows(c, oneStem, longScan+2)
		if held := l.store.mirrored.Load(); held != 0 {
			t.Errorf("%d bytes are still held", held)
		}
	})
}

func TestMirrorsKeepToTheirShareOfMemoryAndGiveItBack(t *testing.T) {
	alone(t, func(t *testing.T, c *cluster, l *leader) {
		share := l.store.config.MemoryBytes / mirrorShare
		rows := int(share / rowOverhead / 2)
		if mirrorRows(c, l, oneStem, rows) == nil || mirrorRows(c, l, key(0, "the next"), rows) != nil {
			t.Fatal("there should be room for just one mirror")
		}
		c.put(oneStem+"large", string(make([]byte, share/2)))
		l.expectRows(c, oneStem, rows+1)
		if held := l.store.mirrored.Load(); held != 0 {
			t.Errorf("a mirror that outgrew the share has %d bytes", held)
		}
		if mirrorRows(c, l, key(0, "the last"), rows) == nil {
			t.Fatal("the room was not given back")
		}
		if time.Sleep(2 * mirrorIdle); l.store.mirrored.Load() != 0 {
			t.Error("an idle mirror was kept")
		}
	})
}
