package dentry

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
)

// check returns the first of the invariants of Nodes that does not hold.
func (n *Nodes) check() error {
	for at, r := range n.names {
		where, _ := n.placeOf(r.link)
		switch {
		case r.isEmpty():
			return fmt.Errorf("%v has an empty record", at)
		case r.dir != nil && !slices.Contains(r.dirs, r.dir):
			return fmt.Errorf("%v does not list its directory", at)
		case slices.ContainsFunc(r.dirs, func(a *Alias) bool { return a.Place != at || a.State == Dead || n.aliases[a.ID] != a }):
			return fmt.Errorf("%v lists a directory that is elsewhere, dead or forgotten", at)
		case r.link.File != 0 && where != at:
			return fmt.Errorf("the link at %v is not found by its file, or has two places", at)
		}
	}
	for file, places := range n.links {
		if len(places) == 0 || slices.ContainsFunc(places, func(at Place) bool { return n.names[at].link.File != file }) {
			return fmt.Errorf("file %d is not at %v", file, places)
		}
	}
	for _, a := range n.aliases {
		switch {
		case a.State != Dead && !a.IsLoose() && !slices.Contains(n.names[a.Place].dirs, a):
			return fmt.Errorf("%+v is not at its place", a)
		case (a.Opens > 0) != (n.open[a.Inode] == a):
			return fmt.Errorf("%+v is not the one open alias of its directory", a)
		case a.State == Dead && (n.latest[a.Inode] == a || n.behind[a.Inode] == a):
			return fmt.Errorf("%+v is dead, and would be given again", a)
		}
	}
	for _, index := range []map[paddock.Inode]*Alias{n.latest, n.open, n.behind} {
		for inode, a := range index {
			if a.Inode != inode || n.aliases[a.ID] != a {
				return fmt.Errorf("directory %d leads to %+v", inode, a)
			}
		}
	}
	return nil
}

// The kernel's replies and the mount's threads come in any order, so every order must keep the invariants, and leave nothing behind.
func TestAnyOrderOfEventsKeepsTheInvariants(t *testing.T) {
	for seed := range uint64(300) {
		n, random := NewNodes(), rand.New(rand.NewPCG(seed, 0))
		nodes := []uint64{uint64(paddock.Root)}
		node := func() uint64 { return nodes[random.IntN(len(nodes))] }
		place := func() Place { return Place{nodes[random.IntN(min(len(nodes), 2))], fmt.Sprint(random.IntN(3))} }
		dir := func() *api.Attr { return &api.Attr{Inode: paddock.Inode(10 + random.IntN(3)), Mode: syscall.S_IFDIR} }
		link := func() HardLink { return HardLink{paddock.Inode(20 + random.IntN(2)), random.Uint64N(3)} }
		forget := func(node uint64) {
			if a := n.Get(node); a.ID != 0 {
				n.Forget(node, a.held)
			}
		}
		events := []func(){
			func() { nodes = append(nodes, n.Found(dir(), place())) },
			func() { nodes = append(nodes, n.FoundAnew(dir(), place())) },
			func() { nodes = append(nodes, n.FoundByHandle(0, dir())) },
			func() { n.PutLink(link(), place()) },
			func() { n.DropLink(link(), place()) },
			func() { n.ForgetFile(link().File) },
			func() { n.Renamed(place(), place(), unix.RENAME_EXCHANGE*random.Uint32N(2), dir().Inode) },
			func() { n.Removed(place(), Unknown) },
			func() { at := place(); n.Vacate(at, n.At(at).ID) },
			func() { id := node(); n.Parked(id, SpotOf(id)) },
			func() { n.SetAside(n.Get(node()), place()) },
			func() { id := node(); n.Land(id, n.Get(id).Aside) },
			func() { n.Prefer(node()) },
			func() { n.LeaveBehind(n.Get(node()), true) },
			func() { n.Open(node()) },
			func() { forget(node()) },
		}
		for step := range 200 {
			events[random.IntN(len(events))]()
			if err := n.check(); err != nil {
				t.Fatalf("seed %d, step %d: %v", seed, step, err)
			}
		}
		for _, node := range nodes {
			forget(node)
		}
		n.ForgetFile(20)
		n.ForgetFile(21)
		if left := len(n.names) + len(n.links) + len(n.aliases) + len(n.latest) + len(n.open) + len(n.behind); left > 0 {
			t.Fatalf("seed %d: %d records outlast the kernel's nodes", seed, left)
		}
	}
}
