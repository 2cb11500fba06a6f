package proc

import (
	"encoding/binary"
	"slices"
	"strconv"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"
)

// AwaitsRobustMutex reports whether the sleeper has told the kernel that it is taking a robust mutex with that word. See get_robust_list(2).
func (s Sleeper) AwaitsRobustMutex() bool {
	var address, length uint64
	var head [24]byte // the list of those that it holds, the offset from an entry to its word, and the entry that it is taking
	_, _, errno := unix.Syscall(unix.SYS_GET_ROBUST_LIST, uintptr(s.thread), uintptr(unsafe.Pointer(&address)), uintptr(unsafe.Pointer(&length)))
	if errno != 0 || !s.thread.readMemory(address, head[:]) {
		return false
	}
	return binary.NativeEndian.Uint64(head[16:])+binary.NativeEndian.Uint64(head[8:]) == s.address
}

// MapperHasThread says whether a process that has the file mapped has a thread with that ID, in its own PID namespace.
func MapperHasThread(file File, id uint32) Answer {
	found := No
	for _, process := range UserProcesses() {
		if (Process{PID: uint32(process)}).HasMapped(file) == No {
			continue
		}
		switch process.hasThread(id) {
		case Yes:
			return Yes
		case Unknown:
			found = Unknown
		}
	}
	return found
}

// hasThread checks the listing, which can skip threads: if as many of them outlast a count as it shows, none was missing.
func (t Thread) hasThread(id uint32) Answer {
	const rounds = 20
	for range rounds {
		listed := threadsOf(strconv.Itoa(int(t)))
		count, _ := strconv.Atoi(field(t.read("status"), "Threads"))
		var ids []string
		for _, thread := range listed {
			if nested := strings.Fields(field(thread.read("status"), "NSpid")); len(nested) > 0 {
				ids = append(ids, nested[len(nested)-1])
			}
		}
		if has := slices.Contains(ids, strconv.Itoa(int(id))); has || len(ids) == count && (count > 0 || t.HasEnded()) {
			return answer(has)
		}
	}
	return Unknown
}
