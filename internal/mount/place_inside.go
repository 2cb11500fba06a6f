package mount

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock/internal/mount/fusedev"
	"github.com/paddockfs/paddock/internal/mount/mountpoint"
	"github.com/paddockfs/paddock/internal/mount/proc"
	"github.com/paddockfs/paddock/internal/wait"
)

// What was mounted inside a dead mount goes with it, and cannot be moved first, since no path leads there.
// So the next mount puts a dead placeholder on each such path before it lets anybody in. Writes would otherwise reach what those mounts covered.

// innerMounts keeps the note of those paths.
type innerMounts struct {
	// pending says that placeholders have yet to be put on. No attributes are lent meanwhile.
	pending atomic.Bool

	mu    sync.Mutex
	noted []string
}

// lostInside returns the paths that the mount which is to be replaced has or had mounts on. It may itself have been inside another, and so have left only a placeholder.
func lostInside(config Config) []string {
	if config.WasBare || mountpoint.IsBare(config.Mountpoint) {
		return nil
	}
	_, paths := mountpoint.Inside(config.Mountpoint)
	return slices.Compact(slices.Sorted(slices.Values(append(paths, config.Note.WasInside()...))))
}

// admit is for a request for attributes, with which every path begins while none are lent.
// It fails as the dead mount did. To wait could hold the top's lock, as setxattr(2) does, which the look-ups of the paths need.
func (m *innerMounts) admit(r *request) error {
	if m.pending.Load() && r.thread().Leader() != proc.Thread(unix.Getpid()) {
		return syscall.ENOTCONN
	}
	return nil
}

// barInside lets callers in unless it fails, which it does only for want of servers.
func (fs *filesystem) barInside(paths []string) error {
	if len(paths) == 0 {
		return nil
	}
	err := fs.device.AsOutsider(func() error {
		for _, path := range paths {
			switch err := bar(fs.mountpoint, path); err {
			case nil:
				fs.log.Warn("what was mounted inside the last mount has gone with it, and its path gives errors until it is unmounted", "path", path)
			case syscall.EIO, syscall.ENOMEM: // see spareMissing
				return fmt.Errorf("putting a placeholder on %s, where the last mount had another inside it: %w", path, err)
			default:
				fs.log.Warn("what was mounted inside the last mount has gone with it, and its path takes no placeholder", "path", path, "error", err)
			}
		}
		return nil
	})
	fs.inner.pending.Store(err != nil)
	return err
}

func bar(point, path string) error {
	top, err := unix.Open(point, unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(top)
	target, err := -1, error(syscall.EINTR)
	for err == syscall.EINTR {
		target, err = unix.Openat2(top, path, &unix.OpenHow{Flags: unix.O_PATH | unix.O_CLOEXEC, Resolve: unix.RESOLVE_NO_SYMLINKS | unix.RESOLVE_NO_XDEV})
	}
	if err != nil {
		return err
	}
	defer unix.Close(target)
	return fusedev.MountDead(target, mountpoint.PlaceholderSubtype, heldAttr(target).Mode&unix.S_IFMT == unix.S_IFDIR)
}

// watchInside looks again whenever the table has changed. A rename changes it unannounced, but only the paths that it has already.
func (fs *filesystem) watchInside(ctx context.Context, note *mountpoint.Note) {
	table, err := unix.Open("/proc/self/mountinfo", unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		fs.log.Warn("cannot watch the table of mounts", "error", err)
		return
	}
	defer unix.Close(table)
	for hasAny := fs.noteInside(note); wait.For(ctx, sweepEvery); {
		if changes, _ := unix.Poll([]unix.PollFd{{Fd: int32(table), Events: unix.POLLPRI}}, 0); changes != 0 || hasAny {
			hasAny = fs.noteInside(note)
		}
	}
}

// noteInside reports whether the note has any path. It leaves that alone once the connection has ended, since mounts may then go unasked.
func (fs *filesystem) noteInside(note *mountpoint.Note) (hasAny bool) {
	m := &fs.inner
	m.mu.Lock()
	defer m.mu.Unlock()
	if device, paths := mountpoint.Inside(fs.mountpoint); device == fs.number && !slices.Equal(paths, m.noted) && !fs.device.Severed() {
		if err := note.SetInside(paths); err != nil {
			fs.log.Warn("cannot note what is mounted inside, for the mount's next process", "error", err)
		} else {
			m.noted = paths
		}
	}
	return len(m.noted) > 0
}
