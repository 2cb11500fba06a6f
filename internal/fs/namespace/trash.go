package namespace

import (
	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
)

// The trash is a second kind of entry in a directory, which no path reaches. Its invariants:
//
//   - The transaction that takes a name or a file's bytes away also makes the trash entry.
//   - An inode's trash links are exactly the trash entries that name it.
//   - An inode that has one is not listed as Unlinked. So it is not freed, and its data is kept up like any other.
//   - A deleted directory expires no sooner than the entries in its own trash.
//   - An entry leaves once, by Restore or by DropFromTrash. Restore fills only a free name.
//   - A caller sees and restores an entry only if it could have removed it both then and now.
//   - Where no policy is set, no rule reads another partition or writes a key for the trash.

// maxTrashLinks bounds the Inode record. Beyond it, only a file's last name is kept.
const maxTrashLinks = 1024

// trashState returns the state for changing.
func (n node) trashState() *schema.TrashState {
	if n.Trash == nil {
		n.Trash = &schema.TrashState{}
	}
	return n.Trash
}

// discard is detach for a name that is deleted. It too must be followed by saveNames.
func (c *Call) discard(p place, n node, cause schema.TrashCause) {
	c.detach(p, n)
	usual := c.Now + int64(p.dir.TrashState().Keep)
	expires := usual
	if own := n.TrashState(); n.IsDir() {
		expires = max(usual, c.Now+int64(own.Keep), own.KeptUntil)
	}
	if expires == c.Now || !n.unlinked() && len(n.TrashState().Links) >= maxTrashLinks {
		return
	}
	if expires > max(usual, p.dir.TrashState().KeptUntil) {
		p.dir.trashState().KeptUntil = expires
		p.dir.save(c.Tx)
	}
	c.putInTrash(p, n, schema.TrashEntry{Cause: cause, Expires: expires})
}

// putInTrash completes the entry and stores it. The caller saves n.
func (c *Call) putInTrash(p place, n node, entry schema.TrashEntry) {
	entry.Inode, entry.Mode, entry.UID, entry.GID, entry.Size = n.id, n.Mode, n.UID, n.GID, n.visibleSize()
	entry.HadOtherNames, entry.Version = !n.unlinked(), n.Version
	if n.unlinked() {
		entry.Allocated += n.Allocated
	}
	entry.DirMode, entry.DirUID, entry.DirGID, entry.DirACL, entry.DirMtime = p.dir.Mode, p.dir.UID, p.dir.GID, p.dir.ACL, p.dir.Mtime
	// To compare this key would be to conflict with every other change in the directory.
	if changed := kv.Peek(c.Tx, schema.ChangeTimeKey(p.dir.id)); kv.IsCounter(changed) {
		entry.DirMtime = kv.Counter(changed)
	}
	link := schema.TrashLink{Dir: p.dir.id, Name: p.name, Deleted: c.Now}
	for _, newest := range kv.ScanKeys(c.Tx, schema.TrashOf(link.Dir, link.Name), 1) {
		link.Deleted = max(link.Deleted, schema.TrashLinkOf(newest).Deleted+1)
	}
	schema.Put(c.Tx, link.Key(), &entry)
	n.trashState().Links = append(n.TrashState().Links, link)
}

// DropFromTrash removes an entry for good, if it is still there, and lists its inode as Unlinked if nothing else names that.
func DropFromTrash(tx kv.Tx, link schema.TrashLink, now int64) {
	entry := schema.Get[schema.TrashEntry](tx, link.Key())
	if entry == nil {
		return
	}
	tx.Delete(link.Key())
	n, err := load(tx, entry.Inode)
	if err != nil {
		return
	}
	if linked := n.DropTrashLink(link); linked {
		n.save(tx)
		n.listIfNameless(tx, now)
	}
}

