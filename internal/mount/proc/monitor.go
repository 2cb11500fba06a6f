package proc

import (
	"os"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock/internal/net/rawio"
)

// Each reading of a caller's memory wakes the runtime's monitor thread, which then naps for 20 µs at a time until the mount is idle.
// That was a third of a mount's sleeps. Timer slack lets the kernel stretch the naps. But the monitor is also what takes the
// mount's processor from a thread that blocks, so it has no slack while a disposable thread runs, whose calls wait for the mount itself.

const monitorSlack = time.Millisecond

var monitor struct {
	mu       sync.Mutex
	slack    *os.File // nil until QuietenMonitor
	blocking int      // the disposable threads
}

// QuietenMonitor is for a process whose other calls seldom block, since each that does then stalls it for up to two slacks. It needs CAP_SYS_NICE.
func QuietenMonitor() (err error) {
	threads, err := listNames("/proc/self/task")
	if len(threads) < 2 {
		return err
	}
	monitor.mu.Lock()
	defer monitor.mu.Unlock()
	// They are listed from the oldest, and the monitor is the first that the runtime starts.
	if monitor.slack, err = os.OpenFile("/proc/"+threads[1]+"/timerslack_ns", os.O_WRONLY, 0); err != nil {
		return err
	}
	return setSlack()
}

// expectBlocking counts a disposable thread in, or out.
func expectBlocking(threads int) {
	monitor.mu.Lock()
	defer monitor.mu.Unlock()
	if monitor.blocking += threads; monitor.slack != nil && monitor.blocking == max(threads, 0) {
		_ = setSlack() // then it has never had any
	}
}

func setSlack() error {
	const kernelsDefault = 0
	slack := monitorSlack
	if monitor.blocking > 0 {
		slack = kernelsDefault
	}
	if _, errno := rawio.Call(unix.SYS_WRITE, monitor.slack.Fd(), strconv.AppendInt(nil, int64(slack), 10)); errno != 0 {
		return errno
	}
	return nil
}
