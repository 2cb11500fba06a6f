package proc

import (
	"bufio"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"testing"

	"golang.org/x/sys/unix"
)

// startPython runs a Python program until the test ends, and returns once that has printed a line.
func startPython(t *testing.T, program string, args ...string) Thread {
	cmd := exec.Command("python3", append([]string{"-c", "import ctypes, mmap, os, sys, threading, time\n" + program}, args...)...)
	cmd.Stderr = os.Stderr
	output, err := cmd.StdoutPipe()
	if err == nil {
		err = cmd.Start()
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { cmd.Process.Kill(); cmd.Wait() })
	if _, err := bufio.NewReader(output).ReadString('\n'); err != nil {
		t.Fatal(err)
	}
	return Thread(cmd.Process.Pid)
}

func newFile(t *testing.T) (string, File) {
	path := filepath.Join(t.TempDir(), "file")
	if err := os.WriteFile(path, make([]byte, 4096), 0o644); err != nil {
		t.Fatal(err)
	}
	device, inode, _ := Identify(path)
	return path, File{device, inode}
}

func TestAProcessIsSeenAfterItsFirstThreadHasEnded(t *testing.T) {
	path, file := newFile(t)
	process := startPython(t, `
mapped, libc = mmap.mmap(os.open(sys.argv[1], os.O_RDWR), 4096), ctypes.CDLL(None)
semaphore = ctypes.byref(ctypes.c_char.from_buffer(mapped))
libc.sem_init(semaphore, 1, 0)
threading.Thread(target=libc.sem_wait, args=(semaphore,)).start()
print(flush=True)
libc.pthread_exit(None)`, path)
	await(t, "its first thread has ended", process.HasEnded)
	var futexes []Futex
	await(t, "its futex is found", func() bool { futexes, _ = Futexes(process); return len(futexes) == 1 })
	p, mappedFile := Find(uint32(process)), futexes[0].File // on an overlay, a map may show another device
	maps, mapped := MapsOf(process, mappedFile)
	for what, holds := range map[string]bool{
		"it lives":                  p.Alive() && process.Leader() == process,
		"it has the file open":      p.HasOpen(file) == Yes,
		"it has no other file open": p.HasOpen(File{file.Device, 1 << 60}) == No,
		"its descriptor is open":    slices.ContainsFunc(p.Descriptors(file), func(d Descriptor) bool { return !d.IsClosed() && d.DropsLocks() }),
		"it has the file mapped":    mapped == Yes && len(maps.ranges) == 1 && p.HasMapped(mappedFile) == Yes,
		"it may store to the file":  slices.Contains(new(Storers).Of(mappedFile), process),
		"it runs a program":         process.ProgramPath() != "",
	} {
		if !holds {
			t.Error("it is not seen that", what)
		}
	}
}

func TestAProcessWhoseThreadsKeepEndingIsNeverSaidToLackAFile(t *testing.T) {
	path, file := newFile(t)
	process := startPython(t, `
import _thread
os.open(sys.argv[1], os.O_RDWR)
def relay(): _thread.start_new_thread(relay, ())
relay()
print(flush=True)
ctypes.CDLL(None).pthread_exit(None)`, path)
	await(t, "its first thread has ended", process.HasEnded)
	for range 300 {
		if (Process{PID: uint32(process)}).HasOpen(file) == No {
			t.Fatal("it is said to have closed the file")
		}
	}
}

func TestAZombieHasEnded(t *testing.T) {
	path, file := newFile(t)
	process := startPython(t, "os.open(sys.argv[1], os.O_RDWR); print(flush=True); time.sleep(600)", path)
	p := Find(uint32(process))
	unix.Kill(int(process), unix.SIGKILL)
	await(t, "it has ended", process.HasEnded)
	await(t, "it is in no call", func() bool { // it needs its processor for a moment more
		return process.IsOutsideLookUp() && process.IsOutsideFUSE() && process.HasLeftPages() && process.HasLeftChange() && process.dozes()
	})
	if _, lives := Futexes(process); lives || p.Alive() || process.Leader() != 0 {
		t.Error("it is said to live")
	}
	if p.HasOpen(file) != No || p.HasMapped(file) != No {
		t.Error("it may have a file")
	}
}

func TestOnlySIGKILLIsSureToEndATracedThread(t *testing.T) {
	status := func(tracer string, signal unix.Signal) []byte {
		return []byte("Name:\tsh\nTracerPid:\t" + tracer + "\nShdPnd:\t" + strconv.FormatUint(signalSet(signal), 16) + "\n")
	}
	if pending(status("0", unix.SIGINT)) == 0 || pending(status("9", unix.SIGINT)) != 0 || pending(status("9", unix.SIGKILL)) == 0 {
		t.Error("a pending signal is misjudged")
	}
}

func TestNoReadingBeginsWhileAnEarlierIsStuck(t *testing.T) {
	self := Thread(os.Getpid())
	self.gate().stuck.Add(1)
	defer self.gate().stuck.Add(-1)
	if _, err := unlessLocked(Thread(unix.Gettid()), func() bool { t.Error("it has begun"); return true }); err != ErrLocked {
		t.Errorf("the reading gave %v", err)
	}
	if _, has := MapsOf(self, File{}); has != Unknown || self.HasRings() != Unknown {
		t.Error("maps that could not be read have given an answer")
	}
}

func TestTheRestOfADeadCallersWriteIsUnknown(t *testing.T) {
	process := startPython(t, "print(flush=True); time.sleep(600)")
	write := process.writeOf(0, 4096, 100, 0)
	if got, err := write.Read(make([]byte, 100), 0, 0); len(got) != 0 || err != nil {
		t.Errorf("bad memory gives %d bytes and %v", len(got), err)
	}
	unix.Kill(int(process), unix.SIGKILL)
	await(t, "it has ended", process.HasEnded)
	if _, err := write.Read(make([]byte, 100), 0, 0); err == nil {
		t.Error("the call is taken to end where its memory has gone")
	}
}
