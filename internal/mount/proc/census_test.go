package proc

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func await(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for began := time.Now(); !holds(); time.Sleep(time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatal("it never came true that", what)
		}
	}
}

// start runs a program until the test ends, and returns once the thread is as wanted.
func start(t *testing.T, is func(Thread) bool, words ...string) Thread {
	child := exec.Command(words[0], words[1:]...)
	if err := child.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { child.Process.Kill(); child.Wait() })
	thread := Thread(child.Process.Pid)
	await(t, "it has started", func() bool { return is(thread) })
	return thread
}

func blockedOpener(t *testing.T) Thread {
	fifo := filepath.Join(t.TempDir(), "fifo")
	if err := unix.Mkfifo(fifo, 0o600); err != nil {
		t.Fatal(err)
	}
	return start(t, func(thread Thread) bool { return string(thread.read("wchan")) == "wait_for_partner" }, "cat", fifo)
}

func TestACallIsOldUntilItIsRefusedThoughTheListingMissedItsThread(t *testing.T) {
	old := blockedOpener(t)
	c := TakeCensus()
	defer c.Close()
	c.threads.Delete(old)
	if !c.InOldCall(old) || c.InOldCall(blockedOpener(t)) {
		t.Error("the older call must count as old, and no other")
	}
	if c.Refused(old); c.InOldCall(old) {
		t.Error("a call that follows a refusal counts as old")
	}
}

func TestOnlyAThreadsOwnCodeShowsThatItHasLeftTheKernel(t *testing.T) {
	computing := start(t, Thread.IsRunnable, "sh", "-c", "while :; do :; done")
	timer := computing.startUserTimer()
	if timer.ring == nil {
		t.Skip("perf_event_open is refused")
	}
	defer timer.stop()
	await(t, "the loop is seen in its own code", timer.hasFired)

	// One read of a gigabyte stays in the kernel for a second or so. Its thread's memory shows that it has begun, and its count of bytes that it has ended.
	const resident, pages, length = 21, 1 << 12, 1 << 30
	reading := start(t, func(thread Thread) bool { return thread.statField(resident) > pages }, "dd", "if=/dev/urandom", "of=/dev/null", "count=1", fmt.Sprint("bs=", length))
	w, hasRun := new(watched), reading.WatchRunning()
	await(t, "the read has run for long", func() bool { return w.look(reading) == outside || hasRun() })
	defer w.timer.stop()
	left := w.look(reading) == outside
	if read, _ := strconv.Atoi(field(append([]byte{'\n'}, reading.read("io")...), "rchar")); left && read < length {
		t.Error("a call that keeps its processor busy was taken for ended")
	}
}

func TestAThreadThatWaitsForAPipeOrAChildIsIdle(t *testing.T) {
	for _, script := range []string{"read _", "cat; exit"} {
		child := exec.Command("sh", "-c", script)
		input, _ := child.StdinPipe()
		if err := child.Start(); err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { input.Close(); child.Wait() })
		await(t, "a shell is idle in "+script, Thread(child.Process.Pid).isIdle)
	}
}
