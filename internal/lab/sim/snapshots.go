package sim

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/client/snapshots"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/lab/history"
	"github.com/paddockfs/paddock/internal/meta/snapshot"
	"github.com/paddockfs/paddock/internal/net/route"
	"github.com/paddockfs/paddock/internal/net/wire"
	"github.com/paddockfs/paddock/internal/wait"
)

const (
	timelineDir, scratchDir = "timeline", showDir + "/reel2"
	// These bound a schedule's cost. The timeline's steps come in a burst as each snapshot is taken, which is where they can show a fault.
	snapshotsKept, maxTakings, stepsPerTaking = 3, 12, 8
)

// A pastTree is a snapshot as a mount reads it.
type pastTree struct {
	mount *Mount
	name  string
}

func (t pastTree) at(name string, use func(context.Context, snapshots.Node) error) error {
	k := t.mount.kernel.Load()
	if k == nil {
		return syscall.ENOTCONN
	}
	n, err := snapshots.Root(k.ctx, k.client, t.name)
	if errors.Is(err, syscall.ENOENT) {
		err = syscall.ESTALE
	}
	for part := range strings.SplitSeq(name, "/") {
		if part != "." && err == nil {
			n, err = n.Lookup(k.ctx, root, part)
		}
	}
	if err == nil {
		err = use(k.ctx, n)
	}
	return k.answer(err)
}

func (t pastTree) Stat(name string) (info history.Info, err error) {
	err = t.at(name, func(ctx context.Context, n snapshots.Node) error {
		attr, err := n.Stat(ctx)
		if err == nil {
			info = history.Info{Size: int64(attr.Size), Mode: attr.Mode & 0o777}
		}
		return err
	})
	return info, err
}

func (t pastTree) List(name string) (names []string, err error) {
	err = t.at(name, func(ctx context.Context, n snapshots.Node) error {
		entries, err := n.Entries(ctx)
		for _, entry := range entries {
			names = append(names, entry.Name)
		}
		return err
	})
	return names, err
}

func (t pastTree) Open(name string, _ int) (history.File, error) {
	f := &pastFile{}
	return f, t.at(name, func(ctx context.Context, n snapshots.Node) (err error) {
		f.ctx = ctx
		f.file, err = n.Open(ctx, root, false)
		return err
	})
}

// A pastFile can only be read.
type pastFile struct {
	history.File
	ctx  context.Context
	file *snapshots.File
}

func (f *pastFile) Read(into []byte, offset int64) (int, error) {
	return f.file.ReadAt(f.ctx, into, uint64(offset))
}

func (f *pastFile) Close() error { return nil }

// An image has what a snapshot shows at each path.
type image map[string]pastFace

type pastFace struct {
	inode            paddock.Inode
	mode, links, sum uint32
	size             uint64
	mtime, ctime     int64
	acl              string
}

func (t pastTree) image() (image, error) {
	faces := image{}
	return faces, t.at(".", func(ctx context.Context, n snapshots.Node) error { return faces.add(ctx, n, ".") })
}

func (faces image) add(ctx context.Context, n snapshots.Node, name string) error {
	f, err := n.Open(ctx, root, false)
	if err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	a := &f.Attr
	face := pastFace{a.Inode, a.Mode, a.Links, 0, a.Size, a.Mtime, a.Ctime, a.ACL}
	if faces[name] = face; !a.IsDir() {
		bytes := make([]byte, a.Size)
		if _, err := f.ReadAt(ctx, bytes, 0); err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
		face.sum = crc32.ChecksumIEEE(bytes)
		faces[name] = face
		return nil
	}
	entries, err := n.Entries(ctx)
	for i := 0; i < len(entries) && err == nil; i++ {
		err = faces.add(ctx, n.Beside(entries[i].Inode), path.Join(name, entries[i].Name))
	}
	return err
}

// differences returns the paths at which two images differ.
func (faces image) differences(other image) (paths []string) {
	all := maps.Clone(faces)
	maps.Copy(all, other)
	return slices.DeleteFunc(slices.Sorted(maps.Keys(all)), func(name string) bool { return faces[name] == other[name] })
}

