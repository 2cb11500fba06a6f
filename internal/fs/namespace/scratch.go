package namespace

import (
	"slices"
	"syscall"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/access"
	"github.com/paddockfs/paddock/internal/fs/history"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
)

// Snapshots show a scratch directory as empty, and keep no history of what is made beneath it. The invariants:
//
//   - A directory that is scratch stays so.
//   - An inode that is InScratch has names only in scratch directories. So no snapshot has an entry for an inode that it lacks.
//   - A file that gets a name elsewhere is seen by the snapshots from then on. A directory is refused with EXDEV, so mv(1) copies it.

// entriesPerExclusion bounds one transaction of Exclude.
const entriesPerExclusion = 16

func (n node) isScratch() bool { return n.Scratch != schema.NotScratch }

// mayLeaveScratch refuses a move that would leave a tree out of the snapshots where its user would expect it in them.
func (n node) mayLeaveScratch(to node) error {
	if n.Scratch == schema.InScratch && n.IsDir() && !to.isScratch() {
		return syscall.EXDEV
	}
	return nil
}

// LeaveScratch is for a record that gets a name in a directory that is not scratch. The caller must then store it.
func LeaveScratch(tx kv.Tx, id paddock.Inode, record *schema.Inode) {
	if record.Scratch != schema.InScratch {
		return
	}
	if record.HiddenFrom == record.Born+1 { // no snapshot has seen it
		record.Born = history.Head(tx, id.Partition()).Last
	}
	if record.IsDir() { // as only a repair moves it
		record.Scratch = schema.ScratchTop
	} else {
		record.Scratch, record.HiddenFrom = schema.NotScratch, 0
	}
}

// Exclude makes a directory scratch, and hands that on to a page of what it holds. The reply has the subdirectories that are to be gone through next.
func (c *Call) Exclude(r *api.ExcludeRequest) (*api.ExcludeReply, error) {
	dir, err := loadDir(c.Tx, r.Dir)
	switch {
	case err != nil:
		return nil, err
	case dir.id == paddock.Root || len(r.After) > MaxNameBytes:
		return nil, syscall.EINVAL
	case dir.unlinked():
		return nil, syscall.ENOENT
	case !access.Administers(&c.Caller):
		return nil, syscall.EPERM
	case !dir.isScratch():
		dir.Scratch, dir.Ctime = schema.ScratchTop, c.Now
		dir.hide(c.Tx)
		dir.save(c.Tx)
		return &api.ExcludeReply{More: true}, nil // alone, so that the directory's writers cannot spoil it
	}
	rows := schema.Scan[schema.Entry](c.Tx, schema.Entries.Of(dir.id).After(schema.EntryKey(dir.id, r.After)), entriesPerExclusion)
	reply := &api.ExcludeReply{More: len(rows) == entriesPerExclusion}
	bytes := 0
	for _, row := range rows {
		if bytes > kv.BatchBytes {
			reply.More = true
			break
		}
		reply.Last = schema.Name(row.Key)
		n, err := load(c.Tx, row.Record.Inode)
		if err != nil {
			return nil, Dangling(dir.id, reply.Last)
		}
		if n.IsDir() {
			reply.Subdirectories = append(reply.Subdirectories, n.id)
		}
		if !n.isScratch() && !slices.ContainsFunc(n.Links, func(link schema.Link) bool { return link.Dir != dir.id }) {
			n.Scratch = schema.InScratch
			n.hide(c.Tx)
			n.save(c.Tx)
			bytes += n.Msgsize()
		}
	}
	return reply, nil
}
