package mount_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"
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

func TestTheStoresOfAKilledProcessGiveWayToAnyLaterChange(t *testing.T) {
	t.Parallel()
	c := smallCluster(t)
	output := open(t, c.Mount(2), "output", os.O_CREATE|os.O_WRONLY)
	must(t, output.Truncate(4))
	c.Pause("block1")
	task := startMapper(t, c.Mount(1, "output"))
	must(t, task.Process.Kill())
	_ = task.Wait() // which says that it was killed

	must(t, output.Truncate(8)) // a change that cuts nothing off, and needs no block server
	c.Resume("block1")
	_ = open(t, c.Mount(1), "output", os.O_RDONLY).Sync() // it waits for the stores, and may tell of their end
	expectContent(t, c.Mount(2), "output", make([]byte, 8))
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

	must(t, table.Truncate(9))
	c.Resume("block1")
	_ = task.Wait()
	must(t, unix.Msync(pages, unix.MS_SYNC))
	expectContent(t, c.Mount(2), "table", []byte("deadlive\x00"))
}