// truncateIntoTrash gives the bytes of a file that is being emptied to a new inode in the trash, if a policy asks for that.
// The file keeps its number, for those who have it open. Old is its record from before the call.
func (c *Call) truncateIntoTrash(file node, old *schema.Inode) (kept bool) {
	if c.Spare == 0 || file.Allocated == 0 {
		return false
	}
	p, keep := c.longestKeeper(file)
	if keep == 0 {
		return false
	}
	heir := node{c.Spare, &schema.Inode{Mode: old.Mode, UID: old.UID, GID: old.GID, ACL: old.ACL, Size: old.Size,
		Atime: old.Atime, Mtime: old.Mtime, Ctime: c.Now, Version: old.Version}}
	c.putInTrash(p, heir, schema.TrashEntry{Cause: schema.Truncated, Source: file.id, Expires: c.Now + keep, Allocated: old.Allocated})
	heir.save(c.Tx)
	c.Tx.Add(schema.InodeCount.Key(heir.id.Partition()), 1)
	file.handOver(c.Tx, heir.id)
	return true
}

// longestKeeper returns the one of the file's names whose directory keeps things longest.
func (c *Call) longestKeeper(file node) (p place, keep int64) {
	for _, link := range file.Links {
		if link.Dir.Partition() != file.id.Partition() && file.TrashState().Keep == 0 {
			continue
		}
		if dir, err := loadDir(c.Tx, link.Dir); err == nil && int64(dir.TrashState().Keep) > keep {
			p, keep = place{dir: dir, name: link.Name}, int64(dir.Trash.Keep)
		}
	}
	return p, keep
}

// handOver takes one step in emptying the file into its heir, and leaves a Cut if there is more to do.
// A piece moves whole, so that it has one owner between any two steps.
func (n node) handOver(tx kv.Tx, to paddock.Inode) {
	heir, err := loadFile(tx, to)
	if err != nil || !heir.InTrash() {
		n.shorten(tx, 0)
		return
	}
	for spent, from := 0, uint64(0); spent < extentsPerStep; {
		first := n.scanExtents(tx, from, n.Size, 1)
		if len(first) == 0 {
			n.Size = 0
			break
		}
		parts, passed := n.extentsOfPiece(tx, first[0].Record)
		if parts == nil { // better no copy than one with a hole
			heir.save(tx)
			DropFromTrash(tx, heir.Trash.Links[0], heir.Ctime)
			n.shorten(tx, 0)
			return
		}
		n.givePiece(tx, heir, parts)
		spent, from = spent+passed, first[0].Record.End()
	}
	heir.save(tx)
	if n.Size > 0 {
		n.Cut = &schema.Cut{To: maxFileBytes, Shortens: true, Into: to}
	}
}

// extentsOfPiece is given a piece's first extent. It returns nil if the others lie among more than a transaction can go through.
func (n node) extentsOfPiece(tx kv.Tx, first *schema.Extent) (parts []*schema.Extent, passed int) {
	parts, passed = []*schema.Extent{first}, 1
	for e := range n.extents(tx, first.End(), first.Start+uint64(first.Piece.Length-first.Skip)) {
		if passed++; passed > extentsPerPublication {
			return nil, passed
		}
		if e.Piece.Equal(&first.Piece) {
			parts = append(parts, e)
		}
	}
	return parts, passed
}

func (n node) givePiece(tx kv.Tx, heir node, parts []*schema.Extent) {
	for _, e := range parts {
		tx.Delete(schema.ExtentKey(n.id, e.End()))
		heir.putExtent(tx, e)
		n.Allocated -= min(uint64(e.Length), n.Allocated)
		heir.Allocated += uint64(e.Length)
	}
	key := schema.OwnerKey(n.id.Partition(), parts[0].Piece.Arena, parts[0].Piece.Offset)
	if owner := schema.Get[schema.Owner](tx, key); owner != nil && owner.Inode == n.id {
		owner.Inode = heir.id
		schema.Put(tx, key, owner)
	}
}
