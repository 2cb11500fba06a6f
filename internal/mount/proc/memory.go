package proc

import (
	"runtime"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// A reading is given up once it has been seen to be deadlocked deadlockLooks times running.
	deadlockPause = 100 * time.Millisecond
	deadlockLooks = 3
)

// unlessDeadlocked returns what read does, or nothing if that waits for the request in hand. It then ends by itself later.
//
// To read a thread's memory takes the lock of its process's maps. Another thread with that memory may hold it in mmap(2),
// and be waiting for a page that stays locked until we answer.
func (t Thread) unlessDeadlocked(read func() []byte) []byte {
	var reader atomic.Int32
	result := make(chan []byte, 1)
	go func() {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		reader.Store(int32(unix.Gettid()))
		result <- read()
	}()
	for looks := 0; looks < deadlockLooks; looks++ {
		select {
		case got := <-result:
			return got
		case <-time.After(deadlockPause):
		}
		awaitsLock := func(r Thread) bool { return r.Uninterruptible() && !r.AwaitsPage() && !r.AwaitsAnswer() }
		if !awaitsLock(Thread(reader.Load())) || !t.memorySharerAwaitsPage() {
			looks = -1
		}
	}
	return nil
}

// memorySharerAwaitsPage looks at the thread's own process, and then at those that CLONE_VM has given its memory.
func (t Thread) memorySharerAwaitsPage() bool {
	awaitsPage := func(process string) bool { return slices.ContainsFunc(threadsOf(process), Thread.AwaitsPage) }
	if awaitsPage(strconv.Itoa(int(t))) {
		return true
	}
	size := field(t.read("status"), "VmSize")
	return size != "" && slices.ContainsFunc(processes(), func(process string) bool {
		pid, _ := strconv.ParseUint(process, 10, 32)
		// The size comes first, since kcmp(2) waits for a process that is in execve(2).
		return field(Thread(pid).read("status"), "VmSize") == size && !t.hasOtherMemoryThan(Thread(pid)) && awaitsPage(process)
	})
}

// hasOtherMemoryThan is false if the kernel will not say.
func (t Thread) hasOtherMemoryThan(other Thread) bool {
	const kcmpVM = 1
	order, _, errno := unix.Syscall(unix.SYS_KCMP, uintptr(t), uintptr(other), kcmpVM)
	return errno == 0 && order != 0
}
