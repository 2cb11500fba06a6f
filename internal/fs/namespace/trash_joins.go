package namespace

import (
	"maps"
	"math"
	"slices"
	"syscall"

	"github.com/paddockfs/paddock/internal/fs/access"
	"github.com/paddockfs/paddock/internal/fs/acl"
	"github.com/paddockfs/paddock/internal/fs/schema"
)

// When a directory has too many guards, two become one. That admits nobody whom either kept out, and nearly all whom both let in.

const (
	// nobody is an ID that no caller has.
	nobody = math.MaxUint32
	// A group counts as usersPerGroup.
	usersPerGroup = 1000
)

func areAlike(a, b schema.Guard) bool {
	return a.Mode == b.Mode && a.UID == b.UID && a.GID == b.GID && a.ACL == b.ACL
}

// cheapestToJoin returns the oldest two that are alike, or else the neighbours that differ by the fewest users.
func cheapestToJoin(guards []schema.Guard) (i, j int) {
	for j, later := range guards {
		if i := slices.IndexFunc(guards[:j], func(g schema.Guard) bool { return areAlike(g, later) }); i >= 0 {
			return i, j
		}
	}
	var costs []int
	for i := range guards[1:] {
		a, b := admissionOf(guards[i]), admissionOf(guards[i+1])
		costs = append(costs, a.breadth()+b.breadth()-2*a.and(b).breadth())
	}
	i = slices.Index(costs, slices.Min(costs))
	return i, i + 1
}

func joined(a, b schema.Guard) schema.Guard {
	both := a
	if !areAlike(a, b) {
		both = admissionOf(a).and(admissionOf(b)).guard()
	}
	both.From, both.Until = min(a.From, b.From), max(a.Until, b.Until)
	return both
}

// An admission says who may search a directory. As in an ACL, a user's entry decides, or else the best of their groups', or else others.
type admission struct {
	users, groups map[uint32]bool
	others        bool
}

func admissionOf(g schema.Guard) admission {
	mask := g.Mode&syscall.S_IXGRP != 0
	a := admission{map[uint32]bool{g.UID: g.Mode&syscall.S_IXUSR != 0}, map[uint32]bool{}, g.Mode&syscall.S_IXOTH != 0}
	if g.ACL == "" || g.Mode&syscall.S_IRWXG == 0 {
		a.groups[g.GID] = mask
		return a
	}
	for e := range acl.Entries(g.ACL) {
		may := mask && e.Permissions&access.Search != 0
		switch _, isDecided := a.users[e.ID]; {
		case e.Tag == acl.User && !isDecided:
			a.users[e.ID] = may
		case e.Tag == acl.Group:
			a.groups[e.ID] = a.groups[e.ID] || may
		case e.Tag == acl.OwningGroup:
			a.groups[g.GID] = a.groups[g.GID] || may
		}
	}
	delete(a.users, nobody)
	delete(a.groups, nobody)
	return a
}

// isOpen reports whether everybody without an entry of their own gets in.
func (a admission) isOpen() bool { return a.others && admitted(a.groups) == len(a.groups) }

func admitted(ids map[uint32]bool) (count int) {
	for _, may := range ids {
		count += int(searchIf(may))
	}
	return count
}

func (a admission) breadth() int {
	return admitted(a.users) + usersPerGroup*(admitted(a.groups)+usersPerGroup*int(searchIf(a.others)))
}

func (a admission) and(b admission) admission {
	both := admission{map[uint32]bool{}, map[uint32]bool{}, a.others && b.others}
	for _, pair := range [][2]admission{{a, b}, {b, a}} {
		one, other, otherIsOpen := pair[0], pair[1], pair[1].isOpen()
		for id, may := range one.users {
			if mayToo, isNamed := other.users[id]; isNamed {
				both.users[id] = may && mayToo
			} else if !may || otherIsOpen { // or else their groups decide
				both.users[id] = may
			}
		}
		for id, may := range one.groups {
			both.groups[id] = may && (other.groups[id] || otherIsOpen)
		}
	}
	return both
}

func (a admission) guard() schema.Guard {
	keepsOut := func(_ uint32, may bool) bool { return !may }
	if !a.others {
		maps.DeleteFunc(a.groups, keepsOut)
	}
	if len(a.users)+len(a.groups) > acl.MaxEntries {
		a.groups, a.others = nil, false
		maps.DeleteFunc(a.users, keepsOut)
	}
	list := acl.Encode(slices.Concat(
		[]acl.Entry{{Tag: acl.Owner}}, entriesFor(acl.User, a.users),
		[]acl.Entry{{Tag: acl.OwningGroup}}, entriesFor(acl.Group, a.groups),
		[]acl.Entry{{Tag: acl.Mask, Permissions: access.Search}, {Tag: acl.Other, Permissions: searchIf(a.others)}})...)
	return schema.Guard{Mode: syscall.S_IFDIR | syscall.S_IXGRP | searchIf(a.others), UID: nobody, GID: nobody, ACL: list}
}

func entriesFor(tag acl.Tag, ids map[uint32]bool) (entries []acl.Entry) {
	for _, id := range slices.Sorted(maps.Keys(ids)) {
		entries = append(entries, acl.Entry{Tag: tag, ID: id, Permissions: searchIf(ids[id])})
	}
	return entries
}

func searchIf(may bool) uint32 {
	if may {
		return access.Search
	}
	return 0
}
