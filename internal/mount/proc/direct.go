package proc

import (
	"fmt"
	"os"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Maps are one process's shared maps of a file.
type Maps struct {
	process Thread
	ranges  []sharedMap
}

// MapsOf reports false if the process with that number is seen to have none.
func MapsOf(process Thread, file File) (Maps, bool) {
	ranges := slices.DeleteFunc(process.sharedMaps(), func(m sharedMap) bool { return m.File != file })
	return Maps{process, ranges}, len(ranges) > 0
}

// HasStorableMap reports whether any process has a shared map of the file that was made through a descriptor open for writing.
// It waits for each that is in mmap(2), as reading its command line does on every kernel.
func HasStorableMap(file File) bool {
	return slices.ContainsFunc(Leaders(), func(process Thread) bool {
		process.read("cmdline")
		return slices.ContainsFunc(parseSharedMaps(process.read("maps")), func(m sharedMap) bool {
			if m.File != file {
				return false
			}
			link, err := os.Lstat(fmt.Sprintf("/proc/%d/map_files/%x-%x", process, m.from, m.to))
			return err != nil || link.Mode()&unix.S_IWUSR != 0
		})
	})
}

// PageOut unmaps the pages that no other process has mapped, as a shortage of memory would.
func (ms Maps) PageOut() {
	const stepBytes = 1 << 30 // a call takes less than twice that
	pidfd, err := unix.PidfdOpen(int(ms.process), 0)
	if err != nil {
		return
	}
	defer unix.Close(pidfd)
	for _, m := range ms.ranges {
		for at := m.from; at < m.to; at += stepBytes {
			step := unix.RemoteIovec{Base: uintptr(at), Len: int(min(m.to-at, stepBytes))}
			_, _, _ = unix.Syscall6(unix.SYS_PROCESS_MADVISE, uintptr(pidfd), uintptr(unsafe.Pointer(&step)), 1, unix.MADV_PAGEOUT, 0, 0)
		}
	}
}
