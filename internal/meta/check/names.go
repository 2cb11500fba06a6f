package check

import (
	"fmt"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/namespace"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/meta/arena"
)

const (
	lostAndFound = "lost+found"
	// maxDepth ends the walk up a path. The ancestry rule has no such limit.
	maxDepth = 4096
)

func entryKey(link schema.Link) kv.Key { return schema.EntryKey(link.Dir, link.Name) }

// setEntry deletes the entry if it is given nil. It moves the directory's time whatever the clock says, since mounts keep listings by that.
func (q *inquiry) setEntry(link schema.Link, entry *schema.Entry) {
	if entry == nil {
		q.tx.Delete(entryKey(link))
	} else {
		schema.Put(q.tx, entryKey(link), entry)
	}
	q.tx.Max(schema.ChangeTimeKey(link.Dir), time.Now().UnixNano()-1)
	q.tx.Add(schema.ChangeTimeKey(link.Dir), 1)
}

// halfFreed reports whether the file was deleted and has begun to lose its bytes. It must not get a name again.
func halfFreed(record *schema.Inode) bool {
	return record.Freeing && len(record.Links) == 0 && !record.IsDir()
}

// entry is the rule that an entry lies in a directory, and names an inode that links back to it.
func (q *inquiry) entry(k kv.Key, value []byte, inDirectory bool) {
	if value == nil {
		return
	}
	link, entry := schema.Link{Dir: inodeOf(k), Name: schema.Name(k)}, decodeEntry(value)
	var f *fault
	switch target := q.inode(entry.Inode); {
	case !inDirectory:
		f = q.find(DanglingEntry, func() { q.tx.Delete(k) }, "it is in inode %d, which is no directory", link.Dir)
	case target == nil || entry.Inode == paddock.Root || halfFreed(target):
		f = q.find(DanglingEntry, func() { q.setEntry(link, nil) }, "it names inode %d, which does not exist or can have no name", entry.Inode)
		f.Inode, f.risky = entry.Inode, target == nil
	case !slices.Contains(target.Links, link):
		f = q.find(MissingLink, func() {
			target.AddLink(link)
			if dir := q.inode(link.Dir); dir != nil && dir.Scratch == schema.NotScratch {
				namespace.LeaveScratch(q.tx, entry.Inode, target)
			}
			q.save(entry.Inode, target)
			q.inheritTrash(entry.Inode, target, link.Dir)
			q.tx.Delete(schema.UnlinkedKey(entry.Inode))
		}, "inode %d does not link back to it", entry.Inode)
		// A record none of whose names is right may be another file's.
		f.Inode, f.risky = entry.Inode, entry.Type != syscall.S_IFDIR && len(target.Links) > 0 && !q.isNamed(entry.Inode, target)
		// One that a salvage has taken back to before its rename may lack the writes that led up to that.
		f.risky = f.risky || entry.Type == syscall.S_IFREG && arena.WentBack(q.tx, entry.Inode.Partition())
	default:
		return
	}
	f.Path = strings.TrimSuffix(q.path(link.Dir), "/") + "/" + link.Name
}

// isNamed reports whether any of the record's links has its entry.
func (q *inquiry) isNamed(id paddock.Inode, record *schema.Inode) bool {
	return slices.ContainsFunc(record.Links, func(link schema.Link) bool {
		return q.exists(link.Dir) && decodeEntry(q.tx.Get(entryKey(link))).Inode == id
	})
}

// names is the rule that an inode's links are exactly its entries, and that it has none only if it is in the trash or listed as unlinked.
func (q *inquiry) names(id paddock.Inode, record *schema.Inode, listed bool) {
	if record == nil {
		return
	}
	if schema.IsPieceHolder(id) && len(record.Links) == 0 {
		q.holder(id)
		return
	}
	var sound []schema.Link
	for _, link := range record.Links {
		if id != paddock.Root && !slices.Contains(sound, link) && q.link(id, record, link) {
			sound = append(sound, link)
		}
	}
	inTrash := q.trashLinks(id, record, len(sound) > 0)
	var f *fault
	switch nameless := len(sound) == 0 && id != paddock.Root; {
	case halfFreed(record) && !listed:
		f = q.find(Unreachable, func() { q.replace(schema.UnlinkedKey(id)) }, "inode %d was being freed, but is no longer listed", id)
	case nameless && (len(record.Links) > 0 || !listed && !inTrash || len(q.tx.Scan(schema.Entries.Of(id), 1)) > 0):
		f = q.find(Unreachable, func() { q.adopt(id, record) }, "no entry names inode %d", id)
	case len(sound) < len(record.Links):
		f = q.find(StrayLink, func() {
			record.KeepLinks(sound...)
			q.save(id, record)
		}, "it has %d names, not %d", len(sound), len(record.Links))
	case record.IsDir() && len(sound) > 1:
		f = q.find(StrayLink, func() {
			q.setEntry(sound[len(sound)-1], nil)
			record.KeepLinks(sound[:len(sound)-1]...)
			q.save(id, record)
		}, "a directory has %d names", len(sound))
	case listed && (!nameless || inTrash && record.Reserved == nil):
		f = q.find(WronglyCondemned, func() { q.tx.Delete(schema.UnlinkedKey(id)) }, "it is listed as unlinked")
	default:
		return
	}
	f.Inode = id
}

