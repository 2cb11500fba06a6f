package mount_test

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock/internal/lab/clustertest"
)

const fullPart = 254*4096 + 1

// inChild returns a command that runs the same test again, in which childsFile then returns path.
func inChild(t *testing.T, path string) *exec.Cmd {
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), "PADDOCK_TEST_CHILDS_FILE="+path)
	return child
}

func childsFile() string { return os.Getenv("PADDOCK_TEST_CHILDS_FILE") }

func TestASyncedWriteIsPublishedWhereverTheKernelEndsIt(t *testing.T) {
	if childsFile() != "" {
		must(t, unix.Setrlimit(unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: fullPart, Max: fullPart}))
		writeSynced(t, filepath.Dir(childsFile()), randomBytes(2*fullPart), fullPart)
		// Nothing has closed the file, which would publish it.
		expectContent(t, filepath.Dir(childsFile()), "elsewhere/f", randomBytes(2 * fullPart)[:fullPart])
		return
	}
	t.Parallel()
	c := clustertest.Start(t, "--meta", "1")
	must(t, os.Symlink(c.Mount(2), c.Mount(1, "elsewhere")))
	if output, err := inChild(t, c.Mount(1, "f")).CombinedOutput(); err != nil {
		t.Errorf("at the limit on a file's size: %v\n%s", err, output)
	}

	for _, readable := range []int{8192, fullPart} {
		const end = 1 << 20
		memory, err := unix.Mmap(-1, 0, 2*end, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
		must(t, err)
		defer unix.Munmap(memory)
		copy(memory[end-readable:], randomBytes(readable))
		must(t, unix.Mprotect(memory[end:], unix.PROT_NONE))
		writeSynced(t, c.Mount(1), memory[end-readable:], readable)
		expectContent(t, c.Mount(2), "f", randomBytes(readable))
	}

	submitSynced(t, open(t, c.Mount(1), "g", os.O_CREATE|os.O_WRONLY), randomBytes(fullPart))
	expectContent(t, c.Mount(2), "g", randomBytes(fullPart))
}

func TestALongSyncedWriteReportsOnlyWhatIsPublished(t *testing.T) {
	t.Parallel()
	c, data := smallCluster(t), randomBytes(2*fullPart+100)
	appender, writer := open(t, c.Mount(1), "f", os.O_CREATE|os.O_WRONLY|os.O_APPEND|os.O_SYNC), open(t, c.Mount(1), "g", os.O_CREATE|os.O_WRONLY)
	for _, buffers := range [][][]byte{{data[:5], nil, data[5 : fullPart+7], data[fullPart+7:]}, {data[:fullPart+1]}} {
		_, err := unix.Writev(int(appender.Fd()), buffers)
		must(t, err)
	}
	want := slices.Concat(data, data[:fullPart+1])
	expectContent(t, c.Mount(2), "f", want)

	c.Must("fence", "mount1")
	if n, err := unix.Write(int(appender.Fd()), data); err != unix.EIO {
		t.Errorf("an append after the fence gave %d, %v", n, err)
	}
	if n, err := unix.Pwritev2(int(writer.Fd()), [][]byte{data}, 0, unix.RWF_DSYNC); err != unix.EIO {
		t.Errorf("a write after the fence gave %d, %v", n, err)
	}
	expectContent(t, c.Mount(2), "f", want)
}

func TestALongSyncedWriteByIOSubmitIsNeverSeenInPart(t *testing.T) {
	t.Parallel()
	c, data := smallCluster(t), randomBytes(4*fullPart+100)
	f := open(t, c.Mount(1), "f", os.O_CREATE|os.O_WRONLY|os.O_APPEND|os.O_SYNC)
	var watcher sync.WaitGroup
	var done atomic.Bool
	defer watcher.Wait()
	defer done.Store(true)
	watcher.Go(func() {
		for !done.Load() {
			if info, err := os.Stat(c.Mount(2, "f")); err != nil || info.Size()%int64(len(data)) != 0 {
				t.Errorf("another node sees %+v, %v", info, err)
				return
			}
		}
	})
	for range 3 {
		submitSynced(t, f, data)
	}
	expectContent(t, c.Mount(2), "f", slices.Repeat(data, 3))
}

func TestAKillTearsNoLongWrite(t *testing.T) {
	t.Parallel()
	const length = 32 << 20
	c := smallCluster(t)
	put(t, c.Mount(1), "f", nil)
	writer := command(t, `exec dd if=/dev/zero of="$1" bs=32M count=4`, c.Mount(1, "f"))
	must(t, writer.Start())
	clustertest.Eventually(t, "the first write has begun", func() bool { return stat(t, c.Mount(1), "f").Size() > 0 })
	must(t, writer.Process.Kill())
	_ = writer.Wait() // it may have finished
	must(t, open(t, c.Mount(1), "f", os.O_RDONLY).Sync())
	if size := stat(t, c.Mount(2), "f").Size(); size%length != 0 {
		t.Errorf("the file has %d bytes of a write", size%length)
	}
}

