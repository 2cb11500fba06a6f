package sim

import (
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/lab/simnet"
)

// faults lists every kind. One that is listed twice is drawn twice as often.
func faults() []func(*strike) {
	return []func(*strike){
		func(x *strike) { x.hurt(x.anyMount().Node) },
		func(x *strike) { x.hurt(x.anyMount().Node) },
		func(x *strike) { x.hurt(x.anyMeta().Node) },
		func(x *strike) { x.hurt(x.anyMeta().Node) },
		func(x *strike) { x.hurt(x.anyBlock().Node) },
		(*strike).cutPowerWidely,
		(*strike).cutMountFromServers,
		(*strike).splitNetwork,
		(*strike).disturbLink,
		(*strike).ambush,
		(*strike).ambush,
		(*strike).ambush,
		(*strike).interruptFence,
		(*strike).flap,
		(*strike).stutter,
		(*strike).flood,
		(*strike).stallDisk,
		(*strike).slowDisk,
		(*strike).fillDisks,
		(*strike).failSyncs,
		(*strike).loseMetaDisk,
		(*strike).amnesia,
		(*strike).loseBlockDisk,
		(*strike).rot,
		(*strike).moveReplicas,
		(*strike).moveCopies,
		(*strike).removeMetaServer,
		(*strike).removeBlockServer,
		(*strike).scrub,
		(*strike).interruptCompaction,
	}
}

func (x *strike) anyMount() *Mount       { return pick(x.random, x.Mounts...) }
func (x *strike) anyBlock() *BlockServer { return pick(x.random, x.Blocks...) }

// anyMeta favours the leader of the control partition.
func (x *strike) anyMeta() *MetaServer {
	return pick(x.random, x.lastLeader(paddock.Control), pick(x.random, x.Metas...))
}

// hurt takes one node out for a while, in any way.
func (x *strike) hurt(n *Node) {
	victim := []string{n.Name}
	switch x.random.IntN(8) {
	case 0, 1:
		x.inflict("kill", victim, n.Kill)
	case 2, 3:
		x.inflict("cut the power of", victim, n.CutPower)
	case 4:
		x.inflict("pause", victim, n.Pause)
	case 5:
		x.inflict("isolate", victim, func() func() { return x.Net.Isolate(n.Name) })
	case 6:
		from, to := x.eitherWay(n.Name, simnet.Everyone)
		x.inflict("cut "+from+" to "+to, victim, func() func() { return x.Net.Cut(from, to) })
	case 7:
		x.inflict("hold what is sent by, and restart,", victim, func() func() {
			release := x.Net.Stall(n.Name, simnet.Everyone)
			x.waitSteps(4)
			n.Kill()()
			return release
		})
	}
}

// flap has a server come and go, each time for about as long as the others take to notice.
func (x *strike) flap() {
	n := pick(x.random, x.anyMeta().Node, x.anyBlock().Node)
	leave := pick(x.random, n.Kill, func() func() { return x.Net.Isolate(n.Name) })
	defer x.note("flap " + n.Name)()
	for range 3 + x.random.IntN(6) {
		comeBack := leave()
		time.Sleep(time.Duration(x.random.Int64N(int64(time.Second))))
		comeBack()
		time.Sleep(time.Duration(x.random.Int64N(int64(time.Second))))
	}
}

func (x *strike) eitherWay(a, b string) (from, to string) {
	if x.random.IntN(2) == 0 {
		return a, b
	}
	return b, a
}

func (x *strike) cutPowerWidely() {
	victims := pick(x.random, x.Nodes(), x.Servers(), x.Servers(), nodesOf(x.Metas), nodesOf(x.Blocks))
	x.inflict("cut the power of", Names(victims), func() func() { return Together(victims, (*Node).CutPower) })
}

func (x *strike) cutMountFromServers() {
	mount := []string{x.anyMount().Name}
	if x.random.IntN(2) == 0 {
		x.inflict("cut the metadata servers from", mount, func() func() { return x.Net.Partition(mount, Names(x.Metas)) })
	} else {
		x.inflict("cut the block servers from "+mount[0], nil, func() func() { return x.Net.Partition(mount, Names(x.Blocks)) })
	}
}

