package schema

import (
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/kv"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:limit arrays:65536
//msgp:vartuple TrashState TrashLink TrashEntry Guard

// A TrashState is the part of an Inode that only the trash needs.
type TrashState struct {
	// Keep is how long a directory keeps what is deleted from it. In a file it only says
	// that a directory in another partition may have a policy, and so is worth reading.
	Keep time.Duration
	// IsOwn says that Keep was set on this directory. Otherwise it follows the parent's.
	IsOwn bool
	// KeptUntil is the latest expiry of those of a directory's trash entries that are kept for longer than Keep.
	KeptUntil int64
	// Links are exactly the trash entries that name this inode.
	Links []TrashLink
	// Guards kept users out of a directory once, and no longer do. It has had its present permissions since GuardedSince.
	Guards       []Guard
	GuardedSince int64
	// RestoredFrom is the entry by which the inode last came back, but its Dir is the one that it came into.
	RestoredFrom TrashLink
	// Entries that were deleted by ThinnedThrough have been dropped from a directory's trash, and are missed until ThinnedUntil.
	ThinnedThrough, ThinnedUntil int64
	// KeptFor is the longest that any entry behind KeptUntil was to be kept.
	KeptFor time.Duration
	// Entries that were deleted by ExpiredThrough have expired. Whatever was deleted by ExpiredBeside may have gone with them.
	ExpiredThrough, ExpiredBeside int64
	// MovedAt is when a directory came under those above it. Its own Guards speak for all the time before.
	MovedAt int64
	// UnkeptChangeAt only keeps its position. What older formats stored there is never later than the directory's last change.
	UnkeptChangeAt int64
	// UnkeptEmptiedAt is what format 5 stored in place of an UnkeptKey, for a directory that was empty when its trash was turned on.
	UnkeptEmptiedAt int64
}

// A Guard is the permissions that a directory, or one above it, had from one time until another.
type Guard struct {
	From, Until    int64
	Mode, UID, GID uint32
	ACL            string
}

// TrashState returns a copy, which is zero if the record has none.
func (i *Inode) TrashState() TrashState {
	if i.Trash == nil {
		return TrashState{}
	}
	return *i.Trash
}

// InTrash reports whether any trash entry names the inode.
func (i *Inode) InTrash() bool { return len(i.TrashState().Links) > 0 }

// LastTrashLink returns the latest to be made. The inode must be in the trash.
func (i *Inode) LastTrashLink() TrashLink { return i.Trash.Links[len(i.Trash.Links)-1] }

// DropTrashLink reports whether the inode had the link.
func (i *Inode) DropTrashLink(link TrashLink) bool {
	at := slices.Index(i.TrashState().Links, link)
	if at >= 0 {
		i.Trash.Links = slices.Delete(i.Trash.Links, at, at+1)
	}
	return at >= 0
}

// A TrashLink identifies a trash entry.
type TrashLink struct {
	Dir  paddock.Inode
	Name string
	// Deleted is the time, or else one more than that of the name's last entry if the clock has gone back.
	Deleted int64
}

// Key sorts a directory's entries by name, and each name's from the newest.
func (l TrashLink) Key() kv.Key {
	return TrashOf(l.Dir, l.Name).From + kv.Key(binary.BigEndian.AppendUint64(nil, ^uint64(l.Deleted)))
}

// TrashOf returns the trash entries of one name.
func TrashOf(dir paddock.Inode, name string) kv.Range {
	return kv.Prefix(TrashEntries.key(dir.Partition(), name+"\x00", uint64(dir)))
}

// TrashLinkOf is the inverse of Key. It returns the zero link for a key that is too short.
func TrashLinkOf(k kv.Key) TrashLink {
	rest := Name(k)
	end := len(rest) - 9
	if end < 0 {
		return TrashLink{}
	}
	return TrashLink{Number[paddock.Inode](k, 0), rest[:end], int64(^binary.BigEndian.Uint64([]byte(rest[end+1:])))}
}

// A TrashCause is how something came into the trash.
type TrashCause uint8

// The causes.
const (
	Removed TrashCause = iota
	Replaced
	Truncated
)

func (c TrashCause) String() string {
	return [...]string{"removed", "replaced", "truncated"}[min(c, Truncated)]
}

// A TrashEntry is a name that a directory has lost, and can be given back.
type TrashEntry struct {
	Inode paddock.Inode
	Cause TrashCause
	// Source is the file that was truncated. Inode then has its old bytes, once Source has no Cut into it.
	Source  paddock.Inode
	Expires int64
	// These describe the inode when it was deleted. Allocated is zero if it had another name then, or has had one since.
	Mode, UID, GID           uint32
	Size, Allocated, Version uint64
	HadOtherNames            bool
	// These describe the directory just before.
	DirMode, DirUID, DirGID uint32
	DirACL                  string
	DirMtime                int64
	// RecordsUnkept is false if it was deleted under format 5 or older, when a delete that no trash kept left no UnkeptKey.
	RecordsUnkept bool
}

// TrashPolicyKey names the request to hand a directory's trash policy down to what is in it.
func TrashPolicyKey(dir paddock.Inode) kv.Key {
	return TrashPolicies.key(dir.Partition(), "", uint64(dir))
}

// ThoroughPolicy is added to a request that must reach every directory below, even one whose parent had the policy already.
// ThoroughPolicies counts those that a partition has ever had.
const (
	ThoroughPolicy           = 1 << 32
	ThoroughPolicies Counter = "thorough trash policies"
)

// TrashClockLag is how far the clock of a partition's leader is behind most of the servers'. It is added to new expiries.
const TrashClockLag Counter = "trash clock lag"

// TrashServedAt is when a partition was last known to serve, by most of the servers' clocks.
// Once the filesystem has had a trash, its leader notes that every TrashServedEvery.
const (
	TrashServedAt    Counter = "trash served at"
	TrashServedEvery         = 5 * time.Second
)

// TrashRenewedAt is when a partition last came back from an outage, a restore or a salvage, or knows another to have.
// It is Undated until most of the servers have told the time.
const (
	TrashRenewedAt Counter = "trash renewed at"
	Undated                = math.MaxInt64
)

// A Renewal begins the time of all that is in a partition's trash anew. Nobody could take it out while it was down, or lay in a backup.
type Renewal int64

// ReadRenewal returns a partition's latest.
func ReadRenewal(tx kv.Tx, p paddock.Partition, now int64) Renewal {
	if at := TrashRenewedAt.Read(tx, p); at != Undated {
		return Renewal(at)
	}
	return Renewal(now)
}

// End returns when a time ends that was to run from one moment until another.
func (r Renewal) End(from, until int64) int64 { return until + max(int64(r)-from, 0) }
