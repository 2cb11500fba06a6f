package namespace

import (
	"syscall"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
)

// SetRunning notes whether the caller's epoch runs a program. That is void once the epoch is fenced.
func (c *Call) SetRunning(r *api.SetRunningRequest) error {
	row := schema.RunnerKey(r.Inode, r.ID.Epoch)
	if !r.Running {
		c.Tx.Delete(row)
		return nil
	}
	file, err := loadFile(c.Tx, r.Inode)
	if err != nil {
		return err
	}
	if file.Mode&0o111 == 0 {
		return syscall.EACCES
	}
	c.Tx.Put(row, kv.CounterValue(1))
	return nil
}

// checkNotRunning refuses a new writer of a program that some mount runs.
func (n node) checkNotRunning(tx kv.Tx) error {
	for rest := schema.Runners.Of(n.id); ; {
		rows := kv.ScanKeys(tx, rest, 1)
		if len(rows) == 0 {
			return nil
		}
		if !StandingOf(tx, n.id.Partition(), schema.Number[paddock.Epoch](rows[0], 1)).Fenced {
			return syscall.ETXTBSY
		}
		rest = rest.After(rows[0])
	}
}
