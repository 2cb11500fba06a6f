package namespace

import (
	"fmt"
	"slices"
	"syscall"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/access"
	"github.com/paddockfs/paddock/internal/fs/schema"
)

// A user names a directory that the kernel has let it reach, and goes on from there by names. No request
// has the number of anything deleted, so nobody gets past a deleted directory that would have kept it out.

// ListTrash returns a page of one directory's trash.
func (c *Call) ListTrash(r *api.ListTrashRequest) (*api.ListTrashReply, error) {
	dir, err := loadDir(c.Tx, r.Dir)
	if err != nil {
		return nil, err
	}
	reply := &api.ListTrashReply{Keep: dir.TrashState().Keep}
	for _, step := range r.Via {
		if dir, err = c.enterDeleted(dir, step); err != nil {
			return nil, err
		}
	}
	wanted, needs := schema.TrashEntries.Of(dir.id), uint32(access.Read|access.Search)
	if r.Only != "" {
		wanted, needs, err = schema.TrashOf(dir.id, r.Only), access.Search, CheckName(r.Only)
	}
	if len(r.After.Name) > MaxNameBytes {
		err = syscall.EINVAL
	}
	if err := firstOf(err, access.Check(dir.attr(), &c.Caller, needs)); err != nil {
		return nil, err
	}
	rows := schema.Scan[schema.TrashEntry](c.Tx, wanted.After(dir.trashLink(r.After).Key()), entriesPerReply)
	for _, row := range rows {
		link, e := schema.TrashLinkOf(row.Key), row.Record
		reply.Last = api.TrashName{Name: link.Name, Deleted: link.Deleted}
		switch err := c.maySee(dir, e); err {
		case nil:
			reply.Entries = append(reply.Entries, api.TrashEntry{TrashName: reply.Last, Cause: e.Cause, Expires: e.Expires, Mode: e.Mode, UID: e.UID, Size: e.Size})
		case paddock.ErrNeedGroups:
			return nil, err
		}
	}
	if len(rows) < entriesPerReply {
		reply.Last = api.TrashName{}
	}
	return reply, nil
}

// Restore gives a trash entry's inode a name again.
func (c *Call) Restore(r *api.RestoreRequest) (*api.Attr, error) {
	to, err := c.find(r.Dir, r.As)
	if err != nil {
		return nil, err
	}
	from, err := c.predecessor(to.dir, r.Via)
	if err != nil {
		return nil, err
	}
	entry, n, err := c.findDeleted(from, r.Entry)
	if err != nil {
		return nil, err
	}
	link := from.trashLink(r.Entry)
	if err := firstOf(c.mayFill(to), c.mayReparent(place{dir: from}, to, n), c.mayRelink(n, entry)); err != nil {
		return nil, err
	}
	if !n.hasRoomForLink() {
		return nil, syscall.EMLINK
	}
	if entry.Source != 0 {
		if source, err := loadFile(c.Tx, entry.Source); err == nil && source.Cut != nil && source.Cut.Into == n.id {
			source.narrowCut(c.Tx)
			return nil, c.pauseAt(source, 0)
		}
	}
	n.Mode = access.AfterRestore(n.attr(), &c.Caller)
	c.Tx.Delete(link.Key())
	n.DropTrashLink(link)
	c.attach(to, n)
	c.saveNames(n)
	if r.Rewind {
		c.setTimes(to.dir, &api.SetAttrRequest{Set: api.SetMtime, Mtime: entry.DirMtime})
		to.dir.save(c.Tx)
	} else {
		c.stamp(to.dir)
	}
	return n.attr(), nil
}

// mayRelink refuses a link to a file that has lived on under other names, where the caller could not reach it.
func (c *Call) mayRelink(n node, entry *schema.TrashEntry) error {
	if !entry.HadOtherNames && n.unlinked() || access.Owns(n.attr(), &c.Caller) || n.unlinked() && n.Version == entry.Version {
		return nil
	}
	for _, link := range n.Links {
		if dir, err := loadDir(c.Tx, link.Dir); err == nil {
			if err := firstOf(access.RemoveEntry(dir.attr(), n.attr(), &c.Caller), c.mayReach(dir)); err == nil || err == paddock.ErrNeedGroups {
				return err
			}
		}
	}
	return syscall.EACCES
}

// mayReach says whether the caller may search every directory above dir.
func (c *Call) mayReach(dir node) (err error) {
	for seen := map[paddock.Inode]bool{}; err == nil && !seen[dir.id]; {
		seen[dir.id] = true
		if dir, err = loadDir(c.Tx, dir.parent()); err == nil {
			err = access.Check(dir.attr(), &c.Caller, access.Search)
		}
	}
	return err
}

func (n node) trashLink(name api.TrashName) schema.TrashLink {
	return schema.TrashLink{Dir: n.id, Name: name.Name, Deleted: name.Deleted}
}

// maySee fails with ENOENT for an entry that is not the caller's to restore.
func (c *Call) maySee(dir node, e *schema.TrashEntry) error {
	then, victim := &api.Attr{Mode: e.DirMode, UID: e.DirUID, GID: e.DirGID, ACL: e.DirACL}, &api.Attr{Mode: e.Mode, UID: e.UID, GID: e.GID}
	err := firstOf(access.RemoveEntry(dir.attr(), victim, &c.Caller), access.RemoveEntry(then, victim, &c.Caller))
	if err != nil && err != paddock.ErrNeedGroups {
		return syscall.ENOENT
	}
	return err
}

func (c *Call) findDeleted(dir node, name api.TrashName) (*schema.TrashEntry, node, error) {
	if err := CheckName(name.Name); err != nil {
		return nil, node{}, err
	}
	link := dir.trashLink(name)
	entry := schema.Get[schema.TrashEntry](c.Tx, link.Key())
	if entry == nil {
		return nil, node{}, syscall.ENOENT
	}
	if err := c.maySee(dir, entry); err != nil {
		return nil, node{}, err
	}
	n, err := load(c.Tx, entry.Inode)
	if err != nil || !slices.Contains(n.TrashState().Links, link) || n.IsDir() && !n.unlinked() {
		return nil, node{}, fmt.Errorf("inode %d does not agree with its trash entry %q: %w", entry.Inode, name.Name, paddock.ErrCorrupt)
	}
	return entry, n, nil
}

func (c *Call) enterDeleted(dir node, name api.TrashName) (node, error) {
	_, n, err := c.findDeleted(dir, name)
	if err == nil && !n.IsDir() {
		err = syscall.ENOTDIR
	}
	return n, err
}

// predecessor follows a RestoreRequest's Via. Anyone may have made the newer directories,
// so each must protect what comes back just as the deleted one did.
func (c *Call) predecessor(dir node, via []api.TrashName) (_ node, err error) {
	newer := make([]node, len(via))
	for i, step := range slices.Backward(via) {
		if len(dir.Links) == 0 || dir.Links[0].Name != step.Name {
			return node{}, syscall.ENOENT
		}
		newer[i] = dir
		if dir, err = loadDir(c.Tx, dir.parent()); err != nil {
			return node{}, err
		}
	}
	for i, step := range via {
		if dir, err = c.enterDeleted(dir, step); err != nil {
			return node{}, err
		}
		if n := newer[i]; n.Mode != dir.Mode || n.UID != dir.UID || n.GID != dir.GID || n.ACL != dir.ACL {
			return node{}, api.ErrOtherPermissions
		}
	}
	return dir, nil
}
