package mount

import (
	"slices"
	"sync"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/client"
	"github.com/paddockfs/paddock/internal/mount/proc"
)

// A lock of an open file outlives its taker: after "exec 9>lock; flock 9" it is the shell that counts on it.
// No request says who shares an open file. So a lost lock's heirs are looked for in /proc, before any new task could have locked the file.

func (t *taker) file() proc.File { return proc.File{Device: t.device, Inode: uint64(t.inode)} }

// heirsAmong returns the taker's descendants that have its file open. Once it has ended, all that have are suspects.
func (t *taker) heirsAmong(holders map[proc.File][]proc.Holder) (heirs []proc.Process) {
	for _, holder := range holders[t.file()] {
		if holder.Process != t.Process && (!t.Alive() || proc.Thread(holder.PID).Within(t.PID)) {
			heirs = append(heirs, holder.Process)
		}
	}
	return heirs
}

// findHeirs must come between a fence and the rejoin.
func (ts *takers) findHeirs() {
	holders := sync.OnceValue(proc.Holders)
	for t := range ts.heritable.Range {
		t.(*taker).heirs.Store(new(t.(*taker).heirsAmong(holders())))
	}
}

// Covers implements client.Taker.
func (t *taker) Covers(who client.Caller) bool {
	if who.Within(t.PID) && t.Alive() {
		return true
	}
	heirs := t.heirs.Load()
	return heirs != nil && slices.ContainsFunc(*heirs, func(heir proc.Process) bool {
		if !who.Within(heir.PID) || !heir.Alive() {
			return false
		}
		has, known := heir.HasOpen(t.device, uint64(t.inode))
		return has || !known
	})
}

// inherit bars the processes until they close a file of an earlier mount.
func (ts *takers) inherit(file proc.File, processes []proc.Process) {
	for _, process := range processes {
		t := &taker{Process: process, device: file.Device, incarnation: incarnation(file.Device), inode: paddock.Inode(file.Inode), of: ts}
		ts.inherited = append(ts.inherited, ts.write(t, ""))
	}
}

// suspectStranded is for a mount that finds no notes at all, as in a new container. Any file that is still open on a dead mount may have been locked.
func (ts *takers) suspectStranded(holders map[proc.File][]proc.Holder) {
	dead := map[uint64]bool{}
	for file, its := range holders {
		if _, asked := dead[file.Device]; !asked && its[0].BlockBytes == client.BlockBytes && file.Device != ts.device {
			dead[file.Device] = unlessStuck(its[0].IsDisconnected, func() {})()
		}
		for _, holder := range its {
			if dead[file.Device] {
				ts.inherit(file, []proc.Process{holder.Process})
			}
		}
	}
}
