package check

import (
	"slices"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/namespace"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
)

// Each cure here drops the half of a pair that is left. An inode that then has no name of either kind goes to lost+found.

// trashEntry is the rule that a trash entry names an inode that links back to it.
func (q *inquiry) trashEntry(k kv.Key, entry *schema.TrashEntry) {
	link := schema.TrashLinkOf(k)
	if record := q.inode(entry.Inode); record == nil || !slices.Contains(record.TrashState().Links, link) {
		q.find(DanglingEntry, func() { q.tx.Delete(k) }, "inode %d does not link back to the trash entry %q of directory %d", entry.Inode, link.Name, link.Dir)
	}
}

// trashLinks is the rule that each of an inode's trash links has its entry. It reports whether any has.
// A directory has one name only, of either kind.
func (q *inquiry) trashLinks(id paddock.Inode, record *schema.Inode, isNamed bool) (inTrash bool) {
	for _, link := range record.TrashState().Links {
		if q.exists(link.Dir) {
			if entry := schema.Decoded[schema.TrashEntry](q.tx.Get(link.Key())); entry != nil && entry.Inode == id {
				if record.IsDir() && (isNamed || inTrash) {
					q.find(StrayLink, func() {
						q.tx.Delete(link.Key())
						record.DropTrashLink(link)
						q.save(id, record)
					}, "it is also %q in the trash of directory %d", link.Name, link.Dir).Inode = id
				}
				inTrash = true
				continue
			}
		}
		q.find(StrayLink, func() {
			record.DropTrashLink(link)
			q.save(id, record)
		}, "the trash of directory %d has no entry %q for it", link.Dir, link.Name).Inode = id
	}
	return inTrash
}

// inheritTrash gives an inode that a cure has named the policy of its directory.
func (q *inquiry) inheritTrash(id paddock.Inode, record *schema.Inode, dir paddock.Inode) {
	if parent := q.inode(dir); parent != nil && namespace.TakeTrashPolicy(q.tx, dir, parent, id, record, time.Now().UnixNano()) {
		q.save(id, record)
	}
}

// nameOf is for an inode that has a name of either kind.
func nameOf(record *schema.Inode) schema.Link {
	if len(record.Links) > 0 {
		return record.Links[0]
	}
	last := record.LastTrashLink()
	return schema.Link{Dir: last.Dir, Name: last.Name}
}
