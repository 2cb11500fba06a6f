package api

import (
	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/net/wire"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:limit arrays:65536
//msgp:vartuple PastRequest LookupReply SnapshotNames SnapshotName ExcludeRequest ExcludeReply ChangesRequest ChangesReply ChangedPath

// These read a snapshot as Lookup, Open, Extents, List, GetXattr and ListXattrs read the live tree, with the permissions of its time.
// They go to the leader of their inode's partition, and fail with ESTALE once the snapshot has been deleted.
var (
	PastLookup     = fileMethod[PastRequest, LookupReply](2700, "PastLookup")
	PastGetAttr    = fileMethod[PastRequest, Attr](2701, "PastGetAttr")
	PastOpen       = fileMethod[PastRequest, ExtentsReply](2702, "PastOpen")
	PastExtents    = fileMethod[PastRequest, ExtentsReply](2703, "PastExtents")
	PastList       = fileMethod[PastRequest, ListReply](2704, "PastList")
	PastGetXattr   = fileMethod[PastRequest, XattrReply](2705, "PastGetXattr")
	PastListXattrs = fileMethod[PastRequest, XattrNames](2706, "PastListXattrs")
)

var (
	// NameSnapshots goes to the leader of the control partition.
	NameSnapshots = fileMethod[wire.Empty, SnapshotNames](2707, "NameSnapshots")
	// Exclude makes a directory scratch. It goes to the leader of that directory's partition.
	Exclude = fileMethod[ExcludeRequest, ExcludeReply](2708, "Exclude")
	// Changes returns a page of what differs between two snapshots in one partition, and goes to its leader. Only root may ask.
	Changes = fileMethod[ChangesRequest, ChangesReply](2709, "Changes")
)

// A PastRequest names an inode in a snapshot.
type PastRequest struct {
	Caller   Caller
	Snapshot schema.SnapshotNumber
	Inode    paddock.Inode
	// Name is the entry or attribute to find, or the entry to list after. From is the offset of the first extent.
	Name string
	From uint64
	// ToExecute says that an open is for execve(2).
	ToExecute bool
}

// A LookupReply has the inode that a name referred to.
type LookupReply struct{ Inode paddock.Inode }

// SnapshotNames has every snapshot, from the newest.
type SnapshotNames struct{ Snapshots []SnapshotName }

// A SnapshotName is an entry of .snapshots.
type SnapshotName struct {
	Name   string
	Number schema.SnapshotNumber
	Taken  int64
}

// An ExcludeRequest names the directory, and the last of its entries that has been gone through.
type ExcludeRequest struct {
	Change
	Dir   paddock.Inode
	After string
}

// An ExcludeReply says how far the call got.
type ExcludeReply struct {
	Subdirectories []paddock.Inode
	Last           string
	More           bool
}

// A ChangesRequest asks what differs beneath a directory of the newer snapshot.
type ChangesRequest struct {
	Caller       Caller
	Older, Newer schema.SnapshotNumber
	Dir          paddock.Inode
	Partition    paddock.Partition
	// After is the Next of the last reply, or empty.
	After string
}

// A ChangesReply may repeat what another had. Next is empty at the partition's end.
type ChangesReply struct {
	Paths []ChangedPath
	Next  string
}

// A ChangedPath is relative to the request's directory.
type ChangedPath struct {
	Path string
	// Replaced says that the name came, went or leads to another inode, so that all beneath it differs too.
	Replaced bool
}
