package mount

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
)

// No inode number has any of these bits.
const (
	aliasBit = 1 << 62
	twinBit  = 1 << 61
	// A directory's aliases differ in their variant. If all of those are taken, it gets a serial number, which no handle outlasts.
	variantBits  = 7 << variantShift
	variantShift = 58
	serialBit    = 1 << 63
)

const (
	// watchedPlaces is more bearers than are parked during one look-up.
	watchedPlaces = 1024
	maxSearches   = 4
)

// nodes numbers what the kernel holds. A file's node id is its inode number.
//
// A directory goes by an alias. The kernel allows one node only one place in its tree, and cannot
// always follow a move by another mount (see moves). The directory then gets a second alias,
// and the first still works for whoever has it open or works in it.
type nodes struct {
	mu   sync.RWMutex
	last uint64
	// rootCtime is to the root what steppedCtime is to an alias.
	rootCtime int64
	aliases   map[uint64]*alias
	// placed has the latest alias at each place. It is always safe to leave one out.
	placed map[place]*alias
	// lastAt has every alias that is not dead, under the place where it was last put.
	lastAt map[place][]*alias
	// latest has the alias that each directory was last found as.
	latest map[paddock.Inode]*alias
	// open has an alias of each directory that is open.
	open map[paddock.Inode]*alias
	// behind has the alias that a look-up could not move, whose caller keeps no hold on the one that it got instead.
	behind map[paddock.Inode]*alias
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
	// steppedCtime is the ctime that the last step into it found.
	steppedCtime int64
	// pinned says that this mount is renaming it as a bearer.
	pinned bool
	// aside is where it was last set aside, and isAside says that it has not been found since. See moves.
	aside   place
	isAside bool
	// landed says that the kernel did move it there. If not, it may be anywhere.
	landed bool
	// arrived is when it was last found after that, or after it was vacated.
	arrived time.Time
	// former is the place that it had before, and expected is when a bearer last set out for it. See name_arrivals.go.
	former   place
	expected time.Time
	// dead says that the kernel has marked it as removed.
	dead bool
	// opens counts its open handles, and renames its moves through this mount.
	opens, renames int
	// steps counts the times that it has been put in another place, or set aside.
	steps int
}

func (a alias) isAsideIn(parent uint64) bool {
	return a.isAside && a.landed && a.aside.parent == parent
}

// isLoose reports whether it was found by a handle, and has yet to be found by name.
func (a alias) isLoose() bool { return a.place == place{} }

func newNodes() *nodes {
	left, _ := lru.New[place, time.Time](watchedPlaces) // fails only for a size below 1
	offered, _ := lru.New[place, offer](watchedPlaces)
	// Serial numbers start anywhere, so that a handle from an earlier mount finds no other file.
	return &nodes{last: rand.Uint64N(1 << variantShift), aliases: map[uint64]*alias{}, placed: map[place]*alias{}, lastAt: map[place][]*alias{},
		latest: map[paddock.Inode]*alias{}, open: map[paddock.Inode]*alias{}, behind: map[paddock.Inode]*alias{}, left: left, offered: offered}
}

func isAlias(node uint64) bool { return node&aliasBit != 0 }
func isTwin(node uint64) bool  { return node&twinBit != 0 }

func isDir(node uint64) bool { return node == uint64(paddock.Root) || isAlias(node) && !isTwin(node) }

// inodeIn returns the inode that a node id names by itself, or 0.
func inodeIn(node uint64) paddock.Inode {
	if node&(twinBit|serialBit) != 0 || !isAlias(node) && node&variantBits != 0 {
		return 0
	}
	return paddock.Inode(node &^ (aliasBit | variantBits))
}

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
	} else if latest != nil && (latest.isAsideIn(at.parent) || latest.isLoose()) {
		a = latest
	} else if a == nil || a.inode != attr.Inode {
		a = n.add(attr.Inode, aliasBit)
	}
	return n.give(a, attr, at)
}

// foundAnew is found for a directory that must not get a node which the kernel has.
func (n *nodes) foundAnew(attr *api.Attr, at place) uint64 {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.give(n.add(attr.Inode, aliasBit), attr, at)
}

