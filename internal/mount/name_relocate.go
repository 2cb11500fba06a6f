package mount

import (
	"errors"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock/internal/mount/dentry"
	"github.com/paddockfs/paddock/internal/mount/proc"
)

// No notice moves a name in the kernel's tree. So a helper thread of the mount looks it up or renames it, and the mount bends its answers to that thread.

type moveKind int

const (
	aside    moveKind = iota // of a directory, to a hidden name in its new parent; see name_moves.go
	touring                  // of a directory, along its whole new path; see name_guides.go
	parking                  // of a directory that has submounts, to the lobby; see name_submounts.go
	fetching                 // of such a directory, from there
	carrying                 // of a file that has a mount on it; see name_covers.go
	expiring                 // of nothing, but a lease is ended; see name_leases.go
)

// moveRules says how often a try that ends in ESTALE is made again, for how long, and whether errTryAgain counts too.
var moveRules = [...]struct {
	pause, patience time.Duration
	walksTruePath   bool
}{
	aside:    {lookPause / 4, asidePatience, false},
	touring:  {stragglerPause, asidePatience, true},
	parking:  {0, dentry.ParkingPatience, false},
	fetching: {stragglerPause, dentry.ParkingPatience, true},
	carrying: {},
	expiring: {},
}

// A moveKey has either a node or a place. Only one move is under way for each.
type moveKey struct {
	kind moveKind
	node uint64
	at   dentry.Place
}

type move struct {
	// try makes the move once. end, if not nil, is given the outcome while the move still counts as under way.
	try func() error
	end func(error)
	// dir or link goes from the one place to the other.
	dir      dentry.Alias
	link     dentry.HardLink
	from, to dentry.Place

	began time.Time
	// tried is closed after the first try, or once that waits for a lock, and done after the last. Then err has the outcome.
	tried, done chan struct{}
	hasTried    func()
	err         error
}

// relocate starts a move, unless one with the first key is under way. It returns the one that is.
func (fs *filesystem) relocate(m *move, keys ...moveKey) *move {
	m.began, m.tried, m.done = time.Now(), make(chan struct{}), make(chan struct{})
	m.hasTried = sync.OnceFunc(func() { close(m.tried) })
	if other, begun := fs.moves.LoadOrStore(keys[0], m); begun {
		return other.(*move)
	}
	for _, key := range keys[1:] {
		fs.moves.Store(key, m)
	}
	go func() {
		for rule := moveRules[keys[0].kind]; ; time.Sleep(rule.pause) {
			m.err = m.try()
			if again := errors.Is(m.err, syscall.ESTALE) || rule.walksTruePath && errors.Is(m.err, errTryAgain); !again || time.Since(m.began) > rule.patience {
				break
			}
			m.hasTried()
		}
		if m.end != nil {
			m.end(m.err)
		}
		for _, key := range keys {
			fs.moves.CompareAndDelete(key, m)
		}
		close(m.done)
		m.hasTried()
	}()
	return m
}

// underWay returns nil if there is no such move.
func (fs *filesystem) underWay(key moveKey) *move {
	found, _ := fs.moves.Load(key)
	m, _ := found.(*move)
	return m
}

// A helper says how a helper thread's look-ups are answered. If it has neither field, they are echoed: answered with what the kernel has.
type helper struct {
	way      way   // that a guide follows
	carriage *move // that a porter makes
}

func (h *helper) isEchoed() bool { return h != nil && h.way == nil }

// helperOf returns nil for any other thread.
func (fs *filesystem) helperOf(t proc.Thread) *helper {
	found, _ := fs.helpers.Load(t)
	h, _ := found.(*helper)
	return h
}

func (fs *filesystem) isOwn(t proc.Thread) bool { return fs.helperOf(t) != nil }

func (fs *filesystem) isEchoed(in *fuse.InHeader) bool {
	return fs.helperOf(proc.Thread(in.Pid)).isEchoed()
}

// helping makes a helper of the thread that runs work, which must be one of its own.
func (fs *filesystem) helping(h *helper, work func() error) func() error {
	return func() error {
		self := proc.Thread(unix.Gettid())
		fs.helpers.Store(self, h)
		defer fs.helpers.Delete(self)
		return work()
	}
}

func (fs *filesystem) echoing(work func() error) func() error { return fs.helping(&helper{}, work) }

// lookUpEchoed answers a helper with the kernel's own tree.
func (fs *filesystem) lookUpEchoed(at dentry.Place, out *fuse.EntryOut) error {
	if strings.HasPrefix(at.Name, dentry.LobbyName) {
		return fs.lookUpHidden(at, out)
	}
	had := fs.nodes.At(at)
	if fs.isParking(had) || fs.nodes.Get(had.ID).Place.Parent == dentry.LobbyNode {
		return errTryAgain // an echo would bring it back from the lobby, unknown to nodes
	}
	return fs.echo(had, out)
}

// echo answers a look-up with what the kernel has. A server might refuse the mount's own user.
func (fs *filesystem) echo(had dentry.Alias, out *fuse.EntryOut) error {
	if !fs.nodes.Hold(had.ID) {
		return errTryAgain
	}
	out.NodeId = had.ID
	fs.acls.modes.note(had.ID, &had.Attr, 1)
	fillAttr(&out.Attr, &had.Attr)
	return nil
}
