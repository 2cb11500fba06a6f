package dentry

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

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
	madeUpBits   = twinBit | 1<<32
)

const (
	// watchedPlaces is more bearers than are parked during one look-up.
	watchedPlaces = 1024
	maxSearches   = 4
)

// Nodes is the table of what the kernel holds. A file's node id is its inode number.
//
// A directory goes by an alias. The kernel allows one node only one place in its tree, and cannot
// always follow a move by another mount (see moves). The directory then gets a second alias,
// and the first still works for whoever has it open or works in it.
//
// Its invariants, which check_test.go checks:
//
//   - An alias that is neither dead nor loose is listed at its place, and nowhere else.
//   - A link of a file has one place, and a place one link.
//   - A directory is open by one alias at most, apart from those that were removed before it was restored.
//   - No look-up is given a dead alias.
//   - No record outlasts the kernel's nodes.
type Nodes struct {
	mu   sync.RWMutex
	last uint64
	// rootCtime is to the root what steppedCtime is to an alias.
	rootCtime int64
	aliases   map[uint64]*Alias
	names     map[Place]name
	// links has the places of each file.
	links map[paddock.Inode][]Place
	// latest has the alias that each directory was last found as.
	latest map[paddock.Inode]*Alias
	// open has the one alias by which each directory is open.
	open map[paddock.Inode]*Alias
	// behind has the alias that a look-up could not move, whose caller keeps no hold on the one that it got instead.
	behind map[paddock.Inode]*Alias
	// Left has when a bearer was last parked from each place.
	Left *lru.Cache[Place, time.Time]
	// offered has the roaming alias that was last given at each place. The kernel may take replies in another order, or fail to move it.
	offered *lru.Cache[Place, offer]
}

type offer struct {
	node uint64
	when time.Time
	// missed is when the mount table first showed that it is not there.
	missed time.Time
}

// A State says where the kernel has an alias.
type State uint8

// The states.
const (
	Placed  State = iota // at its Place, which may be in the lobby
	Vacated              // under no name: a look-up has found it gone from its Place, or it has never had one
	Moving               // anywhere: a helper thread has been told that it is at Aside. See mount/name_moves.go.
	Aside                // there
	Dead                 // marked as removed
)

// An Alias is one of a directory's nodes.
type Alias struct {
	ID    uint64
	Inode paddock.Inode
	Place Place
	// held counts the replies that named it, less those that the kernel has forgotten.
	held uint64
	// Attr is what the latest look-up or stat found.
	Attr  api.Attr
	State State
	// Roams says that it has been parked, and so stands for its directory in every place while it is a bearer.
	Roams bool
	// Branched says that a directory has been found in it.
	Branched bool
	// SteppedCtime is the ctime that the last step into it found.
	SteppedCtime int64
	// Pinned says that this mount is renaming it as a bearer.
	Pinned bool
	// Aside is where it was last set aside.
	Aside Place
	// Arrived is when it was last found after that, or after it was vacated.
	Arrived time.Time
	// Former is the place that it had before, and expected is when a bearer last set out for it. See mount/name_submounts.go.
	Former   Place
	expected time.Time
	// unlisted says that no look-up is to be given it again.
	unlisted bool
	// Opens counts its open handles, and renames its moves through this mount.
	Opens, Renames int
	// Steps counts the times that it has been put in another place, or set aside.
	Steps int
}

func (a Alias) IsAsideIn(parent uint64) bool {
	return a.State == Aside && a.Aside.Parent == parent
}

// IsSetAside reports whether it has been, and has not been found since.
func (a Alias) IsSetAside() bool { return a.State == Moving || a.State == Aside }

// HasNoName reports whether the kernel has dropped the name at its Place. A bearer that is set aside still counts as parked.
func (a Alias) HasNoName() bool { return a.State == Vacated || a.IsSetAside() && !a.Roams }

// IsLoose reports whether it was found by a handle, and has yet to be found by name.
func (a Alias) IsLoose() bool { return a.Place == Place{} }

