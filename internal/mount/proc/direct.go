package proc

import (
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Sources are a process's means to have a read pin its memory. To find them takes no lock that mmap(2) holds.
type Sources struct {
	Direct     bool // a descriptor that reads with O_DIRECT
	Ring       bool // an io_uring
	Submitting bool // a thread is in io_submit(2), where a read of a FUSE file waits

	ringIsBusy bool
	hasAIO     bool     // some process of the machine has set up Linux AIO
	reading    []Thread // that may be in a blocking read with O_DIRECT
}

// Sources leaves out the blocking reads from the device. A mount stores the bytes of those through the map, and they may be waiting for it.
func (t Thread) Sources(device uint64) (s Sources) {
	var foreign []uint64
	for _, name := range namesIn(t.path("fd")) {
		descriptor, _ := strconv.ParseUint(name, 10, 32)
		info, path := t.fdinfo(uint32(descriptor)), t.path("fd/"+name)
		flags, _ := strconv.ParseUint(field(info, "flags"), 8, 32)
		if flags&unix.O_DIRECT != 0 && flags&unix.O_ACCMODE != unix.O_WRONLY {
			if on, _, _ := Identify(path); on != device {
				foreign = append(foreign, descriptor)
			}
			s.Direct = true
		} else if link, _ := os.Readlink(path); link == "anon_inode:[io_uring]" {
			submitted := field(info, "SqTail") // which is not shown while the ring is locked
			s.Ring, s.ringIsBusy = true, s.ringIsBusy || submitted == "" || submitted != field(info, "CqTail")
		}
	}
	events, _ := os.ReadFile("/proc/sys/fs/aio-nr")
	if s.hasAIO = len(events) > 0 && events[0] != '0'; !s.hasAIO && len(foreign) == 0 {
		return s
	}
	for _, thread := range threadsOf(strconv.Itoa(int(t))) {
		call, running, _ := thread.BlockedIn()
		s.Submitting = s.Submitting || call.Number == unix.SYS_IO_SUBMIT
		if running && len(foreign) > 0 || call.IsRead() && slices.Contains(foreign, call.Args[0]) {
			s.reading = append(s.reading, thread)
		}
	}
	return s
}

// SourcesUnlessExecuting is Sources for a mount that the process may be waiting for.
// In execve(2) it holds a lock that its files in /proc need, while it writes back its maps and closes its descriptors.
func (t Thread) SourcesUnlessExecuting(device uint64) (_ Sources, executes bool) {
	const pause = time.Millisecond
	found := make(chan Sources, 1)
	go func() { found <- t.Sources(device) }()
	for {
		select {
		case s := <-found:
			return s, false
		case <-time.After(pause):
			if t.IsExecuting() {
				return Sources{}, true
			}
		}
	}
}

func (s Sources) mayBeReadUnseen() bool {
	return s.ringIsBusy || s.Submitting || s.Direct && (s.Ring || s.hasAIO)
}

// MayBeRead reports whether a read that pins memory may be under way.
func (s Sources) MayBeRead() bool { return s.mayBeReadUnseen() || len(s.reading) > 0 }

// MayBeReadInto is MayBeRead for some of the process's maps. It takes their lock.
func (s Sources) MayBeReadInto(ms Maps) bool {
	if s.mayBeReadUnseen() && (s.Ring || ms.process.HasRings()) {
		return true
	}
	return slices.ContainsFunc(s.reading, func(t Thread) bool {
		call, running, _ := t.BlockedIn()
		buffers := t.readBuffers(call)
		return running || call.IsRead() && buffers == nil || slices.ContainsFunc(buffers, func(b struct{ Address, Length uint64 }) bool {
			return slices.ContainsFunc(ms.ranges, func(m sharedMap) bool { return b.Address < m.to && m.from < b.Address+b.Length })
		})
	})
}

// IsRead reports whether the call is read(2), or one like it that blocks.
func (c Call) IsRead() bool {
	return slices.Contains([]int{unix.SYS_READ, unix.SYS_PREAD64, unix.SYS_READV, unix.SYS_PREADV, unix.SYS_PREADV2}, c.Number)
}

// Children returns the processes that any of its threads has started.
func (t Thread) Children() (children []Thread) {
	for _, thread := range threadsOf(strconv.Itoa(int(t))) {
		for word := range strings.FieldsSeq(string(thread.read("children"))) {
			child, _ := strconv.ParseUint(word, 10, 32)
			children = append(children, Thread(child))
		}
	}
	return children
}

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
