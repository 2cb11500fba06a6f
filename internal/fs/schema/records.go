package schema

import (
	"syscall"

	"github.com/paddockfs/paddock"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:limit arrays:65536
//msgp:vartuple Inode Cut Link Entry Piece Extent Xattr Lock Locks Turns Unlinked Owner Dead Standing Receipt Epoch Arena Tenure BlockServer Scrub ScrubCursor ScrubPass

// Fields are stored by position. Add new ones at the end of a record, and never
// remove one. Times are nanoseconds since 1970.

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
	// Incomplete is nil unless the file, or one beneath the directory, has lost writes that its mount had accepted.
	Incomplete *Incomplete
	// Mapped says that a Writer may have stores to a map that it has yet to publish. LostStores counts those that may have lost some.
	// Torn says that nobody has started afresh since the last.
	Mapped, Torn bool
	LostStores   uint32
	// HandedOver says that the users of its maps take turns by locks, and that the last unlock left no store unpublished.
	HandedOver bool
	// WriterUnmapped says that the Writer has no map, though the file is Mapped.
	WriterUnmapped bool
	// Maker may hold writes to the file that it has accepted and not published. Otherwise it is 0.
	Maker paddock.Epoch
	// WasLinked says that it has lost one name while it had another, so a new name need not be an old one renamed.
	WasLinked bool
	// Restores counts its returns from the trash. A name that it has got by one is no old one renamed either.
	Restores uint32
	// Withheld says that an unlock has left stores for the Writer to publish, or, if the file is Torn, to lose.
	Withheld bool
	Turns    Turns
	// LaterMakers are the other makers, if there are several.
	LaterMakers []paddock.Epoch
}

