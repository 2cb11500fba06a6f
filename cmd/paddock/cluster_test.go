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
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/paddockfs/paddock/internal/cluster"
	"github.com/paddockfs/paddock/internal/clustertest"
)

func writeFile(t *testing.T, path, content string) {
	t.Helper()
	check(t, os.WriteFile(path, []byte(content), 0o644))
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

// A traffic publishes files through one mount and reads each back through the other,
// until stop. It fails the test at the first error or wrong answer.
type traffic struct {
	stop func()

	mu        sync.Mutex
	confirmed map[string]string
}

// startTraffic excuses errors, but not wrong answers, once doomed is closed.
func startTraffic(t *testing.T, c *clustertest.Cluster, doomed <-chan struct{}) *traffic {
	tr := &traffic{confirmed: map[string]string{}}
	done := make(chan struct{})
	var writers sync.WaitGroup
	for w := range 4 {
		dir := fmt.Sprint("task", w)
		check(t, os.Mkdir(c.Mount(1, dir), 0o755))
		writers.Go(func() {
			for i := 0; !closed(done); i++ {
				err := tr.publish(t, c.Mount(1+w%2), c.Mount(2-w%2), filepath.Join(dir, fmt.Sprint(i)), randomContent(1+i*7919%(64<<10)))
				if err != nil {
					if !closed(doomed) {
						t.Error(err)
					}
					return
				}
				time.Sleep(5 * time.Millisecond) // other tests share the machine
			}
		})
	}
	tr.stop = sync.OnceFunc(func() {
		close(done)
		writers.Wait()
	})
	t.Cleanup(tr.stop)
	return tr
}

func closed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}

func (tr *traffic) publish(t *testing.T, here, there, name, content string) error {
	draft := filepath.Join(here, name+".tmp")
	if err := os.WriteFile(draft, []byte(content), 0o644); err != nil {
		return err
	}
	if err := os.Rename(draft, filepath.Join(here, name)); err != nil {
		return err
	}
	tr.mu.Lock()
	tr.confirmed[name] = content
	tr.mu.Unlock()
	got, err := os.ReadFile(filepath.Join(there, name))
	if err == nil && string(got) != content {
		t.Errorf("%s has other bytes on the other mount", name)
	}
	return err
}

// awaitProgress waits until some more files have been published.
func (tr *traffic) awaitProgress(t *testing.T) {
	t.Helper()
	count := func() int {
		tr.mu.Lock()
		defer tr.mu.Unlock()
		return len(tr.confirmed)
	}
	goal := count() + 30
	clustertest.Eventually(t, "more files are published", func() bool { return t.Failed() || count() >= goal })
}

func (tr *traffic) verify(t *testing.T, mount string) {
	t.Helper()
	tr.stop()
	for name, content := range tr.confirmed {
		wantFile(t, filepath.Join(mount, name), content)
	}
}

func TestAClosedFileIsReadOnAnotherMountAfterItsLeaderIsKilled(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t)
	content := randomContent(3 << 20)
	writeFile(t, c.Mount(1, "frame"), content)
	leader := c.Status().Leader
	c.Kill(leader)
	wantFile(t, c.Mount(2, "frame"), content)
	if next := c.Status().Leader; next == leader {
		t.Errorf("%s is dead, and still named as the leader", leader)
	}
}

func TestKillingEveryProcessUnderLoadLosesNothingConfirmed(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t)
	doomed := make(chan struct{})
	load := startTraffic(t, c, doomed)
	load.awaitProgress(t)
	close(doomed)
	everyone := names(c.Nodes)
	c.Kill(everyone...)
	load.stop()
	slices.Reverse(everyone) // mounts first, so that they must wait for their servers
	c.Restart(everyone...)
	load.verify(t, c.Mount(2))
}

func TestServersRestartOneAtATimeUnderLoadWithNoError(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, "--lease", "10s")
	before := c.Status()
	load := startTraffic(t, c, nil)
	for _, server := range c.Servers() {
		c.Stop(server.Name)
		load.awaitProgress(t)
		c.Restart(server.Name)
		c.AwaitHealth()
	}
	load.verify(t, c.Mount(1))
	if after := c.Status(); !slices.Equal(after.Mounts, before.Mounts) {
		t.Errorf("the mounts were %v, and are now %v", before.Mounts, after.Mounts)
	}
}

