package mount_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock/internal/lab/clustertest"
)

// startMapper returns a process that has mapped the file, closed it, and stored "dead".
func startMapper(t *testing.T, path string) *exec.Cmd {
	program := filepath.Join(t.TempDir(), "program")
	shell(t, `cc -o "$1" ../../cases/programs/store-and-wait.c`, program)
	task := exec.CommandContext(t.Context(), program, path)
	stored, err := task.StdoutPipe()
	must(t, err)
	must(t, task.Start())
	_, err = stored.Read(make([]byte, 1))
	must(t, err)
	return task
}

// truncateAcrossAnOutage ends the outage once the truncation has had time to recall the other node's delegation.
func truncateAcrossAnOutage(t *testing.T, c *clustertest.Cluster, f *os.File, size int64) {
	truncated := make(chan error, 1)
	go func() { truncated <- f.Truncate(size) }()
	time.Sleep(time.Second)
	c.Resume("block1")
	must(t, <-truncated)
}

func TestAKilledProcessSparesTheStoresOfANeighbourThatTookNoFault(t *testing.T) {
	t.Parallel()
	c := smallCluster(t)
	table := open(t, c.Mount(2), "table", os.O_CREATE|os.O_WRONLY)
	must(t, table.Truncate(8))
	neighbour := open(t, c.Mount(1), "table", os.O_RDWR)
	pages, _ := mapShared(t, neighbour)
	must(t, neighbour.Close())
	task := startMapper(t, c.Mount(1, "table"))
	copy(pages[4:], "live")
	c.Pause("block1")
	must(t, task.Process.Kill())
	time.Sleep(time.Second) // in which the mount must not give the stores up

	truncateAcrossAnOutage(t, c, table, 9)
	_ = task.Wait()
	must(t, unix.Msync(pages, unix.MS_SYNC))
	expectContent(t, c.Mount(2), "table", []byte("deadlive\x00"))
}

func TestAKilledProcessSparesTheWritesOfANeighbour(t *testing.T) {
	t.Parallel()
	for name, writtenBack := range map[string]bool{"with dirty pages": false, "after a write-back": true} {
		t.Run(name, func(t *testing.T) {
			c := smallCluster(t)
			table := open(t, c.Mount(2), "table", os.O_CREATE|os.O_WRONLY)
			must(t, table.Truncate(8))
			neighbour := open(t, c.Mount(1), "table", os.O_WRONLY)
			task := startMapper(t, c.Mount(1, "table"))
			c.Pause("block1")
			if writtenBack {
				must(t, unix.SyncFileRange(int(neighbour.Fd()), 0, 0, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT))
			}
			_, err := neighbour.WriteAt([]byte("live"), 1<<20)
			must(t, err)
			must(t, task.Process.Kill())
			time.Sleep(time.Second) // in which the mount must not give the write up

			truncateAcrossAnOutage(t, c, table, 1<<20+5)
			_ = task.Wait()
			must(t, neighbour.Close())
			expectContent(t, c.Mount(2), "table", slices.Concat([]byte("dead"), make([]byte, 1<<20-4), []byte("live\x00")))
		})
	}
}
