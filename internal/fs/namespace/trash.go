package namespace

import (
	"cmp"
	"slices"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/history"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
)

// The trash is a second kind of entry in a directory, which no path reaches. Its invariants:
//
//   - The transaction that takes a name or a file's bytes away also makes the trash entry.
//   - An inode's trash links are exactly the trash entries that name it.
//   - An inode that has one is not listed as Unlinked, but to end its reservation. So it is not freed, and its data is kept up like any other.
//   - A deleted directory expires no sooner than the entries in its own trash.
//   - An entry leaves once, by Restore or by DropFromTrash. Restore fills only a free name.
//   - Only its expiry or a Purge drops an entry. No shortage of room does.
//   - A caller sees, restores and purges an entry only if it could have removed it both then and now.
//   - Where no policy is set, a delete writes one key for the trash, blindly, and only the move of a tree reads another partition for it.

// maxTrashLinks bounds the Inode record. Beyond it, only a file's last name is kept.
const maxTrashLinks = 1024

// expiryLag is how long an entry that has expired may wait to be dropped.
const expiryLag = time.Hour

// removalTime is how long the removal of one tree is taken to last.
const removalTime = time.Hour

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
	if n.IsDir() && c.hasDepartures(n) {
		c.Tx.Add(schema.DeparturesKey(p.dir.id), 1)
	}
	usual := c.expiry(p.dir, p.dir.TrashState().Keep)
	expires := usual
	if own := n.TrashState(); n.IsDir() {
		expires = max(usual, c.expiry(p.dir, own.Keep))
		if until := c.keptUntil(n); until > c.Now {
			expires = max(expires, until, c.expiry(p.dir, own.KeptFor)) // which a renewal would give its entries
		}
	}
	if expires == c.Now {
		if cause == schema.Removed {
			c.Tx.MaxTime(schema.UnkeptKey(p.dir.id), c.Now)
		}
		return
	}
	if !n.unlinked() && len(n.TrashState().Links) >= maxTrashLinks {
		if cause == schema.Removed {
			p.dir.noteThinned(c.Now, expires)
			p.dir.save(c.Tx)
		}
		return
	}
	if expires > max(usual, p.dir.TrashState().KeptUntil) {
		c.keepUntil(p.dir, expires)
		p.dir.save(c.Tx)
	}
	if n.IsDir() {
		c.noteUnkept(n, expires)
	}
	c.trashed(p, n, cause, expires).put(c.Tx, n)
}

// noteUnkept marks a directory that goes into the trash without what was lately deleted from it.
func (c *Call) noteUnkept(dir node, expires int64) {
	if emptied := c.emptiedUnkept(dir); emptied != 0 && c.Now-emptied < expires-c.Now {
		dir.noteThinned(emptied, expires)
	}
}

// emptiedUnkept returns when something was last deleted from a directory whose trash was off.
func (c *Call) emptiedUnkept(dir node) int64 {
	return max(kv.Counter(kv.Peek(c.Tx, schema.UnkeptKey(dir.id))), dir.TrashState().UnkeptEmptiedAt)
}

// lastChange bounds when a format before 6 deleted from a directory and kept nothing. Those stored no UnkeptKey,
// and no sure trace of a time in which the trash was off, so its present policy says nothing of that.
func (c *Call) lastChange(dir node) int64 {
	return max(dir.Ctime, kv.Counter(kv.Peek(c.Tx, schema.ChangeTimeKey(dir.id))))
}

func (n node) noteThinned(through, missedUntil int64) {
	state := n.trashState()
	state.ThinnedThrough, state.ThinnedUntil = max(state.ThinnedThrough, through), max(state.ThinnedUntil, missedUntil+int64(expiryLag))
}

// expiry returns the end of a time that begins now. Home lies in the partition whose leader makes the call.
func (c *Call) expiry(home node, keep time.Duration) int64 {
	if keep == 0 {
		return c.Now
	}
	p := home.id.Partition()
	now := c.Now + schema.TrashClockLag.Read(c.Tx, p)
	// The lag is in whole seconds. Beyond that, the clock has been set back since it was measured.
	if served := kv.Counter(kv.Peek(c.Tx, schema.TrashServedAt.Key(p))); now+int64(time.Second) < served {
		now = served + int64(2*schema.TrashServedEvery)
	}
	return now + int64(keep)
}