func TestServersComeBackFromEmptiedAndOlderData(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t)
	shell := func(args ...string) {
		if output, err := exec.Command(args[0], args[1:]...).CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, output)
		}
	}
	writeFile(t, c.Mount(1, "early"), "early")
	old := t.TempDir()
	for _, name := range []string{"meta2", "block2"} {
		c.Kill(name)
		shell("cp", "-a", c.Node(name).Data, old)
		c.Restart(name)
		c.AwaitHealth()
	}
	load := startTraffic(t, c, nil)
	load.awaitProgress(t)
	load.stop()
	for _, name := range []string{"meta1", "block1", "meta2", "block2"} {
		c.Kill(name)
		check(t, os.RemoveAll(c.Node(name).Data))
		if strings.HasSuffix(name, "2") {
			shell("cp", "-a", filepath.Join(old, name), c.Node(name).Data)
		}
		c.Restart(name)
		c.AwaitHealth()
	}
	c.Kill("meta3", "block3") // the only two that never forgot
	wantFile(t, c.Mount(2, "early"), "early")
	load.verify(t, c.Mount(2))
}

func TestClusterJSONHasWhatScriptsRelyOn(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, "--meta", "1", "--block", "1", "--mounts", "1")
	text, err := os.ReadFile(filepath.Join(c.Dir(), "cluster.json"))
	check(t, err)
	var description struct{ Nodes []map[string]any }
	check(t, json.Unmarshal(text, &description))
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

func TestSIGTERMStopsEachKindOfNodeCleanly(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, "--meta", "1", "--block", "1", "--mounts", "1", "--lease", "1h")
	for _, n := range slices.Backward(c.Nodes) {
		c.Kill(n.Name)
		process, err := n.Start()
		check(t, err)
		check(t, process.Ready(t.Context()))
		wantFile(t, n.Pidfile, fmt.Sprintln(n.Pid()))
		epoch := c.Status().Live("mount1")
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
	check(t, err)
	return strings.Contains(string(table), " "+dir+"/")
}

func TestDownEndsPausedRestartedAndDeadNodes(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, "--mounts", "3")
	writeFile(t, c.Mount(1, "frame"), "kept")
	c.Kill("block1", "block2", "mount2", "mount3")
	c.Restart("block1", "mount3")
	c.Pause("meta1")
	c.Pause("mount1")
	// The dead node's pidfile comes to name an innocent process.
	bystander := exec.CommandContext(t.Context(), "sleep", "600")
	check(t, bystander.Start())
	writeFile(t, c.Node("block2").Pidfile, fmt.Sprintln(bystander.Process.Pid))

	c.Must("down")
	if stopped := cluster.Stopped(c.Nodes); len(stopped) != len(c.Nodes) || mountedUnder(t, c.Dir()) {
		t.Errorf("only %v are stopped, or something is still mounted", names(stopped))
	}
	bystander.Process.Signal(syscall.SIGINT)
	if err := bystander.Wait(); err == nil || !strings.Contains(err.Error(), "interrupt") {
		t.Errorf("the bystander ended by %v", err)
	}
	c.Must("down")
	c.Up()
	wantFile(t, c.Mount(3, "frame"), "kept")
}

func TestUpInTheForegroundTakesTheClusterDownWhenInterrupted(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, "--meta", "1", "--block", "1", "--mounts", "0")
	c.Must("down")
	log := filepath.Join(t.TempDir(), "log")
	command := exec.CommandContext(t.Context(), clustertest.Program(t), "up", "--dir", c.Dir(), "--mounts", "1")
	output, err := os.Create(log)
	check(t, err)
	defer output.Close()
	command.Stderr = output
	check(t, command.Start())
	clustertest.Eventually(t, "up is waiting", func() bool { return strings.Contains(cluster.LastWords(log).Error(), "Ctrl-C") })
	check(t, command.Process.Signal(syscall.SIGINT))
	check(t, command.Wait())
	if len(cluster.Stopped(c.Nodes)) != len(c.Nodes) || mountedUnder(t, c.Dir()) {
		t.Error("something is still running or mounted")
	}
}

func TestStatusIsHonestWhileServersArePaused(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, "--mounts", "1", "--lease", "1h")
	c.AwaitHealth()
	first := c.Status()
	if len(first.Partitions) != 4 || len(first.Partitions[0].Replicas) != 3 || first.CapacityBytes == 0 || first.Live("mount1") == 0 {
		t.Errorf("got %+v", first)
	}
	c.Pause(first.Leader)
	second := c.Status()
	if second.Leader == first.Leader || second.Live("mount1") == 0 || !strings.Contains(fmt.Sprint(second.Problems), first.Leader+" does not answer") {
		t.Errorf("with %s paused, got %+v", first.Leader, second)
	}
	c.Pause(second.Leader)
	result := c.Run("status", "--json")
	var third clustertest.Status
	check(t, json.Unmarshal([]byte(result.Stdout), &third))
	if result.Code != 1 || third.Leader != "" || !strings.Contains(fmt.Sprint(third.Problems), "majority") {
		t.Errorf("with no majority, got %+v", result)
	}
}

func TestFenceReturnsOnceRecordedAndTheMountCarriesOn(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, "--meta", "1", "--block", "2", "--lease", "1m")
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
