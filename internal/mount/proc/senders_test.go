package proc

import (
	"os/exec"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"
)

func TestASearchForSendersLooksAgainAtAProcessThatHasRun(t *testing.T) {
	child := exec.Command("sh", "-c", "while :; do kill -STOP $$; done")
	if err := child.Start(); err != nil {
		t.Fatal(err)
	}
	defer child.Wait()
	defer child.Process.Kill()
	process := Thread(child.Process.Pid)
	var last unix.Timespec
	for range 3 {
		if err := unix.Waitid(unix.P_PID, child.Process.Pid, nil, unix.WSTOPPED, nil); err == unix.EINTR {
			continue
		} else if err != nil {
			t.Fatal(err)
		}
		process.BlockedIn() // which waits until it has left its processor
		Senders()
		ran, known := blameless[process]
		if !known || ran.Nano() <= last.Nano() {
			t.Fatalf("a process that had run for %v, and then again, was noted with %v (%v)", last, ran, known)
		}
		last = ran
		if err := child.Process.Signal(syscall.SIGCONT); err != nil {
			t.Fatal(err)
		}
	}
}
