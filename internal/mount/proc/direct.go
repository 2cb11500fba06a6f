package proc

import (
	"os"
	"slices"
	"strconv"
	"time"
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
func HasStorableMap(file File) bool {
	return slices.ContainsFunc(UserProcesses(), func(process Thread) bool {
		found := process.askLiving(func(living Thread) Answer {
			if living.awaitMmap(file) {
				return Yes
			}
			maps, known := living.sharedMaps(0)
			if !known {
				return Unknown
			}
			return answer(slices.ContainsFunc(maps, func(m sharedMap) bool {
				if m.File != file {
					return false
				}
				link, err := os.Lstat(mapTable{living: living}.link(m))
				return err != nil || link.Mode()&unix.S_IWUSR != 0
			}))
		})
		return found == Yes || found == Unknown && !process.IsHidden()
	})
}

// awaitMmap returns once no mmap(2) that the process is in can still add a storable map of the file. It reports whether one is seen to be about to.
//
// Reading the command line waits for such a call on every kernel. But that may in turn wait for a page that the asker is loading.
// It then holds the lock of the maps, so no other is under way, and its own arguments tell what it will add.
func (t Thread) awaitMmap(file File) (adds bool) {
	const pause = 2 * time.Millisecond
	passed := make(chan struct{})
	go func() {
		t.read("cmdline")
		close(passed)
	}()
	for {
		select {
		case <-passed:
			return false
		case <-time.After(pause):
		}
		for _, thread := range threadsOf(strconv.Itoa(int(t))) {
			call, _, _ := thread.BlockedIn()
			if call.Number != unix.SYS_MMAP || !thread.AwaitsPage() || !Stack(thread.read("stack")).has(" fuse_file_mmap") {
				continue
			}
			d, found := thread.Descriptor(uint32(call.Args[4]))
			flags, err := d.flags()
			again, _, _ := thread.BlockedIn()
			if again == call {
				return !found || err != nil || d.File == file && flags&unix.O_ACCMODE != unix.O_RDONLY && call.Args[3]&unix.MAP_SHARED != 0
			}
		}
	}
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
