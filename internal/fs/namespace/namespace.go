// Package namespace is the POSIX rules, each as a function on one transaction.
//
// A rule reads what its answer depends on and nothing else, because every read
// is a compare that another transaction can spoil. So creates read their
// directory's Inode record, which creates never write, and move its times and
// counts with Max and Add: any number of them commit side by side.
//
// A rule may run on reads that do not belong together, in which case the store
// throws its result away and runs it again. It must not panic or loop on them.
// A rule that fails may leave changes in the transaction, which must then not commit.
//
// The rules keep these invariants:
//
//   - An inode's Links are exactly the entries that name it.
//   - An inode with no Links, other than the root, is in the trash (trash.go) or else listed as
//     Unlinked, and if it is a directory it has no entries.
//   - Following Links from any named directory leads to the root.
//   - A file's extents do not overlap or pass its size, and add up to Allocated. Readers see less while it has a Cut.
//   - An inode that has a name is counted once in the usage of the directories above it (sizes.go).
//   - A piece has an Owner, whose Live adds up its extents, until it is Dead. Snapshots may put that off (snapshots.go).
//   - A change to a file's bytes or attributes writes its Inode key, and a change
//     to a directory's entries writes its ChangeTime key. Caches depend on this.
package namespace

import (
	"errors"
	"fmt"
	"math"
	"strings"
	"syscall"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
)

const (
	// MaxNameBytes is NAME_MAX.
	MaxNameBytes   = 255
	maxTargetBytes = 4095
	maxFileBytes   = math.MaxInt64
	// maxLinkBytes bounds the Inode record, which lists all of a file's names. Each takes linkOverhead beyond its own bytes.
	maxLinkBytes = 1024 * (MaxNameBytes + linkOverhead)
	linkOverhead = 12
	// DirectoryBytes is the size that every directory reports.
	DirectoryBytes = 4096
)

// ErrUnfinished means that a rule has done as much as one transaction should.
// Commit its changes and run it again.
var ErrUnfinished = errors.New("more steps remain")

// A Call is one attempt at one request. Its methods are the rules.
type Call struct {
	Tx     kv.Tx
	Caller api.Caller
	// Epoch is the caller's, in a change that a mount has asked for.
	Epoch paddock.Epoch
	// Heard is what a rename or a link has learnt of writers since the call came.
	Heard Heard
	// Squashed says that the call came with a credential that may not act as root.
	Squashed bool
	// Now is the time that changes are stamped with.
	Now int64
	// SealedThrough comes from the caller's Standing, read in this transaction.
	SealedThrough paddock.Token
	// Cursor is zero at first. A rule that returns ErrUnfinished sets it for its next step, unless it has done nothing of its own yet.
	Cursor uint64
	// Spare is an unused number in the partition of a file that the call empties, for the trash to keep its bytes under.
	Spare paddock.Inode
	// Headroom is what the quotas leave.
	Headroom Headroom
	// IsLargeMove is nil if there is no quota.
	IsLargeMove MoveJudge
}

// Format makes the root, if there is none, and reports whether it did.
func Format(tx kv.Tx, owner api.Caller, now int64) bool {
	if tx.Get(schema.InodeKey(paddock.Root)) != nil {
		return false
	}
	root := schema.Inode{Mode: syscall.S_IFDIR | 0o755, UID: owner.UID, GID: owner.GID, Size: DirectoryBytes, Atime: now, Mtime: now, Ctime: now}
	schema.Put(tx, schema.InodeKey(paddock.Root), &root)
	tx.Add(schema.InodeCount.Key(paddock.Control), 1)
	return true
}

// pauseAt ends a step.
func (c *Call) pauseAt(n node, cursor uint64) error {
	n.save(c.Tx)
	c.Cursor = cursor
	return ErrUnfinished
}

// A node is an inode's record with its number.
type node struct {
	id paddock.Inode
	*schema.Inode
}

// load takes a file that is partly freed for gone. A mount that was fenced may still have it open.
func load(tx kv.Tx, id paddock.Inode) (node, error) {
	record := schema.Get[schema.Inode](tx, schema.InodeKey(id))
	if record == nil || record.Freeing && len(record.Links) == 0 {
		return node{}, syscall.ESTALE
	}
	return node{id, record}, nil
}

