package mount_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock/internal/lab/clustertest"
)

// Closing a duplicate of the descriptor publishes the file at any moment, and another mount watches its size.
func TestAWriteIsWhollyVisibleOrAbsent(t *testing.T) {
	const fullPart = 254*4096 + 1
	memory := randomBytes(4 << 20)
	scenarios := map[string]scenario{}
	for name, call := range map[string]struct {
		flags   int
		buffers [][]byte
	}{
		"aligned":              {0, [][]byte{memory[:3<<20]}},
		"unaligned":            {0, [][]byte{memory[4095 : 4095+2<<20]}},
		"exactly full parts":   {0, [][]byte{memory[7 : 7+2*fullPart]}},
		"a tiny last part":     {0, [][]byte{memory[:fullPart+1]}},
		"appended":             {os.O_APPEND, [][]byte{memory[:2_500_000]}},
		"synced":               {os.O_SYNC, [][]byte{memory[1:1_500_000]}},
		"appended and synced":  {os.O_APPEND | os.O_SYNC, [][]byte{memory[7 : 7+2*fullPart]}},
		"a header and a body":  {0, [][]byte{memory[:100], memory[5000:3_000_000]}},
		"a thousand fragments": {0, slices.Collect(slices.Chunk(memory[:3000], 3))},
	} {
		scenarios[name] = func(t *testing.T, here, there string) {
			watchCalls(t, open(t, here, "f", os.O_CREATE|os.O_WRONLY|call.flags), filepath.Join(there, "f"), call.buffers, 0)
		}
	}
	scenarios["fragments that ask to be synced"] = func(t *testing.T, here, there string) {
		watchCalls(t, open(t, here, "f", os.O_CREATE|os.O_WRONLY), filepath.Join(there, "f"), slices.Collect(slices.Chunk(memory[:3000], 3)), unix.RWF_DSYNC)
	}
	scenarios["a write from the file's own map ends"] = writeFromItsOwnMapEnds
	runScenarios(t, scenarios)
}

func TestCallsThatAreNotCounted(t *testing.T) {
	t.Parallel()
	c := smallCluster(t)
	t.Run("an idle splice is published", func(t *testing.T) { idleSpliceIsPublished(t, c.Mount(1)) })
	t.Run("a setxattr after a splice ends", func(t *testing.T) { setxattrAfterASpliceEnds(t, c.Mount(1)) })
}

// The kernel asks for the file's attributes while it holds the file's lock.
func setxattrAfterASpliceEnds(t *testing.T, here string) {
	fd, pipe := int(open(t, here, "marked", os.O_CREATE|os.O_WRONLY).Fd()), make([]int, 2)
	must(t, unix.Pipe2(pipe, unix.O_CLOEXEC))
	defer unix.Close(pipe[0])
	_, err := unix.Write(pipe[1], randomBytes(1000))
	must(t, errors.Join(err, unix.Close(pipe[1])))
	expectToEnd(t, here, func() error {
		runtime.LockOSThread()
		_, err := unix.Splice(pipe[0], nil, fd, nil, 1000, 0)
		for err == unix.EINTR {
			_, err = unix.Splice(pipe[0], nil, fd, nil, 1000, 0)
		}
		return errors.Join(err, unix.Fsetxattr(fd, "user.mark", nil, 0))
	})
}

func idleSpliceIsPublished(t *testing.T, here string) {
	f, pipe := open(t, here, "spliced", os.O_CREATE|os.O_WRONLY), make([]int, 2)
	must(t, unix.Pipe2(pipe, unix.O_CLOEXEC))
	fd := int(f.Fd())
	var splicer sync.WaitGroup
	defer splicer.Wait()
	defer unix.Close(pipe[1])
	splicer.Go(func() {
		runtime.LockOSThread()
		defer unix.Close(pipe[0])
		for n, err := int64(1), error(nil); n > 0 || err == unix.EINTR; {
			n, err = unix.Splice(pipe[0], nil, fd, nil, 1<<16, 0)
		}
	})
	_, err := unix.Write(pipe[1], randomBytes(1000))
	must(t, err)
	clustertest.Eventually(t, "the splice has written", func() bool { return stat(t, here, "spliced").Size() == 1000 })
	closeDuplicate(t, fd, f.Name()) // which fails unless it publishes
}

// The last page is read between two parts, and only once the first has been published.
func writeFromItsOwnMapEnds(t *testing.T, here, there string) {
	content := randomBytes(256*4096 + 100)
	put(t, here, "f", content)
	appender := open(t, here, "f", os.O_WRONLY|os.O_APPEND)
	mapped, err := unix.Mmap(int(open(t, here, "f", os.O_RDONLY).Fd()), 0, len(content), unix.PROT_READ, unix.MAP_SHARED)
	must(t, err)
	defer unix.Munmap(mapped)
	must(t, unix.Madvise(mapped, unix.MADV_RANDOM))
	expectToEnd(t, here, func() error {
		if n, err := unix.Write(int(appender.Fd()), mapped); n != len(content) {
			return fmt.Errorf("wrote %d bytes of %d: %v", n, len(content), err)
		}
		return nil
	})
	must(t, appender.Close())
	expectContent(t, there, "f", slices.Concat(content, content))
}

