package access

import (
	"math/rand/v2"
	"syscall"
	"testing"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/acl"
)

// listed returns a file whose ACL has these entries. The rules take the rest from the mode.
func listed(mode uint32, entries ...acl.Entry) *api.Attr {
	a := inode(file | mode)
	a.ACL = acl.Encode(entries...)
	return a
}

func entry(tag acl.Tag, id, permissions uint32) acl.Entry {
	return acl.Entry{Tag: tag, ID: id, Permissions: permissions}
}

func TestWhatAnACLAllows(t *testing.T) {
	roots := func(a *api.Attr) *api.Attr { a.UID = root; return a }
	for name, test := range map[string]struct{ got, want error }{
		"a named user is let in":           {Check(listed(0o660, entry(acl.User, 3, 4)), stranger, Read), nil},
		"or kept out":                      {Check(listed(0o666, entry(acl.User, 3, 0)), stranger, Read), syscall.EACCES},
		"whatever its groups may do":       {Check(listed(0o660, entry(acl.User, 2, 0), entry(acl.OwningGroup, 0, 6)), member, Read), syscall.EACCES},
		"the owner is not":                 {Check(listed(0o660, entry(acl.User, 1, 0)), owner, Read), nil},
		"the mask limits it":               {Check(listed(0o640, entry(acl.User, 3, 6)), stranger, Write), syscall.EACCES},
		"the mask gives the group nothing": {Check(listed(0o666, entry(acl.OwningGroup, 0, 0)), member, Read), syscall.EACCES},
		"one group is enough":              {Check(listed(0o660, entry(acl.OwningGroup, 0, 0), entry(acl.Group, 20, 4)), member, Read), nil},
		"two do not add up":                {Check(listed(0o660, entry(acl.OwningGroup, 0, 2), entry(acl.Group, 20, 4)), member, Read|Write), syscall.EACCES},
		"an empty mask hides the list":     {Check(listed(0o604, entry(acl.User, 3, 0)), stranger, Read), nil},
		"a squashed mount may be a guest":  {WriteSquashed(roots(listed(0o660, entry(acl.User, 3, 6)))), nil},
		"but not just the mask":            {WriteSquashed(roots(listed(0o660, entry(acl.OwningGroup, 0, 4), entry(acl.Group, root, 6)))), syscall.EACCES},
	} {
		if test.got != test.want {
			t.Errorf("%s: got %v, want %v", name, test.got, test.want)
		}
	}
}

func TestAnACLNeedsTheGroupsExactlyIfTheyDecide(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 20_000 {
		a := listed(random.Uint32N(0o1000), entry(acl.User, 3, random.Uint32N(8)), entry(acl.OwningGroup, 0, random.Uint32N(8)),
			entry(acl.Group, 20, random.Uint32N(8)), entry(acl.Group, 30, random.Uint32N(8)))
		uid, gid, want := 2+random.Uint32N(2), 10+10*random.Uint32N(4), random.Uint32N(8)
		answer := Check(a, &api.Caller{UID: uid, GID: gid, HasGroups: true}, want)
		for _, groups := range [][]uint32{{10}, {20}, {30}, {10, 20, 30}} {
			if Check(a, &api.Caller{UID: uid, GID: gid, Groups: groups, HasGroups: true}, want) != answer {
				answer = paddock.ErrNeedGroups
			}
		}
		if got := Check(a, &api.Caller{UID: uid, GID: gid}, want); got != answer {
			t.Fatalf("%d:%d wants %o of %o and %q: got %v, want %v", uid, gid, want, a.Mode, a.ACL, got, answer)
		}
	}
}

func TestAModeInPlaceOfAnACLAdmitsNobodyMore(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 20000 {
		a := listed(random.Uint32N(0o1000))
		var entries []acl.Entry
		for range random.IntN(3) {
			entries = append(entries, entry(acl.User, a.UID+random.Uint32N(4), random.Uint32N(8)))
		}
		entries = append(entries, entry(acl.OwningGroup, 0, random.Uint32N(8)))
		for range random.IntN(4) {
			entries = append(entries, entry(acl.Group, a.GID+random.Uint32N(4), random.Uint32N(8)))
		}
		a.ACL = acl.Encode(entries...)
		folded := *a
		folded.ACL = ""
		folded.Mode, folded.GID = WithoutACL(a)
		for range 20 {
			c := &api.Caller{UID: a.UID + random.Uint32N(5), GID: a.GID + random.Uint32N(5), Groups: []uint32{a.GID + random.Uint32N(5)}, HasGroups: true}
			if want := random.Uint32N(8); Check(&folded, c, want) == nil && Check(a, c, want) != nil {
				t.Fatalf("%o with %v became %o of group %d, which gives %o to %+v", a.Mode, entries, folded.Mode, folded.GID, want, c)
			}
		}
	}
}
