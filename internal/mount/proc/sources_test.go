package proc

import (
	"fmt"
	"strconv"
	"testing"
	"time"
)

func TestAThreadThatWasRunningIsAReaderUntilItIsSeenElsewhere(t *testing.T) {
	mayRead := func(patience time.Duration, threads ...Thread) bool {
		return Sources{reading: threads}.MayStillBeRead(patience)
	}
	opening := blockedOpener(t)
	if mayRead(time.Minute, opening) {
		t.Error("a thread that sleeps in another call counts")
	}

	// One read of a gigabyte stays in the kernel for a second or so, and never sleeps.
	const resident, pages, length = 21, 1 << 12, 1 << 30
	reading := start(t, func(thread Thread) bool { return thread.statField(resident) > pages }, "dd", "if=/dev/urandom", "of=/dev/null", "count=1", fmt.Sprint("bs=", length))
	left := !mayRead(20*time.Millisecond, opening, reading)
	if read, err := strconv.Atoi(field(append([]byte{'\n'}, reading.read("io")...), "rchar")); left && err == nil && read < length {
		t.Error("a thread that runs in a read does not count")
	}

	computing := start(t, Thread.IsRunnable, "sh", "-c", "while :; do :; done")
	timer := computing.startUserTimer()
	if timer.ring == nil {
		t.Skip("perf_event_open is refused")
	}
	defer timer.stop()
	await(t, "the loop has begun", timer.hasFired)
	await(t, "a thread that computes does not count", func() bool { return !mayRead(time.Second, opening, computing) })
}
