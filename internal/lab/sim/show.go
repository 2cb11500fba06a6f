package sim

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"path"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/client"
	"github.com/paddockfs/paddock/internal/client/trash"
	"github.com/paddockfs/paddock/internal/fs/access"
	"github.com/paddockfs/paddock/internal/fs/acl"
)

const (
	showDir = "show"
	artists = 3
	// The show's ACL admits the crew, and at times a guest.
	crewUID, guestUID, strangerUID = 1001, 1002, 1003
	// Small disks fill with a few dozen renders.
	smallDeviceBytes, renderBytes = 48 << 20, 1 << 20
)

// A show is a second load, of the features that the recorded one lacks. Artists save, replace, link, remove and restore
// files in shots, whatever fails. No two saves have the same bytes, so show_judge.go can tell what became of each.
type show struct {
	*schedule
	keep              time.Duration // zero if there is no trash
	hasACL, hasBackup bool
	album             *album // nil if no snapshots are taken

	mu    sync.Mutex
	saves map[string]*save // by label
}

// A save is one version of a file.
type save struct {
	label, shot string
	length      int
	// Confirmed is when it was closed without an error, and endangered when a call that may have deleted it first began.
	confirmed, endangered time.Time
}

func (v *save) bytes() []byte {
	return bytes.Repeat([]byte(v.label+"\n"), 1+v.length/(len(v.label)+1))
}

func drawShow(random *rand.Rand, shape *Shape) *show {
	shape.DeviceBytes = pick[int64](random, 0, 0, smallDeviceBytes)
	return &show{keep: pick(random, 0, 4*time.Second, 40*time.Second, 40*time.Second), hasACL: random.IntN(2) == 0, hasBackup: random.IntN(2) == 0, saves: map[string]*save{}}
}

func showACL(users ...uint32) string {
	entries := []acl.Entry{{Tag: acl.Owner, Permissions: 7}}
	for _, uid := range users {
		entries = append(entries, acl.Entry{Tag: acl.User, ID: uid, Permissions: 7})
	}
	return acl.Encode(append(entries, acl.Entry{Tag: acl.OwningGroup}, acl.Entry{Tag: acl.Mask, Permissions: 7}, acl.Entry{Tag: acl.Other})...)
}

func (m *Mount) setACL(name, kind, list string) error {
	return m.at(name, func(k *kernel, inode paddock.Inode) error {
		return k.client.SetXattr(k.ctx, root, api.SetXattrRequest{Inode: inode, Name: kind, Value: []byte(list)})
	})
}

func (m *Mount) mayRead(uid uint32, name string) error {
	return m.at(name, func(k *kernel, inode paddock.Inode) error {
		return k.client.Access(k.ctx, client.Caller{UID: uid, GID: uid}, inode, access.Read)
	})
}

// open makes the show's directory, before any fault.
func (w *show) open(s *schedule) {
	w.schedule = s
	m := w.Mounts[0]
	w.AwaitHealth()
	w.Must(m.Mkdir(showDir))
	w.setTrash(m, showDir, w.keep)
	if w.hasACL {
		w.Must(m.setACL(showDir, acl.DefaultName, showACL(crewUID)))
	}
	w.album = w.drawAlbum()
}

// run keeps the artists at work until stop.
func (w *show) run() (stop func()) {
	var working sync.WaitGroup
	var stopped atomic.Bool
	repeat := func(step func(x *strike, turn int)) {
		x := &strike{w.schedule, w.fork()}
		working.Go(func() {
			for turn := 0; !stopped.Load(); turn++ {
				step(x, turn)
				time.Sleep(time.Duration(x.random.Int64N(int64(400 * time.Millisecond))))
			}
		})
	}
	for artist := range artists {
		repeat(func(x *strike, turn int) { w.work(x, fmt.Sprintf("%s/shot%d-%d", showDir, artist, turn/8)) })
	}
	if w.hasACL {
		repeat(w.admitAndDismiss)
	}
	repeat(w.shuffle)
	if w.album != nil {
		repeat(w.album.step)
		repeat(w.album.takeOrDelete)
	}
	if w.hasQuotas() {
		repeat(w.limit)
	}
	if w.Shape.DeviceBytes > 0 {
		w.load.FullDisks("small disks")
		repeat(w.render)
	}
	return func() {
		stopped.Store(true)
		working.Wait()
	}
}