func NewNodes() *Nodes {
	left, _ := lru.New[Place, time.Time](watchedPlaces) // fails only for a size below 1
	offered, _ := lru.New[Place, offer](watchedPlaces)
	// Serial numbers start anywhere, so that a handle from an earlier mount finds no other file.
	return &Nodes{last: rand.Uint64N(1 << variantShift), aliases: map[uint64]*Alias{}, names: map[Place]name{}, links: map[paddock.Inode][]Place{},
		latest: map[paddock.Inode]*Alias{}, open: map[paddock.Inode]*Alias{}, behind: map[paddock.Inode]*Alias{}, Left: left, offered: offered}
}

func isAlias(node uint64) bool { return node&aliasBit != 0 && node != TopNode }
func IsTwin(node uint64) bool  { return node&twinBit != 0 }

func IsDir(node uint64) bool { return IsRoot(node) || isAlias(node) && !IsTwin(node) }

// InodeIn returns the inode that a node id names by itself, or 0.
func InodeIn(node uint64) paddock.Inode {
	if node&(twinBit|serialBit) != 0 || !isAlias(node) && node&variantBits != 0 {
		return 0
	}
	return paddock.Inode(node &^ (aliasBit | variantBits))
}

// MadeUpNode returns a node id that stands for no inode.
func MadeUpNode(serial uint32) uint64 { return madeUpBits | uint64(serial) }

func (n *Nodes) Inode(node uint64) paddock.Inode {
	if node>>32 == madeUpBits>>32 {
		return 0
	}
	if !isAlias(node) {
		return paddock.Inode(node &^ aliasBit)
	}
	n.mu.RLock()
	defer n.mu.RUnlock()
	if a := n.aliases[node]; a != nil {
		return a.Inode
	}
	return 0
}