// splitNetwork divides the servers, or all the nodes, in two.
func (x *strike) splitNetwork() {
	names := Names(pick(x.random, nodesOf(x.Metas), x.Servers(), x.Nodes()))
	x.random.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	at := 1 + x.random.IntN(len(names)-1)
	x.inflict("split after "+names[at-1]+":", names, func() func() { return x.Net.Partition(names[:at], names[at:]) })
}

func (x *strike) disturbLink() {
	x.disturb(pick(x.random, x.Nodes()...).Name, pick(x.random, x.anyMeta().Name, x.anyBlock().Name, simnet.Everyone))
}

func (x *strike) disturb(a, b string) {
	from, to := x.eitherWay(a, b)
	ends := []string{from, to}
	if b == simnet.Everyone {
		ends = append(ends, Names(x.Mounts)...)
	}
	switch x.random.IntN(5) {
	case 0:
		x.inflict("cut", ends, func() func() { return x.Net.Cut(from, to) })
	case 1:
		x.inflict("stall", ends, func() func() { return x.Net.Stall(from, to) })
	case 2:
		x.inflict("delay", ends, func() func() { return x.Net.Delay(from, to, 400*time.Millisecond) })
	default:
		defer x.note("reset " + from + " and " + to)()
		x.Net.Reset(from, to)
	}
}

// ambushed are the calls that are steps of something longer, which a fault should catch half done.
func ambushed() []string {
	return []string{"Make", "Link", "Remove", "Rename", "Publish", "Publish", "Join", "TakeArena", "Census", "SetLock", "SetAttr", "grant.Poll", "grant.Fetch",
		"block.Write", "block.Open", "block.Close", "block.Discard", "block.Merge",
		"store.Prepare", "store.Prepare", "store.Prepare", "store.Finish", "store.Commit", "store.Inquire", "host.SendChunk"}
}

// awaitAnswer returns as soon as a server has carried out a call of the method, and before it replies.
func (x *strike) awaitAnswer(method string) (_ Answer, ok bool) {
	return x.awaitAnswerThat(stormLength, func(a Answer) bool { return a.Method == method && a.Caller != adminName })
}

func (x *strike) awaitAnswerThat(limit time.Duration, matches func(Answer) bool) (_ Answer, ok bool) {
	sprung := make(chan Answer)
	defer x.Watch(func(a Answer) {
		if a.Err == nil && matches(a) {
			select {
			case sprung <- a:
				time.Sleep(time.Nanosecond)
			default:
			}
		}
	})()
	select {
	case a := <-sprung:
		return a, true
	case <-time.After(limit):
		return Answer{}, false
	}
}

// ambush strikes between a call and its reply, or soon after.
func (x *strike) ambush() { x.ambushAfter(pick(x.random, ambushed()...)) }

func (x *strike) interruptSnapshot() { x.ambushAfter("host.SendChunk") }

func (x *strike) ambushAfter(method string) {
	a, ok := x.awaitAnswer(method)
	if !ok {
		return
	}
	if x.random.IntN(2) == 0 {
		x.waitSteps(4)
	}
	x.log.Info("AMBUSH", "after", a)
	pick(x.random,
		func() { x.hurt(x.Node(a.Server)) },
		func() { x.hurt(x.Node(a.Caller)) },
		func() { x.disturb(a.Server, a.Caller) },
	)()
}

// interruptFence fences a mount that is hard at work, and hurts a server in the middle of it.
func (x *strike) interruptFence() {
	mount, fenced := x.anyMount(), make(chan struct{})
	client := mount.Client()
	if client == nil {
		return
	}
	defer x.note("fence "+mount.Name, mount.Name)()
	go func() {
		defer close(fenced)
		if err := x.Fence(client.Epoch()); err != nil {
			x.Errorf("fence: %v", err)
		}
	}()
	x.waitSteps(12)
	x.hurt(pick(x.random, x.anyMeta().Node, x.anyBlock().Node))
	<-fenced
}
