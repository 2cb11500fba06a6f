package api

import (
	"syscall"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/net/wire"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:limit arrays:65536
//msgp:vartuple CallID Caller UserNamespace IDRange Change Attr LookupRequest InodeRequest OpenRequest ExtentsRequest ExtentsReply
//msgp:vartuple ListRequest ListReply Listed MakeRequest MakeReply LinkRequest RemoveRequest RenameRequest Affected
//msgp:vartuple SetAttrRequest PublishRequest Write AllocateRequest ClockReply

// Each of these calls goes to the leader of the partition of the first inode in
// its request. A vanished inode gives ESTALE, and a missing name ENOENT.
var (
	Lookup  = fileMethod[LookupRequest, Attr](400, "Lookup")
	GetAttr = fileMethod[InodeRequest, Attr](401, "GetAttr")
	Open    = fileMethod[OpenRequest, ExtentsReply](402, "Open")
	Extents = fileMethod[ExtentsRequest, ExtentsReply](403, "Extents")
	List    = fileMethod[ListRequest, ListReply](404, "List")

	Make     = fileMethod[MakeRequest, MakeReply](420, "Make")
	Link     = fileMethod[LinkRequest, Attr](421, "Link")
	Remove   = fileMethod[RemoveRequest, Affected](422, "Remove")
	Rename   = fileMethod[RenameRequest, Affected](423, "Rename")
	SetAttr  = fileMethod[SetAttrRequest, Attr](424, "SetAttr")
	Publish  = fileMethod[PublishRequest, Attr](425, "Publish")
	Allocate = fileMethod[AllocateRequest, Attr](426, "Allocate")
)

// Clock asks any metadata server for its own time. See CallID.SentAt.
var Clock = fileMethod[wire.Empty, ClockReply](470, "Clock")

func fileMethod[Request, Reply any](id uint16, name string) wire.Method[Request, Reply] {
	return wire.Method[Request, Reply]{ID: id, Name: name, Roles: paddock.AnyRole}
}

// A CallID makes a change take effect once, however often it is sent. An epoch
// has one call under way in each slot, and a slot's sequence only rises.
type CallID struct {
	Epoch    paddock.Epoch
	Slot     uint16
	Sequence uint64
	// Retry is set once an attempt has gone unanswered. That attempt may still
	// arrive, so from then on even a refusal must be recorded.
	Retry bool
	// Withdraw asks for no change. The answer is the call's receipt if it has one, and otherwise
	// ErrWithdrawn, which is then its receipt. A server that predates the field makes the call instead.
	Withdraw bool
	// SentAt is when this attempt left, by the server's clock as the sender knows it, and Transit is how long
	// it may take to arrive and be decided. Both are in nanoseconds. An attempt without a Transit is never late.
	SentAt, Transit int64
}

// ClockTolerance is how far ahead of a server's clock a SentAt may be.
const ClockTolerance = 100 * time.Millisecond

// IsLate reports whether an attempt that arrives now may have been given up by its sender.
func (id *CallID) IsLate(now time.Time) bool {
	age := now.UnixNano() - id.SentAt
	return id.Transit != 0 && (age > id.Transit || age < -int64(ClockTolerance))
}

// Deadline returns when an attempt that arrives now must have been decided, or zero if it has no Transit.
// It is counted from now, so that it holds if the clock is set.
func (id *CallID) Deadline(now time.Time) time.Time {
	if id.Transit == 0 {
		return time.Time{}
	}
	return now.Add(time.Duration(id.SentAt + id.Transit - now.UnixNano()))
}

const (
	// ErrWithdrawn answers a call that was withdrawn before it had finished.
	ErrWithdrawn = syscall.ECANCELED
	// ErrLate comes with paddock.ErrBusy. The attempt was late and did nothing, so another may follow.
	ErrLate = syscall.ETIME
)

// A ClockReply has a server's time, in nanoseconds since 1970.
type ClockReply struct{ Time int64 }

// MaxSlots bounds the changes that one epoch has under way in one partition, and so its receipts there.
const MaxSlots = 128

// A Caller is the process on whose behalf a call is made.
type Caller struct {
	UID, GID uint32
	// Groups are costly to find, so they are sent only for a while after ErrNeedGroups.
	Groups    []uint32
	HasGroups bool
	// LacksFsetid says that even as root its changes cost a file its setuid and setgid bits.
	LacksFsetid bool
	// UserNamespace is nil unless it is in one of its own, as in a rootless container.
	UserNamespace *UserNamespace
}

// A UserNamespace gives capabilities over the inodes whose user and group it maps.
type UserNamespace struct {
	Capabilities uint64 // a bit for each, as Linux numbers them
	UIDs, GIDs   []IDRange
}

// An IDRange is a run of users or groups, as the filesystem numbers them.
type IDRange struct {
	First, Count uint32
}

// A Change begins every request that changes something.
type Change struct {
	ID     CallID
	Caller Caller
	// Finished has files of the same partition that the epoch is no longer writing, if the change succeeds. See SetIntent.
	Finished []paddock.Inode
	Busy     []Busy
}

// Header finds the Change in any request that begins with one.
func (c *Change) Header() *Change { return c }

// An Attr is what stat(2) says of an inode.
type Attr struct {
	Inode               paddock.Inode
	Mode, UID, GID      uint32
	Links, Rdev         uint32
	Size, Allocated     uint64
	Atime, Mtime, Ctime int64
	// Version rises whenever the file's bytes change.
	Version uint64
	Target  string // of a symbolic link
	// EmptiedAt is the Version that the last truncation to nothing made, if that is known.
	EmptiedAt uint64
	// Writer has the exclusive delegation, unless it is 0 or has been fenced.
	Writer paddock.Epoch
	// These are as in schema.Inode.
	ACL, DefaultACL string
	Mapped, Torn    bool
	LostStores      uint32
	// Parent and Name say where a directory is. They are zero for the root, for one that has been removed, and for any other file.
	Parent paddock.Inode
	Name   string
	// HandedOver is as in schema.Inode.
	HandedOver bool
	// Serial is that of the link which was looked up, made or asked about, or 0 if that link has gone. See schema.Inode.Serials.
	// Where no link was named, it is that of the only one, or 0 if there are none or several. A directory's is always that.
	Serial uint64
	// Withheld and Turns are as in schema.Inode.
	Withheld bool
	Turns    schema.Turns
	// Reserved is how many unwritten bytes have room set aside.
	Reserved uint64
	// MayLackBytes says that the file is being written, or is incomplete. Level 1 leaves it false, which only forgoes the check of mount/name_copies.go.
	MayLackBytes bool
}

// IsDir reports whether the inode is a directory.
func (a *Attr) IsDir() bool { return a.Mode&syscall.S_IFMT == syscall.S_IFDIR }

// A LookupRequest asks what a name refers to.
type LookupRequest struct {
	Dir    paddock.Inode
	Name   string
	Caller Caller
	// TrustClocks lets the leader answer without first asking its peers whether it still leads.
	TrustClocks bool
}

// Link returns the name that is asked about.
func (r *LookupRequest) Link() schema.Link { return schema.Link{Dir: r.Dir, Name: r.Name} }

// An InodeRequest names an inode.
type InodeRequest struct {
	Inode       paddock.Inode
	TrustClocks bool // as in LookupRequest
	// Link or Serial, if it is not zero, names the link whose serial the reply is to have.
	Link   schema.Link
	Serial uint64
}

// An OpenRequest asks to use a file. The mount counts it as open before it asks.
type OpenRequest struct {
	Inode paddock.Inode
	// Want is R_OK, W_OK and X_OK bits.
	Want   uint32
	Caller Caller
	// Held says that the mount has it open already, so it cannot be on its way to being freed.
	Held        bool
	TrustClocks bool // as in LookupRequest
}

// An ExtentsRequest asks where a file's bytes are, from an offset on.
type ExtentsRequest struct {
	Inode       paddock.Inode
	From        uint64
	TrustClocks bool // as in LookupRequest
	// To, if not 0, asks for the extents up to there in one reply, though they are more than is usual.
	To uint64
	// Digests, beside To, has the digest of each group of extents that the caller has. The reply leaves out those that are still right.
	Digests []uint64
}

// An ExtentsReply has every extent between the offset asked for and Through, as of Attr.Version, but for the groups in Same.
type ExtentsReply struct {
	Attr    Attr
	Extents []schema.Extent
	Through uint64
	// Placements are hints, which spare the mount a Locate.
	Placements []Placement
	// Same are the indexes of the request's Digests that were right.
	Same []uint32
}

// A ListRequest asks for the entries whose names follow After.
type ListRequest struct {
	Dir   paddock.Inode
	After string
}

// A ListReply has entries in the order of their names.
type ListReply struct {
	Entries []Listed
	More    bool
	Parent  paddock.Inode
}

// A Listed is one entry of a directory.
type Listed struct {
	Name  string
	Inode paddock.Inode
	Type  uint32
}

// A MakeRequest makes a node of the type in Mode.
type MakeRequest struct {
	Change
	Dir        paddock.Inode
	Name       string
	Mode, Rdev uint32
	Target     string
	// OrFind returns the existing node in place of EEXIST, as open(2) needs without O_EXCL.
	OrFind bool
	// Acquire asks for the exclusive delegation of a regular file that is made.
	Acquire bool
	// Umask is taken from Mode, unless the directory has a default ACL.
	Umask uint32
	// ToWrite says that a regular file is opened for writing as it is made. See SetIntent.
	ToWrite bool
}

// A MakeReply describes the node.
type MakeReply struct {
	Attr  Attr
	Found bool
	// MayBeFull is as in an AdmitWriteReply.
	MayBeFull bool
}

// A LinkRequest gives an inode another name.
type LinkRequest struct {
	Change
	Dir   paddock.Inode
	Name  string
	Inode paddock.Inode
}

// A RemoveRequest is unlink(2), or rmdir(2) if IsDir is set.
type RemoveRequest struct {
	Change
	Dir   paddock.Inode
	Name  string
	IsDir bool
	// Believed, unless 0, is the directory that the caller takes to have the name, and will mark as removed.
	// If that has another name by now, the call fails with ESTALE.
	Believed paddock.Inode
}

// A RenameRequest is renameat2(2).
type RenameRequest struct {
	Change
	FromDir  paddock.Inode
	FromName string
	ToDir    paddock.Inode
	ToName   string
	Flags    uint32
	Believed paddock.Inode // at ToName, as in RemoveRequest
	// Source, unless it is zero, is what FromName must lead to. Anything else there gives ESTALE.
	Source paddock.Inode
	// AsReplacement has a rename of a name to itself, which changes nothing, fail if the file is too incomplete to replace another. Level 1 ignores it.
	AsReplacement bool
}

// Affected lists the inodes that lost or changed a name.
type Affected struct{ Inodes []paddock.Inode }

// A Field is a part of a SetAttrRequest.
type Field uint16

// The fields.
const (
	SetMode Field = 1 << iota
	SetUID
	SetGID
	SetSize
	SetAtime
	SetMtime
	SetAtimeNow
	SetMtimeNow
	// ThroughOpenFile says that the caller has the file open for writing, and so may set its size.
	ThroughOpenFile
)

// A SetAttrRequest is chmod(2), chown(2), truncate(2) or utimensat(2).
type SetAttrRequest struct {
	Change
	Inode          paddock.Inode
	Set            Field
	Mode, UID, GID uint32
	Size           uint64
	Atime, Mtime   int64
	// Acquire, beside SetSize, asks for the exclusive delegation. The reply's Writer says whether it came.
	Acquire bool
	// Unclosed, beside SetSize, says that the epoch is writing the file from now on. See SetIntent.
	Unclosed bool
}

// MaxWrites bounds one publication. It is more than the longest write(2) needs.
const MaxWrites = 4096

// A PublishRequest makes writes visible, in order, all together or not at all.
type PublishRequest struct {
	Change
	Inode  paddock.Inode
	Writes []Write
	// IfVersion, unless it is zero, is the version that the file must be at.
	IfVersion uint64
	// IfUnwritten says that the file must be at version zero.
	IfUnwritten bool
	// OrIfExtents lets one write go ahead at any other version too, if it lies within the file and covers just these extents.
	OrIfExtents []schema.Extent
	// OrIfNotEmptied lets the writes go ahead at a later version too, unless the file has been truncated to nothing since.
	OrIfNotEmptied bool
	// Release gives back the exclusive delegation with the writes.
	Release bool
	// Unclosed says that their writer has not finished. See SetIntent.
	Unclosed bool
	// IfNoSliver asks for ErrSliver.
	IfNoSliver bool
	// SetTimes, Atime and Mtime are as in a SetAttrRequest that follows the writes. They are ignored unless the caller may set them.
	SetTimes     Field
	Atime, Mtime int64
}

// NoExtents, alone in OrIfExtents, stands for a hole. A server that does not know that goes by IfVersion.
var NoExtents schema.Extent

// IsConditional reports whether the request depends on the file's version.
func (r *PublishRequest) IsConditional() bool { return r.IfVersion != 0 || r.IfUnwritten }

// A publication that is refused for these reasons has changed nothing.
const (
	// ErrFragmented means that the writes cover more extents than one transaction can drop.
	ErrFragmented = syscall.E2BIG
	// ErrSliver means that a piece would keep all its room for a sliver beside the writes.
	ErrSliver = syscall.ERANGE
	// ErrChanged means that the file is not at IfVersion.
	ErrChanged = syscall.EAGAIN
)

// A Write is a piece that is synced on every copy, and where it belongs in the file.
type Write struct {
	Start uint64
	// Append ignores Start, and puts the piece at the end of the file.
	Append bool
	Token  paddock.Token
	Piece  schema.Piece
	// Unused is how many of the piece's last bytes are left out of the file.
	Unused uint32
	// Mapped marks pages of a map, of which any byte may be the file's own. Level 1 takes them for written, as it takes any change.
	Mapped bool
}

// An AllocateRequest is fallocate(2).
type AllocateRequest struct {
	Change
	Inode          paddock.Inode
	Mode           uint32
	Offset, Length uint64
}