// Found returns the node id for a reply that puts the inode at the place.
func (n *Nodes) Found(attr *api.Attr, at Place) uint64 {
	if !attr.IsDir() {
		return uint64(attr.Inode)
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	a := n.names[at].dir
	if latest := n.latest[attr.Inode]; latest != nil && latest.Roams && !latest.Pinned {
		a = latest
		n.offered.Add(at, offer{node: a.ID, when: time.Now()})
	} else if latest != nil && (latest.IsAsideIn(at.Parent) || latest.IsLoose()) {
		a = latest
	} else if a == nil || a.Inode != attr.Inode {
		a = n.add(attr.Inode, aliasBit)
	}
	return n.give(a, attr, at)
}

// FoundAnew is found for a directory that must not get a node which the kernel has.
func (n *Nodes) FoundAnew(attr *api.Attr, at Place) uint64 {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.give(n.add(attr.Inode, aliasBit), attr, at)
}

// FoundByHandle is found for a reply that gives the directory no place. If node is 0, any of its aliases will do.
func (n *Nodes) FoundByHandle(node uint64, attr *api.Attr) uint64 {
	n.mu.Lock()
	defer n.mu.Unlock()
	a, latest := n.aliases[node], n.latest[attr.Inode]
	if node == 0 {
		a, node = latest, n.freeID(attr.Inode, aliasBit)
	}
	if a == nil {
		a = &Alias{ID: node, Inode: attr.Inode, State: Vacated}
		n.aliases[node], n.latest[attr.Inode] = a, cmp.Or(latest, a)
	}
	a.Attr = *attr
	a.held++
	return a.ID
}

func (n *Nodes) give(a *Alias, attr *api.Attr, at Place) uint64 {
	n.put(a, at)
	n.latest[attr.Inode], a.Attr = a, *attr
	a.held++
	return a.ID
}

// Get returns a copy of the alias, or the zero alias. So do at and elsewhere.
func (n *Nodes) Get(node uint64) Alias {
	n.mu.RLock()
	defer n.mu.RUnlock()
	if a := n.aliases[node]; a != nil {
		return *a
	}
	return Alias{}
}

// At returns the directory that the kernel has at the place.
func (n *Nodes) At(at Place) Alias {
	n.mu.RLock()
	defer n.mu.RUnlock()
	if a := n.names[at].dir; a != nil && !a.HasNoName() {
		return *a
	}
	return Alias{}
}

// Elsewhere returns the directory, if the kernel has it under another name that is neither pinned nor in the lobby.
func (n *Nodes) Elsewhere(dir paddock.Inode, than Place) Alias {
	n.mu.RLock()
	defer n.mu.RUnlock()
	if a := n.latest[dir]; a != nil && a.Place != than && a.Place.Parent != LobbyNode && !a.HasNoName() && !a.Pinned {
		return *a
	}
	return Alias{}
}

func (n *Nodes) LatestOf(dir paddock.Inode) Alias {
	n.mu.RLock()
	defer n.mu.RUnlock()
	if a := n.latest[dir]; a != nil {
		return *a
	}
	return Alias{}
}

// NodeOf returns the node that a directory was last found as, or 0.
func (n *Nodes) NodeOf(dir paddock.Inode) uint64 {
	if dir == paddock.Root {
		return TopNode
	}
	return n.LatestOf(dir).ID
}

// ToBring returns the alias, if any, that must be moved for the directory to keep its node at the place. One that is open comes first.
func (n *Nodes) ToBring(dir paddock.Inode, to Place) Alias {
	n.mu.RLock()
	defer n.mu.RUnlock()
	latest, there := n.latest[dir], n.names[to].dir
	a := cmp.Or(n.behind[dir], latest)
	if open := n.open[dir]; open != nil && !open.unlisted {
		a = open
	}
	if a == nil || a == there || a.IsLoose() || a.Roams || a.Pinned || latest != nil && (latest.Roams || latest.Pinned) {
		return Alias{}
	}
	if there != nil && there.Inode == dir && (there.Opens > 0 || a.Opens == 0 && (a != n.behind[dir] || there.Branched)) {
		return Alias{}
	}
	return *a
}

// LeaveBehind says whether the next look-up is to try again to bring an alias.
func (n *Nodes) LeaveBehind(dir Alias, again bool) {
	n.Update(dir.ID, func(a *Alias) {
		if delete(n.behind, a.Inode); again && a.State != Dead {
			n.behind[a.Inode] = a
		}
	})
}

// WasRenamed reports whether this mount has since renamed a directory that is no bearer.
func (n *Nodes) WasRenamed(dir Alias) bool {
	now := n.Get(dir.ID)
	return now.Renames > dir.Renames && !now.Roams && !now.Pinned && now.Place != dir.Place
}

// Open counts an open of a directory, unless that is open by another alias. The kernel keeps the locks of each alias apart.
// One that the kernel has seen removed does not count once the directory is back from the trash, with a new serial.
func (n *Nodes) Open(node uint64) (allowed bool) {
	allowed = true
	n.Update(node, func(a *Alias) {
		other := cmp.Or(n.open[a.Inode], a)
		if allowed = other == a || other.unlisted && other.Attr.Serial != a.Attr.Serial; allowed {
			n.open[a.Inode], a.Opens = a, a.Opens+1
		}
	})
	return allowed
}

// IsOpen reports whether a directory is.
func (n *Nodes) IsOpen(dir paddock.Inode) bool {
	n.mu.RLock()
	defer n.mu.RUnlock()
	return n.open[dir] != nil
}

// Close undoes Open.
func (n *Nodes) Close(node uint64) {
	n.Update(node, func(a *Alias) {
		if a.Opens--; a.Opens == 0 && n.open[a.Inode] == a {
			delete(n.open, a.Inode)
		}
	})
}

// Prefer has look-ups find the directory by this alias.
func (n *Nodes) Prefer(node uint64) {
	n.Update(node, func(a *Alias) {
		if !a.unlisted {
			n.latest[a.Inode] = a
		}
	})
}

// Children returns the directories that the kernel has in one. It looks at every name.
func (n *Nodes) Children(parent uint64) (children []Alias) {
	n.mu.RLock()
	defer n.mu.RUnlock()
	for at, r := range n.names {
		if at.Parent == parent && r.dir != nil && !r.dir.HasNoName() {
			children = append(children, *r.dir)
		}
	}
	return children
}

// MayHaveLostChild reports whether a directory has changed since this was last asked, and the kernel may have directories in it.
func (n *Nodes) MayHaveLostChild(node uint64, ctime int64) (may bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if a := n.aliases[node]; a != nil {
		may, a.SteppedCtime = a.Branched && a.SteppedCtime != ctime, ctime
	} else if node == TopNode {
		may, n.rootCtime = len(n.aliases) > 0 && n.rootCtime != ctime, ctime
	}
	return may
}

// Path returns where the kernel has a directory, as the table of mounts gives that.
func (n *Nodes) Path(node uint64) (path string, known bool) {
	n.mu.RLock()
	defer n.mu.RUnlock()
	for range len(n.aliases) + 1 {
		switch a := n.aliases[node]; {
		case node == rootNode:
			return path, true
		case node == TopNode:
			return TopPath + path, true
		case node == LobbyNode:
			return TopPath + "/" + LobbyName + path, true
		case a == nil:
			return "", false
		default:
			path, node = "/"+a.Place.Name+path, a.Place.Parent
		}
	}
	return "", false
}

// Update reports false if the kernel has forgotten the node.
func (n *Nodes) Update(node uint64, change func(*Alias)) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	a := n.aliases[node]
	if a != nil {
		change(a)
	}
	return a != nil
}

