package mount_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

func TestTheStoresOfAKilledProcessGiveWayToAnyLaterChange(t *testing.T) {
	t.Parallel()
	program := filepath.Join(t.TempDir(), "program")
	shell(t, `cc -o "$1" ../../cases/programs/store-and-wait.c`, program)
	c := smallCluster(t)
	output := open(t, c.Mount(2), "output", os.O_CREATE|os.O_WRONLY)
	must(t, output.Truncate(4))
	c.Pause("block1")
	task := exec.CommandContext(t.Context(), program, c.Mount(1, "output"))
	stored, err := task.StdoutPipe()
	must(t, err)
	must(t, task.Start())
	_, err = stored.Read(make([]byte, 1))
	must(t, err)
	must(t, task.Process.Kill())
	_ = task.Wait() // which says that it was killed

	must(t, output.Truncate(8)) // a change that cuts nothing off, and needs no block server
	c.Resume("block1")
	_ = open(t, c.Mount(1), "output", os.O_RDONLY).Sync() // it waits for the stores, and may tell of their end
	expectContent(t, c.Mount(2), "output", make([]byte, 8))
}
