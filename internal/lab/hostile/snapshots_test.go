package hostile

import (
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/meta/snapshot"
	"github.com/paddockfs/paddock/internal/net/wire"
)

// takeSnapshots has an administrator take one before and one after the mount appends to its file.
func (m *mount) takeSnapshots() (older, newer schema.SnapshotNumber) {
	admin := m.connect(wire.Peer{Name: "admin", Role: paddock.RoleAdmin})
	must(admin, snapshot.Take, snapshot.TakeRequest{Name: "older", Nonce: 1})
	m.publish(1)
	must(admin, snapshot.Take, snapshot.TakeRequest{Name: "newer", Nonce: 2})
	names := must(m, api.NameSnapshots, wire.Empty{}).Snapshots
	return names[1].Number, names[0].Number
}

func TestSnapshotsGiveAMountNoRightThatItLacksInTheLiveTree(t *testing.T) {
	onFarm(t, func(f *farm) {
		m, other, fenced := f.mount("node"), f.mount("other"), f.mount("fenced")
		viewer := f.join(wire.Peer{Name: "viewer", Role: paddock.RoleMount, ReadOnly: true})
		squashed := f.join(wire.Peer{Name: "squashed", Role: paddock.RoleMount, SquashRoot: true})
		show := must(m, api.Make, api.MakeRequest{Change: m.change(), Dir: paddock.Root, Name: "show", Mode: syscall.S_IFDIR | 0o777}).Attr.Inode
		must(m, api.SetAttr, api.SetAttrRequest{Change: m.change(), Inode: m.file, Set: api.SetMode, Mode: 0o600})
		older, newer := m.takeSnapshots()
		must(fenced, api.Leave, api.LeaveRequest{Epoch: fenced.epoch})
		time.Sleep(time.Second) // for the fence to be installed

		few := []api.IDRange{{First: 0, Count: 65536}}
		root, user := api.Caller{HasGroups: true}, api.Caller{UID: 7, GID: 7, HasGroups: true}
		contained := api.Caller{UserNamespace: &api.UserNamespace{Capabilities: math.MaxUint64, UIDs: few, GIDs: few}}
		exclude := func(by, epochOf *mount, caller api.Caller) error {
			return errorOf(call(by, api.Exclude, api.ExcludeRequest{Change: api.Change{ID: epochOf.change().ID, Caller: caller}, Dir: show}))
		}
		diff := func(by *mount, caller api.Caller) error {
			return errorOf(call(by, api.Changes, api.ChangesRequest{Caller: caller, Older: older, Newer: newer, Dir: paddock.Root}))
		}
		open := func(by *mount, caller api.Caller, in schema.SnapshotNumber) error {
			return errorOf(call(by, api.PastOpen, api.PastRequest{Caller: caller, Snapshot: in, Inode: m.file}))
		}
		for attempt, outcome := range map[string]struct{ got, want error }{
			"exclude as a user":              {exclude(m, m, user), syscall.EPERM},
			"exclude as root in a container": {exclude(m, m, contained), syscall.EPERM},
			"exclude as a squashed root":     {exclude(squashed, squashed, root), syscall.EPERM},
			"exclude with a read-only mount": {exclude(viewer, viewer, root), syscall.EROFS},
			"exclude as another epoch":       {exclude(m, other, root), paddock.ErrDenied},
			"exclude when fenced":            {exclude(fenced, fenced, root), paddock.ErrFenced},
			"diff as root":                   {diff(viewer, root), nil},
			"diff as a user":                 {diff(m, user), syscall.EPERM},
			"diff as root in a container":    {diff(m, contained), syscall.EPERM},
			"diff as a squashed root":        {diff(squashed, root), syscall.EPERM},
			"open as root":                   {open(viewer, root, older), nil},
			"open as a user":                 {open(m, user, older), syscall.EACCES},
			"open as a squashed root":        {open(squashed, root, older), syscall.EACCES},
			"open in snapshot 0":             {open(m, root, 0), syscall.ESTALE},
			"open in the next snapshot":      {open(m, root, newer+1), syscall.ESTALE},
		} {
			if !errors.Is(outcome.got, outcome.want) {
				f.Errorf("%s: got %v, want %v", attempt, outcome.got, outcome.want)
			}
		}
		if err := exclude(m, m, root); err != nil {
			f.Errorf("root may not exclude: %v", err)
		}
	})
}

func TestOutrageousRequestsSpoilNoSnapshot(t *testing.T) {
	onFarm(t, func(f *farm) {
		vandal := f.mount("vandal")
		older, newer := vandal.takeSnapshots()
		vandal.snapshots = []schema.SnapshotNumber{older, newer}
		forger := &forger{rand.New(rand.NewPCG(1, 0)), vandal}
		aboutSnapshots := slices.DeleteFunc(f.methods, func(m method) bool { return m.ID < api.PastLookup.ID || m.ID > api.Changes.ID })
		for range 3000 {
			method := pick(forger, aboutSnapshots...)
			vandal.send(method, forger.forge(method.Request))
		}
		for i, number := range vandal.snapshots {
			want := uint64(i+1) * uint64(vandal.piece.Piece.Length)
			if size := must(vandal, api.PastGetAttr, api.PastRequest{Snapshot: number, Inode: vandal.file}).Size; size != want {
				f.Errorf("snapshot %d has %d bytes of the file, and had %d", number, size, want)
			}
		}
		f.mount("newcomer")
	})
}
