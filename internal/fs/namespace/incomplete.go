package namespace

import (
	"slices"
	"syscall"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/access"
	"github.com/paddockfs/paddock/internal/fs/schema"
)

// maxIncompleteBeneath bounds the files that a directory's record lists, and so what its rename reads.
const maxIncompleteBeneath = 256

// SetIncomplete marks a file and lists it in the directories above it, or takes its mark away.
func (c *Call) SetIncomplete(r *api.SetIncompleteRequest) error {
	file, err := loadFile(c.Tx, r.Inode)
	if err == nil && c.Squashed {
		err = access.WriteSquashed(file.attr())
	}
	if err != nil || file.Version != r.Version {
		return err
	}
	if file.Incomplete = nil; r.Incomplete {
		file.Incomplete = &schema.Incomplete{Version: r.Version, NoRoom: r.NoRoom}
		for id := range c.ancestors(file.id) {
			if dir, err := loadDir(c.Tx, id); err == nil && id != paddock.Root {
				c.listIncomplete(dir, file.id)
			}
		}
	}
	file.save(c.Tx)
	return nil
}

func (c *Call) listIncomplete(dir node, file paddock.Inode) {
	var files []paddock.Inode
	if dir.Incomplete != nil {
		files = dir.Incomplete.Beneath
	}
	if !slices.Contains(files, file) {
		dir.Incomplete = &schema.Incomplete{Beneath: append(files[max(len(files)+1-maxIncompleteBeneath, 0):], file)}
		dir.save(c.Tx)
	}
}

// checkComplete refuses a new name to a marked file, and to a directory above one. Otherwise it forgets the marks, which are out of date.
func (c *Call) checkComplete(n node) error {
	if err := n.lack(); err != nil || n.Incomplete == nil {
		return err
	}
	for _, id := range n.Incomplete.Beneath {
		if file, err := load(c.Tx, id); err == nil && file.lack() != nil && c.isBeneath(id, n.id) {
			return file.lack()
		}
	}
	n.Incomplete = nil
	return nil
}

// lack returns the error of a file whose present version is marked, or nil.
func (n node) lack() error {
	switch mark := n.Incomplete; {
	case mark == nil || n.IsDir() || mark.Version != n.Version:
		return nil
	case mark.NoRoom:
		return syscall.ENOSPC
	}
	return syscall.EIO
}
