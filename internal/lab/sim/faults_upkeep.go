package sim

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/block"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/meta/arena"
	"github.com/paddockfs/paddock/internal/meta/check"
	"github.com/paddockfs/paddock/internal/meta/reclaim"
	"github.com/paddockfs/paddock/internal/net/wire"
	"github.com/paddockfs/paddock/internal/store"
)

// What an operator does is no fault, and excuses nothing. It is here so that faults meet it half done.
// A request that would be unsafe is refused, which is an answer like any other.

// moveReplicas adds the spare metadata server if there is one, and drains another.
func (x *strike) moveReplicas() {
	defer x.note("move replicas")()
	changes := []store.ServerChange{{Action: store.DrainServer, Name: x.anyMeta().Name}}
	for _, name := range Names(x.Metas[x.Shape.Meta:]) {
		changes = append([]store.ServerChange{{Action: store.AddServer, Name: name, Addr: name}}, changes...)
	}
	for _, change := range changes {
		x.changeServers(change)
		x.waitSteps(1000)
	}
}

func (x *strike) changeServers(change store.ServerChange) {
	_, err := control(x.Cluster, store.ChangeServers, &change)
	x.log.Info("CHANGED SERVERS", "change", change, "err", err)
}

// removeMetaServer drains and removes a server, and then adds it as a new one.
func (x *strike) removeMetaServer() {
	name := x.anyMeta().Name
	defer x.note("remove " + name)()
	for _, action := range []store.ServerAction{store.DrainServer, store.RemoveServer, store.AddServer} {
		x.changeServers(store.ServerChange{Action: action, Name: name, Addr: name})
		x.waitAWhile()
	}
}

// removeBlockServer removes a server, if there is time. It joins as a new one when it starts again.
func (x *strike) removeBlockServer() {
	b := x.anyBlock()
	x.inflict("remove", []string{b.Name}, func() func() {
		x.setState(b.Name, schema.Removing)
		return func() {
			x.undoRemoval(b)
			x.removals.Store(b.Name, time.Now())
		}
	})
}

func (x *strike) undoRemoval(b *BlockServer) {
	x.setState(b.Name, schema.Active)
	b.Kill()()
}

// undoRestoredRemovals is for a backup that was taken during a removal. The restore brings back that order, and not its end.
func (x *strike) undoRestoredRemovals() {
	status, err := control(x.Cluster, arena.GetStatus, &wire.Empty{})
	x.Must(err)
	for _, b := range x.Blocks {
		stays := func(s arena.ServerStatus) bool { return s.Name == b.Name && s.State != schema.Removing.String() }
		if ended, ordered := x.removals.Load(b.Name); ordered && !ended.(time.Time).Before(x.backedUpAt) && !slices.ContainsFunc(status.Servers, stays) {
			x.undoRemoval(b)
		}
	}
}

// moveCopies drains a block server, and then thinks better of it.
func (x *strike) moveCopies() {
	name := x.anyBlock().Name
	x.inflict("drain", []string{name}, func() func() {
		x.setState(name, schema.Draining)
		return func() { x.setState(name, schema.Active) }
	})
}

// healingCalls are those by which the leader heals.
func healingCalls() []string {
	return []string{block.Digest.Name, block.Merge.Name, block.Fetch.Name, block.Verify.Name, block.Mend.Name, block.Drop.Name, block.List.Name}
}

// interruptHealing gives the healer work, and strikes at one of its calls, before or after the outcome is stored.
func (x *strike) interruptHealing() {
	var causing sync.WaitGroup
	defer causing.Wait()
	cause := &strike{x.schedule, rand.New(rand.NewPCG(x.random.Uint64(), 0))}
	causing.Go(pick(x.random, cause.moveCopies, func() { cause.hurt(cause.anyBlock().Node) }))
	x.ambushAfter(pick(x.random, healingCalls()...))
}

// interruptCompaction retires arenas by restarting a block server, which makes them
// worth compacting, and strikes once a compactor has begun. That is a long wait, so it often declines.
func (x *strike) interruptCompaction() {
	if x.Shape.Seed%3 != 0 {
		return
	}
	b := x.anyBlock()
	x.inflict("kill", []string{b.Name}, b.Kill)
	if _, ok := x.awaitAnswerThat(25*time.Second, func(a Answer) bool {
		join, ok := a.Request.(*api.JoinRequest)
		return ok && join.Purpose == schema.ForUpkeep
	}); ok {
		x.load.Hurry()
		x.waitSteps(40)
		x.hurt(pick(x.random, x.anyMeta().Node, x.anyBlock().Node))
	}
}

// scrub makes a whole pass beside the load, while compaction moves every piece.
// Faults may cut it short, but must not make it see what is not there.
func (x *strike) scrub() {
	defer x.note("scrub")()
	var compacting sync.WaitGroup
	defer compacting.Wait()
	compacting.Go(func() { reclaim.Repack(x.ctx, x.router) })
	check.ScrubOnce(x.ctx, x.router, check.Options{Found: func(f *check.Finding) {
		if !slices.Contains(x.plantedKinds(), f.Kind) {
			x.Errorf("the scrubber found %v", f)
		}
	}})
}