func (w *show) save(m *Mount, shot, name string, length int) error {
	w.mu.Lock()
	v := &save{label: fmt.Sprint("save ", len(w.saves)), shot: shot, length: length}
	w.saves[v.label] = v
	w.mu.Unlock()
	err := m.WriteFile(name, v.bytes())
	w.log.Info("SAVE", "label", v.label, "name", name, "mount", m.Name, "err", err)
	if err == nil {
		v.confirmed = time.Now()
	}
	return err
}

func (w *show) endanger(shot string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, v := range w.saves {
		if v.shot == shot && v.endangered.IsZero() {
			v.endangered = time.Now()
		}
	}
}

// work takes one step in a shot.
func (w *show) work(x *strike, shot string) {
	m, dirs := x.anyMount(), []string{shot, shot + "/comp", shot + "/light"}
	anyName := func() string { return path.Join(pick(x.random, dirs[1:]...), pick(x.random, "scene", "notes")) }
	name, other := anyName(), anyName()
	var err error
	step := pick(x.random, "save", "save", "save", "save", "rename", "link", "unlink", "remove", "restore")
	if _, err := m.Stat(name); step == "remove" || step != "link" && step != "restore" && !errors.Is(err, syscall.ENOENT) {
		w.endanger(shot)
	}
	switch step {
	case "save":
		for _, dir := range dirs {
			m.Mkdir(dir)
		}
		err = w.save(m, shot, name, x.random.IntN(30_000))
	case "rename":
		err = m.Rename(other, name, 0)
	case "link":
		err = m.Link(other, name)
	case "unlink":
		err = m.Unlink(name)
	case "remove": // as "paddock rm" does
		var removing sync.WaitGroup
		for _, dir := range dirs[1:] {
			removing.Go(func() { m.RemoveAll(dir); m.Rmdir(dir) })
		}
		removing.Wait()
		err = m.Rmdir(shot)
	case "restore":
		_, err = trash.Restore(w.ctx, trashOn{m}, "/"+shot, trash.Options{})
	}
	w.log.Info("STEP", "step", step, "name", name, "other", other, "mount", m.Name, "err", err)
}

// render fills the disks with what is deleted at once.
func (w *show) render(x *strike, turn int) {
	m, name := x.anyMount(), fmt.Sprint(showDir, "/render", turn)
	w.save(m, name, name, renderBytes)
	w.endanger(name)
	m.Unlink(name)
}

// admitAndDismiss wants each change of an ACL to bind every mount once it is confirmed.
func (w *show) admitAndDismiss(x *strike, turn int) {
	dir := fmt.Sprint(showDir, "/review", turn)
	err := x.anyMount().Mkdir(dir)
	for i := 0; err == nil && i < 6; i++ {
		users, wrong := []uint32{crewUID}, error(nil)
		if i%2 == 0 {
			users, wrong = append(users, guestUID), syscall.EACCES
		}
		err = x.anyMount().setACL(dir, acl.AccessName, showACL(users...))
		for look := 0; err == nil && look < 6; look++ { // often enough for it to be cached
			if m := x.anyMount(); errors.Is(m.mayRead(guestUID, dir), wrong) {
				w.Errorf("%s admits %d, and %s gave the guest %v", dir, users, m.Name, wrong)
			}
			x.waitSteps(40)
		}
	}
}

// close leaves nothing of the show, once its trash has expired.
func (w *show) close() {
	m := w.Mounts[0]
	w.setTrash(m, showDir, 0)
	if w.album != nil {
		w.setTrash(m, timelineDir, 0)
	}
	w.Must(m.RemoveAll(showDir))
	w.Await("the trash has expired", w.keep+time.Minute, func() bool {
		time.Sleep(time.Second)
		return len(w.trashed(m)) == 0
	})
}
