package proc

import (
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"testing"

	"golang.org/x/sys/unix"
)

func TestAMountIsFoundInANamespaceThatHasNoProcess(t *testing.T) {
	dir := t.TempDir()
	// The outer namespace is the test's own, and the inner is kept by its file. One processor numbers both, so that the kernel sees which is older.
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		t.Fatal(err)
	}
	cpu := 0
	for !allowed.IsSet(cpu) {
		cpu++
	}
	outer := exec.Command("taskset", "-c", strconv.Itoa(cpu), "unshare", "--mount", "sh", "-ec", `
		mount -t tmpfs ours "$1"; mkdir "$1/scratch"; touch "$1/file"
		unshare --mount="$1/file" mount -t tmpfs theirs "$1/scratch"
		echo; exec cat`, "sh", dir)
	outer.Stderr = os.Stderr
	input, _ := outer.StdinPipe()
	output, _ := outer.StdoutPipe()
	if err := outer.Start(); err != nil {
		t.Fatal(err)
	}
	defer outer.Wait()
	defer input.Close()
	if _, err := output.Read(make([]byte, 1)); err != nil {
		t.Fatal("the namespaces could not be made")
	}
	device, _, err := Identify(filepath.Join("/proc", strconv.Itoa(outer.Process.Pid), "root", dir))
	if err != nil {
		t.Fatal(err)
	}
	if !new(Mounts).Beneath(device, "/scratch") {
		t.Error("the mount was not found")
	}
}