// plainlyNamed reports whether the names rule can find nothing in n, provided that its links and the entries agree.
func (n *node) plainlyNamed() bool {
	switch links := len(n.record.Links); {
	case n.record.InTrash():
		return false
	case n.id == paddock.Root:
		return links == 0 && !n.listed
	case n.listed:
		return links == 0 && n.entries == 0
	case n.record.IsDir():
		return links == 1
	default:
		return links > 0
	}
}

// link reports whether the link has its entry. An entry that no other inode links to is this one's, whatever it says.
func (q *inquiry) link(id paddock.Inode, record *schema.Inode, link schema.Link) bool {
	if !q.exists(link.Dir) {
		return false
	}
	value := q.tx.Get(entryKey(link))
	found, want := decodeEntry(value), schema.Entry{Inode: id, Type: typeOf(record)}
	if value == nil || found == want {
		return value != nil
	}
	if rival := q.inode(found.Inode); found.Inode != id && rival != nil && slices.Contains(rival.Links, link) {
		return false
	}
	f := q.find(WrongEntry, func() { q.setEntry(link, &want) },
		"its entry %q names inode %d of type %#o", link.Name, found.Inode, found.Type)
	// With no extents or entries to bear it out, the record's type may be the wrong one.
	f.Inode, f.risky = id, found.Inode == id && record.Allocated == 0 && len(q.tx.Scan(schema.Entries.Of(id), 1)) == 0
	return true
}

// ancestry is the rule that a directory is not its own ancestor. With the rules for
// names and entries, that makes everything reachable. Only a cycle's lowest inode reports it.
func (q *inquiry) ancestry(id paddock.Inode) {
	seen := map[paddock.Inode]bool{}
	for at := id; !seen[at]; {
		seen[at] = true
		record := q.inode(at)
		if record == nil || len(record.Links) == 0 || record.Links[0].Dir < id {
			return
		}
		if at = record.Links[0].Dir; at == id {
			q.find(DetachedCycle, func() {
				record := q.inode(id)
				q.setEntry(record.Links[0], nil)
				q.adopt(id, record)
			}, "directory %d is in a cycle of %d", id, len(seen))
		}
	}
}

// adopt moves the inode into lost+found, under its number and what it was last called.
func (q *inquiry) adopt(id paddock.Inode, record *schema.Inode) {
	link := schema.Link{Dir: q.orphanage(), Name: fmt.Sprintf("#%d", id)}
	if len(record.Links) > 0 {
		if name := link.Name + "-" + record.Links[0].Name; len(name) < namespace.MaxNameBytes-8 && !strings.ContainsAny(name, "/\x00") {
			link.Name = name
		}
	}
	for q.tx.Get(entryKey(link)) != nil {
		link.Name += "+"
	}
	q.attach(id, record, link)
	q.tx.Delete(schema.UnlinkedKey(id))
}

// attach makes link the inode's only name.
func (q *inquiry) attach(id paddock.Inode, record *schema.Inode, link schema.Link) {
	record.KeepLinks()
	record.AddLink(link)
	record.Freeing = false
	namespace.LeaveScratch(q.tx, id, record)
	q.save(id, record)
	q.setEntry(link, &schema.Entry{Inode: id, Type: typeOf(record)})
	if record.IsDir() {
		q.tx.Add(schema.SubdirectoriesKey(link.Dir), 1)
	}
	q.inheritTrash(id, record, link.Dir)
}

// orphanage returns lost+found, and makes it if need be. Only root may enter it,
// because its files have lost the directories that protected them.
func (q *inquiry) orphanage() paddock.Inode {
	link := schema.Link{Dir: paddock.Root, Name: lostAndFound}
	for ; q.tx.Get(entryKey(link)) != nil; link.Name += "+" {
		id := decodeEntry(q.tx.Get(entryKey(link))).Inode
		if dir := q.inode(id); dir != nil && dir.IsDir() && dir.UID == 0 {
			q.inheritTrash(id, dir, paddock.Root)
			return id
		}
	}
	id, now := q.freshInode(paddock.Control), time.Now().UnixNano()
	q.attach(id, &schema.Inode{Mode: syscall.S_IFDIR | 0o700, Size: namespace.DirectoryBytes, Atime: now, Mtime: now, Ctime: now}, link)
	return id
}

// path returns a path of the inode, or the one that it had if it is in the trash. Where the links give out before the root, it begins with an inode's number.
func (q *inquiry) path(id paddock.Inode) string {
	if schema.IsPieceHolder(id) && q.exists(id) {
		if row := q.readerOf(id); row != nil {
			return q.pathAt(row.Number, inodeOf(row.Of))
		}
	}
	var names []string
	for seen := map[paddock.Inode]bool{}; id != paddock.Root; {
		record := q.inode(id)
		if record == nil || len(record.Links) == 0 && !record.InTrash() || seen[id] || len(names) == maxDepth {
			break
		}
		link := nameOf(record)
		seen[id], id, names = true, link.Dir, append(names, link.Name)
	}
	slices.Reverse(names)
	if id != paddock.Root {
		return strings.Join(append([]string{fmt.Sprintf("#%d", id)}, names...), "/")
	}
	return "/" + strings.Join(names, "/")
}