// keptUntil is a directory's KeptUntil, after any renewal of the entries that it speaks for.
func (c *Call) keptUntil(dir node) int64 {
	state := dir.TrashState()
	if state.KeptUntil == 0 {
		return 0
	}
	return max(state.KeptUntil, int64(schema.ReadRenewal(c.Tx, dir.id.Partition(), c.Now))+int64(state.KeptFor))
}

// keepUntil notes an entry of dir's that is kept for longer than its policy says.
func (c *Call) keepUntil(dir node, expires int64) {
	state := dir.trashState()
	state.KeptUntil, state.KeptFor = max(state.KeptUntil, expires), max(state.KeptFor, time.Duration(expires-c.Now))
}

// A trashRow is an entry with its place in the trash.
type trashRow struct {
	link schema.TrashLink
	schema.TrashEntry
}

// trashed returns the row for deleting n from a place now.
func (c *Call) trashed(p place, n node, cause schema.TrashCause, expires int64) trashRow {
	entry := schema.TrashEntry{Cause: cause, Expires: expires, Mode: n.Mode, UID: n.UID, GID: n.GID, Size: n.visibleSize(), RecordsUnkept: true}
	entry.HadOtherNames, entry.Version = !n.unlinked(), n.Version
	if n.unlinked() {
		entry.Allocated = n.Allocated
	}
	entry.DirMode, entry.DirUID, entry.DirGID, entry.DirACL, entry.DirMtime = p.dir.Mode, p.dir.UID, p.dir.GID, p.dir.ACL, p.dir.peekMtime(c.Tx)
	link := schema.TrashLink{Dir: p.dir.id, Name: p.name, Deleted: c.Now}
	for _, newest := range kv.ScanKeys(c.Tx, schema.TrashOf(link.Dir, link.Name), 1) {
		link.Deleted = max(link.Deleted, schema.TrashLinkOf(newest).Deleted+1)
	}
	return trashRow{link, entry}
}

// peekMtime returns a directory's. To compare it would be to conflict with every other change in the directory.
func (n node) peekMtime(tx kv.Tx) int64 {
	if changed := kv.Peek(tx, schema.ChangeTimeKey(n.id)); kv.IsCounter(changed) {
		return kv.Counter(changed)
	}
	return n.Mtime
}

// put stores the row as one that names n. The caller saves n.
func (r trashRow) put(tx kv.Tx, n node) {
	r.Inode = n.id
	schema.Put(tx, r.link.Key(), &r.TrashEntry)
	n.trashState().Links = append(n.TrashState().Links, r.link)
}

// DropFromTrash removes an entry for good, if it is still there, and lists its inode as Unlinked if nothing else names that.
// It then returns the bytes that the inode takes.
func DropFromTrash(tx kv.Tx, link schema.TrashLink, now int64) (freedBytes uint64) {
	entry := schema.Get[schema.TrashEntry](tx, link.Key())
	if entry == nil {
		return 0
	}
	tx.Delete(link.Key())
	noteThinning(tx, link, entry, now)
	n, err := load(tx, entry.Inode)
	if err != nil || !n.DropTrashLink(link) {
		return 0
	}
	n.save(tx)
	n.listIfNameless(tx, now)
	if !n.unlinked() || n.InTrash() {
		return 0
	}
	return n.Allocated
}

// noteThinning marks the directory of an entry that is dropped, if a restore would miss the entry. It would if that goes before its time,
// or if the directory was deleted soon after it: the removal of a tree takes a while, and so then does its expiry.
// Of any other entry, only a restore can tell, by when the rest of its tree was deleted.
func noteThinning(tx kv.Tx, link schema.TrashLink, entry *schema.TrashEntry, now int64) {
	dir := node{link.Dir, schema.Decoded[schema.Inode](tx.Get(schema.InodeKey(link.Dir)))}
	if dir.Inode == nil || entry.Cause != schema.Removed {
		return
	}
	missedUntil := schema.ReadRenewal(tx, dir.id.Partition(), now).End(link.Deleted, entry.Expires)
	if dir.InTrash() {
		if later := dir.LastTrashLink().Deleted - link.Deleted; later < (entry.Expires-link.Deleted)/2 {
			missedUntil += max(later, 0)
		}
	}
	state, kept := dir.trashState(), entry.Expires-link.Deleted
	if link.Deleted > state.ExpiredThrough && missedUntil <= now {
		// It is rounded up, since each change of a directory's record recalls that from every cache.
		state.ExpiredThrough = link.Deleted + kept/16
		state.ExpiredBeside = max(state.ExpiredBeside, state.ExpiredThrough+kept/2)
		dir.save(tx)
	} else if missedUntil > now {
		dir.noteThinned(link.Deleted, missedUntil)
		dir.save(tx)
	}
}

