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
//   - Exclude goes by names, and a move can take a node past it. So a file that is moved into a scratch directory is marked at once,
//     and the move of a directory that is not marked yet raises the Version of the scratch directories that it stays beneath.

// entriesPerExclusion bounds one transaction of Exclude.
const entriesPerExclusion = 16

func (n node) isScratch() bool { return n.Scratch != schema.NotScratch }

// mayLeaveScratch refuses a move that would leave a tree out of the snapshots where its user would expect it in them.
func (n node) mayLeaveScratch(tx kv.Tx, to node) error {
	if n.Scratch == schema.InScratch && n.IsDir() && !to.isScratch() && !slices.ContainsFunc(to.lineage(tx), node.isScratch) {
		return syscall.EXDEV
	}
	return nil
}

// lineage returns a directory and those above it, the nearest first.
func (n node) lineage(tx kv.Tx) []node {
	line := []node{n}
	for !slices.ContainsFunc(line, func(seen node) bool { return seen.id == n.parent() }) && n.parent() != paddock.Root {
		var err error
		if n, err = load(tx, n.parent()); err != nil {
			break
		}
		line = append(line, n)
	}
	return line
}

// moveInScratch keeps the invariants for a node whose link has just been moved. The caller saves that node.
func (c *Call) moveInScratch(from, to, n node) {
	switch {
	case n.IsDir() && n.Scratch == schema.InScratch && !to.isScratch():
		// The destination was itself moved into scratch. It must not carry the directory out again.
		line := to.lineage(c.Tx)
		for _, dir := range line[:max(slices.IndexFunc(line, node.isScratch), 0)] {
			dir.markScratch(c.Tx)
			dir.save(c.Tx)
		}
	case n.isScratch() || !to.isScratch():
	case n.IsDir():
		c.noteScratchMove(from, to)
	case n.hasOnlyScratchNames(c.Tx, to.id):
		n.markScratch(c.Tx)
	}
}

func (c *Call) noteScratchMove(from, to node) {
	left := from.lineage(c.Tx)
	for _, dir := range to.lineage(c.Tx) {
		if i := slices.IndexFunc(left, func(above node) bool { return above.id == dir.id }); i >= 0 && dir.isScratch() {
			if i == 0 {
				dir = from // the caller may save that record again
			}
			dir.Version++
			dir.save(c.Tx)
		}
	}
}

func (n node) markScratch(tx kv.Tx) {
	n.Scratch = schema.InScratch
	n.hide(tx)
}

// hasOnlyScratchNames is given one directory that is known to be scratch.
func (n node) hasOnlyScratchNames(tx kv.Tx, known paddock.Inode) bool {
	seen := map[paddock.Inode]bool{known: true}
	return !slices.ContainsFunc(n.Links, func(link schema.Link) bool {
		if seen[link.Dir] {
			return false
		}
		seen[link.Dir] = true
		dir, err := load(tx, link.Dir)
		return err != nil || !dir.isScratch()
	})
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
	for _, row := range rows {
		if reply.Last != "" && kv.Weight(c.Tx) > kv.BatchBytes {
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
		if !n.isScratch() && n.hasOnlyScratchNames(c.Tx, dir.id) {
			n.markScratch(c.Tx)
			n.save(c.Tx)
		}
	}
	return reply, nil
}
