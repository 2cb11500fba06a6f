package mount_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock/internal/lab/clustertest"
)

var inOwnPIDNamespace = []string{"unshare", "--pid", "--fork", "--kill-child"}

func needPIDNamespaces(t *testing.T) {
	if exec.Command("unshare", "--pid", "--fork", "--mount-proc", "true").Run() != nil {
		t.Skip("it needs a PID namespace")
	}
}

func TestAMountInAContainerServesOnlyThatContainersPrograms(t *testing.T) {
	t.Parallel()
	needPIDNamespaces(t)
	c, place, pidfile := smallCluster(t), t.TempDir(), filepath.Join(t.TempDir(), "pid")
	notePid := []string{"sh", "-c", `echo $$ >"$0"; exec "$@"`, pidfile}
	mountAt(t, c, place, "contained", append(append(notePid, inOwnPIDNamespace...), "--mount-proc")...)
	pid := shell(t, `launcher=$(<"$1"); cat /proc/$launcher/task/$launcher/children`, pidfile)

	fromOutside := fmt.Sprintf("/proc/%s/root%s", pid, place)
	_, err := os.ReadDir(fromOutside)
	expectErrno(t, "a listing", err, unix.EACCES)
	expectErrno(t, "a create", os.WriteFile(filepath.Join(fromOutside, "frame"), nil, 0o644), unix.EACCES)
	must(t, unix.Statfs(fromOutside, new(unix.Statfs_t)))

	shell(t, `nsenter --target "$1" --pid --mount sh -c 'printf pixels >"$0/tmp" && mv "$0/tmp" "$0/frame"' "$2"`, pid, place)
	expectContent(t, c.Mount(1), "frame", []byte("pixels"))
}

func TestAMountDoesNotStartWithTheProcOfAnotherPIDNamespace(t *testing.T) {
	t.Parallel()
	needPIDNamespaces(t)
	argv := append(inOwnPIDNamespace, clustertest.Program(t), "mount", "--dir", smallCluster(t).Dir(), "--name", "blind", t.TempDir())
	if output, err := command(t, `exec "$@"`, argv...).CombinedOutput(); err == nil || !strings.Contains(string(output), "/proc") {
		t.Fatalf("it ended with %v: %s", err, output)
	}
}
