package schema

import (
	"cmp"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/kv"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple MountName

// A MountName records the last time that an administrator fenced the mounts of one name, under any credential.
type MountName struct {
	// Fence rises with each such fence. A mount rejoins only by quoting the present number.
	Fence    uint64
	FencedAt int64
}

// MountNameKey names a MountName.
func MountNameKey(name string) kv.Key { return MountNames.key(paddock.Control, name) }

// GetMountName returns the zero record if there is none.
func GetMountName(tx kv.Tx, name string) MountName {
	return *cmp.Or(Get[MountName](tx, MountNameKey(name)), &MountName{})
}
