package namespace

import (
	"math/rand/v2"
	"syscall"
	"testing"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
)

func (tr *tree) setEpoch(e paddock.Epoch, state schema.EpochState) {
	tr.update(func(tx kv.Tx) { schema.Put(tx, schema.EpochKey(e), &schema.Epoch{State: state}) })
}

func (tr *tree) setLock(lock schema.Lock, unlock bool) error {
	change := api.Change{ID: api.CallID{Epoch: lock.Epoch}}
	return try(tr, (*Call).SetLock, api.SetLockRequest{Change: change, Inode: paddock.Root, Lock: lock, Unlock: unlock})
}

func TestLocksActAsIfKeptByteByByte(t *testing.T) {
	const free, shared, exclusive = 0, 1, 2
	tr, random := newTree(t), rand.New(rand.NewPCG(3, 4))
	owners := [...]schema.Lock{{Epoch: 1, Owner: 1}, {Epoch: 1, Owner: 2}, {Epoch: 2, Owner: 1}, {Epoch: 1, Owner: 1, Flock: true}}
	tr.setEpoch(1, schema.Live)
	tr.setEpoch(2, schema.Live)
	var model [len(owners)][20]int
	for step := range 1000 {
		who, kind := random.IntN(len(owners)), random.IntN(3)
		lock := owners[who]
		lock.First, lock.Exclusive = random.Uint64N(15), kind == exclusive
		lock.Last = lock.First + random.Uint64N(6)
		var want error
		for other, bytes := range model {
			for _, held := range bytes[lock.First : lock.Last+1] {
				if other != who && owners[other].Flock == lock.Flock && held+kind > exclusive {
					want = syscall.EAGAIN
				}
			}
		}
		if got := tr.setLock(lock, kind == free); got != want {
			t.Fatalf("step %d, %+v over %v: got %v, want %v", step, lock, model, got, want)
		}
		for i := lock.First; i <= lock.Last && want == nil; i++ {
			model[who][i] = kind
		}
	}
}

func TestNeighbouringLocksAreReportedAsOne(t *testing.T) {
	tr := newTree(t)
	tr.setEpoch(1, schema.Live)
	for _, first := range []uint64{0, 20, 10} {
		tr.must(tr.setLock(schema.Lock{Epoch: 1, First: first, Last: first + 9}, false))
	}
	reply := do(tr, (*Call).TestLock, api.TestLockRequest{Inode: paddock.Root, Lock: schema.Lock{Epoch: 2, Exclusive: true}})
	if want := (schema.Lock{Epoch: 1, Last: 29}); reply.Obstacle == nil || *reply.Obstacle != want {
		t.Errorf("got %+v, want %+v", reply.Obstacle, want)
	}
}

func TestALockCountsUntilItsFenceIsRecorded(t *testing.T) {
	tr := newTree(t)
	tr.must(tr.setLock(schema.Lock{Epoch: 1, Exclusive: true}, false))
	tr.setEpoch(1, schema.Fencing)
	tr.expect("while the fence is being installed", tr.setLock(schema.Lock{Epoch: 2}, false), syscall.EAGAIN)
	tr.setEpoch(1, schema.Fenced)
	tr.expect("once it is recorded", tr.setLock(schema.Lock{Epoch: 2}, false), nil)
	tr.must(tr.setLock(schema.Lock{Epoch: 2}, true))
	if left := tr.table(schema.FileLocks); len(left) > 0 {
		t.Errorf("the void lock is still stored: %q", left)
	}
}

func TestSharedLocksGoWithTheirEpoch(t *testing.T) {
	tr := newTree(t)
	dead := make([]schema.Lock, maxLocks)
	for i := range dead {
		dead[i] = schema.Lock{Epoch: 1, Owner: uint64(i), Flock: true}
	}
	tr.setEpoch(1, schema.Fencing)
	tr.setEpoch(2, schema.Live)
	tr.update(func(tx kv.Tx) {
		schema.Put(tx, schema.LocksKey(paddock.Root), &schema.Locks{Held: dead})
		schema.Put(tx, schema.StandingKey(paddock.Root.Partition(), 1), &schema.Standing{Fenced: true})
	})
	wanted := schema.Lock{Epoch: 2, Flock: true}
	if err := tr.setLock(wanted, false); err != syscall.ENOLCK {
		t.Errorf("before the fence was recorded, one lock too many gave %v", err)
	}
	tr.setEpoch(1, schema.Fenced)
	tr.must(tr.setLock(wanted, false))
	tr.update(func(tx kv.Tx) {
		if held := locksOn(tx, paddock.Root); len(held) != 1 {
			t.Errorf("%d locks are left", len(held))
		}
	})
}
