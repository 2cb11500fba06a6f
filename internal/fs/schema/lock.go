package schema

import (
	"github.com/paddockfs/paddock"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:limit arrays:65536
//msgp:vartuple Lock Locks Turns

// A Lock is an advisory lock on the bytes of a file from First through Last.
// It counts until it is unlocked or its epoch's fence is recorded.
type Lock struct {
	Epoch paddock.Epoch
	// Owner is the process, or the open file, that holds it within the epoch.
	Owner uint64
	// Flock says that it came from flock(2). Those and fcntl(2)'s do not see each other.
	Flock       bool
	Exclusive   bool
	First, Last uint64
	PID         uint32
}

// Turns sums up the locks that the users of a file's maps have been seen to unlock. Any other may be one that they only keep.
type Turns struct {
	Flock bool
	// The fcntl locks began at From or later, and before To.
	From, To uint64
}

// With adds a lock.
func (t Turns) With(lock Lock) Turns {
	switch {
	case lock.Flock:
		t.Flock = true
	case t.To == 0:
		t.From, t.To = lock.First, lock.First+1
	default:
		t.From, t.To = min(t.From, lock.First), max(t.To, lock.First+1)
	}
	return t
}

// Include reports whether the lock is like those.
func (t Turns) Include(lock Lock) bool { return t.With(lock) == t }

// Locks are all the locks on one inode.
type Locks struct{ Held []Lock }
