// Package mountpoint finds Paddock's mounts in the kernel's table, and hands a place from one to the next without ever leaving it bare.
package mountpoint

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock/internal/mount/proc"
)

const (
	// Subtype follows "fuse." or "fuseblk." in the type of a Paddock mount.
	Subtype = "paddock"
	// PlaceholderSubtype is that of the mount which keeps a place until there is one.
	PlaceholderSubtype = "paddock-placeholder"
	placeholderType    = "fuse." + PlaceholderSubtype

	// answerPatience is how long a mount may take to answer for itself. The guard of one that has ended does so at once.
	answerPatience = 5 * time.Second
)

// Check fails unless a new mount may take the place. What an earlier one has left stays there, so that calls fail and do not reach the local disk.
// HasEnded reports whether the process of the mount on a device is known to have.
func Check(mountpoint string, hasEnded func(device uint64) bool) error {
	if !proc.IsOwn() {
		return errors.New("the mount needs the /proc of its own PID namespace, to see its callers: mount that first, as unshare --mount-proc does")
	}
	if IsMounted(mountpoint) {
		err := probe(mountpoint)
		if device, _, _ := proc.Identify(mountpoint); errors.Is(err, os.ErrDeadlineExceeded) && hasEnded(device) {
			abort(mountpoint)
			err = probe(mountpoint)
		}
		if !errors.Is(err, unix.ENOTCONN) && !errors.Is(err, unix.ECONNABORTED) && IsMounted(mountpoint) {
			return fmt.Errorf("%s is in use by a running mount: stop that first", mountpoint)
		}
	}
	if !IsBare(mountpoint) {
		return nil
	}
	info, err := os.Stat(mountpoint)
	if err != nil {
		return fmt.Errorf("the mount point must be a directory that exists: %w", err)
	}
	if !info.IsDir() {
		return fmt.Errorf("the mount point %s must be a directory", mountpoint)
	}
	return nil
}

// probe makes a request of the mount, and gives os.ErrDeadlineExceeded if nobody answers it.
func probe(mountpoint string) error {
	answer := make(chan error, 1)
	go func() { answer <- unix.Statfs(mountpoint, new(unix.Statfs_t)) }()
	select {
	case err := <-answer:
		return err
	case <-time.After(answerPatience):
		return os.ErrDeadlineExceeded
	}
}

// Release is for a mount that has been killed, and whose process has yet to end. If its guard is gone too, a thread may be
// asleep behind a request that nobody will answer. Only an abort wakes that, but it would keep a guard from dropping the pages.
func Release(mountpoint string) {
	if IsMounted(mountpoint) && errors.Is(probe(mountpoint), os.ErrDeadlineExceeded) {
		abort(mountpoint)
	}
}

// abort ends the connection, and keeps the mount busy meanwhile so that it stays in place.
func abort(mountpoint string) {
	if fd, err := unix.Open(mountpoint, unix.O_PATH|unix.O_CLOEXEC, 0); err == nil {
		_ = unix.Unmount(mountpoint, unix.MNT_FORCE)
		unix.Close(fd)
	}
}

// Trim unmounts all but the lowest of what Check has let stay.
func Trim(mountpoint string) error {
	for Beneath(mountpoint) != 0 {
		if err := DetachTop(mountpoint); err != nil {
			return err
		}
	}
	return nil
}

// DetachTop unmounts the topmost mount, however busy it is. Its connection lasts, for the guard's sake.
func DetachTop(mountpoint string) error { return unmount(mountpoint, unix.MNT_DETACH) }

// Detach leaves the place bare, and aborts whatever was there.
func Detach(mountpoint string) error {
	for !IsBare(mountpoint) {
		if err := unmount(mountpoint, unix.MNT_FORCE|unix.MNT_DETACH); err != nil {
			return err
		}
	}
	return nil
}

func unmount(mountpoint string, flags int) error {
	if err := unix.Unmount(mountpoint, flags); err != nil && !IsBare(mountpoint) {
		return fmt.Errorf("unmounting %s: %w", mountpoint, err)
	}
	return nil
}

// Beneath returns the device of what Attach has left beneath the topmost mount, or 0.
func Beneath(mountpoint string) uint64 {
	if stack := stackAt(mountpoint); len(stack) > 1 {
		return stack[len(stack)-2].device
	}
	return 0
}

// IsBare reports whether neither a mount of ours nor a placeholder is there.
func IsBare(mountpoint string) bool { return len(stackAt(mountpoint)) == 0 }

// IsMounted asks the kernel's table, since a mount that is dead or paused cannot answer for itself.
func IsMounted(mountpoint string) bool { return Type(mountpoint) != "" }

// Type returns the type of the topmost mount of ours there, unless that is a placeholder.
func Type(mountpoint string) string {
	if stack := stackAt(mountpoint); len(stack) > 0 && stack[len(stack)-1].fsType != placeholderType {
		return stack[len(stack)-1].fsType
	}
	return ""
}

// An entry is a line of the kernel's table of mounts.
type entry struct {
	id, parent, where, fsType string
	device                    uint64
	isShared                  bool
}

func table() (entries []entry) {
	const id, parent, number, where = 0, 1, 2, 4
	text, _ := os.ReadFile("/proc/self/mountinfo") // without /proc there is nothing that we could clear
	for line := range strings.Lines(string(text)) {
		ofMount, ofFilesystem, _ := strings.Cut(line, " - ")
		if fields := strings.Split(ofMount, " "); len(fields) > where {
			var major, minor uint32
			_, _ = fmt.Sscanf(fields[number], "%d:%d", &major, &minor) // the kernel wrote it
			fsType, _, _ := strings.Cut(ofFilesystem, " ")
			entries = append(entries, entry{fields[id], fields[parent], fields[where], fsType, unix.Mkdev(major, minor), strings.Contains(ofMount, " shared:")})
		}
	}
	return entries
}

// escaped returns the mount point as the table has it.
func escaped(mountpoint string) string {
	return strings.NewReplacer(" ", `\040`, "\t", `\011`, "\n", `\012`, `\`, `\134`).Replace(Resolve(mountpoint))
}

// stackAt returns our mounts there that nothing else covers, the lowest first.
func stackAt(mountpoint string) (stack []entry) {
	where := escaped(mountpoint)
	for _, e := range table() {
		switch {
		case e.where != where:
		case e.fsType == "fuse."+Subtype || e.fsType == "fuseblk."+Subtype || e.fsType == placeholderType:
			stack = append(stack, e)
		default:
			stack = nil
		}
	}
	return slices.CompactFunc(stack, func(a, b entry) bool { return a.device == b.device }) // propagation may have put a copy where nothing leads
}

// Resolve follows symbolic links as far as it can without touching the mount point itself.
func Resolve(path string) string {
	const maxLinks = 40
	path, _ = filepath.Abs(path)
	for range maxLinks {
		if parent, err := filepath.EvalSymlinks(filepath.Dir(path)); err == nil {
			path = filepath.Join(parent, filepath.Base(path))
		}
		target, err := os.Readlink(path)
		if err != nil {
			break
		}
		if !filepath.IsAbs(target) {
			target = filepath.Join(filepath.Dir(path), target)
		}
		path = filepath.Clean(target)
	}
	return path
}
