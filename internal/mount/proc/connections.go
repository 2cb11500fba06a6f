package proc

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// BusyConnections are other FUSE mounts that have had a request to answer at every look. Each goes by its device, as in mountinfo.
type BusyConnections map[string]bool

// FindBusyConnections leaves out the mount with that device number.
func FindBusyConnections(own uint64) BusyConnections {
	busy := busyConnections()
	delete(busy, fmt.Sprintf("%d:%d", unix.Major(own), unix.Minor(own)))
	return busy
}

// LookAgain drops those that owe nothing now, and reports whether any is left.
func (b BusyConnections) LookAgain() bool {
	if len(b) > 0 {
		now := busyConnections()
		maps.DeleteFunc(b, func(name string, _ bool) bool { return !now[name] })
	}
	return len(b) > 0
}

func (b BusyConnections) mayHoldUp(t Thread) bool {
	if len(b) == 0 {
		return false
	}
	for line := range strings.Lines(string(t.read("mountinfo"))) {
		if words := strings.SplitN(line, " ", 4); len(words) == 4 && b[words[2]] {
			return true
		}
	}
	return false
}

func busyConnections() BusyConnections {
	dir := "/sys/fs/fuse/connections"
	// A container seldom has that, so root mounts its own, in no place.
	if config, err := unix.Fsopen("fusectl", unix.FSOPEN_CLOEXEC); err == nil {
		defer unix.Close(config)
		_ = unix.FsconfigCreate(config) // or else Fsmount fails
		if mounted, err := unix.Fsmount(config, unix.FSMOUNT_CLOEXEC, 0); err == nil {
			defer unix.Close(mounted)
			dir = fmt.Sprint("/proc/self/fd/", mounted)
		}
	}
	busy := BusyConnections{}
	for _, name := range namesIn(dir) {
		if count, err := os.ReadFile(filepath.Join(dir, name, "waiting")); err == nil && strings.TrimSpace(string(count)) != "0" {
			const minors = 1 << 20 // in the kernel's own form of a device number
			device, _ := strconv.Atoi(name)
			busy[fmt.Sprintf("%d:%d", device/minors, device%minors)] = true
		}
	}
	return busy
}
