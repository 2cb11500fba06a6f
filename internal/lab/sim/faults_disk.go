package sim

import (
	"fmt"
	"time"

	"github.com/paddockfs/paddock/internal/block"
)

func (x *strike) stallDisk() {
	if b, m := x.anyBlock(), x.anyMeta(); x.random.IntN(2) == 0 {
		x.inflict("stall the disk of", []string{b.Name}, b.Stall)
	} else {
		x.inflict("stall the disk of", []string{m.Name}, m.Stall)
	}
}

func (x *strike) slowDisk() {
	by := pick(x.random, 50*time.Millisecond, 250*time.Millisecond, time.Second)
	if b, m := x.anyBlock(), x.anyMeta(); x.random.IntN(3) > 0 {
		x.inflict("slow the disk of", []string{b.Name}, func() func() { return b.Slow(by) })
	} else {
		x.inflict("slow the disk of", []string{m.Name}, func() func() { return m.Slow(by) })
	}
}

func (x *strike) fillDisks() {
	defer x.load.FullDisks("full disks")()
	x.inflict("fill disks", nil, func() func() {
		if x.random.IntN(3) == 0 {
			return pick(x.random, (*MetaServer).Fill, (*MetaServer).Exhaust)(x.anyMeta())
		}
		var ends []func()
		for _, b := range x.Blocks[x.random.IntN(len(x.Blocks)):] {
			ends = append(ends, b.Fill())
		}
		return all(ends...)
	})
}

// failSyncs breaks a disk, and restarts its server without what it could not sync.
func (x *strike) failSyncs() {
	b, m := x.anyBlock(), x.anyMeta()
	n, fail := b.Node, b.FailSyncs
	if x.random.IntN(2) == 0 {
		n, fail = m.Node, m.FailSyncs
	}
	x.inflict("fail the syncs of", []string{n.Name}, func() func() {
		fail()
		return func() { n.CutPower()() }
	})
}

// A disk can be taken back in time, or lost.
type disk interface {
	anyNode
	BackUp() (restore func())
	Wipe()
	copySlowly() slowCopy
}

func (x *strike) loseMetaDisk() {
	if x.metaDiskLost.Swap(true) {
		return
	}
	switch m := x.anyMeta(); x.random.IntN(6) {
	case 0:
		x.damage("a table", m, func() bool { return m.Damage(".sst") })
	case 1:
		x.inflict("restart", []string{m.Name}, func() func() { m.Kill()(); return func() {} })
		x.damage("the journal", m, m.DamageJournal)
	default:
		x.loseDisk(m)
	}
}

func (x *strike) damage(what string, m *MetaServer, do func() bool) {
	x.inflict("damage "+what+" of", []string{m.Name}, func() func() {
		restart := m.Kill()
		do()
		return restart
	})
}

// amnesia is the hard case. While C is down, A and B commit. Then A is lost, and B returns on an older disk together with C.
func (x *strike) amnesia() { x.forget(false) }

// briefAmnesia is amnesia with a disk that lacks only its last moments.
func (x *strike) briefAmnesia() { x.forget(true) }

func (x *strike) forget(briefly bool) {
	if x.metaDiskLost.Swap(true) {
		return
	}
	order := x.random.Perm(x.Shape.Meta)
	a, b, c := x.Metas[order[0]], x.Metas[order[1]], x.Metas[order[2]]
	defer x.note(fmt.Sprint(b.Name, " returns on an older disk with ", c.Name, ", without ", a.Name))()
	restartB := b.Kill()
	goBack := b.BackUp()
	restartB()
	restartC := c.Kill()
	time.Sleep(2 * time.Second)
	x.load.Hurry()
	if briefly {
		x.waitSteps(40)
		goBack = b.BackUp()
	}
	x.waitSteps(40)
	restartA, restartB := a.Kill(), b.Kill()
	goBack()
	restartB()
	restartC()
	x.waitAWhile()
	restartA()
}

// cutPowerOfSet has a fixed set start whole, on disks that must not be taken for old.
func (x *strike) cutPowerOfSet() {
	set := pick(x.random, x.Metas[:3], x.Metas[3:6])
	x.inflict("cut the power of", Names(set), func() func() { return Together(set, (*Node).CutPower) })
}

func (x *strike) loseBlockDisk() {
	if x.Shape.Copies > 1 && !x.blockDiskLost.Swap(true) {
		x.loseDisk(x.anyBlock())
	}
}

func (x *strike) loseDisk(d disk) {
	n, replace, what := d.node(), d.Wipe, "empty the disk of"
	if x.random.IntN(3) > 0 {
		x.inflict("back up", []string{n.Name}, func() func() {
			restart := n.Kill()
			replace, what = d.BackUp(), "restore the old disk of"
			restart()
			return func() {}
		})
	}
	x.inflict(what, []string{n.Name}, func() func() {
		restart := n.Kill()
		replace()
		return restart
	})
}

// rot damages one copy of a piece as soon as it is written.
func (x *strike) rot() {
	if x.Shape.Copies == 1 || x.blockDiskLost.Swap(true) {
		return
	}
	const patternBytes = 32
	if a, ok := x.awaitAnswer("block.Write"); ok && len(a.Request.(*block.WriteRequest).Data) >= patternBytes {
		defer x.note("rot a piece on " + a.Server)()
		x.rotted.Store(true)
		data := a.Request.(*block.WriteRequest).Data
		x.Node(a.Server).program.(*BlockServer).Disk().Rot(data[:patternBytes])
	}
}
