package namespace

import (
	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
)

// moveEntry is putEntry for a node that has left another place. A policy that is being handed down from above that place
// goes by names, and may now miss the node. So SetTrash must wait for the node's own.
func (c *Call) moveEntry(from, to place, n node) {
	c.moveInScratch(from.dir, to.dir, n)
	c.noteDeparture(from.dir, n)
	had := n.TrashState().Keep
	if c.putEntry(to, n); n.IsDir() && n.TrashState().Keep != had && c.awaitsPolicy(from.dir) {
		c.handDownThoroughly(n)
	}
}

// departuresLevel is the first whose servers know schema.Departures.
const departuresLevel = 2

// noteDeparture lets a walk through the trash know that it may have missed a directory.
// Under a policy it spares the walk one that has nothing to show, since tasks rename those all the time. Elsewhere it reads nothing of it.
func (c *Call) noteDeparture(from, n node) {
	if n.IsDir() && schema.LevelOf(c.Tx, from.id.Partition()) >= departuresLevel && (from.TrashState().Keep == 0 || c.mayHideTrash(n)) {
		c.Tx.Add(schema.DeparturesKey(from.id), 1)
	}
}

// mayHideTrash reports whether a restore could find anything in a directory to bring back, or to report as lost.
func (c *Call) mayHideTrash(dir node) bool {
	state := dir.TrashState()
	return state.ThinnedThrough != 0 || state.ExpiredThrough != 0 || c.emptiedUnkept(dir) != 0 || c.hasDepartures(dir) ||
		c.Tx.Get(schema.SubdirectoriesKey(dir.id)) != nil || len(kv.ScanKeys(c.Tx, schema.TrashEntries.Of(dir.id), 1)) > 0
}

// hasDepartures is for a directory that is renamed or removed. A walk may then never read its count, so its parent's must rise.
func (c *Call) hasDepartures(dir node) bool {
	return kv.Peek(c.Tx, schema.DeparturesKey(dir.id)) != nil
}

// awaitsPolicy reports whether SetTrash is waiting for the directory, or for one above it.
func (c *Call) awaitsPolicy(dir node) bool {
	for above := range ancestryIn(c.Tx).above(dir) {
		if c.isAwaited(above) {
			return true
		}
	}
	return c.isAwaited(dir.id)
}

func (c *Call) isAwaited(dir paddock.Inode) bool {
	return kv.Counter(c.Tx.Get(schema.TrashPolicyKey(dir))) >= schema.ThoroughPolicy
}
