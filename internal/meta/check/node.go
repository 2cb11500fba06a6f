package check

import (
	"syscall"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/namespace"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
)

// A node is what the tables that are keyed by inode say of one inode. A scan fills
// the same node again and again, by merging those tables; a transaction loads it.
type node struct {
	id paddock.Inode
	// record counts only if recorded is set. damaged says that there is one, which does not decode.
	record            schema.Inode
	recorded, damaged bool
	listed            bool // as unlinked

	extents    []schema.Extent // the sound ones, in the order of their ends
	badExtents []kv.Key
	// Entries are only counted, since a directory may have millions.
	entries, subdirectories int64
	storedSubdirectories    int64
	xattrs                  uint32
	// trimmings are the rows that are of no use without the inode.
	trimmings []kv.Key
}

func (n *node) reset(id paddock.Inode) {
	*n = node{id: id, record: schema.Inode{Links: n.record.Links[:0], Serials: n.record.Serials[:0]},
		extents: n.extents[:0], badExtents: n.badExtents[:0], trimmings: n.trimmings[:0]}
}

func (n *node) isDir() bool { return n.recorded && n.record.IsDir() }

// absorb takes in a row whose key is well formed. It returns the Entry, if the row is a sound one.
func (n *node) absorb(k kv.Key, value []byte) (entry schema.Entry) {
	switch table := schema.TableOf(k); table {
	case schema.Inodes:
		n.recorded = schema.Decode(value, &n.record) == nil
		n.damaged = !n.recorded
	case schema.Entries:
		entry = decodeEntry(value)
		if n.entries++; entry.Type == syscall.S_IFDIR {
			n.subdirectories++
		}
	case schema.Extents:
		n.extents = append(n.extents, schema.Extent{})
		if last := len(n.extents) - 1; !decodeExtent(k, value, &n.extents[last]) {
			n.extents, n.badExtents = n.extents[:last], append(n.badExtents, k)
		}
	case schema.TrashEntries, schema.History: // these may outlast their inode
	default:
		n.trimmings = append(n.trimmings, k)
		switch table {
		case schema.Subdirectories:
			n.storedSubdirectories = kv.Counter(value)
		case schema.Xattrs:
			n.xattrs++
		case schema.UnlinkedInodes:
			n.listed = true
		}
	}
	return entry
}

// decodeEntry returns the zero Entry for a value that makes no sense.
func decodeEntry(value []byte) (entry schema.Entry) {
	if schema.Decode(value, &entry) != nil {
		return schema.Entry{}
	}
	return entry
}

func decodeExtent(k kv.Key, value []byte, e *schema.Extent) bool {
	return schema.Decode(value, e) == nil &&
		e.Start < e.End() && e.End() == schema.Number[uint64](k, 1) &&
		uint64(e.Skip) <= e.Start && uint64(e.Skip)+uint64(e.Length) <= uint64(e.Piece.Length) &&
		e.Piece.Length <= schema.MaxPieceBytes && e.Piece.Offset < e.Piece.End() &&
		len(e.Piece.Sums) == schema.SumCount(int(e.Piece.Length))
}

func (q *inquiry) loadNode(id paddock.Inode) *node {
	n := &node{id: id}
	for _, table := range nodeTables {
		kv.ScanAll(q.tx, table.Of(id), func(k kv.Key, value []byte) {
			if wellFormed(k) {
				n.absorb(k, value)
			}
		})
	}
	return n
}

// inode returns the record, or nil if it is absent or damaged.
func (q *inquiry) inode(id paddock.Inode) *schema.Inode {
	if !q.exists(id) {
		return nil
	}
	return schema.Decoded[schema.Inode](q.tx.Get(schema.InodeKey(id)))
}

// exists reports whether the number could be an inode's. A damaged one may name no partition.
func (q *inquiry) exists(id paddock.Inode) bool { return int(id.Partition()) < q.partitions }

func (q *inquiry) save(id paddock.Inode, record *schema.Inode) {
	record.SizeCopy = record.Size + 1
	q.recharge(id, record)
	schema.Put(q.tx, schema.InodeKey(id), record)
}

