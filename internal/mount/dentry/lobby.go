package dentry

import (
	"strconv"
	"strings"
	"time"

	"github.com/paddockfs/paddock/internal/fs/namespace"
)

// The lobby is a directory in the root that only the mount's own threads can find. A directory that has mounts beneath it
// is parked there, between another node's rename of it and the look-up that finds its new name.

// LobbyNode is neither an inode number nor an alias.
const LobbyNode = twinBit

// ParkingPatience bounds the tries to park a directory, each of which fails if a lock that it needs is taken.
const ParkingPatience = 30 * time.Second

// LobbyName is too long to be any file's.
var LobbyName = strings.Repeat("_", namespace.MaxNameBytes+1)

// SpotOf returns the place in the lobby where a node is parked.
func SpotOf(node uint64) Place { return Place{LobbyNode, strconv.FormatUint(node, 10)} }

// ParkedNode returns the node that a name in the lobby stands for, or 0.
func ParkedNode(name string) uint64 {
	if node, _ := strconv.ParseUint(name, 10, 64); isAlias(node) {
		return node
	}
	return 0
}
