package torture

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/paddockfs/paddock/internal/cluster"
	"github.com/paddockfs/paddock/internal/lab/torture/drive"
	"github.com/paddockfs/paddock/internal/wait"
)

// stopPatience is how long a server may take to stop, on a drive that another fault has stalled.
const stopPatience = 30 * time.Second

// fitDrives puts every server's disk on a drive, unless no fault would use it.
func (t *torture) fitDrives() {
	if slices.ContainsFunc(t.deck.kinds, func(k kind) bool { return k.driven }) {
		for _, n := range t.servers() {
			n.drive = drive.New(n.Data)
		}
	}
}

// slowDisk slows a server's disk, or stalls it. A stalled write has passed the token check, and lands late.
func (f *fault) slowDisk() {
	n, length := pick(f.random, f.servers()), f.length()
	if f.random.IntN(2) == 0 {
		defer f.announce(nil, "%s stalls for %v", n.Name, length)()
		defer n.drive.Stall()()
	} else {
		by := between(f.random, 5*time.Millisecond, 500*time.Millisecond).Round(time.Millisecond)
		defer f.announce(nil, "%s by %v for %v", n.Name, by, length)()
		defer n.drive.Slow(by)()
	}
	wait.For(f.ctx, length)
}

// cutPower kills one server, the metadata servers or all of them at one instant, and undoes writes that they had not synced.
func (f *fault) cutPower() {
	nodes := pick(f.random, [][]*node{{pick(f.random, f.servers())}, f.withRole(cluster.RoleMeta), f.servers()})
	losses, random := map[*node]func(*rand.Rand) error{}, rand.New(rand.NewPCG(f.random.Uint64(), 0))
	f.outage(nodes, func(n *node) {
		for _, each := range nodes[len(losses):] {
			losses[each] = each.drive.CutPower()
		}
		f.onDisk(n, func() error { return losses[n](random) })
	})
}

// failSync fails one sync. A second try would seem to work, so the server must not make one.
func (f *fault) failSync() {
	n := pick(f.random, f.servers())
	defer f.seize(n)()
	defer f.announce(nil, "%s", n.Name)()
	n.life.doomed.Store(true)
	undo := n.drive.FailOneSync()
	ended := n.life.endsWithin(2 * time.Second)
	if failed := undo(); !failed && !ended {
		n.life.doomed.Store(false)
		return
	}
	if !n.life.endsWithin(stopPatience) {
		f.broke(ruleStops, "%s still runs %v after a sync failed", n.Name, stopPatience)
		return
	}
	wait.For(f.ctx, f.length())
	n.start()
}

// fillBlockDisks leaves some block servers, or all, with little room or none.
func (f *fault) fillBlockDisks() {
	f.fill(f.some(f.withRole(cluster.RoleBlock)), pick(f.random, []int64{0, 1 << 20, 1<<30 + 8<<20}))
}

// fillMetaDisks brings some metadata servers below their reserve, or takes the last byte from one.
func (f *fault) fillMetaDisks() {
	if metas := f.withRole(cluster.RoleMeta); f.random.IntN(2) == 0 {
		f.fill(f.some(metas), 128<<20)
	} else {
		f.fill([]*node{pick(f.random, metas)}, 0)
	}
}

func (f *fault) fill(nodes []*node, roomBytes int64) {
	length := time.Second + f.length()
	defer f.fullDisks.begin()()
	defer f.post(Notice{What: fmt.Sprintf("%s to %d bytes of room for %v", names(nodes), roomBytes, length), Full: true})()
	for _, n := range nodes {
		defer n.drive.Fill(roomBytes)()
	}
	wait.For(f.ctx, length)
}

// some draws one or more of the nodes.
func (f *fault) some(nodes []*node) []*node {
	f.random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	return nodes[f.random.IntN(len(nodes)):]
}
