package namespace

import (
	"slices"
	"syscall"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/access"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
)

const (
	// maxLosses bounds those in one file's record. The oldest are then merged into one that no mount can take back.
	maxLosses = 32
	// incompletePerStep bounds the listed files that one transaction reads or forgets.
	incompletePerStep = 64
	// incompletePerMark is how many of those a new mark looks at, since a directory may never be renamed.
	incompletePerMark = 2
)

// A Notice is a refusal whose changes are to be committed all the same, so that it is given once.
type Notice struct{ Errno syscall.Errno }

func (n Notice) Error() string { return n.Errno.Error() }
func (n Notice) Unwrap() error { return n.Errno }

// SetIncomplete marks a file and lists it in the directories above it, or takes that mark away.
func (c *Call) SetIncomplete(r *api.SetIncompleteRequest) error {
	file, err := loadFile(c.Tx, r.Inode)
	if err == nil && c.Squashed {
		err = access.WriteSquashed(file.attr())
	}
	if err != nil {
		return err
	}
	losses := slices.DeleteFunc(file.losses(), func(l schema.Loss) bool { return l.Epoch == r.Loss.Epoch && l.Number == r.Loss.Number })
	if r.Incomplete && file.suffers(r.Loss) {
		if len(losses) >= maxLosses {
			a, b := losses[0], losses[1]
			losses = slices.Replace(losses, 0, 2, schema.Loss{Version: max(a.Version, b.Version), NoRoom: b.NoRoom, Lasting: a.Lasting || b.Lasting})
		}
		losses = append(losses, r.Loss)
		for dir := range c.ancestors(file.id) {
			if dir != paddock.Root {
				c.incompleteBeneath(dir, incompletePerMark)
				c.Tx.Put(schema.IncompleteKey(dir, file.id), kv.CounterValue(1))
			}
		}
	}
	file.setLosses(c.Tx, losses)
	return nil
}

// checkComplete refuses a new name to a marked file, and to a directory above one.
// A file that has changed since may still lack the bytes or not. That is refused once, so that somebody hears.
func (c *Call) checkComplete(n node) (refusal error) {
	files, more := []node{n}, false
	if n.IsDir() {
		files, more = c.incompleteBeneath(n.id, incompletePerStep)
	}
	for _, file := range files {
		for _, l := range file.losses() {
			errno := syscall.EIO
			if l.NoRoom {
				errno = syscall.ENOSPC
			}
			if l.Version == file.Version {
				return errno
			}
			refusal = Notice{errno}
		}
		file.setLosses(c.Tx, nil)
	}
	if refusal == nil && more {
		return ErrUnfinished
	}
	return refusal
}

// incompleteBeneath looks at the first files that a directory lists. It returns those that still count, and forgets the others.
func (c *Call) incompleteBeneath(dir paddock.Inode, limit int) (files []node, more bool) {
	rows := kv.ScanKeys(c.Tx, schema.IncompleteFiles.Of(dir), limit)
	for _, row := range rows {
		id := schema.Number[paddock.Inode](row, 1)
		if file, err := loadFile(c.Tx, id); err == nil && len(file.losses()) > 0 && c.isBeneath(id, dir) {
			files = append(files, file)
		} else {
			c.Tx.Delete(row)
		}
	}
	return files, len(rows) == limit
}

// forgetIncomplete takes one step in dropping a directory's list, and reports whether that is gone.
func (n node) forgetIncomplete(tx kv.Tx) (done bool) {
	rows := kv.ScanKeys(tx, schema.IncompleteFiles.Of(n.id), incompletePerStep)
	for _, row := range rows {
		tx.Delete(row)
	}
	return len(rows) < incompletePerStep
}

// suffers reports whether the loss counts for the file as it is now.
func (n node) suffers(l schema.Loss) bool {
	return l.Version == n.Version || l.Lasting && l.Version < n.Version && n.EmptiedAt <= l.Version
}

// losses returns a copy of those that count.
func (n node) losses() []schema.Loss {
	if n.Incomplete == nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(n.Incomplete.Losses), func(l schema.Loss) bool { return !n.suffers(l) })
}

func (n node) setLosses(tx kv.Tx, losses []schema.Loss) {
	if n.Incomplete == nil && len(losses) == 0 {
		return
	}
	if n.Incomplete = nil; len(losses) > 0 {
		n.Incomplete = &schema.Incomplete{Losses: losses}
	}
	n.save(tx)
}