// foundByHandle is found for a reply that gives the directory no place. If node is 0, any of its aliases will do.
func (n *nodes) foundByHandle(node uint64, attr *api.Attr) uint64 {
	n.mu.Lock()
	defer n.mu.Unlock()
	a, latest := n.aliases[node], n.latest[attr.Inode]
	if node == 0 {
		a, node = latest, n.freeID(attr.Inode, aliasBit)
	}
	if a == nil {
		a = &alias{id: node, inode: attr.Inode, vacated: true}
		n.aliases[node], n.latest[attr.Inode] = a, cmp.Or(latest, a)
	}
	a.attr = *attr
	a.held++
	return a.id
}

func (n *nodes) give(a *alias, attr *api.Attr, at place) uint64 {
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

// toBring returns the alias, if any, that must be moved for the directory to keep its node at the place. One that is open comes first.
func (n *nodes) toBring(dir paddock.Inode, to place) alias {
	n.mu.RLock()
	defer n.mu.RUnlock()
	latest, there := n.latest[dir], n.placed[to]
	a := cmp.Or(n.open[dir], n.behind[dir], latest)
	if a == nil || a == there || a.isLoose() || a.roams || a.pinned || latest != nil && (latest.roams || latest.pinned) {
		return alias{}
	}
	if there != nil && there.inode == dir && (there.opens > 0 || a.opens == 0 && (a != n.behind[dir] || there.branched)) {
		return alias{}
	}
	return *a
}

// leaveBehind says whether the next look-up is to try again to bring an alias.
func (n *nodes) leaveBehind(dir alias, again bool) {
	n.update(dir.id, func(a *alias) {
		if delete(n.behind, a.inode); again && !a.dead {
			n.behind[a.inode] = a
		}
	})
}

// wasRenamed reports whether this mount has since renamed a directory that is no bearer.
func (n *nodes) wasRenamed(dir alias) bool {
	now := n.get(dir.id)
	return now.renames > dir.renames && !now.roams && !now.pinned && now.place != dir.place
}

// isSecond reports whether the directory is open, but not by this alias.
func (n *nodes) isSecond(node uint64) bool {
	n.mu.RLock()
	defer n.mu.RUnlock()
	a := n.aliases[node]
	return a != nil && a.opens == 0 && n.open[a.inode] != nil
}

func (n *nodes) countOpens(node uint64, more int) {
	n.update(node, func(a *alias) {
		if a.opens += more; a.opens == 0 && n.open[a.inode] == a {
			delete(n.open, a.inode)
		} else if more > 0 && n.open[a.inode] == nil && !a.dead {
			n.open[a.inode] = a
		}
	})
}

// disown ends the tries to bring back an open alias.
func (n *nodes) disown(dir alias) {
	n.update(dir.id, func(a *alias) { delete(n.open, a.inode) })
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

// mayHaveLostChild reports whether a directory has changed since this was last asked, and the kernel may have directories in it.
func (n *nodes) mayHaveLostChild(node uint64, ctime int64) (may bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if a := n.aliases[node]; a != nil {
		may, a.steppedCtime = a.branched && a.steppedCtime != ctime, ctime
	} else if node == uint64(paddock.Root) {
		may, n.rootCtime = len(n.aliases) > 0 && n.rootCtime != ctime, ctime
	}
	return may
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
			serial := a.attr.Serial // as of its place
			a.attr = attr
			a.attr.Serial = serial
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

// setAside reports false if the directory has been found elsewhere meanwhile. A bearer still counts as parked.
func (n *nodes) setAside(dir alias, spot place) (stayed bool) {
	n.update(dir.id, func(a *alias) {
		if stayed = a.place == dir.place && a.arrived.Equal(dir.arrived) && !a.dead; !stayed {
			return
		}
		a.aside, a.isAside, a.landed, n.latest[a.inode] = spot, true, false, a
		a.steps++
		if a.vacated = !a.roams; a.vacated && n.placed[a.place] == a {
			delete(n.placed, a.place)
		}
	})
	return stayed
}

// land notes that the kernel has a node where it was set aside.
func (n *nodes) land(node uint64, spot place) {
	n.update(node, func(a *alias) { a.landed = a.aside == spot })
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

// places returns each place where the kernel may have a directory: it may also be on its way to or from the lobby, or be a stray.
func (n *nodes) places(dir alias) []place {
	now := n.get(dir.id)
	places := []place{now.place, spotOf(dir.id), now.aside}
	if dir.roams {
		for _, at := range n.offered.Keys() {
			if n.stray(at).id == dir.id {
				places = append(places, at)
			}
		}
	}
	return places
}

// search reports whether the test holds for the places where the kernel may have the directories.
// It takes a while, so it is made again if one has moved meanwhile. One that never rests passes if it roams.
func (n *nodes) search(dirs []alias, test func(...place) bool) (found bool) {
	for range maxSearches {
		var before []alias
		var places []place
		for _, dir := range dirs {
			if dir.id != 0 {
				before, places = append(before, n.get(dir.id)), append(places, n.places(dir)...)
			}
		}
		if test(places...) {
			return true
		}
		if !slices.ContainsFunc(before, func(dir alias) bool { return n.get(dir.id).steps > dir.steps }) {
			return false
		}
	}
	return slices.ContainsFunc(dirs, func(dir alias) bool { return n.get(dir.id).roams })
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

// twin returns an alias for a file, for one reply only. See name_twins.go.
func (n *nodes) twin(inode paddock.Inode) uint64 {
	n.mu.Lock()
	defer n.mu.Unlock()
	a := n.add(inode, aliasBit|twinBit)
	a.held = 1
	return a.id
}

// standIn is twin for a directory. The alias has no place, and no look-up finds it again.
func (n *nodes) standIn(attr *api.Attr) uint64 {
	n.mu.Lock()
	defer n.mu.Unlock()
	a := n.add(attr.Inode, aliasBit|serialBit)
	a.held, a.attr, a.vacated = 1, *attr, true
	return a.id
}

// renamed follows a rename through this mount, in which the kernel moves its nodes itself.
// wasFree says that the kernel is known to have found nothing at the target.
func (n *nodes) renamed(from, to place, flags uint32, wasFree bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if flags&unix.RENAME_EXCHANGE == 0 && from != to {
		n.bury(to, wasFree)
	}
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
	n.bury(at, false)
}

// bury empties a place whose node the kernel has marked as dead, so that it is not given again.
// The request does not say which node that is. Its look-up may have found one that we have since taken to be gone from there.
func (n *nodes) bury(at place, wasFree bool) {
	for _, a := range slices.Clone(n.lastAt[at]) {
		if hasLeft := a.isAside && a.landed || wasFree && a.vacated; !hasLeft {
			a.dead = true
			n.unplace(a)
			n.unlist(a)
		}
	}
	delete(n.placed, at)
}

// lift empties a place, and returns a function that puts what it held at another.
func (n *nodes) lift(from place) (put func(to place)) {
	dir := n.placed[from]
	delete(n.placed, from)
	return func(to place) {
		if dir != nil {
			dir.renames++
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
	n.unplace(a)
	n.unlist(a)
}

func (n *nodes) unplace(a *alias) {
	if n.placed[a.place] == a {
		delete(n.placed, a.place)
	}
	if n.lastAt[a.place] = slices.DeleteFunc(n.lastAt[a.place], func(other *alias) bool { return other == a }); len(n.lastAt[a.place]) == 0 {
		delete(n.lastAt, a.place)
	}
}

// unlist keeps an alias from being found by its inode.
func (n *nodes) unlist(a *alias) {
	if n.latest[a.inode] == a {
		delete(n.latest, a.inode)
	}
	if n.open[a.inode] == a {
		delete(n.open, a.inode)
	}
	if n.behind[a.inode] == a {
		delete(n.behind, a.inode)
	}
}

func (n *nodes) add(inode paddock.Inode, kind uint64) *alias {
	a := &alias{id: n.freeID(inode, kind), inode: inode}
	n.aliases[a.id] = a
	return a
}

func (n *nodes) freeID(inode paddock.Inode, kind uint64) uint64 {
	for variant := uint64(0); kind == aliasBit && variant <= variantBits; variant += 1 << variantShift {
		if id := aliasBit | variant | uint64(inode); n.aliases[id] == nil {
			return id
		}
	}
	n.last++
	return kind | serialBit | n.last
}

func (n *nodes) put(a *alias, at place) {
	n.unplace(a)
	n.lastAt[at] = append(n.lastAt[at], a)
	if a.place != at {
		a.steps, a.former = a.steps+1, a.place
	}
	if a.isAside || a.vacated {
		a.arrived = time.Now()
	}
	a.place, a.vacated, a.isAside, n.placed[at] = at, false, false, a
	if parent := n.aliases[at.parent]; parent != nil {
		parent.branched = true
	}
}
