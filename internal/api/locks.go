package api

import (
	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/net/wire"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple SetLockRequest TestLockRequest TestLockReply

// These calls go to the leader of the inode's partition.
var (
	// SetLock never waits: it fails with EAGAIN if another lock is in the way.
	SetLock = fileMethod[SetLockRequest, wire.Empty](450, "SetLock")
	// TestLock changes nothing, so a caller that waits in it can give up at any moment.
	TestLock = fileMethod[TestLockRequest, TestLockReply](451, "TestLock")
)

// A SetLockRequest replaces whatever the lock's owner holds on the lock's bytes.
type SetLockRequest struct {
	Change
	Inode  paddock.Inode
	Lock   schema.Lock
	Unlock bool
	// Joins marks a shared lock whose taker has just found the file locked, and so may take it to be in use.
	Joins bool
	// Handover counts only if the caller has the exclusive delegation, or if it is StoresPublished and nobody has.
	Handover Handover
}

// A Handover says what has become of the caller's stores to maps of the file.
type Handover uint8

// Stores that are withheld may yet be published.
const (
	NoHandover Handover = iota
	StoresPublished
	StoresWithheld
	StoresLost
)

// A TestLockRequest asks what is in the way of a lock.
type TestLockRequest struct {
	Inode paddock.Inode
	Lock  schema.Lock
	// Wait holds the reply back until nothing is, or for half a second.
	Wait bool
}

// A TestLockReply has one of the locks that are in the way, or nil.
type TestLockReply struct{ Obstacle *schema.Lock }
