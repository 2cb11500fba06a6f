package proc

import (
	"os/exec"
	"strings"
	"testing"
	"time"
)

func await(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for began := time.Now(); !holds(); time.Sleep(time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatal("it never came true that", what)
		}
	}
}

// suspectSleeper returns a census that suspects a sleeping thread whose calls cannot be read, for another mount's sake.
func suspectSleeper(t *testing.T) (*Census, Thread) {
	child := exec.Command("sh", "-c", "printf iou-test >/proc/self/comm; read _")
	input, _ := child.StdinPipe()
	if err := child.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { input.Close(); child.Wait() })
	c, thread := &Census{open: t.Context()}, Thread(child.Process.Pid)
	await(t, "it sleeps", func() bool {
		return string(thread.read("comm")) == "iou-test\n" && strings.HasPrefix(field(thread.read("status"), "State"), "S")
	})
	c.threads.Store(thread, new(watched))
	c.look(thread)
	c.Suspect(BusyConnections{strings.Fields(string(thread.read("mountinfo")))[2]: true})
	return c, thread
}

func TestAThreadThatSleepsThroughAnotherMountsAnswersIsInNoOldCall(t *testing.T) {
	c, thread := suspectSleeper(t)
	await(t, "it is in no old call", func() bool { return !c.InOldCall(thread) })
}

func TestASuspectIsNotMistakenForALaterThreadOfItsNumber(t *testing.T) {
	_, thread := suspectSleeper(t)
	c, w, born := new(Census), new(watched), Find(uint32(thread))
	c.threads.Store(thread, w)
	if w.suspected.Store(&born); !c.InOldCall(thread) {
		t.Fatal("the suspect was let through")
	}
	if born.Started--; c.InOldCall(thread) {
		t.Error("a thread answers for one that had its number earlier")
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
