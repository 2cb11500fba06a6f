package usage

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/wait"
)

// statesPerRead are read from the partition's own rows in one view.
const statesPerRead = 1024

// news is what a partition has been told of every quota.
type news struct {
	// bits has each bit that some state has.
	bits atomic.Int64
	// version rises whenever a row is heard of.
	version atomic.Uint64

	mu     sync.RWMutex
	states map[paddock.Inode]schema.QuotaState
	// counts says how many quotas are in each state.
	counts map[schema.QuotaState]int
}

func newNews() *news {
	return &news{states: map[paddock.Inode]schema.QuotaState{}, counts: map[schema.QuotaState]int{}}
}

func (n *news) any() schema.QuotaState { return schema.QuotaState(n.bits.Load()) }

func (n *news) of(dir paddock.Inode) schema.QuotaState {
	n.mu.RLock()
	defer n.mu.RUnlock()
	return n.states[dir]
}

func (n *news) learn(states map[paddock.Inode]schema.QuotaState) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for dir, state := range states {
		if was := n.states[dir]; was != 0 {
			if n.counts[was]--; n.counts[was] == 0 {
				delete(n.counts, was)
			}
		}
		if delete(n.states, dir); state != 0 {
			n.states[dir], n.counts[state] = state, n.counts[state]+1
		}
	}
	var bits schema.QuotaState
	for state := range n.counts {
		bits |= state
	}
	n.bits.Store(int64(bits))
	n.version.Add(1)
}

// followStates keeps the term's news equal to the partition's rows, and has each change of an original copied.
// The backlog scans the rows as the term begins and from time to time, and they are then compared with other partitions' in bulk.
// That mends what a salvage, or a leader that died halfway, has left.
func (t *term) followStates() {
	rows := t.Lookout.Follow(t.ctx, t.Store, t.partition, schema.QuotaStates)
	reading := rows.Begin(t.ctx, "read the state of a quota", "directory %d")
	defer reading.End()
	for t.ctx.Err() == nil {
		heard, scanned, scanning := rows.TakeApart(t.ctx)
		for keys := range slices.Chunk(slices.Concat(heard, scanned), statesPerRead) {
			reading.Do(keys, func() ([]kv.Failure[kv.Key], error) { return nil, t.readStates(keys) })
		}
		changed, listed := t.ownAmong(heard), t.ownAmong(scanned)
		t.tell(changed)
		t.reviews.add(slices.Concat(changed, listed)...)
		t.compareCopies(scanned)
		if scanning {
			wait.For(t.ctx, roundPause)
		} else {
			rows.Await(t.ctx)
		}
	}
}

func (t *term) readStates(keys []kv.Key) error {
	states := map[paddock.Inode]schema.QuotaState{}
	err := t.view(t.ctx, t.partition, func(tx kv.Tx) {
		for _, k := range keys {
			states[inodeOf(k)] = schema.QuotaState(kv.Counter(kv.Peek(tx, schema.QuotaStateKey(t.partition, inodeOf(k)))))
		}
	})
	if err == nil {
		t.told.learn(states)
	}
	return err
}

// ownAmong returns the directories of this partition that the keys name.
func (t *term) ownAmong(keys []kv.Key) (dirs []paddock.Inode) {
	for _, k := range keys {
		if dir := inodeOf(k); dir.Partition() == t.partition {
			dirs = append(dirs, dir)
		}
	}
	return dirs
}

// Room returns what the leader of the control partition adds to the Room that it tells the mounts of.
func (k *Keeper) Room() api.Room {
	if t, err := k.termOf(paddock.Control); err == nil && t.told.any()&schema.BytesFull != 0 {
		return api.QuotaFull
	}
	return 0
}
