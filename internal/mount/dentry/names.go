package dentry

import (
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
)

// A Place is a name in one of the kernel's nodes.
type Place struct {
	Parent uint64
	Name   string
}

// A name is what the kernel has at one place.
type name struct {
	// dir is the latest of dirs. It is always safe to leave that out.
	dir *Alias
	// dirs has every alias that was last put here, and is not dead.
	dirs []*Alias
	// link is the file that was last found here.
	link HardLink
}

func (r *name) isEmpty() bool { return len(r.dirs) == 0 && r.link.File == 0 }

// A HardLink is one of a file's links, under whatever name it has by now. See schema.Inode.Serials.
// Its serial is 0 if a look-up found the file at a name that it had lost before its record was read.
type HardLink struct {
	File   paddock.Inode
	Serial uint64
}

// LinkFound returns the zero HardLink for a directory, or if nothing was found.
func LinkFound(attr *api.Attr) HardLink {
	if attr.IsDir() {
		return HardLink{}
	}
	return HardLink{attr.Inode, attr.Serial}
}

// LinkAt returns the link that the kernel last found at a place.
func (n *Nodes) LinkAt(at Place) HardLink {
	n.mu.RLock()
	defer n.mu.RUnlock()
	return n.names[at].link
}

// PlaceOf is the inverse of LinkAt.
func (n *Nodes) PlaceOf(link HardLink) (at Place, known bool) {
	n.mu.RLock()
	defer n.mu.RUnlock()
	return n.placeOf(link)
}

// OtherPlaces returns those that have a link of the file, but for one.
func (n *Nodes) OtherPlaces(file paddock.Inode, than Place) []Place {
	n.mu.RLock()
	defer n.mu.RUnlock()
	return slices.DeleteFunc(slices.Clone(n.links[file]), func(at Place) bool { return at == than })
}

// PutLink only takes the file from the place if it is given the zero HardLink.
func (n *Nodes) PutLink(link HardLink, at Place) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.putLink(link, at)
}

// DropLink takes a link from a place, unless another has come there.
func (n *Nodes) DropLink(link HardLink, at Place) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.names[at].link == link {
		n.unlink(at)
	}
}

// ForgetFile is for a file that the kernel no longer holds.
func (n *Nodes) ForgetFile(file paddock.Inode) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, at := range slices.Clone(n.links[file]) {
		n.unlink(at)
	}
}

// Unknown is for what the kernel found at a name, if its look-up was not heard.
const Unknown = ^paddock.Inode(0)

// Renamed follows a rename through this mount, in which the kernel moves its nodes itself.
// found is what the kernel found at the target, or 0.
func (n *Nodes) Renamed(from, to Place, flags uint32, found paddock.Inode) {
	n.mu.Lock()
	defer n.mu.Unlock()
	exchanges := flags&unix.RENAME_EXCHANGE != 0
	if !exchanges && from != to {
		n.bury(to, found)
	}
	source, target := n.names[from], n.names[to]
	move := func(moved name, to Place) {
		if n.putLink(moved.link, to); moved.dir != nil {
			moved.dir.Renames++
			n.put(moved.dir, to)
		}
	}
	if move(source, to); exchanges {
		move(target, from)
	}
}

// Removed follows an rmdir through this mount, after which the kernel's node is dead whichever directory was removed.
func (n *Nodes) Removed(at Place, found paddock.Inode) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.bury(at, found)
}

// The methods below need the lock.

// edit changes a name's record, which is kept only while it says anything.
func (n *Nodes) edit(at Place, change func(*name)) {
	record := n.names[at]
	if change(&record); record.isEmpty() {
		delete(n.names, at)
	} else {
		n.names[at] = record
	}
}

// put is the only way for a directory to come to a place.
func (n *Nodes) put(a *Alias, at Place) {
	if n.unplace(a); a.Place != at {
		a.Steps, a.Former, a.Place = a.Steps+1, a.Place, at
	}
	switch a.State {
	case Dead:
		return
	case Vacated, Moving, Aside:
		a.Arrived = time.Now()
	}
	a.State = Placed
	n.edit(at, func(r *name) { r.dir, r.dirs = a, append(r.dirs, a) })
	if parent := n.aliases[at.Parent]; parent != nil {
		parent.Branched = true
	}
}

func (n *Nodes) unplace(a *Alias) {
	n.edit(a.Place, func(r *name) {
		if r.dirs = slices.DeleteFunc(r.dirs, func(other *Alias) bool { return other == a }); r.dir == a {
			r.dir = nil
		}
	})
}

// bury empties a place whose node the kernel has marked as dead, so that it is not given again.
// The request does not say which node that is. Its look-up may have found one that we have since taken to be gone from there.
func (n *Nodes) bury(at Place, found paddock.Inode) {
	for _, a := range slices.Clone(n.names[at].dirs) {
		if hasLeft := a.State == Aside || a.HasNoName() && found != Unknown && found != a.Inode; !hasLeft {
			a.State = Dead
			n.unplace(a)
			n.Unlist(a)
		}
	}
	n.edit(at, func(r *name) { r.dir = nil })
}

func (n *Nodes) placeOf(link HardLink) (at Place, known bool) {
	for _, at := range n.links[link.File] {
		if n.names[at].link == link {
			return at, true
		}
	}
	return Place{}, false
}

func (n *Nodes) putLink(link HardLink, to Place) {
	if n.names[to].link == link {
		return
	}
	if from, known := n.placeOf(link); known {
		n.unlink(from)
	}
	if n.unlink(to); link.File != 0 {
		n.edit(to, func(r *name) { r.link = link })
		n.links[link.File] = append(n.links[link.File], to)
	}
}

func (n *Nodes) unlink(at Place) {
	file := n.names[at].link.File
	n.edit(at, func(r *name) { r.link = HardLink{} })
	if n.links[file] = slices.DeleteFunc(n.links[file], func(other Place) bool { return other == at }); len(n.links[file]) == 0 {
		delete(n.links, file)
	}
}
