package schema

import "github.com/paddockfs/paddock"

//go:generate go tool msgp -io=false -tests=false
//msgp:limit arrays:65536
//msgp:vartuple Incomplete

// An Incomplete keeps a file, or a directory above it, from taking a new name.
type Incomplete struct {
	// Version is the one of the file that lacks writes. Any later one may be renamed.
	Version uint64
	// NoRoom says that the writes found the disks full.
	NoRoom bool
	// Beneath has the files under a directory that have been incomplete, oldest first. Only their own records say if they still are.
	Beneath []paddock.Inode
}