func TestAWriteThatSharesItsOffsetWithAKilledOneFollowsIt(t *testing.T) {
	t.Parallel()
	c := smallCluster(t)
	log := open(t, c.Mount(1), "log", os.O_CREATE|os.O_WRONLY)
	writer := command(t, `exec dd if=/dev/zero bs=32M count=4`)
	writer.Stdout = log
	must(t, writer.Start())
	clustertest.Eventually(t, "the first write has begun", func() bool { return stat(t, c.Mount(1), "log").Size() > 0 })
	must(t, writer.Process.Kill())
	_ = writer.Wait() // it may have finished
	size := stat(t, c.Mount(1), "log").Size()
	_, err := log.WriteString("END")
	if errors.Is(err, unix.EIO) { // the offset has been moved
		_, err = log.WriteString("END")
	}
	must(t, err)
	if at, err := log.Seek(0, unix.SEEK_CUR); err != nil || at != size+3 {
		t.Errorf("the line ends at %d, after %d bytes: %v", at, size, err)
	}
}

func writeSynced(t *testing.T, dir string, data []byte, want int) {
	t.Helper()
	f := open(t, dir, "f", os.O_CREATE|os.O_TRUNC|os.O_WRONLY)
	if n, err := unix.Pwritev2(int(f.Fd()), [][]byte{data}, 0, unix.RWF_DSYNC); n != want {
		t.Fatalf("wrote %d bytes, want %d: %v", n, want, err)
	}
}

func submitSynced(t *testing.T, f *os.File, data []byte) {
	if result := submit(t, f, data, unix.RWF_DSYNC); result != int64(len(data)) {
		t.Fatalf("the write gave %d", result)
	}
}

// submit writes through io_submit(2).
func submit(t *testing.T, f *os.File, data []byte, flags uint32) (result int64) {
	var context uintptr
	if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, 1, uintptr(unsafe.Pointer(&context)), 0); errno != 0 {
		t.Skipf("io_setup: %v", errno)
	}
	defer unix.Syscall(unix.SYS_IO_DESTROY, context, 0, 0)
	block := &struct {
		data           uint64
		key, flags     uint32
		opcode, _      uint16
		fd             uint32
		buffer         *byte
		length, offset uint64
		_              [2]uint64
	}{flags: flags, opcode: 1, fd: uint32(f.Fd()), buffer: &data[0], length: uint64(len(data))}
	if _, _, errno := unix.Syscall(unix.SYS_IO_SUBMIT, context, 1, uintptr(unsafe.Pointer(&block))); errno != 0 {
		t.Fatalf("io_submit: %v", errno)
	}
	var event struct{ _, _, result, _ int64 }
	for errno := unix.EINTR; errno == unix.EINTR; {
		_, _, errno = unix.Syscall6(unix.SYS_IO_GETEVENTS, context, 1, 1, uintptr(unsafe.Pointer(&event)), 0, 0)
	}
	return event.result
}

func TestAProcessThatExitsUnaskedDoesNotEndBeforeItsCloseHas(t *testing.T) {
	if childsFile() != "" {
		f := open(t, childsFile(), "", os.O_CREATE|os.O_WRONLY)
		write(t, f, []byte("output"))
		closer := make(chan int)
		go func() {
			runtime.LockOSThread()
			closer <- unix.Gettid()
			f.Close()
		}()
		tid := <-closer
		clustertest.Eventually(t, "the close waits", func() bool { return waitsForFUSE(tid) })
		os.Stdout.WriteString("!")
		unix.Exit(0)
	}
	t.Parallel()
	c := clustertest.Start(t, "--meta", "1", "--block", "1", "--copies", "1")
	needSyncs(t, c) // or the write itself would wait
	c.Pause("block1")
	defer c.Resume("block1")
	child, ended := inChild(t, c.Mount(1, "f")), make(chan error, 1)
	exiting, err := child.StdoutPipe()
	must(t, err)
	must(t, child.Start())
	_, err = exiting.Read(make([]byte, 1))
	must(t, err)
	go func() { ended <- child.Wait() }()
	select {
	case err := <-ended:
		t.Fatalf("it ended while its output could not be stored: %v", err)
	case <-time.After(2 * time.Second):
	}
	c.Resume("block1")
	must(t, <-ended)
	expectContent(t, c.Mount(2), "f", []byte("output"))
}
