package namespace

import (
	"syscall"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/access"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
)

// SetRunning notes how the caller's epoch uses a program. That is void once the epoch is fenced. To give up a use is never refused.
func (c *Call) SetRunning(r *api.SetRunningRequest) error {
	row := schema.RunnerKey(r.Inode, r.ID.Epoch)
	if added := r.Use &^ api.ProgramUse(kv.Counter(c.Tx.Get(row))); added != 0 {
		if err := c.admitUse(r.Inode, r.ID.Epoch, added); err != nil {
			return err
		}
	}
	if r.Use == 0 {
		c.Tx.Delete(row)
		return nil
	}
	c.Tx.Put(row, kv.CounterValue(int64(r.Use)))
	if marker := schema.RunnerKey(r.Inode, 0); c.Tx.Get(marker) == nil { // it spares other files a scan, and goes with a sweep
		c.Tx.Put(marker, kv.CounterValue(1))
	}
	return nil
}

func (c *Call) admitUse(id paddock.Inode, epoch paddock.Epoch, use api.ProgramUse) error {
	file, err := loadFile(c.Tx, id)
	switch {
	case err != nil:
		return err
	case use > api.Running|api.Writing:
		return syscall.EINVAL
	case use&api.Running != 0 && file.Mode&0o111 == 0:
		return syscall.EACCES
	case use&api.Running != 0 && file.isUsedBeside(c.Tx, epoch, api.Writing),
		use&api.Writing != 0 && file.isUsedBeside(c.Tx, epoch, api.Running):
		return syscall.ETXTBSY
	case use&api.Writing != 0 && c.Squashed:
		return access.WriteSquashed(file.attr())
	}
	return nil
}

// checkNotRunning refuses a new writer of a program that some mount runs.
func (n node) checkNotRunning(tx kv.Tx) error {
	if n.isUsedBeside(tx, 0, api.Running) {
		return syscall.ETXTBSY
	}
	return nil
}

func (n node) isUsedBeside(tx kv.Tx, epoch paddock.Epoch, use api.ProgramUse) bool {
	return UserBeside(tx, n.id, epoch, use) != 0
}

// UserBeside returns another epoch that has that use of the program, or 0. The uses exclude each other, so the first live row speaks for all.
func UserBeside(tx kv.Tx, id paddock.Inode, epoch paddock.Epoch, use api.ProgramUse) paddock.Epoch {
	marker := schema.RunnerKey(id, 0)
	if tx.Get(marker) == nil {
		return 0
	}
	for rest := schema.Runners.Of(id).After(marker); ; {
		rows := kv.ScanKeys(tx, rest, 1)
		if len(rows) == 0 {
			return 0
		}
		if user := schema.Number[paddock.Epoch](rows[0], 1); user != epoch && !StandingOf(tx, id.Partition(), user).Fenced {
			if api.ProgramUse(kv.Counter(tx.Get(rows[0])))&use == 0 {
				return 0
			}
			return user
		}
		rest = rest.After(rows[0])
	}
}
