package main

import (
	"maps"
	"math/rand/v2"
	"slices"
	"syscall"
	"time"
)

// An injector hurts a cluster, and records what it did.
type injector struct {
	*cluster
	log    *recordFile
	random *rand.Rand
	fault  event // the one under way
}

// rollback breaks the promises on purpose, to show that the judge notices.
const rollback = "rollback"

var faults = map[string]func(*injector){
	"none":         func(*injector) { rest(8) },
	"kill-mount":   func(i *injector) { i.killFor(15, i.mount()) },
	"bounce-mount": func(i *injector) { i.killFor(0, i.mount()) },
	"pause-mount":  func(i *injector) { i.pauseFor(30, i.mount()) },
	"nap-mount":    func(i *injector) { i.pauseFor(6, i.mount()) },
	"cut-mount":    func(i *injector) { i.cutFor(15, i.mount()) },
	"fence-mount":  (*injector).fence,
	"stop-mount":   (*injector).stopMount,
	"stop-servers": (*injector).stopServers,
	"kill-meta":    func(i *injector) { i.killFor(4, i.leader()) },
	"pause-meta":   func(i *injector) { i.pauseFor(6, i.leader()) },
	"cut-meta":     func(i *injector) { i.cutFor(6, i.leader()) },
	"older-meta":   func(i *injector) { i.olderDisk(i.leader()) },
	"empty-meta":   func(i *injector) { i.emptyDisk(i.leader()) },
	"kill-block":   func(i *injector) { i.killFor(4, i.shuffled("block")[0]) },
	"pause-block":  func(i *injector) { i.pauseFor(6, i.shuffled("block")[0]) },
	"cut-block":    func(i *injector) { i.cutFor(6, i.shuffled("block")[0]) },
	"older-block":  func(i *injector) { i.olderDisk(i.shuffled("block")[0]) },
	"empty-block":  func(i *injector) { i.emptyDisk(i.shuffled("block")[0]) },
	"one-of-each":  (*injector).oneOfEach,
	"no-majority":  (*injector).noMajority,
	"amnesia":      (*injector).amnesia,
	"blackout":     (*injector).blackout,
	rollback:       (*injector).rollBack,
}

func usualFaults() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(faults)), func(name string) bool { return name == rollback })
}

func faultCalled(name string) func(*injector) {
	if fault := faults[name]; fault != nil {
		return fault
	}
	return upkeep[name]
}

func rest(seconds time.Duration) { time.Sleep(seconds * time.Second) }

func (i *injector) inject(name string) {
	i.fault = event{Op: opFault, Subject: name, Start: now()}
	faultCalled(name)(i)
	i.awaitWhole()
	i.fault.End = now()
	i.log.add(i.fault)
}

func (i *injector) shuffled(role string) []*node {
	nodes := i.role(role)
	i.random.Shuffle(len(nodes), func(a, b int) { nodes[a], nodes[b] = nodes[b], nodes[a] })
	return nodes
}

// mount chooses the mount to hurt, which excuses its errors.
func (i *injector) mount() *node {
	n := i.shuffled("mount")[0]
	i.fault.Mount = i.log.host + ":" + n.Mountpoint
	return n
}

// leader is the metadata server that leads partition 0.
func (i *injector) leader() *node {
	metas, name := i.role("meta"), i.status().Leader
	return metas[max(0, slices.IndexFunc(metas, func(n *node) bool { return n.Name == name }))]
}

func (i *injector) killFor(seconds time.Duration, nodes ...*node) {
	i.kill(nodes...)
	rest(seconds)
	i.start(nodes...)
}

func (i *injector) pauseFor(seconds time.Duration, n *node) {
	i.signal(syscall.SIGSTOP, n)
	i.silent(n, func() { rest(seconds) })
	i.signal(syscall.SIGCONT, n)
}

func (i *injector) cutFor(seconds time.Duration, n *node) {
	i.cut(n)
	i.silent(n, func() { rest(seconds) })
	i.mend()
}

// silent records for how long a node could not be heard, if it is a mount.
func (i *injector) silent(n *node, meanwhile func()) {
	e := event{Op: opSilence, Mount: i.fault.Mount, Start: now()}
	meanwhile()
	if e.End = now(); n.Role == "mount" {
		i.log.add(e)
	}
}

func (i *injector) fence() {
	n := i.mount()
	for range 5 {
		e := event{Op: opFence, Mount: i.fault.Mount, Start: now()}
		i.command(i.paddock, "fence", "--dir", i.dir, n.Name)
		e.End = now()
		i.log.add(e)
		i.awaitWhole()
	}
}

// stopMount sends SIGTERM while the mount is taking in a frame.
func (i *injector) stopMount() {
	n := i.mount()
	for range 8 {
		time.Sleep(onTheBeat(frameEvery, 0)() + time.Duration(i.random.IntN(20))*time.Millisecond)
		i.stop(n)
		i.start(n)
		i.awaitWhole()
	}
}

// stopServers restarts each server in turn, as an upgrade does.
func (i *injector) stopServers() {
	for _, n := range slices.Concat(i.shuffled("meta"), i.shuffled("block")) {
		i.stop(n)
		i.start(n)
		i.awaitWhole()
	}
}

func (i *injector) olderDisk(n *node) {
	i.backUp(n)
	rest(3)
	i.kill(n)
	i.restore(n)
	i.start(n)
}

func (i *injector) emptyDisk(n *node) {
	i.kill(n)
	i.wipe(n)
	i.start(n)
}

// oneOfEach has a new leader fence a frozen mount while a block server is cut off.
func (i *injector) oneOfEach() {
	mount, leader := i.mount(), i.leader()
	i.signal(syscall.SIGSTOP, mount)
	i.silent(mount, func() {
		i.cut(i.shuffled("block")[0])
		i.killFor(14, leader)
		i.mend()
	})
	i.signal(syscall.SIGCONT, mount)
}

func (i *injector) outageFor(seconds time.Duration) {
	e := event{Op: opOutage, Start: now()}
	rest(seconds)
	e.End = now()
	i.log.add(e)
}

// noMajority leaves a leader alone with the mounts.
func (i *injector) noMajority() {
	leader := i.leader()
	followers := slices.DeleteFunc(i.role("meta"), func(n *node) bool { return n == leader })
	i.kill(followers...)
	i.outageFor(12)
	i.start(followers...)
}

// amnesia leaves a majority of servers up, none of which knows the latest commits. They must wait for A.
func (i *injector) amnesia() {
	metas := i.shuffled("meta")
	a, b, c := metas[0], metas[1], metas[2]
	i.backUp(b)
	i.kill(c)
	rest(5)
	i.kill(a, b)
	i.restore(b)
	i.start(b, c)
	i.outageFor(12)
	i.start(a)
}

func (i *injector) blackout() {
	i.fault.Mount = "*"
	i.killFor(1, i.Nodes...)
}

func (i *injector) rollBack() {
	i.fault.Mount = "*"
	i.backUp(slices.Concat(i.role("meta"), i.role("block"))...)
	rest(5)
	i.kill(i.Nodes...)
	i.restore(slices.Concat(i.role("meta"), i.role("block"))...)
	i.start(i.Nodes...)
}