// Hold counts one more reply that names the node.
func (n *Nodes) Hold(node uint64) bool { return n.Update(node, func(a *Alias) { a.held++ }) }

// Outlast passes on the outcome of a stat, unless that found a directory freed. It may still be open, or be worked in.
func (n *Nodes) Outlast(node uint64, attr api.Attr, err error) (api.Attr, error) {
	if !IsDir(node) {
		return attr, err
	}
	n.Update(node, func(a *Alias) {
		if err == nil {
			serial := a.Attr.Serial // as of its place
			a.Attr = attr
			a.Attr.Serial = serial
		} else if errors.Is(err, syscall.ESTALE) {
			attr, err = a.Attr, nil
			attr.Links = 0
		}
	})
	return attr, err
}

func (n *Nodes) Vacate(at Place, node uint64) {
	n.Update(node, func(a *Alias) {
		if a.Place == at {
			a.State, a.Roams = max(a.State, Vacated), false
		}
	})
}

// StopRoaming is for a directory that was found to be no bearer, unless it has moved since.
func (n *Nodes) StopRoaming(dir Alias) {
	n.Update(dir.ID, func(a *Alias) { a.Roams = a.Roams && a.Place != dir.Place })
}

func (n *Nodes) Parked(node uint64, spot Place) {
	n.Update(node, func(a *Alias) {
		n.Left.Add(a.Place, time.Now())
		n.put(a, spot)
		if a.Roams = true; a.State != Dead {
			n.latest[a.Inode], a.unlisted = a, false
		}
	})
}

// SetAside reports false if the directory has been found elsewhere meanwhile.
func (n *Nodes) SetAside(dir Alias, spot Place) (stayed bool) {
	n.Update(dir.ID, func(a *Alias) {
		if stayed = a.Place == dir.Place && a.Arrived.Equal(dir.Arrived) && a.State != Dead; !stayed {
			return
		}
		a.Aside, a.State, a.Steps = spot, Moving, a.Steps+1
		if !a.Roams && n.names[a.Place].dir == a {
			n.edit(a.Place, func(r *name) { r.dir = nil })
		}
	})
	return stayed
}

// Land notes that the kernel has a node where it was set aside.
func (n *Nodes) Land(node uint64, spot Place) {
	n.Update(node, func(a *Alias) {
		if a.State == Moving && a.Aside == spot {
			a.State = Aside
		}
	})
}

// Stray returns the roaming alias that the kernel may have at a place, though it has been given another since.
func (n *Nodes) Stray(at Place) Alias {
	if last, ok := n.offered.Peek(at); ok && time.Since(last.when) < ParkingPatience {
		return n.Get(last.node)
	}
	return Alias{}
}

