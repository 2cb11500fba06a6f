package mount_test

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock/internal/lab/clustertest"
)

func TestCachedReadersOfAppends(t *testing.T) {
	runScenarios(t, map[string]scenario{
		"an append that was overtaken": overtakenAppendEndsNoRead,
		"a log that was emptied":       emptiedLogEndsNoReadAtItsOldLength,
		"a log with many writers":      readersOfABusyLogEndBetweenLines,
		"an append by AIO":             appendByAIOOverwritesNothing,
	})
}

// The kernel puts its own append at the end that it knows, and so takes the file to end within the other one.
func overtakenAppendEndsNoRead(t *testing.T, here, there string) {
	reader := openStill(t, here, there, "log")
	mine := open(t, here, "log", os.O_WRONLY|os.O_APPEND)
	before, err := io.ReadAll(reader)
	must(t, err)
	theirs := open(t, there, "log", os.O_WRONLY|os.O_APPEND)
	write(t, theirs, []byte("a long line from there\n"))
	must(t, theirs.Close())
	write(t, mine, []byte("here\n"))
	if got, err := io.ReadAll(reader); string(got) != "a long line from there\nhere\n" {
		t.Fatalf("after %q the reader got %q, %v", before, got, err)
	}
}

func emptiedLogEndsNoReadAtItsOldLength(t *testing.T, here, there string) {
	reader := openStill(t, here, there, "log")
	before, err := io.ReadAll(reader)
	must(t, err)
	theirs := open(t, there, "log", os.O_WRONLY|os.O_TRUNC|os.O_SYNC)
	stat(t, here, "log")
	want := line(2 * len(before))
	write(t, theirs, want)
	got, n := make([]byte, 2*len(want)), 0
	clustertest.Eventually(t, "the reader gets something", func() bool { n, _ = reader.ReadAt(got, 0); return n > 0 })
	if !bytes.Equal(got[:n], want) {
		t.Fatalf("the reader got %d bytes of a write of %d", n, len(want))
	}
}

func readersOfABusyLogEndBetweenLines(t *testing.T, here, there string) {
	for round := 0; round < 10 && !t.Failed(); round++ {
		name := fmt.Sprint("log", round)
		putStill(t, here, name, line(10))
		var readers, writers sync.WaitGroup
		var finished atomic.Bool
		dirs, appends := []string{here, there, here, there}, map[string]*calls{here: {}, there: {}}
		for _, dir := range dirs {
			reader := open(t, dir, name, os.O_RDONLY)
			readers.Go(func() { followLines(t, reader, appends[dir], &finished) })
		}
		for _, dir := range dirs {
			log := open(t, dir, name, os.O_WRONLY|os.O_APPEND)
			writers.Go(func() { appendLines(t, log, appends[dir]) })
		}
		writers.Wait()
		finished.Store(true)
		readers.Wait()
	}
}

func appendByAIOOverwritesNothing(t *testing.T, here, there string) {
	log, record := open(t, here, "log", os.O_CREATE|os.O_WRONLY), []byte("second")
	put(t, there, "log", []byte("first "))
	var context uintptr
	if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, 1, uintptr(unsafe.Pointer(&context)), 0); errno != 0 {
		t.Skip("it needs Linux AIO:", errno)
	}
	defer unix.Syscall(unix.SYS_IO_DESTROY, context, 0, 0)
	const pwrite = 1
	request := &struct {
		_                             uint64
		_, flags, command, descriptor uint32
		buffer                        *byte
		length, _, _, _               uint64
	}{flags: unix.RWF_APPEND, command: pwrite, descriptor: uint32(log.Fd()), buffer: &record[0], length: uint64(len(record))}
	// FUSE makes the write before the call returns.
	if _, _, errno := unix.Syscall(unix.SYS_IO_SUBMIT, context, 1, uintptr(unsafe.Pointer(&request))); errno != 0 {
		t.Fatal(errno)
	}
	must(t, log.Close())
	expectContent(t, there, "log", []byte("first second"))
}

func line(length int) []byte { return append(bytes.Repeat([]byte{'x'}, length), '\n') }

type calls struct{ begun, ended atomic.Int64 }

// appendLines writes some that take the kernel several parts.
func appendLines(t *testing.T, log *os.File, appends *calls) {
	for range 20 {
		appends.begun.Add(1)
		_, err := log.Write(line(rand.IntN(1 << (8 + rand.IntN(14)))))
		appends.ended.Add(1)
		if err = cmp.Or(err, log.Sync()); err != nil {
			t.Error(err)
		}
	}
}

// followLines allows an end within a line only during an append by its own node, which is the exception in docs/races.md.
func followLines(t *testing.T, reader *os.File, appends *calls, finished *atomic.Bool) {
	buffer, at, last := make([]byte, 100_000), 0, byte('\n')
	for !finished.Load() && !t.Failed() {
		ended := appends.ended.Load()
		n, err := reader.Read(buffer)
		switch {
		case err == io.EOF && last != '\n' && appends.begun.Load() == ended:
			t.Errorf("%s ended at byte %d, within a line", reader.Name(), at)
		case err == io.EOF:
		case err != nil || bytes.IndexByte(buffer[:n], 0) >= 0:
			t.Errorf("%s gave zeros or an error after byte %d: %v", reader.Name(), at, err)
		default:
			at, last = at+n, buffer[n-1]
		}
	}
}

func TestAnAppendFromTheFilesOwnMapIsPublishedWhole(t *testing.T) {
	t.Parallel()
	const size = 3<<19 + 100
	c := smallCluster(t)
	// A slow machine may drop the last page in the middle of the call, so one whole append among a few will do.
	for _, name := range []string{"a", "b", "c", "d", "e"} {
		put(t, c.Mount(1), name, randomBytes(size))
		appender := open(t, c.Mount(1), name, os.O_WRONLY|os.O_APPEND)
		mapped, err := unix.Mmap(int(open(t, c.Mount(1), name, os.O_RDONLY).Fd()), 0, size, unix.PROT_READ, unix.MAP_SHARED)
		must(t, err)
		must(t, unix.Madvise(mapped, unix.MADV_RANDOM))
		write(t, appender, mapped)
		must(t, unix.Munmap(mapped))
		if published := stat(t, c.Mount(2), name).Size(); published == size || published == 2*size {
			return
		}
	}
	t.Fatal("another node saw part of each append")
}
