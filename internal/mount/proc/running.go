package proc

import (
	"os"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// userTimerPeriod is in the thread's own processor time.
	userTimerPeriod = 50 * time.Microsecond
	// longerThanACall is far more processor time than the kernel takes to bring a call to its next request or lock.
	longerThanACall = 5 * time.Millisecond
)

// A userTimer proves that a thread has left the kernel, which /proc does not say of one that runs. Nor does its processor time:
// that includes interrupts, and what a hypervisor has taken. It is a sampling event of perf_event_open(2) that ignores the kernel's code.
type userTimer struct {
	ring []byte // nil if the kernel has refused it, and after stop
}

func (t Thread) startUserTimer() *userTimer {
	attr := unix.PerfEventAttr{Type: unix.PERF_TYPE_SOFTWARE, Config: unix.PERF_COUNT_SW_TASK_CLOCK, Size: unix.PERF_ATTR_SIZE_VER0,
		Sample: uint64(userTimerPeriod), Bits: unix.PerfBitDisabled | unix.PerfBitExcludeKernel | unix.PerfBitExcludeHv}
	fd, err := unix.PerfEventOpen(&attr, int(t), -1, -1, unix.PERF_FLAG_FD_CLOEXEC)
	if err != nil {
		return &userTimer{}
	}
	defer unix.Close(fd) // the map keeps the event
	ring, err := unix.Mmap(fd, 0, 2*os.Getpagesize(), unix.PROT_READ, unix.MAP_SHARED)
	if err == nil {
		_ = unix.IoctlSetInt(fd, unix.PERF_EVENT_IOC_REFRESH, 1) // for one sample; if this fails there is none
	}
	return &userTimer{ring}
}

func (u *userTimer) hasFired() bool {
	if u == nil || u.ring == nil || atomic.LoadUint64(&(*unix.PerfEventMmapPage)(unsafe.Pointer(&u.ring[0])).Data_head) == 0 {
		return false
	}
	firstRecordType := (*uint32)(unsafe.Pointer(&u.ring[os.Getpagesize()]))
	return *firstRecordType == unix.PERF_RECORD_SAMPLE
}

func (u *userTimer) stop() {
	if u != nil && u.ring != nil {
		_ = unix.Munmap(u.ring) // fails only for what is no map
		u.ring = nil
	}
}

// WatchRunning returns a function that reports whether the thread has since run for longer than it would stay in the kernel. That is no proof.
func (t Thread) WatchRunning() (hasLeft func() bool) {
	before := t.hasRun()
	return func() bool { return t.hasRun()-before > longerThanACall }
}

// IsRunnable reports whether the thread has a CPU, or waits for one.
func (t Thread) IsRunnable() bool { return strings.HasPrefix(field(t.read("status"), "State"), "R") }

// hasRun returns the thread's processor time, or 0 if the kernel does not say.
func (t Thread) hasRun() time.Duration {
	first, _, _ := strings.Cut(string(t.read("schedstat")), " ")
	nanoseconds, _ := strconv.ParseInt(first, 10, 64)
	return time.Duration(nanoseconds)
}
