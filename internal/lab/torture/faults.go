package torture

import (
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/paddockfs/paddock/internal/cluster"
	"github.com/paddockfs/paddock/internal/lab/torture/clock"
	"github.com/paddockfs/paddock/internal/wait"
)

const loseMount = "lose-mount"

func kinds() []kind {
	return []kind{
		{name: "kill", weight: 6, inject: (*fault).kill},
		{name: "restart", weight: 2, inject: (*fault).restart},
		{name: "pause", weight: 6, inject: (*fault).pause},
		{name: "blackout", weight: 1, inject: (*fault).blackout},
		{name: "fence", weight: 2, inject: (*fault).fence},
		{name: "hold", weight: 6, inject: (*fault).hold},
		{name: "delay", weight: 2, inject: (*fault).delay},
		{name: "reset", weight: 2, inject: (*fault).reset},
		{name: "cut", weight: 3, inject: (*fault).cut, lacks: lacksFirewall},
		{name: "loss", weight: 2, inject: (*fault).loss, lacks: lacksFirewall},
		{name: "flap", weight: 2, inject: (*fault).flap},
		{name: "stutter", weight: 2, inject: (*fault).stutter},
		{name: "overload", weight: 2, inject: (*fault).overload},
		{name: loseMount, weight: 2, inject: (*fault).loseMount},
		{name: "clock", weight: 2, inject: (*fault).jumpClock, lacks: lacksClock},
		{name: "mid-commit", weight: 3, inject: (*fault).midCommit, lacks: lacksPartitions, driven: true},
		{name: "slow-disk", weight: 2, inject: (*fault).slowDisk, driven: true},
		{name: "sick", weight: 1, inject: (*fault).sicken, lacks: lacksFirewall, driven: true, byRequest: true},
		{name: "power-cut", weight: 2, inject: (*fault).cutPower, driven: true},
		{name: "failed-sync", weight: 2, inject: (*fault).failSync, driven: true},
		{name: "full-block", weight: 1, inject: (*fault).fillBlockDisks, driven: true},
		{name: "full-meta", weight: 1, inject: (*fault).fillMetaDisks, driven: true},
		{name: "drain", weight: 3, inject: (*fault).drain, lacks: lacksSpare},
		{name: "mid-move", weight: 1, inject: (*fault).midMove, lacks: lacksSpare},
		{name: "mid-step", weight: 2, inject: (*fault).midStep, lacks: lacksSpareBlockServer},
		{name: "replace", weight: 1, inject: (*fault).replace, lacks: lacksSpare, costly: true},
		{name: "damage", weight: 1, inject: (*fault).damage, lacks: lacksRedundancy, costly: true},
		{name: "rot", weight: 1, inject: (*fault).rot, lacks: lacksRedundancy, costly: true},
		{name: "rot-journal", weight: 1, inject: (*fault).rotJournal, lacks: lacksSpareBlockServer, costly: true},
		{name: "empty-disk", weight: 2, inject: (*fault).emptyDisk, lacks: lacksRedundancy, costly: true},
		{name: "older-disk", weight: 2, inject: (*fault).olderDisk, lacks: lacksRedundancy, costly: true},
		{name: "amnesia", weight: 1, inject: (*fault).amnesia, lacks: lacksRedundancy, costly: true},
	}
}

func lacksFirewall(t *torture) string {
	if t.network.firewall == nil {
		return "root and nft(8)"
	}
	return ""
}

// outage takes the nodes down for a while.
func (f *fault) outage(nodes []*node, takeDown func(*node)) {
	defer f.seize(nodes...)()
	length := f.length()
	defer f.announce(nodes, "%s for %v", names(nodes), length)()
	for _, n := range nodes {
		takeDown(n)
	}
	wait.For(f.ctx, length)
	for _, n := range nodes {
		n.start()
	}
}

func (f *fault) kill() { f.outage([]*node{f.victim()}, (*node).kill) }

func (f *fault) restart() {
	f.outage([]*node{f.victim()}, func(n *node) { n.terminate(f.lease()) })
}

// blackout kills every metadata server, every server, or every node.
func (f *fault) blackout() {
	f.outage(pick(f.random, [][]*node{f.withRole(cluster.RoleMeta), f.servers(), f.nodes}), (*node).kill)
}

func (f *fault) pause() { f.freeze(f.victim()) }

func (f *fault) freeze(n *node) {
	defer f.seize(n)()
	length := f.length()
	defer f.announce([]*node{n}, "%s for %v", n.Name, length)()
	n.life.Signal(syscall.SIGSTOP)
	wait.For(f.ctx, length)
	n.life.Signal(syscall.SIGCONT)
}

// hurt takes the node out for a while, in any way.
func (f *fault) hurt(n *node) {
	switch f.random.IntN(3) {
	case 0:
		f.outage([]*node{n}, (*node).kill)
	case 1:
		f.freeze(n)
	default:
		length := f.length()
		defer f.announce([]*node{n}, "%s is cut off for %v", n.Name, length)()
		defer f.isolate(n)()
		wait.For(f.ctx, length)
	}
}

func (f *fault) isolate(n *node) (undo func()) {
	var lanes []*lane
	for _, other := range f.nodes {
		lanes = slices.Concat(lanes, f.network.lanes(n.Name, other.Name), f.network.lanes(other.Name, n.Name))
	}
	return impair(lanes, 1, 0)
}

func (f *fault) loseMount() { f.hurt(pick(f.random, f.mounts())) }

