package namespace

import (
	"math/rand/v2"
	"syscall"
	"testing"

	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/acl"
	"github.com/paddockfs/paddock/internal/fs/schema"
)

func guardWith(mode, uid, gid uint32, users, groups map[uint32]bool) schema.Guard {
	g := schema.Guard{Mode: syscall.S_IFDIR | mode, UID: uid, GID: gid}
	if len(users)+len(groups) > 0 {
		entries := append(append([]acl.Entry{{Tag: acl.Owner, Permissions: mode >> 6}}, entriesFor(acl.User, users)...), acl.Entry{Tag: acl.OwningGroup, Permissions: gid % 2})
		g.ACL = acl.Encode(append(append(entries, entriesFor(acl.Group, groups)...), acl.Entry{Tag: acl.Mask, Permissions: mode >> 3 & 7}, acl.Entry{Tag: acl.Other, Permissions: mode & 7})...)
	}
	return g
}

func TestJoinedGuardsAdmitNobodyWhomOneKeptOut(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	id := func() uint32 { return 1 + random.Uint32N(4) }
	some := func() map[uint32]bool {
		ids := map[uint32]bool{}
		for range random.IntN(3) {
			ids[id()] = random.IntN(3) > 0
		}
		return ids
	}
	draw := func() schema.Guard { return guardWith(random.Uint32N(0o1000), id(), id(), some(), some()) }
	for range 20_000 {
		a, b, c := draw(), draw(), draw()
		all, caller := joined(joined(a, b), c), &api.Caller{UID: id(), GID: id(), Groups: []uint32{id()}, HasGroups: true}
		if mayPass(all, caller) == nil && firstOf(mayPass(a, caller), mayPass(b, caller), mayPass(c, caller)) != nil {
			t.Fatalf("%+v passes the join of %+v, %+v and %+v", caller, a, b, c)
		}
	}
}

func TestNewcomersToAnACLHideNoTrashFromTheCrew(t *testing.T) {
	show, newcomers := node{Inode: &schema.Inode{}}, map[uint32]bool{}
	for i := range int64(3 * maxGuards) {
		g := guardWith(0o770, 1, 501, newcomers, nil)
		if i == 0 {
			g = guardWith(0o700, 1, 501, nil, nil)
		}
		g.From, g.Until, newcomers[2000+uint32(i)] = i, i+1, true
		show.addGuard(g)
	}
	for _, g := range show.Trash.Guards {
		if err := mayPass(g, &api.Caller{UID: 7, GID: 501, HasGroups: true}); (err == nil) != (g.Until > 1) {
			t.Errorf("from %d until %d, one of the crew gets %v", g.From, g.Until, err)
		}
	}
}