// An album is the snapshots of a show.
type album struct {
	*show
	timeline history.Timeline
	taken    map[string]*taking
	taking   wait.Bell
	// scratch was confirmed to be so at excludedAt.
	scratch    paddock.Inode
	excludedAt time.Time
}

type taking struct {
	// confirmed is zero if the outcome is unknown.
	asked, confirmed time.Time
	mayBeDeleted     bool
	// first is what it showed when it was first read whole, if it has been.
	first image
}

// drawAlbum is drawn apart, so that a seed keeps its other choices. It may return nil.
func (w *show) drawAlbum() *album {
	if rand.New(rand.NewPCG(w.Shape.Seed, 2)).IntN(3) > 0 {
		return nil
	}
	w.Must(w.Mounts[0].Mkdir(timelineDir))
	w.setTrash(w.Mounts[0], timelineDir, min(w.keep, 4*time.Second))
	return &album{show: w, timeline: history.Timeline{Dir: timelineDir}, taken: map[string]*taking{}, taking: wait.NewBell()}
}

func (a *album) step(x *strike, _ int) {
	select {
	case <-a.taking:
	case <-time.After(time.Second):
		return
	}
	for range stepsPerTaking {
		if err := a.timeline.Step(x.anyMount(), x.random); err != nil {
			a.log.Info("TIMELINE", "err", err)
			time.Sleep(time.Second)
			return
		}
	}
}

func briefly[Request, Reply any](c *Cluster, m wire.Method[Request, Reply], request *Request) (*Reply, error) {
	ctx, cancel := context.WithTimeout(c.ctx, 3*time.Second)
	defer cancel()
	return route.Call(ctx, c.router, paddock.Control, m, request)
}

// takeOrDelete deletes in no order. A fault may cut either short.
func (a *album) takeOrDelete(x *strike, turn int) {
	if time.Sleep(time.Duration(x.random.Int64N(int64(1500 * time.Millisecond)))); turn >= maxTakings {
		return
	}
	if listing, err := briefly(a.Cluster, snapshot.List, &wire.Empty{}); err == nil && len(listing.Snapshots) > x.random.IntN(2*snapshotsKept)/2+1 {
		s := pick(x.random, listing.Snapshots...)
		a.taken[s.Name].mayBeDeleted = true
		_, err = briefly(a.Cluster, snapshot.Delete, &snapshot.DeleteRequest{Number: s.Number})
		a.log.Info("SNAPSHOT DELETED", "name", s.Name, "err", err)
	}
	if a.excludedAt.IsZero() && x.random.IntN(3) == 0 {
		a.exclude(x.anyMount())
	}
	a.taking.Ring()
	x.waitSteps(4 * stepsPerTaking)
	name, t := fmt.Sprint("s", turn), &taking{asked: time.Now()}
	a.taken[name] = t
	_, err := briefly(a.Cluster, snapshot.Take, &snapshot.TakeRequest{Name: name, Nonce: x.random.Uint64()})
	if a.log.Info("SNAPSHOT TAKEN", "name", name, "err", err); err != nil {
		return
	}
	if t.confirmed = time.Now(); turn%4 == 1 {
		if first, err := (pastTree{x.anyMount(), name}).image(); err == nil {
			t.first = first
		}
	}
}

func (a *album) exclude(m *Mount) {
	m.at(scratchDir, func(k *kernel, dir paddock.Inode) error {
		err := snapshots.Exclude(k.ctx, k.client, root, dir)
		if err == nil {
			a.scratch, a.excludedAt = dir, time.Now()
		}
		return err
	})
}

