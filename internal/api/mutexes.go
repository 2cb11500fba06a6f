package api

import (
	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/net/wire"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple MutexOwner FindOwnerReply OwnerQuestion OwnerAnswer

// FindOwner goes to the leader of the control partition, which asks every epoch with its renewals. It is safe to repeat.
// Level 1 neither serves it nor answers, so no owner is then found to be gone.
var FindOwner = wire.Method[MutexOwner, FindOwnerReply]{ID: 320, Name: "FindOwner", Roles: paddock.RoleMount}

// A MutexOwner is the thread that a robust mutex in a map of the file names. The ID does not say of which node it is.
type MutexOwner struct {
	Inode  paddock.Inode
	Thread uint32
}

// A FindOwnerReply has Gone only if, since the call began, every epoch has denied having such a thread or has been fenced.
type FindOwnerReply struct{ Gone bool }

// An OwnerQuestion is repeated in each RenewReply until its search ends. No other has its roll.
type OwnerQuestion struct {
	Roll  uint64
	Owner MutexOwner
}

// An OwnerAnswer is of a look that began after the question had arrived.
type OwnerAnswer struct {
	Roll   uint64
	Absent bool
}