func loadDir(tx kv.Tx, id paddock.Inode) (node, error) {
	dir, err := load(tx, id)
	if err == nil && !dir.IsDir() {
		err = syscall.ENOTDIR
	}
	return dir, err
}

func loadFile(tx kv.Tx, id paddock.Inode) (node, error) {
	file, err := load(tx, id)
	switch {
	case err != nil || file.kind() == syscall.S_IFREG:
		return file, err
	case file.IsDir():
		return file, syscall.EISDIR
	}
	return file, syscall.EINVAL
}

func (n node) save(tx kv.Tx) {
	n.SizeCopy = n.Size + 1
	Recharge(tx, n.id, n.Inode)
	if n.unlinked() {
		n.hide(tx)
	}
	if n.unlinked() && !n.InTrash() {
		n.dropQuota(tx)
	}
	schema.Put(tx, schema.InodeKey(n.id), n.Inode)
}

func (n node) kind() uint32 { return n.Mode & syscall.S_IFMT }

func (n node) unlinked() bool { return len(n.Links) == 0 && n.id != paddock.Root }

// attr returns what the record alone says, which is all that permissions depend on.
// It is small enough to be inlined, so that a check of permissions allocates nothing.
func (n node) attr() *api.Attr { return new(n.attrValue()) }

func (n node) attrValue() api.Attr {
	a := api.Attr{
		Inode: n.id, Mode: n.Mode, UID: n.UID, GID: n.GID, Links: uint32(len(n.Links)), Rdev: n.Rdev,
		Size: n.Size, Allocated: n.Allocated, Reserved: n.Reserved.Unwritten(), Atime: n.Atime, Mtime: n.Mtime, Ctime: n.Ctime,
		Version: n.Version, Target: n.Target, EmptiedAt: n.EmptiedAt, Writer: n.Writer, ACL: n.ACL, DefaultACL: n.DefaultACL,
		Withheld: n.Withheld, Turns: n.Turns, MayLackBytes: n.Intents != nil && n.mayLackBytes(),
		Mapped: n.Mapped, Torn: n.Torn, LostStores: n.LostStores, HandedOver: n.HandedOver, Serial: n.SoleSerial(),
	}
	if n.IsDir() && !n.unlinked() {
		a.Links = 2
	}
	if n.IsDir() && len(n.Links) > 0 {
		a.Parent, a.Name = n.Links[0].Dir, n.Links[0].Name
	}
	if n.Cut != nil {
		a.Size, a.Allocated = n.visibleSize(), n.visibleAllocation()
	}
	return a
}

// serialAt returns the Serial for the attributes of a node that was found by a name.
func (n node) serialAt(link schema.Link) uint64 {
	if n.IsDir() {
		return n.SoleSerial()
	}
	return n.SerialOf(link)
}

// stat is attr with what a directory keeps outside its record.
func (n node) stat(tx kv.Tx) *api.Attr {
	a := n.attr()
	if !n.IsDir() {
		return a
	}
	a.Links += uint32(kv.Counter(schema.GetCounter(tx, schema.SubdirectoriesKey(n.id))))
	if changed := schema.GetCounter(tx, schema.ChangeTimeKey(n.id)); changed != nil {
		a.Mtime = kv.Counter(changed)
		a.Ctime = max(a.Ctime, a.Mtime)
	}
	return a
}

// CheckName fails unless an entry can have the name.
func CheckName(name string) error {
	switch {
	case len(name) > MaxNameBytes:
		return syscall.ENAMETOOLONG
	case name == "" || name == "." || name == ".." || strings.ContainsAny(name, "/\x00"):
		return syscall.EINVAL
	}
	return nil
}

// Dangling is the error for an entry whose inode does not exist.
func Dangling(dir paddock.Inode, name string) error {
	return fmt.Errorf("entry %q of directory %d names no inode: %w", name, dir, paddock.ErrCorrupt)
}

func (n node) hasRoomForLink() bool {
	room := maxLinkBytes
	for _, link := range n.Links {
		room -= len(link.Name) + linkOverhead
	}
	return room > 0
}
