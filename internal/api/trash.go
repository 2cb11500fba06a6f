package api

import (
	"syscall"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/schema"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:limit arrays:4096
//msgp:vartuple SetTrashRequest SetTrashReply TrashName ListTrashRequest ListTrashReply TrashEntry RestoreRequest PurgeRequest PurgeReply DeletedDir PurgeOrder PurgeReport Unpurged

// These calls go to the leader of Dir's partition.
var (
	SetTrash  = fileMethod[SetTrashRequest, SetTrashReply](460, "SetTrash")
	ListTrash = fileMethod[ListTrashRequest, ListTrashReply](461, "ListTrash")
	Restore   = fileMethod[RestoreRequest, Attr](462, "Restore")
	Purge     = fileMethod[PurgeRequest, PurgeReply](463, "Purge")
)

// MaxKeep is the longest that the trash keeps anything.
const MaxKeep = 10 * 365 * 24 * time.Hour

// A SetTrashRequest gives a directory a policy of its own or, with Inherit, makes it follow its parent's again.
type SetTrashRequest struct {
	Change
	Dir     paddock.Inode
	Keep    time.Duration
	Inherit bool
	// IsRepeat says that the request has been made, and only asks whether it has settled.
	IsRepeat bool
}

// A SetTrashReply says whether every directory is known to have the policy that it inherits. If not, repeat the request.
type SetTrashReply struct{ Settled bool }

// A TrashName picks one of a directory's trash entries.
type TrashName struct {
	Name    string
	Deleted int64
}

// A ListTrashRequest asks for the trash entries of Dir, or of the deleted directory that Via leads to from there.
type ListTrashRequest struct {
	Dir    paddock.Inode
	Caller Caller
	Via    []TrashName
	// Only, unless it is empty, is the one name that is wanted.
	Only  string
	After TrashName
}

// A ListTrashReply has the entries that the caller may restore, by name and then from the newest.
type ListTrashReply struct {
	Entries []TrashEntry
	// Last is where to go on from, or zero at the end. It may be an entry that the caller must not see.
	Last TrashName
	// Keep is Dir's policy.
	Keep time.Duration
	// The rest is of the directory that is listed.
	Mtime int64
	// RestoredFrom is the entry by which it last came back.
	RestoredFrom TrashName
	// Unless they are zero, it has lost entries that were deleted by ThinnedThrough, and keeps from the caller some that were by WithheldThrough.
	ThinnedThrough, WithheldThrough int64
	// These are as in schema.TrashState.
	ExpiredThrough, ExpiredBeside int64
	// Withholds says that the page leaves out entries, whether or not their names are in use again.
	Withholds bool
	// An older format may have deleted from it with its trash off, unrecorded. Whatever that format deleted by DoubtedThrough may have gone with those.
	DoubtedThrough int64
	// Departures rises with each rename of a subdirectory that has trash or subdirectories of its own. It is zero before level 2.
	Departures int64
}

// A TrashEntry describes what was deleted.
type TrashEntry struct {
	TrashName
	Cause     schema.TrashCause
	Expires   int64
	Mode, UID uint32
	Size      uint64
	// DirMtime is its directory's from just before.
	DirMtime int64
	// RecordsUnkept is as in schema.TrashEntry.
	RecordsUnkept bool
}

// IsDir reports whether it is a directory.
func (e *TrashEntry) IsDir() bool { return e.Mode&syscall.S_IFMT == syscall.S_IFDIR }

// A RestoreRequest takes one entry out of the trash, and gives it the name As in Dir.
type RestoreRequest struct {
	Change
	Dir paddock.Inode
	// Via is empty if the entry is Dir's own. Otherwise it leads to a deleted directory
	// that had the same path, from the ancestor that lies len(Via) levels above Dir.
	Via   []TrashName
	Entry TrashName
	As    string
	// Rewind gives Dir the mtime that the entry's directory had before it lost the entry.
	Rewind bool
	// Type, unless it is zero, is the only one that the caller may make. Permit is how a mount knows that.
	Type   uint32
	Permit string
}

// ErrOtherPermissions refuses to restore into a newer directory whose owners or permissions are not those of the deleted one.
const ErrOtherPermissions = syscall.EXDEV

// ErrSuperseded is EEXIST for a name that a later version has been restored to.
const ErrSuperseded = syscall.EALREADY

// MaxPurgeEntries is how many one PurgeRequest may name.
const MaxPurgeEntries = 64

// A PurgeRequest drops trash entries of Dir, or of the deleted directory that Via leads to from there.
type PurgeRequest struct {
	Change
	Dir paddock.Inode
	Via []TrashName
	// IsDeleted makes the request fail with ENOENT unless Dir is still in the trash.
	IsDeleted bool
	Entries   []TrashName
}

// A PurgeReply counts the entries that were dropped, and the bytes of the files that nothing keeps any more.
type PurgeReply struct {
	Entries, Bytes uint64
	// NotEmpty has the directories that stay until their own trash is purged.
	NotEmpty []DeletedDir
	// Withholds says that some entry is not the caller's to purge.
	Withholds bool
}

// A DeletedDir is a directory in the trash.
type DeletedDir struct {
	TrashName
	Inode paddock.Inode
}

// A PurgeOrder is what a user asks of a mount, about an open directory. Via and Only are as in a ListTrashRequest, and Permit as in a RestoreRequest.
type PurgeOrder struct {
	Via          []TrashName
	Only, Permit string
	// OnlyDirs spares whatever else has had the name in Only.
	OnlyDirs bool
}

// A PurgeReport is the mount's answer. Errno, unless it is zero, says why it stopped early.
type PurgeReport struct {
	Entries, Bytes uint64
	Left           []Unpurged
	Errno          uint32
}

// An Unpurged is a directory with trash in or below it that is damaged, or else is not the caller's. Path leads there from the order's directory.
type Unpurged struct {
	Path      string
	IsDamaged bool
}

// A PurgeOrder that stops with ErrPurgePaused is to be given again, and one that stops with ErrNeedsPermit is to be given with a permit.
const (
	ErrPurgePaused = syscall.EINPROGRESS
	ErrNeedsPermit = syscall.ENOKEY
)
