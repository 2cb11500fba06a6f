package proc

import (
	"os"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Maps are one process's shared maps of a file.
type Maps struct {
	process, living Thread
	ranges          []sharedMap
}

// MapsOf also says whether the process with that number has any.
func MapsOf(process Thread, file File) (Maps, Answer) {
	table, err := process.maps()
	if err != nil {
		return Maps{}, Unknown
	}
	ranges := slices.DeleteFunc(table.shared(), func(m sharedMap) bool { return m.File != file })
	return Maps{process, table.living, ranges}, answer(len(ranges) > 0)
}

// HasStorableMap reports whether any process that is not hidden may have a shared map of the file that was made through a descriptor open for writing.
// It waits for each that is in mmap(2), as reading its command line does on every kernel.
func HasStorableMap(file File) bool {
	return slices.ContainsFunc(UserProcesses(), func(process Thread) bool {
		found := process.askLiving(func(living Thread) Answer {
			living.read("cmdline")
			table, err := living.awaitMaps()
			if err != nil {
				return Unknown
			}
			return answer(slices.ContainsFunc(table.shared(), func(m sharedMap) bool {
				if m.File != file {
					return false
				}
				link, err := os.Lstat(table.link(m))
				return err != nil || link.Mode()&unix.S_IWUSR != 0
			}))
		})
		return found == Yes || found == Unknown && !process.IsHidden()
	})
}

// PageOut unmaps the pages that no other process has mapped, as a shortage of memory would.
// Older kernels refuse that for a process whose first thread has ended.
func (ms Maps) PageOut() {
	const stepBytes = 1 << 30 // a call takes less than twice that
	pidfd, err := unix.PidfdOpen(int(ms.process), 0)
	if err == nil && ms.living != ms.process {
		unix.Close(pidfd)
		pidfd, err = ms.living.pidfd()
	}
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
