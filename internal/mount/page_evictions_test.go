package mount

import (
	"os/exec"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock/internal/mount/proc"
)

func TestALookAtMapsIsGivenUpOnlyForAProcessThatMayHoldThem(t *testing.T) {
	sleeper := exec.Command("sleep", "600")
	if err := sleeper.Start(); err != nil {
		t.Fatal(err)
	}
	defer func() { _, _ = sleeper.Process.Kill(), sleeper.Wait() }()
	reader := &directReader{Reader: proc.Reader{Process: proc.Thread(sleeper.Process.Pid)}}
	for !reader.Process.IsAsleep() || !reader.Process.MayBeIn(unix.SYS_CLOCK_NANOSLEEP) {
		time.Sleep(time.Millisecond)
	}
	starved := func() proc.Answer { time.Sleep(3 * mapsPatience); return proc.No }
	if got := reader.lookAtMaps(starved); got != proc.No {
		t.Errorf("a slow look at an idle process gave %v", got)
	}
}

func TestASlowLookForAIOIsNotTakenForOneThatWaitsForALock(t *testing.T) {
	for range 10 { // any thread can be caught in one of the kernel's own short waits
		if seen, inTime := new(directReader).lookForAIO(func() bool { time.Sleep(3 * mapsPatience); return true }); inTime && <-seen {
			return
		}
	}
	t.Error("it was given up")
}