// flap has a server come and go, each time for about as long as the others take to notice.
func (f *fault) flap() {
	n, times, killed := pick(f.random, f.servers()), 4+f.random.IntN(8), f.random.IntN(2) == 0
	defer f.seize(n)()
	defer f.announce(nil, "%s %d times", n.Name, times)()
	for range times {
		comeBack := n.start
		if killed {
			n.kill()
		} else {
			comeBack = f.isolate(n)
		}
		wait.For(f.ctx, between(f.random, 0, time.Second))
		comeBack()
		wait.For(f.ctx, between(f.random, 0, time.Second))
	}
}

// stutter lets a server work only now and then, as on a host that is busy with something else.
func (f *fault) stutter() {
	const period = 250 * time.Millisecond
	n, paused, length := pick(f.random, f.servers()), pick(f.random, []time.Duration{period / 5, period * 4 / 5}), f.length()
	defer f.seize(n)()
	defer f.announce(nil, "%s for %v of each %v, for %v", n.Name, paused, period, length)()
	for range 1 + length/period {
		n.life.Signal(syscall.SIGSTOP)
		wait.For(f.ctx, paused)
		n.life.Signal(syscall.SIGCONT)
		wait.For(f.ctx, period-paused)
	}
}

// overload has a few more clients make files as fast as they can, with more calls at once than a server begins. It excuses nobody.
func (f *fault) overload() {
	clients, length := 2+f.random.IntN(3), between(f.random, time.Second, 3*time.Second).Round(time.Millisecond)
	defer f.announce(nil, "by %d clients for %v", clients, length)()
	f.benchBeside(f.ctx, "the overload", length, "hotdir", "--clients", fmt.Sprint(clients), "--writers", "128", "--bytes", "1000",
		"--seed", fmt.Sprint(1+f.random.Uint32()/2))
}

func lacksClock(*torture) string {
	if !clock.Supported() {
		return "x86-64, and leave to write to a child's memory"
	}
	return ""
}

// jumpClock sets a mount's clock forward or back, and later right again. Only
// a jump that puts credentials out of date excuses errors.
func (f *fault) jumpClock() {
	const day = 24 * time.Hour
	n, length := pick(f.random, f.mounts()), f.length()
	by := pick(f.random, []time.Duration{2 * time.Second, time.Minute, time.Hour, 20 * time.Hour, 3000 * day})
	var excused []*node
	if by > day {
		excused = []*node{n}
	}
	by *= pick(f.random, []time.Duration{1, -1})
	defer f.announce(excused, "%s by %v for %v", n.Name, by, length)()
	jumped := f.setClock(n, nil, by)
	wait.For(f.ctx, length)
	f.setClock(n, jumped, -by)
}

// setClock returns the life whose clock it moved. Unless only is nil, it moves no other's.
func (f *fault) setClock(n *node, only *life, by time.Duration) *life {
	defer f.seize(n)()
	if only == nil || only == n.life {
		if err := clock.Jump(n.life.Pid(), by); err != nil && f.ctx.Err() == nil {
			f.broke(ruleAlive, "cannot set the clock of %s: %v", n.Name, err)
		}
	}
	return n.life
}

// fence ends the epoch of a mount that is healthy, and has no timer to warn it.
func (f *fault) fence() {
	n := pick(f.random, f.mounts())
	defer f.announce([]*node{n}, "%s", n.Name)()
	f.tool(f.ctx, 2*f.lease(), nil, "fence", n.Name) // other faults may make it fail
}

// sever impairs some of a victim's links for a while.
func (f *fault) sever(how string, impair func([]*lane) (undo func())) {
	n := f.victim()
	others := f.servers()
	switch draw := f.random.IntN(6); {
	case draw < 2:
		others = f.withRole(cluster.RoleMeta)
	case draw < 3 && n.Role == cluster.RoleMount:
		others = f.withRole(cluster.RoleBlock)
	case draw < 4:
		others = []*node{pick(f.random, others)}
	case n.Role != cluster.RoleMount:
		others = f.nodes
	}
	others = slices.DeleteFunc(slices.Clone(others), func(other *node) bool { return other == n })
	if len(others) == 0 {
		return
	}
	direction := pick(f.random, []string{"<->", "<->", "->", "<-"})
	var lanes []*lane
	for _, other := range others {
		if direction != "<-" {
			lanes = append(lanes, f.network.lanes(n.Name, other.Name)...)
		}
		if direction != "->" {
			lanes = append(lanes, f.network.lanes(other.Name, n.Name)...)
		}
	}
	length := f.length()
	defer f.announce([]*node{n}, "%s %s %s%s for %v", n.Name, direction, names(others), how, length)()
	defer impair(lanes)()
	wait.For(f.ctx, length)
}

// hold keeps bytes in the network, and delivers them afterwards.
func (f *fault) hold() {
	f.sever("", func(lanes []*lane) func() { return impair(lanes, 1, 0) })
}

func (f *fault) delay() {
	delay := between(f.random, time.Millisecond, 200*time.Millisecond).Round(time.Millisecond)
	f.sever(fmt.Sprint(" by ", delay), func(lanes []*lane) func() { return impair(lanes, 0, delay) })
}

func (f *fault) cut() {
	f.sever("", func(lanes []*lane) func() { return f.network.firewall.drop(lanes, 100) })
}

func (f *fault) loss() {
	percent := 1 + f.random.IntN(10)
	f.sever(fmt.Sprintf(" of %d%%", percent), func(lanes []*lane) func() { return f.network.firewall.drop(lanes, percent) })
}

// reset breaks a node's connections a few times. That loses calls and answers, and excuses nobody.
func (f *fault) reset() {
	n, times := f.victim(), 1+f.random.IntN(10)
	defer f.announce(nil, "%s %d times", n.Name, times)()
	for range times {
		f.network.reset(n.Name)
		wait.For(f.ctx, between(f.random, 0, 300*time.Millisecond))
	}
}
