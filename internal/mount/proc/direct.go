package proc

import (
	"os"
	"slices"
	"strconv"
	"unsafe"

	"golang.org/x/sys/unix"
)

// MayReadDirectly reports whether the thread has a file open for reading with O_DIRECT.
func (t Thread) MayReadDirectly() bool {
	entries, _ := os.ReadDir(t.path("fdinfo"))
	return slices.ContainsFunc(entries, func(entry os.DirEntry) bool {
		descriptor, _ := strconv.ParseUint(entry.Name(), 10, 32)
		return t.readsDirectly(uint32(descriptor))
	})
}

func (t Thread) readsDirectly(descriptor uint32) bool {
	flags, _ := strconv.ParseUint(field(t.fdinfo(descriptor), "flags"), 8, 32)
	return flags&unix.O_DIRECT != 0 && flags&unix.O_ACCMODE != unix.O_WRONLY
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

// PageOut unmaps the pages that no other process has mapped, as a shortage of memory would. It does nothing without CAP_SYS_NICE.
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

// AreReadInto reports whether a thread is seen to sleep in a direct read into one of them.
// One from the map's own mount does not count: that stores it through the map, and may itself be waiting for a recall.
func (ms Maps) AreReadInto() bool {
	for _, t := range threadsOf(strconv.Itoa(int(ms.process))) {
		call, _, _ := t.BlockedIn()
		for _, b := range t.readBuffers(call) {
			if slices.ContainsFunc(ms.ranges, func(m sharedMap) bool { return b.Address < m.to && m.from < b.Address+b.Length }) &&
				t.readsDirectly(uint32(call.Args[0])) && !ms.shareDeviceWith(call.Args[0]) {
				return true
			}
		}
	}
	return false
}

func (ms Maps) shareDeviceWith(descriptor uint64) bool {
	return slices.ContainsFunc(Find(uint32(ms.process)).Descriptors(), func(d Descriptor) bool {
		return uint64(d.number) == descriptor && d.Device == ms.ranges[0].Device
	})
}
