package mount

import (
	"errors"
	"sync"
	"syscall"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
)

// No inode number has either of these bits.
const (
	aliasBit = 1 << 62
	twinBit  = 1 << 61
)

// watchedPlaces is more bearers than are parked during one look-up.
const watchedPlaces = 1024

// nodes numbers what the kernel holds. A file's node id is its inode number.
//
// A directory gets an alias for each place where it is found. The kernel allows one node
// only one place in its tree, and to follow a move by another mount it must take locks
// that it will not wait for: it fails the call with ESTALE instead. To the kernel, then, a
// moved directory is a new one. The old alias still works for whoever has it open or works in it.
// The exception is a directory that has mounts beneath it. See submounts.
type nodes struct {
	mu      sync.RWMutex
	last    uint64
	aliases map[uint64]*alias
	// placed has the latest alias at each place. It is always safe to leave one out.
	placed map[place]*alias
	// latest has the alias that each directory was last found as.
	latest map[paddock.Inode]*alias
	// left has when a bearer was last parked from each place.
	left *lru.Cache[place, time.Time]
	// offered has the roaming alias that was last given at each place. The kernel may take replies in another order, or fail to move it.
	offered *lru.Cache[place, offer]
}

type offer struct {
	node uint64
	when time.Time
	// missed is when the mount table first showed that it is not there.
	missed time.Time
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
	// attr is what the latest look-up or stat found.
	attr api.Attr
	// vacated says that a look-up has since found it gone from its place, so the kernel has dropped the name.
	vacated bool
	// roams says that it has been parked, and so stands for its directory in every place while it is a bearer.
	roams bool
	// branched says that a directory has been found in it.
	branched bool
	// pinned says that this mount is renaming it as a bearer.
	pinned bool
}

func newNodes() *nodes {
	left, _ := lru.New[place, time.Time](watchedPlaces) // fails only for a size below 1
	offered, _ := lru.New[place, offer](watchedPlaces)
	return &nodes{aliases: map[uint64]*alias{}, placed: map[place]*alias{}, latest: map[paddock.Inode]*alias{}, left: left, offered: offered}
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
	if latest := n.latest[attr.Inode]; latest != nil && latest.roams && !latest.pinned {
		a = latest
		n.offered.Add(at, offer{node: a.id, when: time.Now()})
	} else if a == nil || a.inode != attr.Inode {
		a = n.add(attr.Inode, aliasBit)
	}
	n.put(a, at)
	n.latest[attr.Inode], a.attr = a, *attr
	a.held++
	return a.id
}

// get returns a copy of the alias, or the zero alias. So do at and elsewhere.
func (n *nodes) get(node uint64) alias {
	n.mu.RLock()
	defer n.mu.RUnlock()
	if a := n.aliases[node]; a != nil {
		return *a
	}
	return alias{}
}

// at returns the directory that the kernel has at the place.
func (n *nodes) at(at place) alias {
	n.mu.RLock()
	defer n.mu.RUnlock()
	if a := n.placed[at]; a != nil && !a.vacated {
		return *a
	}
	return alias{}
}

// elsewhere returns the directory, if the kernel has it under another name that is neither pinned nor in the lobby.
func (n *nodes) elsewhere(dir paddock.Inode, than place) alias {
	n.mu.RLock()
	defer n.mu.RUnlock()
	if a := n.latest[dir]; a != nil && a.place != than && a.place.parent != lobbyNode && !a.vacated && !a.pinned {
		return *a
	}
	return alias{}
}

func (n *nodes) latestOf(dir paddock.Inode) alias {
	n.mu.RLock()
	defer n.mu.RUnlock()
	if a := n.latest[dir]; a != nil {
		return *a
	}
	return alias{}
}

// children returns the directories that the kernel has in one. It looks at every alias.
func (n *nodes) children(parent uint64) (children []alias) {
	n.mu.RLock()
	defer n.mu.RUnlock()
	for at, a := range n.placed {
		if at.parent == parent && !a.vacated {
			children = append(children, *a)
		}
	}
	return children
}

