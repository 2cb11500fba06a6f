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
