package namespace

import (
	"fmt"
	"slices"
	"syscall"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/access"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
)

// A user names a directory that the kernel has let it reach, and goes on from there by names. No request of
// a user's has the number of anything deleted, so nobody gets past a deleted directory that would have kept it out.

// ListTrash returns a page of one directory's trash.
func (c *Call) ListTrash(r *api.ListTrashRequest) (*api.ListTrashReply, error) {
	dir, err := loadDir(c.Tx, r.Dir)
	if err != nil {
		return nil, err
	}
	reply := &api.ListTrashReply{Keep: dir.TrashState().Keep}
	if dir, err = c.descend(dir, r.Via); err != nil {
		return nil, err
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
	state, look := dir.TrashState(), &lookIn{Call: c, dir: dir}
	reply.Mtime, reply.RestoredFrom = dir.peekMtime(c.Tx), api.TrashName{Name: state.RestoredFrom.Name, Deleted: state.RestoredFrom.Deleted}
	rows := schema.Scan[schema.TrashEntry](c.Tx, wanted.After(dir.trashLink(r.After).Key()), entriesPerReply)
	reply.ExpiredThrough, reply.ExpiredBeside = state.ExpiredThrough, state.ExpiredBeside
	// What no trash kept is missed only if the rest of its tree went at about that time, or before.
	if emptied := c.emptiedUnkept(dir); emptied != 0 {
		reply.ExpiredThrough, reply.ExpiredBeside = max(state.ExpiredThrough, emptied), max(state.ExpiredBeside, emptied+int64(removalTime))
	}
	reply.Departures = kv.Counter(kv.Peek(c.Tx, schema.DeparturesKey(dir.id)))
	reply.DoubtedThrough = c.lastChange(dir) + int64(removalTime)
	renewal := schema.ReadRenewal(c.Tx, dir.id.Partition(), c.Now)
	if c.Now < state.ThinnedUntil || (len(rows) > 0 || dir.InTrash()) && c.Now < renewal.End(state.ThinnedThrough, state.ThinnedUntil) {
		reply.ThinnedThrough = state.ThinnedThrough
	}
	for _, row := range rows {
		link, e := schema.TrashLinkOf(row.Key), row.Record
		reply.Last = api.TrashName{Name: link.Name, Deleted: link.Deleted}
		switch err := look.maySee(e, link.Deleted); err {
		case nil:
			reply.Entries = append(reply.Entries, api.TrashEntry{TrashName: reply.Last, Cause: e.Cause, Expires: renewal.End(link.Deleted, e.Expires),
				Mode: e.Mode, UID: e.UID, Size: e.Size, DirMtime: e.DirMtime, RecordsUnkept: e.RecordsUnkept})
		case paddock.ErrNeedGroups:
			return nil, err
		default:
			reply.Withholds = true
			if kv.Peek(c.Tx, schema.EntryKey(dir.id, link.Name)) == nil {
				reply.WithheldThrough = max(reply.WithheldThrough, link.Deleted)
			}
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
	if r.Type != 0 && r.Type != n.kind() {
		return nil, syscall.EACCES
	}
	link := from.trashLink(r.Entry)
	if !n.IsDir() && c.isSuperseded(to, link) {
		return nil, api.ErrSuperseded
	}
	if err := firstOf(c.mayFill(to), c.mayReparent(place{dir: from}, to, n), c.mayRelink(n, link, entry)); err != nil {
		return nil, err
	}
	if n.IsDir() && n.Scratch == schema.InScratch && !to.dir.isScratch() { // no snapshot would ever show what it holds
		return nil, api.ErrOtherPermissions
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
	c.takeFromTrash(n, link)
	n.Trash.RestoredFrom = to.dir.trashLink(r.Entry)
	c.attach(to, n)
	c.carryGuards(from, to.dir, n)
	c.saveNames(n)
	if r.Rewind {
		c.setTimes(to.dir, &api.SetAttrRequest{Set: api.SetMtime, Mtime: entry.DirMtime})
		to.dir.save(c.Tx)
	} else {
		c.stamp(to.dir)
	}
	return n.attr(), nil
}

// takeFromTrash must be followed by attach.
func (c *Call) takeFromTrash(n node, link schema.TrashLink) {
	if last := n.LastTrashLink(); last != link && n.unlinked() {
		if entry := schema.Get[schema.TrashEntry](c.Tx, last.Key()); entry != nil {
			entry.HadOtherNames, entry.Allocated = true, 0
			schema.Put(c.Tx, last.Key(), entry)
		}
	}
	c.Tx.Delete(link.Key())
	n.DropTrashLink(link)
}

// isSuperseded reports whether the place has a file that came back there by a later entry of the same name.
func (c *Call) isSuperseded(p place, link schema.TrashLink) bool {
	if p.entry == nil {
		return false
	}
	n, err := load(c.Tx, p.entry.Inode)
	if err != nil || n.IsDir() {
		return false
	}
	later := n.TrashState().RestoredFrom
	return later.Dir == p.dir.id && later.Name == link.Name && later.Deleted > link.Deleted
}

// mayRelink refuses a link to a file that has lived on under other names, where the caller could not reach it.
// It also refuses one that would cost such a file its setuid or setgid bit.
func (c *Call) mayRelink(n node, link schema.TrashLink, entry *schema.TrashEntry) error {
	if !n.unlinked() && access.AfterRestore(n.attr(), &c.Caller) != n.Mode {
		return syscall.EACCES
	}
	wasLastName := !entry.HadOtherNames && n.LastTrashLink() == link
	if access.Owns(n.attr(), &c.Caller) || n.unlinked() && (wasLastName || n.Version == entry.Version) {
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

func (c *Call) findDeleted(dir node, name api.TrashName) (*schema.TrashEntry, node, error) {
	if err := CheckName(name.Name); err != nil {
		return nil, node{}, err
	}
	link := dir.trashLink(name)
	entry := schema.Get[schema.TrashEntry](c.Tx, link.Key())
	if entry == nil {
		return nil, node{}, syscall.ENOENT
	}
	if err := (&lookIn{Call: c, dir: dir}).maySee(entry, link.Deleted); err != nil {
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

// descend returns the deleted directory that via leads to.
func (c *Call) descend(dir node, via []api.TrashName) (_ node, err error) {
	for _, step := range via {
		if dir, err = c.enterDeleted(dir, step); err != nil {
			return node{}, err
		}
	}
	return dir, nil
}

// predecessor follows a RestoreRequest's Via. Anyone may have made the newer directories,
// so each must protect what comes back just as the deleted one did.
func (c *Call) predecessor(dir node, via []api.TrashName) (_ node, err error) {
	newer := make([]node, len(via))
	for i, step := range slices.Backward(via) {
		if len(dir.Links) == 0 || dir.Links[0].Name != step.Name && dir.TrashState().RestoredFrom.Name != step.Name {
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
