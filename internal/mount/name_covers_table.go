package mount

import (
	"slices"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/mount/dentry"
)

// A hardLink is one of a file's links, under whatever name it has by now. See schema.Inode.Serials.
// Its serial is 0 if a look-up found the file at a name that it had lost before its record was read.
type hardLink struct {
	file   paddock.Inode
	serial uint64
}

// linkFound returns the zero hardLink for a directory, or if nothing was found.
func linkFound(attr *api.Attr) hardLink {
	if attr.IsDir() {
		return hardLink{}
	}
	return hardLink{attr.Inode, attr.Serial}
}

// linkPlaces has where the kernel last found each link of the files that it holds. A link has one place, and a place one link.
type linkPlaces struct {
	mu      sync.Mutex
	byPlace map[dentry.Place]hardLink
	byFile  map[paddock.Inode][]placedLink
}

type placedLink struct {
	serial uint64
	at     dentry.Place
}

func (ps *linkPlaces) linkAt(at dentry.Place) hardLink {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	return ps.byPlace[at]
}

func (ps *linkPlaces) placeOf(link hardLink) (at dentry.Place, known bool) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	return ps.find(link)
}

// otherPlaces returns those that have a link of the file, but for one.
func (ps *linkPlaces) otherPlaces(file paddock.Inode, than dentry.Place) (places []dentry.Place) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	for _, link := range ps.byFile[file] {
		if link.at != than {
			places = append(places, link.at)
		}
	}
	return places
}

func (ps *linkPlaces) put(link hardLink, at dentry.Place) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	ps.move(link, at)
}

// drop empties a place, unless another link has come there.
func (ps *linkPlaces) drop(link hardLink, at dentry.Place) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	if ps.byPlace[at] == link {
		ps.empty(at)
	}
}

// renamed follows a rename through this mount.
func (ps *linkPlaces) renamed(from, to dentry.Place, flags uint32) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	source, target := ps.byPlace[from], ps.byPlace[to]
	if ps.move(source, to); flags&unix.RENAME_EXCHANGE != 0 {
		ps.move(target, from)
	}
}

// forget is for a file that the kernel no longer holds.
func (ps *linkPlaces) forget(file paddock.Inode) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	for _, link := range ps.byFile[file] {
		delete(ps.byPlace, link.at)
	}
	delete(ps.byFile, file)
}

// The methods below need mu.

func (ps *linkPlaces) find(link hardLink) (at dentry.Place, known bool) {
	for _, placed := range ps.byFile[link.file] {
		if placed.serial == link.serial {
			return placed.at, true
		}
	}
	return dentry.Place{}, false
}

// move only empties the place if it is given the zero hardLink.
func (ps *linkPlaces) move(link hardLink, to dentry.Place) {
	if ps.byPlace[to] == link {
		return
	}
	if from, known := ps.find(link); known {
		ps.empty(from)
	}
	if ps.empty(to); link.file == 0 {
		return
	}
	if ps.byPlace == nil {
		ps.byPlace, ps.byFile = map[dentry.Place]hardLink{}, map[paddock.Inode][]placedLink{}
	}
	ps.byPlace[to], ps.byFile[link.file] = link, append(ps.byFile[link.file], placedLink{link.serial, to})
}

func (ps *linkPlaces) empty(at dentry.Place) {
	link, taken := ps.byPlace[at]
	if !taken {
		return
	}
	delete(ps.byPlace, at)
	ps.byFile[link.file] = slices.DeleteFunc(ps.byFile[link.file], func(placed placedLink) bool { return placed.at == at })
	if len(ps.byFile[link.file]) == 0 {
		delete(ps.byFile, link.file)
	}
}
