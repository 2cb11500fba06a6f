package namespace

import (
	"syscall"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/access"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
)

// A place is a name in a directory, whether or not anything has that name.
type place struct {
	dir   node
	name  string
	entry *schema.Entry // nil if the name is free
}

// find is the last step of path resolution.
func (c *Call) find(id paddock.Inode, name string) (place, error) {
	dir, err := loadDir(c.Tx, id)
	if err != nil {
		return place{}, err
	}
	return c.findIn(dir, name)
}

func (c *Call) findIn(dir node, name string) (place, error) {
	if err := access.Check(dir.attr(), &c.Caller, access.Search); err != nil {
		return place{}, err
	}
	if dir.unlinked() {
		return place{}, syscall.ENOENT
	}
	if err := CheckName(name); err != nil {
		return place{}, err
	}
	return place{dir, name, schema.Get[schema.Entry](c.Tx, schema.EntryKey(dir.id, name))}, nil
}

// occupant returns the node that has the name.
func (c *Call) occupant(p place) (node, error) {
	if p.entry == nil {
		return node{}, syscall.ENOENT
	}
	n, err := load(c.Tx, p.entry.Inode)
	if err != nil {
		return node{}, Dangling(p.dir.id, p.name)
	}
	return n, nil
}

// mayFill says whether the caller may give the name to a node.
func (c *Call) mayFill(p place) error {
	if p.entry != nil {
		return syscall.EEXIST
	}
	return access.AddEntry(p.dir.attr(), &c.Caller)
}

// mayVacate says whether the caller may take the name from n, which must be a directory if and only if isDir.
func (c *Call) mayVacate(p place, n node, isDir bool) error {
	err := access.RemoveEntry(p.dir.attr(), n.attr(), &c.Caller)
	switch {
	case err != nil || n.IsDir() == isDir:
		return err
	case isDir:
		return syscall.ENOTDIR
	}
	return syscall.EISDIR
}

func (c *Call) checkEmpty(n node) error {
	if n.hasEntries(c.Tx) {
		return syscall.ENOTEMPTY
	}
	return nil
}

// hasEntries compares the whole range of entries, so a create that commits first
// spoils an rmdir. One that commits later finds the directory unlinked.
func (n node) hasEntries(tx kv.Tx) bool {
	return n.IsDir() && len(tx.Scan(schema.Entries.Of(n.id), 1)) > 0
}

func (p place) link() schema.Link { return schema.Link{Dir: p.dir.id, Name: p.name} }

// attach gives n a new link. Like detach and relink, it must be followed by saveNames.
func (c *Call) attach(p place, n node) {
	n.AddLink(p.link())
	c.putEntry(p, n)
}

// detach takes a link from n.
func (c *Call) detach(p place, n node) {
	n.DropLink(p.link())
	c.deleteEntry(p, n)
}

// relink gives a link of n another name, which must be free.
func (c *Call) relink(from, to place, n node) {
	n.RenameLink(from.link(), to.link())
	c.deleteEntry(from, n)
	c.moveEntry(from, to, n)
}

func (c *Call) putEntry(p place, n node) {
	schema.Put(c.Tx, schema.EntryKey(p.dir.id, p.name), &schema.Entry{Inode: n.id, Type: n.kind()})
	c.inheritTrash(p.dir, n)
	if !p.dir.isScratch() {
		LeaveScratch(c.Tx, n.id, n.Inode)
	}
	if n.IsDir() {
		c.Tx.Add(schema.SubdirectoriesKey(p.dir.id), 1)
	}
}

func (c *Call) deleteEntry(p place, n node) {
	c.Tx.Delete(schema.EntryKey(p.dir.id, p.name))
	if n.IsDir() {
		c.Tx.Add(schema.SubdirectoriesKey(p.dir.id), -1)
	}
}

// saveNames saves a node whose names have changed, and lists it if it has none left.
func (c *Call) saveNames(n node) {
	was := n.Charged
	n.Ctime = c.Now
	n.save(c.Tx)
	c.carryMove(n, was)
	n.listIfNameless(c.Tx, c.Now)
}

func (n node) listIfNameless(tx kv.Tx, now int64) {
	if n.unlinked() && (!n.InTrash() || n.Reserved != nil) {
		schema.Put(tx, schema.UnlinkedKey(n.id), &schema.Unlinked{Time: now + schema.ClosedAhead.Read(tx, n.id.Partition())})
	} else if n.Reserved != nil {
		tx.Delete(schema.UnlinkedKey(n.id)) // it may be back from the trash
	}
}

// stamp moves a directory's times. Changes do not commit in the order in which
// they read the clock, so MaxTime alone could leave the time where it was, and a
// program that watches it would miss the change.
func (c *Call) stamp(dir node) {
	key := schema.ChangeTimeKey(dir.id)
	c.Tx.MaxTime(key, c.Now-1)
	c.Tx.Add(key, 1)
	if kv.IsFuture(dir.Ctime, c.Now) { // or stat would go on showing that
		dir.Ctime = c.Now
		dir.save(c.Tx)
	}
}

// parent returns the directory's "..". The root and a removed directory are their own.
func (n node) parent() paddock.Inode {
	if len(n.Links) == 0 {
		return n.id
	}
	return n.Links[0].Dir
}
