package mount_test

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"
)

func TestAMapBesideASyncedWriteOfTheSameProcessEnds(t *testing.T) {
	mapBesideASyncedWrite(t, "map-beside-a-write.c")
}

func TestAMapBesideASyncedWriteOfAProcessWithTheSameMemoryEnds(t *testing.T) {
	mapBesideASyncedWrite(t, "map-apart-beside-a-write.c")
}

func mapBesideASyncedWrite(t *testing.T, source string) {
	t.Parallel()
	program := filepath.Join(t.TempDir(), "program")
	shell(t, `cc -pthread -o "$1" "../../cases/programs/$2"`, program, source)
	c := smallCluster(t)
	ended := make(chan error, 1)
	go func() { ended <- exec.Command(program, c.Mount(1, "f"), fmt.Sprint(c.Node("mount1").Pid())).Run() }()
	select {
	case err := <-ended:
		must(t, err)
	case <-time.After(time.Minute):
		c.Node("mount1").Signal(syscall.SIGKILL)
		t.Fatal("the program and the mount wait for each other")
	}
	expectContent(t, c.Mount(2), "f", []byte("frame"))
}
