package arena

import (
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/net/wire"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:limit arrays:65536
//msgp:vartuple Status ServerStatus SetStateRequest Reach Margin End ClaimsRequest Claims Seal SealsRequest RecentRequest Lent Recent
//msgp:replace schema.ServerState with:uint8

// The operator's calls. They go to the leader of the control partition, and are safe to repeat.
var (
	// GetStatus asks every block server how it is, and waits a second at most for each.
	GetStatus = wire.Method[wire.Empty, Status]{ID: 520, Name: "arena.GetStatus", Roles: paddock.RoleAdmin | paddock.RoleServer}
	// GetMargin asks them too, and says how many more of them can fail.
	GetMargin = wire.Method[wire.Empty, Margin]{ID: 528, Name: "arena.GetMargin", Roles: paddock.RoleAdmin | paddock.RoleServer}
	// SetState starts or stops the draining or removal of a block server. It fails with
	// ENOENT for an unknown one, and with EINVAL if too few would be left for the copies.
	SetState = wire.Method[SetStateRequest, wire.Empty]{ID: 521, Name: "arena.SetState", Roles: paddock.RoleAdmin}
)

// getReach goes to any metadata server.
var getReach = wire.Method[wire.Empty, Reach]{ID: 529, Name: "arena.GetReach", Roles: paddock.RoleServer}

// A Reach counts the failure domains in which an active block server has just answered a metadata server.
type Reach struct{ Domains int }

// findClaims goes to the leader of the partition that it names.
var findClaims = wire.Method[ClaimsRequest, Claims]{ID: 519, Name: "arena.FindClaims", Roles: paddock.RoleServer}

// An End is where the bytes of an arena are thought to end.
type End struct {
	Arena  paddock.ArenaID
	Offset uint64
}

// A ClaimsRequest asks beyond which of the ends a partition has published something.
type ClaimsRequest struct {
	Partition paddock.Partition
	Ends      []End
}

// Claims has those ends.
type Claims struct{ Passed []End }

// installSeals goes to the leader of the partition that it names.
var installSeals = wire.Method[SealsRequest, wire.Empty]{ID: 530, Name: "arena.InstallSeals", Roles: paddock.RoleServer}

// A Seal refuses what an epoch would publish under the tokens up to one.
type Seal struct {
	Epoch   paddock.Epoch
	Through paddock.Token
}

// A SealsRequest has a partition install seals.
type SealsRequest struct {
	Partition paddock.Partition
	Seals     []Seal
}

// listRecent goes to the leader of the control partition.
var listRecent = wire.Method[RecentRequest, Recent]{ID: 531, Name: "arena.ListRecent", Roles: paddock.RoleServer}

// A RecentRequest asks for the tenures after a token.
type RecentRequest struct{ After paddock.Token }

// Recent has those that the leader remembers, in the order of their tokens. They may have ended.
type Recent struct{ Tenures []Lent }

// A Lent is a schema.Tenure with its key.
type Lent struct {
	Epoch paddock.Epoch
	Token paddock.Token
	Arena paddock.ArenaID
	Start uint64
}

// A Status describes the block servers and the state of healing.
type Status struct {
	Servers []ServerStatus `json:"servers"`
	Copies  int            `json:"copies"`
	// UsedBytes and CapacityBytes are sums over the servers.
	UsedBytes     uint64 `json:"used_bytes"`
	CapacityBytes uint64 `json:"capacity_bytes"`
	// AtRiskArenas have a copy on a server that is down or has yet to catch up, or have two in one failure domain.
	AtRiskArenas int `json:"at_risk_arenas"`
	// The healing that is under way has seen to HealedArenas, and has PendingArenas to go.
	HealedArenas  int `json:"healed_arenas"`
	PendingArenas int `json:"pending_arenas"`
	// HeldUp says why the last try at healing left something undone.
	HeldUp string `json:"held_up,omitempty"`
	// UnsoundArenas are those of the pending that have a piece with no sound copy. Waiting does nothing for them.
	UnsoundArenas int `json:"unsound_arenas,omitempty"`
	// HostsShared says that there are too few hosts, so that an arena may have all its copies on one.
	HostsShared bool `json:"hosts_shared,omitempty"`
	// Salvaged says that the control partition has gone back in time, and fsck has yet to repair the files.
	Salvaged bool `json:"salvaged,omitempty"`
	// FruitlessPasses counts the healer's passes since the last that got any further.
	FruitlessPasses int `json:"-"`
	// NearlyFull says that the servers together have little room left.
	NearlyFull bool `json:"-"`
	// KeptBytes of the capacity are kept for files that have reserved them.
	KeptBytes uint64 `json:"kept_bytes,omitempty"`
}

// A Margin is empty while the places of the arenas are not known, as after an upgrade or a salvage.
type Margin struct {
	// Failures is how many more failure domains can be lost, whichever they are, with a sound copy of every arena left.
	Failures int
	// SafeToStop has the servers that are up, and have the last sound copy of nothing.
	SafeToStop []string
	// Sets counts the sets of servers that have an arena's whole copies.
	Sets int
}

// A ServerStatus describes one block server.
type ServerStatus struct {
	Name   string `json:"name"`
	Addr   string `json:"addr"`
	Domain string `json:"domain"`
	State  string `json:"state"` // active, draining, removing or abandoned
	Up     bool   `json:"up"`
	// DownFor counts from when this leader last heard from it.
	DownFor time.Duration `json:"down_for_ns"`
	// CatchingUp says that it may lack something that it should hold, if only its share of the data.
	CatchingUp bool `json:"catching_up"`
	// Drained says that it is not active, that no arena lists it, and that its copies have been checked and dropped.
	Drained       bool   `json:"drained"`
	UsedBytes     uint64 `json:"used_bytes"`
	CapacityBytes uint64 `json:"capacity_bytes"`
	Tenures       int    `json:"tenures"`
	// StandIn says that it is on another disk than before, and has not been proved to hold all that it should.
	StandIn bool `json:"stand_in,omitempty"`
	// Unmounted is where its disk used to be mounted, if it now runs on the bare directory.
	Unmounted string `json:"unmounted,omitempty"`
	// Writable says that it is up, in service and has room. NearlyFull says that it is up, and has little or none.
	Writable   bool `json:"-"`
	NearlyFull bool `json:"-"`
}

// CatchingUp returns the names of the servers that may lack something that they should hold.
func (s *Status) CatchingUp() (names []string) {
	for _, server := range s.Servers {
		if server.CatchingUp {
			names = append(names, server.Name)
		}
	}
	return names
}

// A SetStateRequest names a block server, and what is wanted of it.
type SetStateRequest struct {
	Name  string
	State schema.ServerState
}
