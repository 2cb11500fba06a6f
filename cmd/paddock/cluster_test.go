package main

import (
	"crypto/rand"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/paddockfs/paddock/internal/cluster"
	"github.com/paddockfs/paddock/internal/lab/clustertest"
)

func writeFile(t *testing.T, path, content string) {
	t.Helper()
	must(t, os.WriteFile(path, []byte(content), 0o644))
}

func wantFile(t *testing.T, path, want string) {
	t.Helper()
	if got, err := os.ReadFile(path); err != nil || string(got) != want {
		t.Errorf("%s has %d bytes, %.20q, and not %d, %.20q (%v)", path, len(got), got, len(want), want, err)
	}
}

func randomContent(length int) string {
	content := make([]byte, length)
	rand.Read(content)
	return string(content)
}

func names(nodes []cluster.Node) (names []string) {
	for _, n := range nodes {
		names = append(names, n.Name)
	}
	return names
}

func TestClusterJSONHasWhatScriptsRelyOn(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, "--meta", "1", "--block", "1", "--mounts", "1")
	text, err := os.ReadFile(filepath.Join(c.Dir(), "cluster.json"))
	must(t, err)
	var description struct{ Nodes []map[string]any }
	must(t, json.Unmarshal(text, &description))
	var got []string
	for _, n := range description.Nodes {
		got = append(got, fmt.Sprint(n["name"], " ", n["role"]))
		paths, others := []string{"pidfile", "data"}, []string{"argv", "addr", "metrics"}
		if n["role"] == "mount" {
			paths, others = []string{"pidfile", "mountpoint"}, []string{"argv"}
		}
		for _, key := range paths {
			path, _ := n[key].(string)
			if _, err := os.Stat(path); err != nil || !strings.HasPrefix(path, c.Dir()+"/") {
				t.Errorf("%s of %s is %q (%v)", key, n["name"], path, err)
			}
		}
		for _, key := range others {
			if n[key] == nil {
				t.Errorf("%s has no %s", n["name"], key)
			}
		}
	}
	if want := []string{"meta1 meta", "block1 block", "mount1 mount"}; !slices.Equal(got, want) {
		t.Errorf("the nodes are %q", got)
	}
}

// The moment in which a new server is catching up is easy to miss, so this makes several clusters.
func TestANewClusterIsWellAsSoonAsItIsUp(t *testing.T) {
	t.Parallel()
	for range 8 {
		c := clustertest.Start(t, "--mounts", "0", "--block", "2")
		if status := c.Status(); len(status.CatchingUp) > 0 {
			t.Fatalf("%v are catching up", status.CatchingUp)
		}
		c.Must("down")
	}
}

func TestSIGTERMStopsEachKindOfNodeCleanly(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, "--meta", "1", "--block", "1", "--mounts", "1", "--lease", "1h")
	for _, n := range slices.Backward(c.Nodes) {
		c.Kill(n.Name)
		process, err := n.Start()
		must(t, err)
		must(t, process.Ready(t.Context()))
		wantFile(t, n.Pidfile, fmt.Sprintln(n.Pid()))
		var epoch uint64
		if n.Role == cluster.RoleMount {
			epoch = c.Status().Live(n.Name)
		}
		n.Signal(syscall.SIGTERM)
		if <-process.Ended(); process.ExitCode() != 0 {
			t.Errorf("%s exited with %d", n.Name, process.ExitCode())
		}
		if n.Role == cluster.RoleMount && (epoch == 0 || !c.Status().Fenced(epoch) || mountedUnder(t, c.Dir())) {
			t.Errorf("the mount did not give back epoch %d and unmount", epoch)
		}
	}
}

func mountedUnder(t *testing.T, dir string) bool {
	table, err := os.ReadFile("/proc/self/mounts")
	must(t, err)
	return strings.Contains(string(table), " "+dir+"/")
}

func TestDownStopsTheNodesOfItsOwnDirectoryAndNoOthers(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, "--meta", "1", "--block", "1", "--mounts", "1")
	unlisted := c.Node("mount1")
	c.Must("down")
	twin := filepath.Join(t.TempDir(), "twin")
	must(t, exec.Command("cp", "-a", c.Dir(), twin).Run())
	c.Up("--mounts", "0")
	must(t, cluster.StartAll(t.Context(), []cluster.Node{unlisted}))

	if result := clustertest.Run(t, "down", "--dir", twin); result.Code != 0 || len(cluster.Stopped(c.Nodes)) > 0 {
		t.Errorf("down in a copy gave %+v, and stopped %v", result, names(cluster.Stopped(c.Nodes)))
	}
	wantOneLine(t, clustertest.Run(t, "up", "--dir", twin, "--detach"), "is in use")
	c.Must("down")
	if unlisted.Pid() != 0 || mountedUnder(t, c.Dir()) {
		t.Error("a mount that cluster.json no longer lists was left running")
	}
}

func TestANodeThatWasKilledAMomentAgoCountsAsStopped(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, "--meta", "1", "--block", "1", "--mounts", "1")
	writeFile(t, c.Mount(1, "frame"), "kept")
	for _, n := range c.Nodes {
		n.Signal(syscall.SIGKILL)
	}
	if stopped := cluster.Stopped(c.Nodes); len(stopped) != len(c.Nodes) {
		t.Errorf("only %v count as stopped, so up would not start the rest", names(stopped))
	}
	c.Up()
	wantFile(t, c.Mount(1, "frame"), "kept")
}

func TestUpInTheForegroundTakesTheClusterDownWhenInterrupted(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, "--meta", "1", "--block", "1", "--mounts", "0")
	c.Must("down")
	log := filepath.Join(t.TempDir(), "log")
	command := exec.CommandContext(t.Context(), clustertest.Program(t), "up", "--dir", c.Dir(), "--mounts", "1")
	output, err := os.Create(log)
	must(t, err)
	defer output.Close()
	command.Stderr = output
	must(t, command.Start())
	clustertest.Eventually(t, "up is waiting", func() bool { return strings.Contains(cluster.LastWords(log).Error(), "Ctrl-C") })
	must(t, command.Process.Signal(syscall.SIGINT))
	must(t, command.Wait())
	if len(cluster.Stopped(c.Nodes)) != len(c.Nodes) || mountedUnder(t, c.Dir()) {
		t.Error("something is still running or mounted")
	}
}

func TestFenceReturnsOnceRecordedAndTheMountCarriesOn(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, "--meta", "1", "--block", "2", "--lease", "1m", "--on-fence", "resume")
	epoch := c.Status().Live("mount1")
	c.Pause("mount1")
	c.Must("fence", "mount1")
	if status := c.Status(); !status.Fenced(epoch) || status.Live("mount2") == 0 {
		t.Errorf("got %+v", status.Mounts)
	}
	c.Must("fence", "mount1") // a scheduler may well ask twice
	c.Resume("mount1")
	clustertest.Eventually(t, "the mount writes again", func() bool { return os.WriteFile(c.Mount(1, "after"), []byte("again"), 0o644) == nil })
	wantFile(t, c.Mount(2, "after"), "again")
	if next := c.Status().Live("mount1"); next <= epoch {
		t.Errorf("it went from epoch %d to %d", epoch, next)
	}
}

func TestTheListsOfAWellClusterAreEmptyAndNotNull(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, "--mounts", "0")
	clustertest.Eventually(t, "both lists are empty", func() bool {
		var status map[string]json.RawMessage
		c.JSON(&status, "status")
		return string(status["problems"]) == "[]" && string(status["catching_up"]) == "[]"
	})
}