func writeBuffers(fd int, buffers [][]byte, flags int) (int, error) {
	if flags == 0 {
		return unix.Writev(fd, buffers)
	}
	return unix.Pwritev2(fd, buffers, -1, flags)
}

func watchCalls(t *testing.T, f *os.File, elsewhere string, buffers [][]byte, flags int) {
	const rounds = 5
	fd, length := int(f.Fd()), int64(len(slices.Concat(buffers...)))
	done := make(chan struct{})
	var writer sync.WaitGroup
	defer writer.Wait()
	defer close(done)
	// Each value lets the writer make a few calls, so that the file stays small however slow the closes are.
	turns := make(chan struct{})
	writer.Go(func() {
		runtime.LockOSThread()
		for {
			select {
			case <-done:
				return
			case turns <- struct{}{}:
			}
			for range 2 {
				if n, err := writeBuffers(fd, buffers, flags); err != nil || int64(n) != length {
					t.Errorf("wrote %d bytes of %d: %v", n, length, err)
				}
			}
		}
	})
	for round := range int64(rounds) {
		<-turns
		for size := int64(0); size < 2*(round+1)*length && !t.Failed(); {
			size = closeDuplicate(t, fd, elsewhere)
			if size%length != 0 || size < 2*round*length {
				t.Fatalf("after %d calls of %d bytes, another mount sees %d", 2*round, length, size)
			}
		}
	}
}

// closeDuplicate returns the size that another mount then sees.
func closeDuplicate(t *testing.T, fd int, elsewhere string) int64 {
	duplicate, err := unix.FcntlInt(uintptr(fd), unix.F_DUPFD_CLOEXEC, 0)
	must(t, errors.Join(err, unix.Close(duplicate)))
	return stat(t, elsewhere, "").Size()
}

// Each writer is nearly always between two parts of a call.
func TestStoppingAMountPublishesNoPartOfAWritev(t *testing.T) {
	t.Parallel()
	const length, files = 3000, 4
	c, buffers := smallCluster(t), slices.Collect(slices.Chunk(randomBytes(length), 3))
	var writers, begun sync.WaitGroup
	for n := range files {
		fd := int(open(t, c.Mount(1), fmt.Sprint(n), os.O_CREATE|os.O_WRONLY).Fd())
		begun.Add(1)
		writers.Go(func() {
			written, _ := unix.Writev(fd, buffers)
			for begun.Done(); written == length; {
				written, _ = unix.Writev(fd, buffers)
			}
		})
	}
	begun.Wait()
	c.Stop("mount1")
	writers.Wait()
	for n := range files {
		if size := stat(t, c.Mount(2), fmt.Sprint(n)).Size(); size%length != 0 {
			t.Errorf("%d bytes are visible of writes of %d", size, length)
		}
	}
}

// The kernel puts each step of such a copy in its pages before it asks the mount.
func TestASyncedCopyBesideAReaderEndsWithItsFirstSync(t *testing.T) {
	t.Parallel()
	const size, start = 256 << 10, 100
	c, copied, local := smallCluster(t), randomBytes(size-start), t.TempDir()
	put(t, local, "source", copied)
	want := make([]byte, size)
	put(t, c.Mount(1), "f", want)
	target := open(t, c.Mount(1), "f", os.O_RDWR|unix.O_DSYNC)
	_, err := target.Seek(start, 0)
	must(t, err)
	n, err := unix.Sendfile(int(target.Fd()), int(open(t, local, "source", os.O_RDONLY).Fd()), nil, len(copied))
	if must(t, err); n == len(copied) {
		t.Fatal("the copy went on after part of it had been published")
	}
	copy(want[start:], copied[:n])
	got := make([]byte, size)
	_, err = target.ReadAt(got, 0)
	if must(t, err); !bytes.Equal(got, want) {
		t.Error("the kernel's pages show bytes beyond the count")
	}
	expectContent(t, c.Mount(2), "f", want)
}

func TestASyncedCopyChangesNothingBeyondItsCount(t *testing.T) {
	t.Parallel()
	const size, start = 256 << 10, 4056
	c, copied, local := smallCluster(t), randomBytes(size-start), t.TempDir()
	put(t, local, "source", copied)
	put(t, c.Mount(1), "f", make([]byte, size))
	f, target := open(t, c.Mount(1), "f", os.O_RDWR), open(t, c.Mount(1), "f", os.O_WRONLY|unix.O_DSYNC)
	mapped, err := unix.Mmap(int(f.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	must(t, err)
	defer unix.Munmap(mapped)
	_, err = target.Seek(start, 0)
	must(t, err)
	clear(mapped)
	must(t, f.Sync()) // or the copy's first sync would drop the pages, for having just been loaded
	want := randomBytes(size)
	copy(mapped, want)
	n, err := unix.Sendfile(int(target.Fd()), int(open(t, local, "source", os.O_RDONLY).Fd()), nil, len(copied))
	must(t, errors.Join(err, f.Sync()))
	copy(want[start:], copied[:n])
	expectContent(t, c.Mount(2), "f", want)
}