func typeOf(record *schema.Inode) uint32 { return record.Mode & syscall.S_IFMT }

// shape is the rule that an inode's rows agree with each other. It reads nothing
// more, and reports whether the node is whole enough for the other rules.
func (q *inquiry) shape(n *node) (whole bool) {
	for _, k := range n.badExtents {
		// The reverse map will bring it back.
		q.find(BadRecord, func() { q.tx.Delete(k) }, "the extent that ends at %d makes no sense", schema.Number[uint64](k, 1)).Inode = n.id
	}
	if !n.recorded {
		q.missingInode(n)
		return false
	}
	if want := n.impliedType(); want != typeOf(&n.record) {
		q.find(WrongType, func() {
			n.record.Mode = n.record.Mode&^syscall.S_IFMT | want
			q.save(n.id, &n.record)
		}, "its mode is %#o, but its type must be %#o", n.record.Mode, want).Inode = n.id
		return false
	}
	q.size(n)
	q.placement(n)
	q.checksums(n)
	q.counts(n)
	q.reservation(n)
	q.acls(n)
	return true
}

// impliedType is the record's type, unless the node's rows rule that out.
func (n *node) impliedType() uint32 {
	switch kind := typeOf(&n.record); {
	case n.id == paddock.Root:
		return syscall.S_IFDIR
	case len(n.extents) > 0 && (n.entries == 0 || kind != syscall.S_IFDIR):
		return syscall.S_IFREG
	case n.entries > 0:
		return syscall.S_IFDIR
	case n.record.Target != "":
		return syscall.S_IFLNK
	case kind == syscall.S_IFDIR, kind == syscall.S_IFIFO, kind == syscall.S_IFSOCK, kind == syscall.S_IFCHR, kind == syscall.S_IFBLK:
		return kind
	}
	return syscall.S_IFREG
}

// missingInode makes a record for whatever is worth keeping. It has no name yet, and only root may read it.
func (q *inquiry) missingInode(n *node) {
	if n.entries == 0 && len(n.extents) == 0 && n.id != paddock.Root {
		if !n.damaged && len(n.trimmings) == 0 {
			return
		}
		// Nothing says what it was. Its names will be reported as dangling, which an empty file would hide.
		q.find(MissingInode, func() {
			for _, k := range append(n.trimmings, schema.InodeKey(n.id)) {
				q.tx.Delete(k)
			}
		}, "inode %d has no record, and nothing to keep", n.id)
		return
	}
	f := q.find(MissingInode, func() {
		now := time.Now().UnixNano()
		n.record = schema.Inode{Atime: now, Mtime: now, Ctime: now, Version: uint64(now), Xattrs: n.xattrs}
		n.record.Mode, n.record.Size = syscall.S_IFDIR|0o700, namespace.DirectoryBytes
		if n.impliedType() == syscall.S_IFREG {
			n.record.Mode, n.record.Size, n.record.Allocated = syscall.S_IFREG|0o600, n.extents[len(n.extents)-1].End(), n.allocated()
		}
		q.save(n.id, &n.record)
	}, "inode %d has %d entries and %d extents, but no record", n.id, n.entries, len(n.extents))
	// Only the record knew whether the file ended in a hole.
	f.Inode, f.risky = n.id, n.impliedType() == syscall.S_IFREG
}

func (q *inquiry) counts(n *node) {
	if n.subdirectories != n.storedSubdirectories {
		q.find(WrongCount, func() {
			q.tx.Add(schema.SubdirectoriesKey(n.id), n.subdirectories-n.storedSubdirectories)
		}, "it has %d subdirectories, not %d", n.subdirectories, n.storedSubdirectories).Inode = n.id
	}
	if n.xattrs != n.record.Xattrs {
		f := q.find(WrongCount, func() {
			n.record.Xattrs = n.xattrs
			q.save(n.id, &n.record)
		}, "it has %d extended attributes, not %d", n.xattrs, n.record.Xattrs)
		// This is the last trace of one that has gone, or that an earlier repair has dropped.
		f.Inode, f.risky = n.id, n.xattrs < n.record.Xattrs
	}
}
