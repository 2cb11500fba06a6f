// Package paddock is the vocabulary that every other package shares: a distinct
// type for each kind of name, and the errors that survive a trip over the network.
package paddock

//go:generate go tool msgp -io=false -tests=false
//msgp:ignore Role

// A Partition is one Raft group of the metadata store.
type Partition uint16

// Control is the partition that also holds epochs, arenas and the list of servers.
const Control Partition = 0

// An Inode names a file, a directory or any other node of the tree. Its high
// bits name its partition. Numbers are never used again.
type Inode uint64

// Root is the top of the tree. It lives in the control partition.
const Root Inode = 1

const serialBits = 48

// MakeInode returns the inode with the given serial number in p.
func MakeInode(p Partition, serial uint64) Inode { return Inode(p)<<serialBits | Inode(serial) }

// Partition returns the partition that holds the inode, its entries and its extents.
func (i Inode) Partition() Partition { return Partition(i >> serialBits) }

// Serial returns the inode's number within its partition.
func (i Inode) Serial() uint64 { return uint64(i) & (1<<serialBits - 1) }

// An Epoch is one life of one mount. Epochs start at 1, only rise, and are never used again.
type Epoch uint64

// An ArenaID names an append-only stretch of file data, with a copy on each of
// several block servers. It is never used again, so it is also the arena's
// generation: a stale extent can name an arena that is gone, but never its successor.
type ArenaID uint64

// A Token is the right to append to one arena. Tokens only rise, over all arenas together.
type Token uint64

// A Role is what a credential allows its holder to be.
type Role uint8

// The roles.
const (
	RoleMount Role = 1 << iota
	RoleServer
	RoleAdmin

	AnyRole = RoleMount | RoleServer | RoleAdmin
)
