package proc

import (
	"os/exec"
	"testing"

	"golang.org/x/sys/unix"
)

func TestAKilledProcessIsToldFromOneThatExits(t *testing.T) {
	t.Parallel()
	exits := NewExits()
	defer exits.Close()
	for _, killed := range []bool{false, true} {
		cat := exec.CommandContext(t.Context(), "cat")
		input, err := cat.StdinPipe()
		if err != nil || cat.Start() != nil {
			t.Fatal("cat did not start")
		}
		pid := uint32(cat.Process.Pid)
		expect := func(when string, want Fate) {
			if got := exits.Fate(pid); got != want {
				t.Errorf("%s it is %+v, want %+v", when, got, want)
			}
		}
		exits.Watch(pid)
		expect("at first", Fate{})
		if killed {
			cat.Process.Kill()
		}
		input.Close()
		for unix.Waitid(unix.P_PID, int(pid), nil, unix.WEXITED|unix.WNOWAIT, nil) == unix.EINTR {
		}
		expect("as a zombie", Fate{Ended: true, Killed: killed})
		cat.Wait()
		if got := exits.Fate(pid); !got.Ended || got.Killed && !killed { // before Linux 6.15 the status is gone
			t.Errorf("once reaped it is %+v", got)
		}
	}
}
