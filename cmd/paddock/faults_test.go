package main

import (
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
	"github.com/paddockfs/paddock/internal/lab/clustertest"
)

// A farm publishes files through one mount and reads each back through the other,
// until stop. It fails the test at the first error or wrong answer.
type farm struct {
	stop func()

	mu        sync.Mutex
	confirmed map[string]string
}

// startFarm excuses errors, but not wrong answers, once doomed is closed.
func startFarm(t *testing.T, c *clustertest.Cluster, doomed <-chan struct{}) *farm {
	f := &farm{confirmed: map[string]string{}}
	done := make(chan struct{})
	var writers sync.WaitGroup
	for w := range 4 {
		dir := fmt.Sprint("task", w)
		must(t, os.Mkdir(c.Mount(1, dir), 0o755))
		writers.Go(func() {
			for i := 0; !closed(done); i++ {
				err := f.publish(t, c.Mount(1+w%2), c.Mount(2-w%2), filepath.Join(dir, fmt.Sprint(i)), randomContent(1+i*7919%(64<<10)))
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
	f.stop = sync.OnceFunc(func() {
		close(done)
		writers.Wait()
	})
	t.Cleanup(f.stop)
	return f
}

func closed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}

func (f *farm) publish(t *testing.T, here, there, name, content string) error {
	draft := filepath.Join(here, name+".tmp")
	if err := os.WriteFile(draft, []byte(content), 0o644); err != nil {
		return err
	}
	if err := os.Rename(draft, filepath.Join(here, name)); err != nil {
		return err
	}
	f.mu.Lock()
	f.confirmed[name] = content
	f.mu.Unlock()
	got, err := os.ReadFile(filepath.Join(there, name))
	if err == nil && string(got) != content {
		t.Errorf("%s has other bytes on the other mount", name)
	}
	return err
}

func (f *farm) count() int {
	f.mu.Lock()
	defer f.mu.Unlock()
	return len(f.confirmed)
}

// awaitProgress waits until some more files have been published.
func (f *farm) awaitProgress(t *testing.T) {
	t.Helper()
	goal := f.count() + 30
	clustertest.Eventually(t, "more files are published", func() bool { return t.Failed() || f.count() >= goal })
}

func (f *farm) verify(t *testing.T, mount string) {
	t.Helper()
	f.stop()
	for name, content := range f.confirmed {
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
	load := startFarm(t, c, doomed)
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
	load := startFarm(t, c, nil)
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
	load := startFarm(t, c, nil)
	load.awaitProgress(t)
	load.stop()
	for _, name := range []string{"meta1", "block1", "meta2", "block2"} {
		c.Kill(name)
		must(t, os.RemoveAll(c.Node(name).Data))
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
	must(t, bystander.Start())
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

func TestStatusIsHonestWhileServersArePaused(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, "--mounts", "1", "--lease", "1h")
	c.AwaitHealth()
	first := c.Status()
	if len(first.Partitions) != 4 || len(first.Partitions[0].Replicas) != 3 || first.CapacityBytes == 0 || first.Live("mount1") == 0 {
		t.Errorf("got %+v", first)
	}
	clustertest.Eventually(t, "any server is safe to stop", func() bool {
		return strings.Contains(c.Run("status").Stdout, "survives 1 more failure, and metadata 1; it is safe to stop any one server\n")
	})
	c.Pause(first.Leader)
	second := c.Status()
	if second.Leader == first.Leader || second.Live("mount1") == 0 || !strings.Contains(fmt.Sprint(second.Problems), first.Leader+" does not answer") {
		t.Errorf("with %s paused, got %+v", first.Leader, second)
	}
	c.Pause(second.Leader)
	result := c.Run("status", "--json")
	var third clustertest.Status
	must(t, json.Unmarshal([]byte(result.Stdout), &third))
	if result.Code != 1 || third.Leader != "" || !strings.Contains(fmt.Sprint(third.Problems), "majority") {
		t.Errorf("with no majority, got %+v", result)
	}
}

func TestStatusCallsNoBlockServerCaughtUpUnlessTheLeaderHasSaidSo(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, "--mounts", "0")
	c.Kill("meta1", "meta2")
	var status clustertest.Status
	must(t, json.Unmarshal([]byte(c.Run("status", "--json").Stdout), &status))
	if !strings.Contains(fmt.Sprint(status.CatchingUp), "block1 block2 block3") {
		t.Errorf("with no leader, only %v are catching up", status.CatchingUp)
	}
}
