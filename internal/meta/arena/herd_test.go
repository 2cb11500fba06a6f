package arena_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
)

// A toll counts the attempts to commit, by the table of their first change. It can make each take a while, as on a real disk.
type toll struct {
	mu       sync.Mutex
	delay    time.Duration
	attempts map[schema.Table]int
}

func (t *toll) Enter(_ context.Context, _ <-chan struct{}, _ paddock.Partition, keys []kv.Key, _ uint64) (func(), error) {
	t.mu.Lock()
	delay := t.delay
	if t.attempts != nil {
		t.attempts[schema.TableOf(keys[0])]++
	}
	t.mu.Unlock()
	time.Sleep(delay)
	return func() {}, nil
}

func (t *toll) begin(delay time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.delay, t.attempts = delay, map[schema.Table]int{}
}

func (t *toll) count(table schema.Table) int {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.attempts[table]
}

// changeArenasTogether has each of some mounts write to its arena, seal it and take another, all at once.
func (f *farm) changeArenasTogether(count int) {
	mounts, tenures := make([]*mount, count), make([]*api.TakeArenaReply, count)
	for i := range mounts {
		mounts[i] = f.mount(fmt.Sprint("mount", i))
		tenures[i] = mounts[i].take()
	}
	for i, m := range mounts {
		m.write(tenures[i], noise(100))
	}
	f.toll.begin(5 * time.Millisecond)
	var changing sync.WaitGroup
	for i, m := range mounts {
		changing.Go(func() {
			m.seal(tenures[i])
			m.take()
		})
	}
	changing.Wait()
	f.await("the old tenures have ended", func() bool { return f.countRows(schema.Tenures.In(paddock.Control)) == count })
}

// Every change of a server's record makes a transaction that lends arenas on it run again.
func TestTenuresThatEndTogetherShareTheStoringOfTallies(t *testing.T) {
	const mounts = 100
	inFarm(t, 3, 2, func(f *farm) {
		f.changeArenasTogether(mounts)
		if attempts := f.toll.count(schema.BlockServers); attempts == 0 || attempts > mounts/10 {
			t.Errorf("%d tenures ended with %d attempts to change a server's record", mounts, attempts)
		}
	})
}

func TestTenuresThatEndTogetherShareTheirSeals(t *testing.T) {
	const mounts = 100
	inFarm(t, 3, 2, func(f *farm) {
		f.changeArenasTogether(mounts)
		if attempts := f.toll.count(schema.Standings); attempts == 0 || attempts > 3*partitions {
			t.Errorf("%d seals took %d attempts to commit", mounts, attempts)
		}
		for p := range paddock.Partition(partitions) {
			if sealed := f.countRows(schema.Standings.In(p)); sealed != mounts {
				t.Errorf("partition %d has %d seals", p, sealed)
			}
		}
	})
}

func TestOneQuestionTellsAServerOfAllNewTenures(t *testing.T) {
	inFarm(t, 3, 2, func(f *farm) {
		m, other := f.mount("mount1"), f.mount("mount2")
		check := func(e paddock.Epoch, tenure *api.TakeArenaReply, in paddock.ArenaID) error {
			return f.arenas.CheckWrite(f.Context(), e, api.Write{Token: tenure.Token, Piece: schema.Piece{Arena: in, Offset: tenure.Start, Length: 1}})
		}
		unheard := m.take()
		f.restartMeta() // so the leader remembers nothing of that one
		tenures := m.fill(20)
		f.expect(check(m.Epoch(), tenures[0], tenures[0].Arena), nil)
		f.expect(check(m.Epoch(), unheard, unheard.Arena), nil)
		f.expect(check(other.Epoch(), tenures[1], tenures[1].Arena), paddock.ErrBadToken)
		f.kill("meta1") // so that no more can be asked
		for _, tenure := range tenures {
			f.expect(check(m.Epoch(), tenure, tenure.Arena), nil)
			f.expect(check(m.Epoch(), tenure, unheard.Arena), paddock.ErrBadToken)
		}
	})
}