// path returns where the kernel has a directory, from the root.
func (n *nodes) path(node uint64) (path string, known bool) {
	n.mu.RLock()
	defer n.mu.RUnlock()
	for range len(n.aliases) + 1 {
		switch a := n.aliases[node]; {
		case node == uint64(paddock.Root):
			return path, true
		case node == lobbyNode:
			return "/" + lobbyName + path, true
		case a == nil:
			return "", false
		default:
			path, node = "/"+a.place.name+path, a.place.parent
		}
	}
	return "", false
}

// update reports false if the kernel has forgotten the node.
func (n *nodes) update(node uint64, change func(*alias)) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	a := n.aliases[node]
	if a != nil {
		change(a)
	}
	return a != nil
}

// hold counts one more reply that names the node.
func (n *nodes) hold(node uint64) bool { return n.update(node, func(a *alias) { a.held++ }) }

// outlast passes on the outcome of a stat, unless that found a directory freed. It may still be open, or be worked in.
func (n *nodes) outlast(node uint64, attr api.Attr, err error) (api.Attr, error) {
	if !isDir(node) {
		return attr, err
	}
	n.update(node, func(a *alias) {
		if err == nil {
			a.attr = attr
		} else if errors.Is(err, syscall.ESTALE) {
			attr, err = a.attr, nil
			attr.Links = 0
		}
	})
	return attr, err
}

func (n *nodes) vacate(at place, node uint64) {
	n.update(node, func(a *alias) {
		if a.place == at {
			a.vacated, a.roams = true, false
		}
	})
}

// stopRoaming is for a directory that was found to be no bearer, unless it has moved since.
func (n *nodes) stopRoaming(dir alias) {
	n.update(dir.id, func(a *alias) { a.roams = a.roams && a.place != dir.place })
}

func (n *nodes) parked(node uint64, spot place) {
	n.update(node, func(a *alias) {
		n.left.Add(a.place, time.Now())
		n.put(a, spot)
		n.latest[a.inode], a.roams = a, true
	})
}

// stray returns the roaming alias that the kernel may have at a place, though it has been given another since.
func (n *nodes) stray(at place) alias {
	if last, ok := n.offered.Peek(at); ok && time.Since(last.when) < parkingPatience {
		return n.get(last.node)
	}
	return alias{}
}

// miss notes that the mount table does not show the stray at a place, and returns since when.
func (n *nodes) miss(at place) time.Time {
	n.mu.Lock()
	defer n.mu.Unlock()
	last, _ := n.offered.Peek(at)
	if last.missed.IsZero() {
		last.missed = time.Now()
		n.offered.Add(at, last)
	}
	return last.missed
}

// places returns each place where the kernel may have a directory: it may also be on its way to the lobby, or be a stray.
func (n *nodes) places(dir alias) []place {
	places := []place{n.get(dir.id).place, spotOf(dir.id)}
	if dir.roams {
		for _, at := range n.offered.Keys() {
			if n.stray(at).id == dir.id {
				places = append(places, at)
			}
		}
	}
	return places
}

// leftSince reports whether a bearer has been parked from the place since then.
func (n *nodes) leftSince(at place, then time.Time) bool {
	when, left := n.left.Peek(at)
	return left && then.Before(when)
}

func (n *nodes) setPinned(pinned bool, nodes ...uint64) {
	for _, node := range nodes {
		n.update(node, func(a *alias) { a.pinned = pinned })
	}
}

// twin returns an alias for a file, for one reply only. See twins.go.
func (n *nodes) twin(inode paddock.Inode) uint64 {
	n.mu.Lock()
	defer n.mu.Unlock()
	a := n.add(inode, aliasBit|twinBit)
	a.held = 1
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

// removed follows an rmdir through this mount, after which the kernel's node is dead whichever directory was removed.
func (n *nodes) removed(at place) {
	n.mu.Lock()
	defer n.mu.Unlock()
	delete(n.placed, at)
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
	if n.latest[a.inode] == a {
		delete(n.latest, a.inode)
	}
}

func (n *nodes) add(inode paddock.Inode, kind uint64) *alias {
	n.last++
	a := &alias{id: kind | n.last, inode: inode}
	n.aliases[a.id] = a
	return a
}

func (n *nodes) put(a *alias, at place) {
	if n.placed[a.place] == a {
		delete(n.placed, a.place)
	}
	a.place, a.vacated, n.placed[at] = at, false, a
	if parent := n.aliases[at.parent]; parent != nil {
		parent.branched = true
	}
}
