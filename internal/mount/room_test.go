package mount_test

import (
	"bytes"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock/internal/lab/clustertest"
)

func pipesOf(c *clustertest.Cluster, name string) (count int) {
	dir := fmt.Sprintf("/proc/%d/fd/", c.Node(name).Pid())
	entries, _ := os.ReadDir(dir)
	for _, entry := range entries {
		if link, _ := os.Readlink(dir + entry.Name()); len(link) > 5 && link[:5] == "pipe:" {
			count++
		}
	}
	return count
}

// With the block server paused, the writers fill the mount's buffers and then the room of its requests.
func TestWritesBeyondAMountsMemoryWaitInPipesAndCanBeKilled(t *testing.T) {
	const writers, tileBytes, waiting = 256, 2<<20 + 100, 32
	t.Parallel()
	c := smallCluster(t)
	pipes := func() int { return pipesOf(c, "mount1") }
	content, idle := randomBytes(tileBytes+writers), pipes()
	tile := func(n int) []byte { return content[n : n+tileBytes] }
	var files []*os.File
	for n := range writers {
		files = append(files, open(t, c.Mount(1), fmt.Sprint(n), os.O_WRONLY|os.O_CREATE))
	}
	victim := command(t, `read; exec dd if=/dev/zero bs=1M count=1 status=none`)
	victim.Stdout = open(t, c.Mount(1), "victim", os.O_WRONLY|os.O_CREATE)
	start, err := victim.StdinPipe()
	must(t, err)
	must(t, victim.Start())

	c.Pause("block1")
	var calls sync.WaitGroup
	for n, f := range files {
		calls.Go(func() {
			if _, err := f.Write(tile(n)); err != nil {
				t.Error(err)
			}
		})
	}
	finish := sync.OnceFunc(func() { c.Resume("block1"); calls.Wait() })
	defer finish()
	clustertest.Eventually(t, "writes wait in pipes", func() bool { return pipes() > idle+waiting })
	_, err = start.Write([]byte("\n"))
	must(t, err)
	clustertest.Eventually(t, "the victim is writing", func() bool {
		call, _ := os.ReadFile(fmt.Sprintf("/proc/%d/syscall", victim.Process.Pid))
		return bytes.HasPrefix(call, fmt.Appendf(nil, "%d 0x1 ", syscall.SYS_WRITE))
	})
	var ended atomic.Bool
	must(t, victim.Process.Kill())
	go func() { _ = victim.Wait(); ended.Store(true) }()
	clustertest.Eventually(t, "the victim has ended", ended.Load)

	finish()
	for n, f := range files {
		must(t, f.Close())
		calls.Go(func() {
			got := make([]byte, tileBytes+1)
			f, err := os.Open(c.Mount(2, fmt.Sprint(n)))
			if err == nil {
				defer f.Close()
				var length int
				length, err = f.Read(got)
				got = got[:length]
			}
			if err != nil || !bytes.Equal(got, tile(n)) {
				t.Errorf("tile %d has %d bytes, or the wrong ones: %v", n, len(got), err)
			}
		})
	}
	calls.Wait()
	clustertest.Eventually(t, "only the next pipe is left", func() bool { return pipes() <= idle+2 })
}

// The first mount's room fills with writes that wait for the third's delegations. If its own recalls waited for room, two such mounts would wait for each other.
func TestARecallAndAShortWriteWaitForNoLongOnes(t *testing.T) {
	const writers, waiting = 80, 8
	t.Parallel()
	c := smallCluster(t, "--mounts", "3")
	load := func(f *os.File) error {
		pages, err := unix.Mmap(int(f.Fd()), 0, 1, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
		if err != nil {
			return err
		}
		t.Cleanup(func() { _ = unix.Munmap(pages) })
		return unix.Madvise(pages, unix.MADV_POPULATE_READ)
	}
	var files []*os.File
	for n := range writers {
		put(t, c.Mount(1), fmt.Sprint(n), []byte("a"))
		files = append(files, open(t, c.Mount(1), fmt.Sprint(n), os.O_RDWR))
		must(t, load(open(t, c.Mount(3), fmt.Sprint(n), os.O_RDWR)))
	}
	put(t, c.Mount(1), "wanted", []byte("a"))
	there, here := open(t, c.Mount(2), "wanted", os.O_RDWR), open(t, c.Mount(1), "wanted", os.O_RDWR)
	must(t, load(here))
	bystander := open(t, c.Mount(1), "log", os.O_WRONLY|os.O_CREATE)

	record, idle := randomBytes(1_000_000), pipesOf(c, "mount1")
	var calls sync.WaitGroup
	var ended atomic.Int32
	save := func(f *os.File) {
		if _, err := f.Write(record); err != nil {
			t.Error(err)
		}
	}
	c.Pause("mount3")
	defer calls.Wait()
	defer c.Resume("mount3")
	for _, f := range files {
		calls.Go(func() { save(f); ended.Add(1) })
	}
	clustertest.Eventually(t, "writes wait in pipes", func() bool { return pipesOf(c, "mount1") > idle+waiting })
	begin(t, &calls, unix.SYS_WRITE, func() { save(here) })
	must(t, load(there))
	write(t, bystander, record[:64<<10])
	must(t, bystander.Sync())
	if n := ended.Load(); n > waiting {
		t.Errorf("the recall and a short write ended only after %d writes of other files", n)
	}
}
