package proc

import (
	"os"
	"os/exec"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

func TestAThreadsProcessIsLookedUpOnceAndThenConfirmed(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	ts, self, process := NewThreads(), Thread(unix.Gettid()), Thread(os.Getpid())
	ts.leaders.Add(self, Thread(os.Getppid())) // as if an earlier thread had had the number
	before := Looks()
	for range 3 {
		if leader := ts.Leader(self); leader != process {
			t.Errorf("the process is %d, and not %d", leader, process)
		}
	}
	if looks := Looks() - before; looks != 1 {
		t.Errorf("that took %d looks", looks)
	}
	ended := exec.Command("true")
	if err := ended.Run(); err != nil {
		t.Fatal(err)
	}
	if leader := ts.Leader(Thread(ended.Process.Pid)); leader != 0 {
		t.Errorf("a thread that has ended is in process %d", leader)
	}
}

func TestOnlyACallerWithCapabilitiesHasItsUserNamespaceRead(t *testing.T) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		runtime.LockOSThread() // for good, so that the thread ends
		c, reads := fakeCaller(map[string][]string{"uid_map": {"0 100000 65536\n"}})
		c.Thread = Thread(unix.Gettid())
		if os.Geteuid() == 0 && c.UserNamespace() == nil {
			t.Error("a caller with capabilities is in no namespace")
		}
		var none [2]unix.CapUserData
		if err := unix.Capset(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &none[0]); err != nil {
			t.Error(err)
		}
		clear(reads)
		if c = (&Caller{Thread: c.Thread, Files: c.Files}); c.UserNamespace() != nil || len(reads) > 0 {
			t.Errorf("a caller without any has a namespace, or was read: %v", reads)
		}
	}()
	<-done
}
