package mount

import (
	"sync"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
)

// No inode number has either of these bits.
const (
	aliasBit = 1 << 62
	twinBit  = 1 << 61
)

const placesRemembered = 1 << 15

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
	// files has what else the kernel may hold at each place: a regular file's inode, or zero for any other kind.
	files *simplelru.LRU[place, paddock.Inode]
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
	// crowded says that some of the directory's places have been dropped from files.
	crowded bool
}

func newNodes() *nodes {
	files, _ := simplelru.NewLRU[place, paddock.Inode](placesRemembered, nil) // fails only for a size below 1
	return &nodes{aliases: map[uint64]*alias{fuse.FUSE_ROOT_ID: {}}, placed: map[place]*alias{}, files: files}
}

func isAlias(node uint64) bool { return node&aliasBit != 0 }
func isTwin(node uint64) bool  { return node&twinBit != 0 }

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
	n.mu.Lock()
	defer n.mu.Unlock()
	if !attr.IsDir() {
		n.putFile(attr, at)
		return uint64(attr.Inode)
	}
	n.files.Remove(at)
	a := n.placed[at]
	if a == nil || a.inode != attr.Inode {
		a = n.add(attr.Inode, aliasBit)
		n.put(a, at)
	}
	a.held++
	return a.id
}

// emptied notes that the kernel has been told that the place holds nothing.
func (n *nodes) emptied(at place) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.files.Remove(at)
}

// fileAt returns the regular file that the kernel holds at the place, or zero if it holds nothing.
// It fails if the kernel may hold anything else.
func (n *nodes) fileAt(at place) (_ paddock.Inode, ok bool) {
	n.mu.RLock()
	defer n.mu.RUnlock()
	if inode, held := n.files.Peek(at); held {
		return inode, inode != 0
	}
	dir := n.aliases[at.parent]
	return 0, n.placed[at] == nil && dir != nil && !dir.crowded
}

// placeOf returns where the kernel last found a directory.
func (n *nodes) placeOf(node uint64) (_ place, ok bool) {
	n.mu.RLock()
	defer n.mu.RUnlock()
	if a := n.aliases[node]; a != nil && n.placed[a.place] == a {
		return a.place, true
	}
	return place{}, false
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
	file, isFile := n.files.Peek(from)
	delete(n.placed, from)
	n.files.Remove(from)
	return func(to place) {
		if isFile {
			n.files.Add(to, file)
		} else if dir != nil {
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

func (n *nodes) putFile(attr *api.Attr, at place) {
	if n.files.Len() == placesRemembered && !n.files.Contains(at) {
		if oldest, _, _ := n.files.RemoveOldest(); n.aliases[oldest.parent] != nil {
			n.aliases[oldest.parent].crowded = true
		}
	}
	if attr.Mode&unix.S_IFMT == unix.S_IFREG {
		n.files.Add(at, attr.Inode)
	} else {
		n.files.Add(at, 0)
	}
}
