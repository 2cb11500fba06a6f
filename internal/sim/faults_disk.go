package sim

import (
	"github.com/paddockfs/paddock/internal/block"
)

func (x *strike) stallDisk() {
	if b, m := x.anyBlock(), x.anyMeta(); x.random.IntN(2) == 0 {
		x.inflict("stall the disk of", []string{b.Name}, b.Stall)
	} else {
		x.inflict("stall the disk of", []string{m.Name}, m.Stall)
	}
}

func (x *strike) fillDisks() {
	x.inflict("fill disks under", Names(x.Mounts), func() func() {
		var ends []func()
		if x.random.IntN(3) == 0 {
			return x.anyMeta().Fill()
		}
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
}

func (x *strike) loseMetaDisk() {
	if !x.metaDiskLost.Swap(true) {
		if m := x.anyMeta(); x.random.IntN(4) > 0 {
			x.loseDisk(m)
		} else {
			x.inflict("damage a table of", []string{m.Name}, func() func() {
				restart := m.Kill()
				m.Damage(".sst")
				return restart
			})
		}
	}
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