// judgeSnapshots comes once every file has been deleted. It leaves no snapshot, and no history.
func (a *album) judgeSnapshots(confirmedBy time.Time) {
	time.Sleep(5 * time.Second) // for what the snapshots do not keep to be freed
	listing, err := control(a.Cluster, snapshot.List, &wire.Empty{})
	a.Must(err)
	for name, t := range a.taken {
		isListed := slices.ContainsFunc(listing.Snapshots, func(s snapshot.Listed) bool { return s.Name == name })
		if !isListed && !t.mayBeDeleted && !t.confirmed.IsZero() && t.confirmed.Before(confirmedBy) {
			a.Errorf("snapshot %s is lost", name)
		}
	}
	var images []image
	for i, s := range listing.Snapshots {
		if s.Damaged {
			a.Fatalf("snapshot %s is damaged", s.Name)
		}
		if images = append(images, a.judgeSnapshot(s.Name)); i > 0 {
			a.judgeDiff(listing.Snapshots[i/2].Name, s.Name, images[i/2], images[i])
		}
	}
	a.log.Info("JUDGED THE SNAPSHOTS", "listed", len(listing.Snapshots), "taken", len(a.taken))
	a.DeleteSnapshots()
}

func (a *album) judgeSnapshot(name string) image {
	tree, t := pastTree{a.Mounts[0], name}, a.taken[name]
	if err := a.timeline.Judge(tree, t.asked, t.confirmed); err != nil {
		a.Errorf("snapshot %s: %v", name, err)
	}
	faces, err := tree.image()
	if err != nil {
		a.Fatalf("snapshot %s: %v", name, err)
	}
	if t.first != nil && !maps.Equal(faces, t.first) {
		a.Errorf("snapshot %s has changed at %q", name, faces.differences(t.first))
	}
	for at := range faces {
		if faces[path.Dir(at)].inode == a.scratch && a.excludedAt.Before(t.asked) {
			a.Errorf("snapshot %s has %s, in a scratch directory", name, at)
		}
	}
	return faces
}

// judgeDiff lets a path be named needlessly only if a directory above it was replaced.
func (a *album) judgeDiff(older, newer string, was, is image) {
	var named []string
	a.Must(pastTree{a.Mounts[0], older}.at(".", func(ctx context.Context, one snapshots.Node) error {
		return pastTree{a.Mounts[0], newer}.at(".", func(ctx context.Context, other snapshots.Node) error {
			var mu sync.Mutex
			named = nil
			return snapshots.Diff(ctx, root, one, other, "/", func(path string) error {
				mu.Lock()
				defer mu.Unlock()
				named = append(named, path)
				return nil
			})
		})
	}))
	differing := slices.DeleteFunc(was.differences(is), func(name string) bool { return name == "." })
	for _, name := range differing {
		if !slices.Contains(named, name) {
			a.Errorf("the diff from %s to %s lacks %s, which was %+v and is %+v", older, newer, name, was[name], is[name])
		}
	}
	for _, name := range named {
		above := name
		for above != "." && was[above].inode == is[above].inode {
			above = path.Dir(above)
		}
		if was[name].inode == 0 && is[name].inode == 0 || above == "." && !slices.Contains(differing, name) {
			a.Errorf("the diff from %s to %s has %s, which is still %+v", older, newer, name, is[name])
		}
	}
}

// DeleteSnapshots returns once there is none, and they have left no row.
func (c *Cluster) DeleteSnapshots() {
	c.Helper()
	c.Await("every snapshot has been pruned", time.Minute, func() bool {
		listing, err := control(c, snapshot.List, &wire.Empty{})
		c.Must(err)
		for _, s := range listing.Snapshots {
			_, err := control(c, snapshot.Delete, &snapshot.DeleteRequest{Number: s.Number})
			c.Must(err)
		}
		return len(listing.Snapshots) == 0 && !listing.Pruning
	})
	for p := range paddock.Partition(c.Shape.Partitions) {
		var left []kv.Key
		c.Tamper(p, func(tx kv.Tx) {
			left = nil
			for _, table := range []schema.Table{schema.History, schema.HistoryIndex, schema.PieceReferences} {
				left = append(left, kv.ScanKeys(tx, table.In(p), 1)...)
			}
		})
		if len(left) > 0 {
			c.Errorf("the snapshots have left %q", left)
		}
	}
}
