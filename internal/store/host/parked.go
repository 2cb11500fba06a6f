package host

import (
	"bytes"
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/paddockfs/paddock/internal/store/disk"
)

// A store that was copied during a backup usually does not open, and its server must still hear the order to restore.
// But the damage may be real, and the store the last of its partitions, so nothing may be moved yet.
// The server is therefore *parked*: it runs a node on empty databases in memory, which never starts a replica.
type parking struct {
	damage error
	others []string // the addresses of servers that may have copies
}

// errCopiesFound ends a parked node whose store can be rebuilt from the others.
var errCopiesFound = errors.New("other servers have every partition")

func (h *Host) park(damage error, others []string, backup *sealedBackup) error {
	h.Log.Warn(`the store does not open, and stays as it is; if it is a copy that was made during a backup, that is usual, and "paddock restore" needs only the backup`, "damage", damage)
	d, err := disk.Open(disk.Config{FS: vfs.NewMem(), MemoryBytes: 4 << 20, Log: h.Log})
	if err != nil {
		return err
	}
	// The backup's roster names the servers that were added, which a command may find in no other way.
	if err := backup.loadOwn(d, func(key []byte) bool { return bytes.Equal(key, describedKey) }); err != nil {
		return errors.Join(err, d.Close())
	}
	n, err := newNode(h, d, true, &order{})
	if err != nil {
		return errors.Join(err, d.Close())
	}
	n.parked = &parking{damage, others}
	n.gap.Store(&Gap{Read: true, Open: true})
	if o := h.pending.Load(); o != nil && (o.restore == nil || o.restore.Backup == 0) {
		h.refuse(o, damage)
	}
	h.node.Store(n)
	return nil
}

func (n *node) stayParked() error {
	if n.mayHaveOtherReplicas(n.parked.others) && n.awaitOtherCopies(n.ctx, n.parked.damage, n.parked.others) {
		return errCopiesFound
	}
	return nil
}
