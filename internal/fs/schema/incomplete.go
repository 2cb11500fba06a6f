package schema

import (
	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/kv"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:limit arrays:65536
//msgp:vartuple Incomplete Loss

// An Incomplete keeps a file, and each directory above it, from taking a new name.
type Incomplete struct{ Losses []Loss }

// A Loss is writes that a mount had accepted and has dropped.
type Loss struct {
	// Epoch is the one that they were written under. Number tells its losses apart.
	Epoch  paddock.Epoch
	Number uint64
	// Version is the one of the file that lacks them.
	Version uint64
	// NoRoom says that they found the disks full.
	NoRoom bool
	// Lasting says that a later version is refused one name too, unless the file has been emptied.
	Lasting bool
}

// IncompleteKey names the row which says that a file beneath dir has been incomplete. Only its own record says if it still is.
func IncompleteKey(dir, file paddock.Inode) kv.Key {
	return IncompleteFiles.key(dir.Partition(), "", uint64(dir), uint64(file))
}
