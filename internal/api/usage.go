package api

import (
	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/net/wire"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:limit arrays:65536
//msgp:vartuple UsageRequest UsageReply Subtree LimitsRequest LimitsReply Limit
//msgp:vartuple SetQuotaRequest ListQuotasRequest ListQuotasReply ListedQuota AdmitWriteRequest AdmitWriteReply

// These calls go to the leader of the partition of the inode in their request.
var (
	// Usage says what lies beneath a directory.
	Usage = fileMethod[UsageRequest, UsageReply](1700, "Usage")
	// SetQuota returns once every partition that is up knows of the new limits.
	SetQuota = fileMethod[SetQuotaRequest, wire.Empty](1701, "SetQuota")
	// ListQuotas returns a page of the quotas above, at and beneath a directory.
	ListQuotas = fileMethod[ListQuotasRequest, ListQuotasReply](1702, "ListQuotas")
	// AdmitWrite fails with EDQUOT if a write would add to a quota that is full.
	AdmitWrite = fileMethod[AdmitWriteRequest, AdmitWriteReply](1703, "AdmitWrite")
)

// Limits is for statfs(2). It goes to the leader of the control partition.
var Limits = fileMethod[LimitsRequest, LimitsReply](1704, "Limits")

// QuotaFull is a bit that is added to a Room while some quota is full of bytes. Mounts then send AdmitWrite before they accept a write.
const QuotaFull Room = 1 << 7

// MaxLargest bounds the subdirectories in a UsageReply, so that it fits in an ioctl.
const MaxLargest = 20

// A UsageRequest names the directory.
type UsageRequest struct {
	Caller Caller
	Dir    paddock.Inode
	// ByInodes ranks the subdirectories by how many inodes they hold, and not by their bytes.
	ByInodes bool
}

// A UsageReply counts what lies beneath the directory, and not the directory itself.
type UsageReply struct {
	Total schema.Usage
	// Largest are its largest subdirectories, in falling order.
	Largest []Subtree
	// Settled says that every change which had been made before the call is counted.
	Settled bool
	// Counting says that what a format before 6 stored has yet to be counted whole.
	Counting bool
	// Salvaged says that the totals may be wrong until fsck has repaired them.
	Salvaged bool
}

// A Subtree is a subdirectory, and what lies beneath it.
type Subtree struct {
	Name  string
	Total schema.Usage
}

// A LimitsRequest names any inode.
type LimitsRequest struct{ Inode paddock.Inode }

// A LimitsReply has, of the quotas that the inode lies in, the limit of each kind that has least left.
type LimitsReply struct {
	Bytes, Files Limit
	// Inodes counts those that have a name in the whole filesystem.
	Inodes uint64
}

// A Limit is zero if there is none.
type Limit struct{ Used, Max uint64 }

// Left returns how much may still be added.
func (l Limit) Left() uint64 { return l.Max - min(l.Used, l.Max) }

// A SetQuotaRequest replaces the limits that it does not keep.
type SetQuotaRequest struct {
	Change
	Dir                  paddock.Inode
	Limits               schema.Quota
	KeepBytes, KeepFiles bool
}

// A ListQuotasRequest asks for the quotas whose directories have numbers above After.
type ListQuotasRequest struct {
	Caller     Caller
	Dir, After paddock.Inode
}

// A ListQuotasReply is in the order of the directories' numbers. It is empty only at the end.
type ListQuotasReply struct{ Quotas []ListedQuota }

// A ListedQuota is one directory's.
type ListedQuota struct {
	Dir paddock.Inode
	// Path leads there from the directory of the request.
	Path   string
	Limits schema.Quota
	Used   schema.Usage
}

// An AdmitWriteRequest describes a write that the mount has yet to accept.
type AdmitWriteRequest struct {
	Inode          paddock.Inode
	Offset, Length uint64
	Append         bool
}

// An AdmitWriteReply admits the write.
type AdmitWriteReply struct {
	// MayBeFull says that the next write may be refused, so the mount must ask again.
	MayBeFull bool
}
