package snapdir

import (
	"encoding/binary"
	"path"
	"sync"
	"syscall"

	"github.com/cespare/xxhash/v2"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/client/snapshots"
	"github.com/paddockfs/paddock/internal/fs/schema"
)

// Each version of a file has an inode number of its own, or diff(1) and the gateways would take two for one file.
// It is the same on every mount, and differs from every other in its snapshot. Its node id is that number with another tag.
const (
	bodyBits  = 60
	bodyMask  = 1<<bodyBits - 1
	numberTag = 1 << bodyBits // which no live inode has
	nodeTag   = 8 << bodyBits // the mount's own ids have the top bit only together with the next

	topNumber = numberTag | 1<<(bodyBits+1)
	topNode   = nodeTag | numberTag

	// Neighbours are scattered, since a program that keeps numbers in doubles would take them for links to one file.
	scatter, gather = 0x9e3779b97f4a7c15, 0xf1de83e19937733d // their product is 1
)

func isOurs(id uint64) bool { return id>>61 == nodeTag>>61 }

func saltOf(n schema.SnapshotNumber) uint64 {
	return xxhash.Sum64(binary.BigEndian.AppendUint64(nil, uint64(n)))
}

func numberOf(n snapshots.Node) uint64 {
	return numberTag | (uint64(n.Inode)*scatter+saltOf(n.Snapshot))&bodyMask
}

// inodeOf returns the inode that a node id stands for, if it is of that snapshot.
func inodeOf(id uint64, n schema.SnapshotNumber) paddock.Inode {
	return paddock.Inode((id - saltOf(n)) * gather & bodyMask)
}

// nodes has those that the kernel holds.
type nodes struct {
	mu   sync.Mutex
	held map[uint64]*heldNode
}

type heldNode struct {
	snapshots.Node
	replies uint64
	// at is where it was first found by a name, and isOnlyThere says that it has no other.
	at          place
	isOnlyThere bool
}

// A place is a name in the directory with that id.
type place struct {
	dir  uint64
	name string
}

// NumberOf returns the inode number that stat(2) shows for a node id, if that is in .snapshots.
func NumberOf(id uint64) (number uint64, isPast bool) {
	if id == topNode {
		return topNumber, true
	}
	return numberTag | id&bodyMask, isOurs(id)
}

func (t *nodes) pathOf(id uint64) (name string, isOnly bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for isOnly = true; id != topNode; {
		h := t.held[id]
		if h == nil || h.at == (place{}) {
			return "", false
		}
		name, isOnly, id = path.Join(h.at.name, name), isOnly && h.isOnlyThere, h.at.dir
	}
	return path.Join("/", Name, name), isOnly
}

func (t *nodes) get(id uint64) (snapshots.Node, bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if h := t.held[id]; h != nil {
		return h.Node, true
	}
	return snapshots.Node{}, false
}

// hold counts a reply that gives the kernel the node. It fails if a file of another snapshot has that id, as one pair in 2^60 does.
func (t *nodes) hold(n snapshots.Node, at place, isOnlyThere bool) (id uint64, _ error) {
	id = nodeTag | numberOf(n)&bodyMask
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.held[id] == nil {
		t.held[id] = &heldNode{Node: n}
	}
	if t.held[id].Node != n {
		return 0, syscall.EOVERFLOW
	}
	if h := t.held[id]; h.at == (place{}) {
		h.at, h.isOnlyThere = at, isOnlyThere
	}
	t.held[id].replies++
	return id, nil
}

func (t *nodes) forget(id, replies uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if h := t.held[id]; h != nil {
		if h.replies -= min(replies, h.replies); h.replies == 0 {
			delete(t.held, id)
		}
	}
}
