package mount

import (
	"sync"

	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
)

// No inode number has either of these bits.
const (
	aliasBit = 1 << 62
	twinBit  = 1 << 61
)

// nodes numbers what the kernel holds. A file's node id is its inode number.
//
// A directory gets an alias for each place where it is found. The kernel allows one node
// only one place in its tree, and to follow a move by another mount it must take locks
// that it will not wait for: it fails the call with ESTALE instead. To the kernel, then, a
// moved directory is a new one. The old alias still works for whoever has it open or works in it.
type nodes struct {
	mu      sync.RWMutex
	last    uint64
	aliases map[uint64]*alias
	// placed has the latest alias at each place. It is always safe to leave one out.
	placed map[place]*alias
}

// A place is a name in one of the kernel's nodes.
type place struct {
	parent uint64
	name   string
}

type alias struct {
	id    uint64
	inode paddock.Inode
	place place
	// held counts the replies that named it, less those that the kernel has forgotten.
	held uint64
}

func newNodes() *nodes {
	return &nodes{aliases: map[uint64]*alias{}, placed: map[place]*alias{}}
}

func isAlias(node uint64) bool { return node&aliasBit != 0 }
func isTwin(node uint64) bool  { return node&twinBit != 0 }

func isDir(node uint64) bool { return node == uint64(paddock.Root) || isAlias(node) && !isTwin(node) }

func (n *nodes) inode(node uint64) paddock.Inode {
	if !isAlias(node) {
		return paddock.Inode(node)
	}
	n.mu.RLock()
	defer n.mu.RUnlock()
	if a := n.aliases[node]; a != nil {
		return a.inode
	}
	return 0
}

// found returns the node id for a reply that puts the inode at the place.
func (n *nodes) found(attr *api.Attr, at place) uint64 {
	if !attr.IsDir() {
		return uint64(attr.Inode)
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	a := n.placed[at]
	if a == nil || a.inode != attr.Inode {
		a = n.add(attr.Inode, aliasBit)
		n.put(a, at)
	}
	a.held++
	return a.id
}

// twin returns an alias for a file, for one reply only. See twins.go.
func (n *nodes) twin(inode paddock.Inode) uint64 {
	n.mu.Lock()
	defer n.mu.Unlock()
	a := n.add(inode, aliasBit|twinBit)
	a.held++
	return a.id
}

// renamed follows a rename through this mount, in which the kernel moves its nodes itself.
func (n *nodes) renamed(from, to place, flags uint32) {
	n.mu.Lock()
	defer n.mu.Unlock()
	putSource, putTarget := n.lift(from), n.lift(to)
	putSource(to)
	if flags&unix.RENAME_EXCHANGE != 0 {
		putTarget(from)
	}
}

// lift empties a place, and returns a function that puts what it held at another.
func (n *nodes) lift(from place) (put func(to place)) {
	dir := n.placed[from]
	delete(n.placed, from)
	return func(to place) {
		if dir != nil {
			n.put(dir, to)
		}
	}
}

func (n *nodes) forget(node, replies uint64) {
	if !isAlias(node) {
		return
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	a := n.aliases[node]
	if a.held -= replies; a.held > 0 {
		return
	}
	delete(n.aliases, node)
	if n.placed[a.place] == a {
		delete(n.placed, a.place)
	}
}

func (n *nodes) add(inode paddock.Inode, kind uint64) *alias {
	n.last++
	a := &alias{id: kind | n.last, inode: inode}
	n.aliases[a.id] = a
	return a
}

func (n *nodes) put(a *alias, at place) { a.place, n.placed[at] = at, a }
