package reclaim

import (
	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/net/wire"
)

//go:generate go tool msgp -io=false -tests=false -unexported
//msgp:limit arrays:65536
//msgp:vartuple trashRequest TrashSummary PoliciesRequest PoliciesReply renewalRequest renewalReply

// askTrash returns what a partition's leader found in its last pass over the trash.
var askTrash = wire.Method[trashRequest, TrashSummary]{ID: 710, Name: "reclaim.Trash", Roles: servers}

type trashRequest struct{ Partition paddock.Partition }

// A TrashSummary says what is in the trash. Bytes count one copy.
type TrashSummary struct{ Entries, Bytes uint64 }

// askRenewal returns a partition's TrashRenewedAt, or Undated if a renewal is due by the agreed time.
var askRenewal = wire.Method[renewalRequest, renewalReply]{ID: 713, Name: "reclaim.Renewal", Roles: paddock.RoleServer}

type renewalRequest struct {
	Partition paddock.Partition
	Agreed    int64
}

type renewalReply struct{ At int64 }

// NoteOutages has every partition note from now on when it serves.
var NoteOutages = wire.Method[wire.Empty, wire.Empty]{ID: 712, Name: "reclaim.NoteOutages", Roles: paddock.RoleServer}

// AskPolicies asks a partition's leader about its thorough requests to hand a policy down.
var AskPolicies = wire.Method[PoliciesRequest, PoliciesReply]{ID: 711, Name: "reclaim.Policies", Roles: paddock.RoleServer}

// A PoliciesRequest names the partition.
type PoliciesRequest struct{ Partition paddock.Partition }

// A PoliciesReply says how many it has ever had, and whether any is left.
type PoliciesReply struct {
	Count     int64
	IsPending bool
}