// truncateIntoTrash gives the bytes of a file that is being emptied to a new inode in the trash, if a policy asks for that.
// The file keeps its number, for those who have it open. Old is its record from before the call.
func (c *Call) truncateIntoTrash(file node, old *schema.Inode) (kept bool) {
	if c.Spare == 0 || file.Allocated == 0 {
		return false
	}
	heir := node{c.Spare, &schema.Inode{Mode: old.Mode, UID: old.UID, GID: old.GID, ACL: old.ACL, Size: old.Size,
		Atime: old.Atime, Mtime: old.Mtime, Ctime: c.Now, Version: old.Version}}
	heir.bornIn(c.Tx, file.isScratch())
	rows := c.rowsForHeir(file, heir, old.EmptiedAt)
	if len(rows) == 0 {
		return false
	}
	for i, row := range rows {
		row.Cause, row.Source, row.Size, row.Allocated = schema.Truncated, file.id, old.Size, 0
		if row.HadOtherNames = row.HadOtherNames || i < len(rows)-1; !row.HadOtherNames {
			row.Allocated = old.Allocated
		}
		row.put(c.Tx, heir)
	}
	heir.save(c.Tx)
	c.Tx.Add(schema.InodeCount.Key(heir.id.Partition()), 1)
	file.handOver(c.Tx, heir.id, 0)
	return true
}

// rowsForHeir returns a row for each name under which the file's bytes are wanted, since a call does not say which one it came by.
// A name in the trash wants those that the file had when it was deleted. The row that is kept longest comes last.
func (c *Call) rowsForHeir(file, heir node, lastEmptiedAt uint64) (rows []trashRow) {
	for _, link := range file.TrashState().Links {
		entry := schema.Get[schema.TrashEntry](c.Tx, link.Key())
		if entry == nil || entry.Version < lastEmptiedAt || slices.Contains(file.Links, schema.Link{Dir: link.Dir, Name: link.Name}) ||
			slices.ContainsFunc(rows, func(r trashRow) bool { return r.link.Dir == link.Dir && r.link.Name == link.Name }) {
			continue
		}
		for c.Tx.Get(link.Key()) != nil {
			link.Deleted++
		}
		rows = append(rows, trashRow{link, *entry})
	}
	for _, link := range file.Links {
		if link.Dir.Partition() != file.id.Partition() && file.TrashState().Keep == 0 || len(rows) >= maxTrashLinks {
			continue
		}
		if dir, err := loadDir(c.Tx, link.Dir); err == nil && dir.TrashState().Keep > 0 {
			rows = append(rows, c.trashed(place{dir: dir, name: link.Name}, heir, schema.Truncated, c.expiry(file, dir.Trash.Keep)))
		}
	}
	slices.SortStableFunc(rows, func(a, b trashRow) int { return cmp.Compare(a.Expires, b.Expires) })
	return rows
}

// handOver takes one step in emptying the file into its heir, and leaves a Cut if there is more to do.
// A piece moves whole, so that it has one owner between any two steps.
func (n node) handOver(tx kv.Tx, to paddock.Inode, from uint64) {
	heir, err := loadFile(tx, to)
	if err != nil || !heir.InTrash() {
		n.shorten(tx, 0)
		return
	}
	for spent := 0; spent < extentsPerStep; {
		first := n.scanExtents(tx, from, n.Size, 1)
		if len(first) == 0 && from > 0 {
			first = n.scanExtents(tx, 0, n.Size, 1) // a repair may have put one back
		}
		if len(first) == 0 {
			n.Size = 0
			break
		}
		parts, passed := n.extentsOfPiece(tx, first[0].Record)
		if parts == nil { // better no copy than one with a hole
			heir.save(tx)
			for _, link := range heir.Trash.Links {
				DropFromTrash(tx, link, heir.Ctime)
			}
			n.shorten(tx, 0)
			return
		}
		n.givePiece(tx, heir, parts)
		spent, from = spent+passed, first[0].Record.End()
	}
	heir.save(tx)
	if n.Size > 0 {
		n.Cut = &schema.Cut{To: maxFileBytes, Shortens: true, Into: to, Given: from}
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
		history.MoveAway(tx, schema.ExtentKey(n.id, e.End()))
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
