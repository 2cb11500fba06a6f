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
	had := n.TrashState().Keep
	if c.putEntry(to, n); n.IsDir() && n.TrashState().Keep != had && c.awaitsPolicy(from.dir) {
		c.handDownThoroughly(n)
	}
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
