package schema

import (
	"syscall"

	"github.com/paddockfs/paddock"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:limit arrays:65536
//msgp:vartuple Inode Cut Link Entry Xattr Unlinked

// An Inode is a file, directory, symbolic link or special node.
type Inode struct {
	Mode                uint32 // type and permissions, as in stat(2)
	UID, GID            uint32
	Size                uint64
	Atime, Mtime, Ctime int64
	// Version rises whenever the file's bytes change.
	Version uint64
	// Allocated is the length of all its extents.
	Allocated uint64
	Rdev      uint32
	Target    string // of a symbolic link
	// Links are exactly the entries that name this inode. A directory has one; the root has none.
	Links []Link
	// Xattrs is how many extended attributes it has.
	Xattrs uint32
	// Freeing says that an inode with no Links has lost some of its extents, and is about to go.
	Freeing bool
	// SizeCopy is Size plus one, or zero if it was not recorded. Nothing else can tell a damaged size from a hole at the end.
	SizeCopy uint64
	// Cut is nil unless a truncation or a punch has taken effect, and has yet to drop some of its extents.
	Cut *Cut
	// EmptiedAt is the Version that the last truncation to nothing made, or zero if none was recorded.
	EmptiedAt uint64
	// Sum is set only in the stored form. See sum.
	Sum uint32
	// TimesSum is the same for the times.
	TimesSum uint32
	// Writer has the exclusive delegation of a regular file, unless it is 0 or has been fenced.
	Writer paddock.Epoch
	// ACL is what acl.Split leaves of its access control list. DefaultACL is the whole list that a directory hands down.
	ACL, DefaultACL string
	// Trash is nil unless the inode has had to do with the trash.
	Trash *TrashState
	// Intents is nil unless the file is being written, or may lack bytes.
	Intents *Intents
	// Mapped says that a Writer may have stores to a map that it has yet to publish. LostStores counts those that may have lost some.
	// Torn says that nobody has started afresh since the last.
	Mapped, Torn bool
	LostStores   uint32
	// HandedOver says that the users of its maps take turns by locks, and that the last unlock left no store unpublished.
	HandedOver bool
	// WriterUnmapped says that the Writer has no map, though the file is Mapped.
	WriterUnmapped bool
	// OldWriter and OldLaterWriters are how formats 1 to 5 stored the intents that are Writing. They are read as such, and never set.
	OldWriter paddock.Epoch
	// Retired keeps the place of a field that formats before 6 used. Its value means nothing.
	Retired bool
	// LastSerial is no less than any that Serials has ever held. Formats before 6 have a count here, which will do.
	LastSerial uint64
	// Withheld says that an unlock has left stores for the Writer to publish, or, if the file is Torn, to lose.
	Withheld bool
	Turns    Turns
	// See OldWriter.
	OldLaterWriters []paddock.Epoch
	// Serials has the serial of each of the Links. Only the methods in links.go may change the two.
	Serials []uint64
	// Reserved is nil unless fallocate(2) has set room aside for bytes that have yet to be written.
	Reserved *Reservation
	// Charged is what it has added to a directory's usage.
	Charged Charge
	// Quota is nil unless it is a directory that has one.
	Quota *Quota
	// Born is the last snapshot that was taken before the inode was made. HiddenFrom, unless it is zero, is the first that was
	// taken after it had lost its last name or become scratch. Only those in between see it; see SeenBy.
	Born, HiddenFrom SnapshotNumber
	Scratch          Scratch
}

// A Cut is the part of a file that readers must take for gone. The rest of the record still counts what it holds.
type Cut struct {
	From, To uint64
	// Shortens says that the file ends at From. Otherwise the cut is a hole.
	Shortens bool
	// Into, unless it is zero, is the inode in the trash that is given the extents.
	Into paddock.Inode
	// Given is the offset up to which it has them. Its loss is safe, and costs only a walk over their tombstones.
	Given uint64
}

// IsDir reports whether the inode is a directory.
func (i *Inode) IsDir() bool { return i.Mode&syscall.S_IFMT == syscall.S_IFDIR }

// A Link points back from an inode to an entry.
type Link struct {
	Dir  paddock.Inode
	Name string
}

// An Entry is a name in a directory.
type Entry struct {
	Inode paddock.Inode
	Type  uint32 // the S_IFMT bits of its mode
}

// An Xattr is the value of an extended attribute.
type Xattr struct {
	Value []byte
	// Sum is as in an Inode.
	Sum uint32
	// NameSum covers the name in its key, which no other row repeats.
	NameSum uint32
}

// An Unlinked lists an inode that has lost its last name.
type Unlinked struct{ Time int64 }
