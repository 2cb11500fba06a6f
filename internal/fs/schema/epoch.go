package schema

import (
	"github.com/paddockfs/paddock"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:limit arrays:65536
//msgp:vartuple Standing Receipt Epoch

// A Standing is what one partition holds against an epoch. With no record, it holds nothing.
type Standing struct {
	// Fenced refuses every change by the epoch.
	Fenced bool
	// SealedThrough refuses the publication of whatever was written under this token or a lesser one.
	SealedThrough paddock.Token
	// Unwarned says that the fence came before the lease had run out, so the mount may still have pages under its delegations.
	Unwarned bool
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
	// SilentQuarters of a lease have passed since it last renewed, as far as a leader has noted. After a fence that came unwarned, they count from that.
	SilentQuarters uint8
	// LeaseNanoseconds is the length that it was told at its join, or zero in a record from format 1.
	LeaseNanoseconds int64
	// Follows is the last epoch of a mount that is rejoining, until the mount says that it takes changes. Meanwhile that epoch is held.
	Follows paddock.Epoch
	// Build names the program that took it, for operators.
	Build string
	// Level is that program's paddock.Level.
	Level int
	// Unlisted says that the fence is recorded, and that some files which the epoch was writing have yet to be listed as incomplete.
	// At level 1, which may drop it, those are only files that could not be. See lease/listing.go.
	Unlisted bool
}
