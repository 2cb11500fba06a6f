package proc

import (
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"strings"
	"testing"
	"unsafe"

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

func TestAKeptFileStaysOpenUntilItsLastReaderIsDone(t *testing.T) {
	ts, file := NewThreads(), procFile{Thread(os.Getpid()), statusFile}
	if _, err := ts.read(file, readPlainly); err != nil {
		t.Fatal(err)
	}
	f, _ := ts.files.Get(file)
	f.use()
	ts.Close()
	if text, err := readPlainly.from(f.fd); field(text, "Pid") != strconv.Itoa(os.Getpid()) {
		t.Errorf("a file that is in use gives %q and %v", text, err)
	}
	if f.letGo(); f.use() {
		t.Error("a file that has been closed can be used")
	}
}

func TestPathsAreReadUpToTheEdgeOfTheirMemory(t *testing.T) {
	page := os.Getpagesize()
	memory, err := unix.Mmap(-1, 0, 3*page, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil || unix.Mprotect(memory[2*page:], unix.PROT_NONE) != nil {
		t.Fatal(err)
	}
	defer unix.Munmap(memory)
	put := func(at int, text string) uint64 {
		copy(memory[at:2*page], text)
		return uint64(uintptr(unsafe.Pointer(&memory[at])))
	}
	long, self := strings.Repeat("long/", 200), Thread(os.Getpid())
	across, atEdge := put(page-300, long+"\x00"), put(2*page-5, "edge\x00")
	if paths, ok := self.readPaths(atEdge, across); !ok || paths[0] != "edge" || paths[1] != long {
		t.Errorf("the paths are %q", paths)
	}
	if paths, ok := self.readPaths(across, put(2*page-5, "edges")); ok {
		t.Errorf("a path that has no end gives %q", paths)
	}
}
