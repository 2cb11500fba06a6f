// Package drive puts a disk that can be made to misbehave under a real process.
//
// A Drive shows a directory through FUSE. The process gets its errors and its delays from
// its own system calls, so it needs no switch, and the drive needs no privileges.
package drive

import (
	"context"
	"io/fs"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"github.com/paddockfs/paddock/internal/wait"
)

// A Drive is a directory, and how it behaves at present. Faults overlap, so their effects add up.
type Drive struct {
	Dir string

	cache     cache
	mu        sync.Mutex
	stalls    int
	delay     time.Duration
	syncFails bool
	// limits has the size, in bytes, to which each fault has shrunk the drive.
	limits map[*int64]bool
	traps  map[*trap]bool
}

type trap struct {
	matches          func(written []byte) bool
	sprung, released chan struct{}
}

// New returns a drive that behaves well.
func New(dir string) *Drive {
	return &Drive{Dir: dir, limits: map[*int64]bool{}, traps: map[*trap]bool{}}
}

// during applies change now, and its reverse at undo.
func (d *Drive) during(change, reverse func()) (undo func()) {
	d.locked(change)
	return sync.OnceFunc(func() { d.locked(reverse) })
}

func (d *Drive) locked(fn func()) {
	d.mu.Lock()
	defer d.mu.Unlock()
	fn()
}

// Stall holds up every read, write and sync. They are carried out afterwards, however late that is.
func (d *Drive) Stall() (undo func()) {
	return d.during(func() { d.stalls++ }, func() { d.stalls-- })
}

// Slow adds to the time of every read, write and sync.
func (d *Drive) Slow(by time.Duration) (undo func()) {
	return d.during(func() { d.delay += by }, func() { d.delay -= by })
}

// FailOneSync has the next sync of a file fail with EIO, and later ones succeed, as Linux does.
// Undo reports whether that has happened.
func (d *Drive) FailOneSync() (undo func() (failed bool)) {
	d.locked(func() { d.syncFails = true })
	return func() bool { return !d.takeSyncFailure() }
}

func (d *Drive) takeSyncFailure() (fails bool) {
	d.locked(func() { fails, d.syncFails = d.syncFails, false })
	return fails
}

// Fill leaves only so much room, as a neighbour might. What is deleted adds to it.
func (d *Drive) Fill(roomBytes int64) (undo func()) {
	limit := new(Used(d.Dir) + roomBytes)
	return d.during(func() { d.limits[limit] = true }, func() { delete(d.limits, limit) })
}

// room returns what may still be written, if the drive is being filled.
func (d *Drive) room() (bytes int64, limited bool) {
	d.locked(func() {
		for limit := range d.limits {
			if !limited || *limit < bytes {
				bytes, limited = *limit, true
			}
		}
	})
	if !limited {
		return 0, false
	}
	return max(0, bytes-Used(d.Dir)), true
}

// Trap catches the first write that matches, and holds it until release.
func (d *Drive) Trap(matches func(written []byte) bool) (sprung <-chan struct{}, release func()) {
	t := &trap{matches, make(chan struct{}), make(chan struct{})}
	return t.sprung, d.during(func() { d.traps[t] = true }, func() { delete(d.traps, t); close(t.released) })
}

func (d *Drive) spring(ctx context.Context, written []byte) {
	var caught *trap
	d.locked(func() {
		for t := range d.traps {
			if caught == nil && t.matches(written) {
				caught = t
				delete(d.traps, t)
				close(t.sprung)
			}
		}
	})
	if caught != nil {
		select {
		case <-caught.released:
		case <-ctx.Done():
		}
	}
}

// dawdle takes as long as an operation should, or until its process is killed.
func (d *Drive) dawdle(ctx context.Context) {
	for {
		var stalled bool
		var delay time.Duration
		d.locked(func() { stalled, delay = d.stalls > 0, d.delay })
		if !stalled && delay > 0 {
			wait.For(ctx, delay)
		}
		if !stalled || !wait.For(ctx, 10*time.Millisecond) {
			return
		}
	}
}

// Used is du(1).
func Used(dir string) (bytes int64) {
	filepath.WalkDir(dir, func(path string, _ fs.DirEntry, _ error) error {
		var stat syscall.Stat_t
		if syscall.Lstat(path, &stat) == nil {
			bytes += stat.Blocks * 512
		}
		return nil
	})
	return bytes
}