// A Cut is the part of a file that readers must take for gone. The rest of the record still counts what it holds.
type Cut struct {
	From, To uint64
	// Shortens says that the file ends at From. Otherwise the cut is a hole.
	Shortens bool
	// Into, unless it is zero, is the inode in the trash that is given the extents.
	Into paddock.Inode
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

// A Piece is bytes that a writer put in an arena with one call. It never changes.
type Piece struct {
	Arena  paddock.ArenaID
	Offset uint64
	Length uint32
	// Sums has the writer's checksum of each SumBytes of the piece.
	Sums []uint32
}

// An Extent maps Length bytes of a file, from Start, to a piece, from Skip bytes
// into it. A file's extents do not overlap or pass its size. Gaps read as zeros.
type Extent struct {
	Start        uint64
	Skip, Length uint32
	Piece        Piece
}

// End returns the file offset that follows the extent.
func (e *Extent) End() uint64 { return e.Start + uint64(e.Length) }

// An Xattr is the value of an extended attribute.
type Xattr struct {
	Value []byte
	// Sum is as in an Inode.
	Sum uint32
	// NameSum covers the name in its key, which no other row repeats.
	NameSum uint32
}

// A Lock is an advisory lock on the bytes of a file from First through Last.
// It counts until it is unlocked or its epoch's fence is recorded.
type Lock struct {
	Epoch paddock.Epoch
	// Owner is the process, or the open file, that holds it within the epoch.
	Owner uint64
	// Flock says that it came from flock(2). Those and fcntl(2)'s do not see each other.
	Flock       bool
	Exclusive   bool
	First, Last uint64
	PID         uint32
}

// Turns sums up the locks that the users of a file's maps have been seen to unlock. Any other may be one that they only keep.
type Turns struct {
	Flock bool
	// The fcntl locks began at From or later, and before To.
	From, To uint64
}

// With adds a lock.
func (t Turns) With(lock Lock) Turns {
	switch {
	case lock.Flock:
		t.Flock = true
	case t.To == 0:
		t.From, t.To = lock.First, lock.First+1
	default:
		t.From, t.To = min(t.From, lock.First), max(t.To, lock.First+1)
	}
	return t
}

// Include reports whether the lock is like those.
func (t Turns) Include(lock Lock) bool { return t.With(lock) == t }

// Locks are all the locks on one inode.
type Locks struct{ Held []Lock }

// An Unlinked lists an inode that has lost its last name.
type Unlinked struct{ Time int64 }

// An Owner says which inode a piece was published in. It exists for exactly as
// long as some extent refers to the piece.
type Owner struct {
	Inode paddock.Inode
	// Start is the file offset of the piece's first byte.
	Start  uint64
	Length uint32
	// Live is the length of all the extents that refer to the piece.
	Live uint32
	// Lost says that no copy had the piece, and that the checker has reported it. Reads of it fail.
	Lost bool
	// Origins is the sixth field, which a release that knows five ignores and drops.
	Origins Origins
}

// Origins are the places that compaction has moved a piece from, oldest first. See moved.go.
type Origins string

// A Dead replaces the Owner of a piece when its last extent goes.
type Dead struct {
	Length uint32
	// Signature is a checksum of the key and the length, and says that the Owner and the
	// extents agreed that the piece was unused. Without it the row only suggests a sweep.
	Signature uint32
}

// A Standing is what one partition holds against an epoch. With no record, it holds nothing.
type Standing struct {
	// Fenced refuses every change by the epoch.
	Fenced bool
	// SealedThrough refuses the publication of whatever was written under this token or a lesser one.
	SealedThrough paddock.Token
}

// A Receipt is the answer to a call, kept so that a retry gets the same one.
type Receipt struct {
	Sequence uint64
	Errno    uint32
	Reply    []byte
	// Cursor, unless it is zero, says that the call has no answer yet, and how far its steps have come.
	Cursor uint64
}

// An EpochState is a step in the life of an epoch. It only moves forward.
type EpochState uint8

// The steps.
const (
	Live    EpochState = iota // it holds a lease
	Fencing                   // the lease is revoked, and the fence is being installed
	Fenced                    // the fence is recorded
)

func (s EpochState) String() string {
	switch s {
	case Live:
		return "live"
	case Fencing:
		return "fencing"
	}
	return "fenced"
}

// A Purpose is what an epoch is taken for.
type Purpose uint8

// The purposes.
const (
	// ForMount is a mount's epoch.
	ForMount Purpose = iota
	// ForUpkeep is an epoch under which a server writes, as compaction does. It is not listed as a mount.
	ForUpkeep
	// ForCheck is the offline checker's. It is refused while a mount is live, and keeps mounts out until it ends.
	ForCheck
)

// An Epoch is one life of a mount.
type Epoch struct {
	Name string
	// Holder is the name in the credential that took the epoch. No other may use it.
	Holder  string
	Purpose Purpose
	// Nonce tells a repeated request to join from a new one.
	Nonce uint64
	State EpochState
	// Reason says why it ended, and Ended when.
	Reason string
	Ended  int64
	// SilentQuarters of a lease have passed since it last renewed, as far as a leader has noted.
	SilentQuarters uint8
	// LeaseNanoseconds is the length that it was told at its join, or zero in a record from format 1.
	LeaseNanoseconds int64
	// Follows is the last epoch of a mount that is rejoining, until the mount says that it takes changes. Meanwhile that epoch is held.
	Follows paddock.Epoch
	// Build names the program that took it, for operators.
	Build string
}

// An Arena is an append-only stretch of file data.
type Arena struct {
	// Copies names the block servers that hold it.
	Copies []string
	// Owner may append under Token. It is zero if nobody may.
	Owner paddock.Epoch
	Token paddock.Token
	// Sealed is the offset below which nothing more can be published.
	Sealed uint64
	// Version starts at 1, and rises whenever Copies changes.
	Version uint64
	// Leaving, if set, is the one of Copies that will go once the last of them has been filled. It may be NoServer.
	Leaving string
	// Missed names the servers that were lost when a copy was filled, or have been taken off Copies, and may still have the only sound copy of a piece.
	Missed []string
	// Unproved names those of Copies that are new and have yet to be checked against the files' checksums,
	// or whose last check did not hold. It is the eighth field, which a release that knows seven ignores and drops.
	Unproved []string
}

// NoServer is what an arena has for Leaving while it is given one more copy.
const NoServer = "(no server)"

// A Tenure is an epoch's right to append to an arena, from Start, under the token in its key.
type Tenure struct {
	Arena paddock.ArenaID
	Start uint64
}

// A BlockServer is a member of the data plane.
type BlockServer struct {
	Addr string
	// Domain is its failure domain. Copies of an arena go to different ones. The server's own name stands for none, unless DomainGiven.
	Domain string
	// State is what the operator wants of it, and Orders how often that has been said.
	State  ServerState
	Orders uint64
	// Boot and Disk are its run and its disk when it was last known to hold exactly what it should.
	Boot, Disk uint64
	// Owed says that it has yet to be given its share of the data.
	Owed bool
	// DomainGiven says that an operator chose Domain.
	DomainGiven bool
	// FormerDisk is the last before Disk that held all it should, and ReplacedAt when Disk caught up, in Unix seconds.
	FormerDisk uint64
	ReplacedAt int64
	// StandIn says that Disk has yet to be proved to hold all that FormerDisk did.
	StandIn bool
	// MountPoint is where the last disk that was no stand-in was mounted.
	MountPoint string
	// Tally is how far Disk had got in the run TallyBoot, and FormerTally how far FormerDisk had.
	Tally, TallyBoot, FormerTally uint64
	// MountRoot is the directory of that disk which showed at MountPoint, if that is known.
	MountRoot string
}

// A ServerState is what the operator wants of a block server.
type ServerState uint8

// The states.
const (
	Active    ServerState = iota // it is given arenas
	Draining                     // its copies are moved elsewhere
	Removing                     // the same, without waiting for it if it is down, and then it is forgotten
	Abandoned                    // the same, even if what only it holds is lost
)

func (s ServerState) String() string {
	return [...]string{"active", "draining", "removing", "abandoned"}[min(s, Abandoned)]
}

// A Scrub is the scrubber's settings, and how far it has come.
type Scrub struct {
	Paused bool
	// Rate is in inodes a second. Zero asks for whatever covers the filesystem in a day.
	Rate int64
	// Passes counts those that are finished, of which Last is the latest.
	Passes        uint64
	Last, Current ScrubPass
	// Cursors has one for each partition and then one for the arenas. It is empty between passes.
	Cursors []ScrubCursor
	// FoundLoss says that some file has lost data. It stays set until a later pass reads all the data, and finds none.
	FoundLoss bool
	// Losses counts the times that it has been set.
	Losses uint64
}

// A ScrubCursor is the scan that is under way, and the number that it has reached.
type ScrubCursor struct {
	Part uint8
	From uint64
	// Offset is how far into the file From its data has been read.
	Offset uint64
	// After is the last key that has been looked up in the directory From.
	After string
}

// A ScrubPass sums up one pass, or as much of it as is done.
type ScrubPass struct {
	Began, Ended    int64
	Files           int64
	ReclaimedBytes  uint64
	RepairedExtents int64
	// Mended and Unmended count findings. LostPieces are those that no copy has.
	Mended, Unmended, LostPieces int64
	// Tangled says that metadata is wrong in a way that makes it unsafe to free leaked space.
	Tangled bool
	// Partial says that some block server was not examined, so a loss may have gone unseen.
	Partial bool
	// LossesBefore is what Scrub.Losses was when it began.
	LossesBefore uint64
}