// Miss notes that the mount table does not show the stray at a place, and returns since when.
func (n *Nodes) Miss(at Place) time.Time {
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
func (n *Nodes) places(dir Alias) []Place {
	now := n.Get(dir.ID)
	places := []Place{now.Place, SpotOf(dir.ID), now.Aside}
	if dir.Roams {
		for _, at := range n.offered.Keys() {
			if n.Stray(at).ID == dir.ID {
				places = append(places, at)
			}
		}
	}
	return places
}

// Search reports whether the test holds for the places where the kernel may have the directories.
// It takes a while, so it is made again if one has moved meanwhile. One that never rests passes if it roams.
func (n *Nodes) Search(dirs []Alias, test func(...Place) bool) (found bool) {
	for range maxSearches {
		var before []Alias
		var places []Place
		for _, dir := range dirs {
			if dir.ID != 0 {
				before, places = append(before, n.Get(dir.ID)), append(places, n.places(dir)...)
			}
		}
		if test(places...) {
			return true
		}
		if !slices.ContainsFunc(before, func(dir Alias) bool { return n.Get(dir.ID).Steps > dir.Steps }) {
			return false
		}
	}
	return slices.ContainsFunc(dirs, func(dir Alias) bool { return n.Get(dir.ID).Roams })
}

// LeftSince reports whether a bearer has been parked from the place since then.
func (n *Nodes) LeftSince(at Place, then time.Time) bool {
	when, left := n.Left.Peek(at)
	return left && then.Before(when)
}

func (n *Nodes) SetPinned(pinned bool, nodes ...uint64) {
	for _, node := range nodes {
		n.Update(node, func(a *Alias) { a.Pinned = pinned })
	}
}

// Twin returns an alias for a file, for one reply only. See mount/name_twins.go.
func (n *Nodes) Twin(inode paddock.Inode) uint64 {
	n.mu.Lock()
	defer n.mu.Unlock()
	a := n.add(inode, aliasBit|twinBit)
	a.held = 1
	return a.ID
}

// StandIn is twin for a directory. The alias has no place, and no look-up finds it again.
func (n *Nodes) StandIn(attr *api.Attr) uint64 {
	n.mu.Lock()
	defer n.mu.Unlock()
	a := n.add(attr.Inode, aliasBit|serialBit)
	a.held, a.Attr, a.State = 1, *attr, Vacated
	return a.ID
}

func (n *Nodes) Forget(node, replies uint64) {
	if !isAlias(node) {
		return
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	a := n.aliases[node]
	if a.held -= replies; a.held > 0 {
		return
	}
	if delete(n.aliases, node); n.open[a.Inode] == a { // a release is sent in the background, and may come later
		delete(n.open, a.Inode)
	}
	n.unplace(a)
	n.Unlist(a)
}

// Unlist keeps an alias from being found by its inode.
func (n *Nodes) Unlist(a *Alias) {
	if n.latest[a.Inode] == a {
		delete(n.latest, a.Inode)
	}
	a.unlisted = true
	if n.behind[a.Inode] == a {
		delete(n.behind, a.Inode)
	}
}

func (n *Nodes) add(inode paddock.Inode, kind uint64) *Alias {
	a := &Alias{ID: n.freeID(inode, kind), Inode: inode}
	n.aliases[a.ID] = a
	return a
}

func (n *Nodes) freeID(inode paddock.Inode, kind uint64) uint64 {
	for variant := uint64(0); kind == aliasBit && variant <= variantBits; variant += 1 << variantShift {
		if id := aliasBit | variant | uint64(inode); n.aliases[id] == nil {
			return id
		}
	}
	n.last++
	return kind | serialBit | n.last
}

// Expect marks a directory and those above it, and returns them.
func (n *Nodes) Expect(node uint64) (above []Alias) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for a := n.aliases[node]; a != nil && len(above) < len(n.aliases); a = n.aliases[a.Place.Parent] {
		a.expected = time.Now()
		above = append(above, *a)
	}
	return above
}

// Expects reports whether a bearer may be on its way to somewhere beneath the directory.
func (n *Nodes) Expects(dir Alias) bool { return time.Since(n.Get(dir.ID).expected) < StepLasts }
