// Package api is the protocol between mounts and metadata servers. Fields travel
// by position: add new ones at the end of a message, and never remove one.
package api

import (
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/net/wire"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:limit arrays:1048576
//msgp:vartuple JoinRequest JoinReply RenewRequest RenewReply LeaveRequest FenceRequest FenceReply EpochsReply EpochStatus CensusRequest CensusReply
//msgp:vartuple HailRequest HailReply HeldRequest HeldReply ReleaseRequest RenewForRequest LeaveReply

// These calls go to the leader of the control partition. All are safe to repeat.
var (
	// Join takes a new epoch, and revokes any earlier one of the same name. A mount gets it once that fence is recorded.
	Join = wire.Method[JoinRequest, JoinReply]{ID: 300, Name: "Join", Roles: paddock.AnyRole}
	// Renew extends a lease, or fails with ErrFenced.
	Renew = wire.Method[RenewRequest, RenewReply]{ID: 301, Name: "Renew", Roles: paddock.AnyRole}
	// RenewFor is a Renew that another server passes on.
	RenewFor = wire.Method[RenewForRequest, RenewReply]{ID: 319, Name: "RenewFor", Roles: paddock.RoleServer}
	// Leave ends the caller's own epoch, and returns once its fence is recorded. Of one that is fenced, it only tells the fence's age.
	Leave = wire.Method[LeaveRequest, LeaveReply]{ID: 302, Name: "Leave", Roles: paddock.AnyRole}
	// Fence ends a mount's epoch, and returns once the fence is recorded. It raises the FenceNumber of the epoch's name.
	Fence = wire.Method[FenceRequest, FenceReply]{ID: 303, Name: "Fence", Roles: paddock.RoleAdmin}
	// Epochs lists every live or fencing epoch, and as many as fit of those that were fenced lately.
	Epochs = wire.Method[wire.Empty, EpochsReply]{ID: 304, Name: "Epochs", Roles: paddock.RoleAdmin | paddock.RoleServer}
	// Census says which inodes are open anywhere. It returns once every epoch has
	// either reported what it holds, later than this call began, or been fenced.
	Census = wire.Method[CensusRequest, CensusReply]{ID: 305, Name: "Census", Roles: paddock.RoleAdmin | paddock.RoleServer}
	// Hail returns when the leader wants to know whether the caller lives, or after a lease. The next call is the answer.
	Hail = wire.Method[HailRequest, HailReply]{ID: 312, Name: "Hail", Roles: paddock.AnyRole}
	// Held says that the mount of a fenced epoch still runs, and asks whether it may rejoin.
	Held = wire.Method[HeldRequest, HeldReply]{ID: 310, Name: "Held", Roles: paddock.AnyRole}
	// Release lets held mounts rejoin. It lasts only while they keep calling Held, and the leader stays.
	Release = wire.Method[ReleaseRequest, wire.Empty]{ID: 311, Name: "Release", Roles: paddock.RoleAdmin}
)

// A JoinRequest asks for an epoch.
type JoinRequest struct {
	Name    string
	Nonce   uint64
	Purpose schema.Purpose
	// Displaces is the only live epoch that a mount's request may end, so that a request which arrives late ends none.
	Displaces paddock.Epoch
	// Follows is the last epoch of a mount that is rejoining. It gets EBUSY if another mount has taken its name.
	Follows paddock.Epoch
	Fence   FenceNumber
	// RoundTrip is how long it took to find the leader. It stands for that of a RenewRequest until there is one.
	RoundTrip time.Duration
	// Build and Level are the paddock.Build and the paddock.Level of the program that joins.
	Build string
	Level int
	// Restart says that nobody has told this mount to join: it takes over from a process that has ended, whose hold it keeps.
	// Fence is then the number that that process knew. Follows and Nonce are its own too, unless it gave its epoch back.
	Restart bool
}

// A FenceNumber rises whenever an administrator fences a mount's name. An order to rejoin quotes one, so that a later fence overrules it.
type FenceNumber uint64

// A JoinReply grants one.
type JoinReply struct {
	Epoch      paddock.Epoch
	Lease      time.Duration
	Partitions int
	// SquashRoot says that root on this mount counts as nobody, which its cache must know.
	SquashRoot bool
	// Time is the server's, in nanoseconds since 1970.
	Time int64
	// InTheWay, if set, is a live epoch that the request did not name. Nothing was granted.
	InTheWay paddock.Epoch
	Room     Room
	// Cramped has the partitions that are on a full disk.
	Cramped []paddock.Partition
	// Fence is the number of the mount's name as it was admitted.
	Fence FenceNumber
	// Held answers a Restart whose predecessor was fenced. No epoch was granted.
	Held bool
}

// Room says whether the block servers are all but full.
type Room uint8

// RoomUnknown comes from a leader that has yet to hear from them, and changes nothing that a mount has heard.
const (
	RoomUnknown Room = iota
	RoomAmple
	RoomLow
)

// A RenewRequest keeps an epoch alive, and reports what it holds open.
type RenewRequest struct {
	Epoch paddock.Epoch
	// Roll repeats the last reply's. Open was listed after that reply arrived.
	Roll uint64
	Open []paddock.Inode
	// Nonce is that of the join.
	Nonce uint64
	// PartRoll stands in for Roll if Open may lack files that are being made. It then holds for all partitions but the Unsure.
	PartRoll uint64
	Unsure   []paddock.Partition
	// Lease is the length that the holder renews in time for: the least that it has been told, or zero.
	Lease time.Duration
	// Relay asks a server that does not lead to pass the request on.
	Relay bool
	// Held says that a mount which is rejoining still refuses changes.
	Held bool
	// RoundTrip is how long the holder's calls take, or zero if it has not said. See FenceReply.
	RoundTrip time.Duration
}

// A RenewForRequest has the name in the credential that Request came with.
type RenewForRequest struct {
	Holder  string
	Request RenewRequest
}

// A RenewReply carries a number that dates the next report.
type RenewReply struct {
	Roll uint64
	Time int64 // as in JoinReply
	// SealThrough asks for the tenures up to this token to be sealed as soon as they can be.
	SealThrough paddock.Token
	// Ending says that the epoch's fence has begun.
	Ending bool
	// Lease is the server's length, which may have changed since the join.
	Lease   time.Duration
	Room    Room
	Cramped []paddock.Partition // as in JoinReply
	// OwnerRoll is the last roll that this leader raised for a new owner of the root, or zero.
	OwnerRoll uint64
}

// A HailRequest repeats the last reply's roll.
type HailRequest struct {
	Epoch       paddock.Epoch
	Nonce, Roll uint64
}

// A HailReply has a roll, as a RenewReply does.
type HailReply struct{ Roll uint64 }

// A HeldRequest has the mount's name, since the record of its epoch is not kept for long.
type HeldRequest struct {
	Epoch paddock.Epoch
	Name  string
	// Roll and Open are as in a RenewRequest, since a held mount goes on reading.
	Roll uint64
	Open []paddock.Inode
	// RoundTrip and Nonce are as in a RenewRequest.
	RoundTrip time.Duration
	Nonce     uint64
}

// A HeldReply says whether an administrator has released the mount.
type HeldReply struct {
	Released bool
	Roll     uint64
	Fence    FenceNumber // as of the release
}

// A ReleaseRequest names fenced epochs. Naming the mounts would let a late request undo their next fence.
type ReleaseRequest struct {
	Epochs []paddock.Epoch
	// Fences has one for each epoch, as listed when the release was ordered.
	Fences []FenceNumber
}

// A LeaveRequest gives an epoch back.
type LeaveRequest struct {
	Epoch paddock.Epoch
	// Name stands in for the epoch's record, once that has been dropped. It may be empty.
	Name string
}

// A LeaveReply is for a mount that has been told on its own machine to rejoin.
type LeaveReply struct {
	Fence FenceNumber
	// FenceAge is how long ago the epoch, or its name, was last fenced.
	FenceAge time.Duration
	Time     int64 // as in JoinReply
}

// A FenceRequest names the epoch to fence. Naming the mount would let a repeated request hit its next epoch.
type FenceRequest struct{ Epoch paddock.Epoch }

// A FenceReply confirms a fence.
type FenceReply struct {
	// RoundTrip is that of the slowest mount of the name. A rejoin that begins sooner
	// than this after the fence may be refused, since the mount cannot tell which came first.
	RoundTrip time.Duration
}

// An EpochsReply lists epochs in rising order.
type EpochsReply struct {
	Epochs []EpochStatus
	// HeldKnownIn is how much longer a new leader needs to have heard from every held mount.
	HeldKnownIn time.Duration
}

// An EpochStatus describes one epoch.
type EpochStatus struct {
	Epoch   paddock.Epoch
	Name    string
	Purpose schema.Purpose
	State   string // live, fencing or fenced
	Reason  string
	// Held says that the epoch is fenced, and that its mount still runs and has not rejoined.
	Held bool
	// MayBeHeld says that it is too early to tell: the mount may have yet to hear of its fence, or the fence to be recorded.
	MayBeHeld bool
	// Fence is what a release that is ordered now must quote.
	Fence FenceNumber
	// Build is as in the JoinRequest.
	Build string
	// Stuck, unless it is empty, says why its fence does not end, or the listing of its files.
	Stuck string
}

// A CensusRequest asks about one partition's inodes.
type CensusRequest struct {
	Partition paddock.Partition
	// Among, unless it is empty, limits the question to these. A farm may have more open than fit in a reply.
	Among []paddock.Inode
	// NewOwner has each mount tell its kernel who owns the root, before it answers.
	NewOwner bool
	// Of, unless it is 0, is the only epoch that must answer or be fenced. Nothing is then listed.
	Of paddock.Epoch
	// Silent asks only which epochs are being fenced, or do not answer a hail at once.
	Silent bool
	// Hail lets Of answer at once. Otherwise it does so with its renewals, and has that long to report what it has just closed.
	Hail bool
}

// A CensusReply lists those that are open.
type CensusReply struct {
	Open   []paddock.Inode
	Silent []paddock.Epoch
	// Unlisted answers a Hail of a fenced epoch. It has the files that the epoch was writing, and that could not be listed as incomplete.
	Unlisted []paddock.Inode
}
