package api

import (
	"syscall"
	"time"

	"github.com/paddockfs/paddock"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:limit arrays:65536
//msgp:vartuple DelegateRequest ClaimRequest ClaimReply RecallsRequest RecallsReply

// These calls go to the leader of the file's partition.
var (
	// Delegate sets the caller's delegation of a file. It never waits: it fails with ErrDelegated if it is not the caller's turn.
	Delegate = fileMethod[DelegateRequest, Attr](480, "Delegate")
	// Claim takes or keeps a place in a file's queue, and waits a while for its turn. It changes nothing.
	Claim = fileMethod[ClaimRequest, ClaimReply](481, "Claim")
	// Recalls waits a while for others to want the caller's delegations. It changes nothing.
	Recalls = fileMethod[RecallsRequest, RecallsReply](482, "Recalls")
)

// A Delegation is what an epoch may assume of a regular file.
type Delegation uint8

// Each includes the one before.
const (
	NoDelegation Delegation = iota
	// Shared says that no other epoch changes the file's bytes or size.
	Shared
	// Exclusive says that no other epoch has a delegation of it.
	Exclusive
)

// A call that is refused for these reasons has changed nothing.
const (
	// ErrDelegated means that another epoch has a delegation that is in the way, or has claimed one first.
	ErrDelegated = syscall.EUSERS
	// ErrRevoked means that the shared delegation which was to be upgraded is gone.
	ErrRevoked = syscall.EKEYREVOKED
)

// A DelegateRequest acquires, upgrades or releases.
type DelegateRequest struct {
	Change
	Inode paddock.Inode
	Mode  Delegation
	// Upgrade says that the caller relies on a shared delegation that it has had until now.
	Upgrade bool
	// Maps changes no delegation. The holder of the exclusive one says that it is about to load pages which can be stored to.
	Maps bool
	// LostStores says that stores to such pages have been dropped, under the delegation that it has had until now.
	LostStores bool
	// HasMap says that the caller has said Maps under an earlier delegation, and will not again.
	HasMap bool
}

// A ClaimRequest has what is in the way recalled, once earlier claims are served.
type ClaimRequest struct {
	Inode paddock.Inode
	Epoch paddock.Epoch
	Mode  Delegation
}

// A ClaimReply says whether to call Delegate now, or Claim again.
type ClaimReply struct{ Ready bool }

// A RecallsRequest asks about one partition's files.
type RecallsRequest struct {
	Partition paddock.Partition
	Epoch     paddock.Epoch
	// Again says that the last attempt got no reply. That may have had news, so this one is answered at once.
	Again bool
}

// A RecallsReply repeats each recall until the delegation is released, so a reply may be lost.
type RecallsReply struct {
	Inodes []paddock.Inode
	// GoodFor is how long after the request was sent the caller's other delegations will not be revoked.
	GoodFor time.Duration
}

// DelegationsGoodFor returns GoodFor for a length of lease. A revocation waits for a whole lease: the rest is for the holder to drop its pages.
func DelegationsGoodFor(lease time.Duration) time.Duration { return lease * 3 / 4 }
