// Package clustertest runs real clusters for tests: the paddock program, its
// processes and its FUSE mounts, driven as a script would drive them.
//
// Never start a process while a test holds a file open on a paused mount. The child
// closes its copy of the descriptor, and that waits for the mount.
package clustertest

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/paddockfs/paddock/internal/cluster"
)

// patience bounds every wait. It is for telling a hang from a slow machine, and asserts no speed.
const patience = 90 * time.Second

// A Result is what a command did.
type Result struct {
	Stdout, Stderr string
	Code           int
}

// Run runs the program to its end.
func Run(t testing.TB, args ...string) Result {
	t.Helper()
	ctx, cancel := context.WithTimeout(context.Background(), 3*patience)
	defer cancel()
	var stdout, stderr bytes.Buffer
	command := exec.CommandContext(ctx, Program(t), args...)
	command.Stdout, command.Stderr = &stdout, &stderr
	// A program that is built with the race detector otherwise sleeps for a second before it exits.
	command.Env = append(os.Environ(), "GORACE=atexit_sleep_ms=0")
	err := command.Run()
	if _, exited := errors.AsType[*exec.ExitError](err); err != nil && !exited || ctx.Err() != nil {
		t.Fatalf("paddock %s: %v\n%s", strings.Join(args, " "), err, &stderr)
	}
	return Result{stdout.String(), stderr.String(), command.ProcessState.ExitCode()}
}

// A Cluster is one that "paddock up" made. It is taken down when its test ends, and
// the test fails if any node panicked or had a data race.
type Cluster struct {
	*cluster.Config
	t testing.TB
}

// Start makes a cluster with two mounts and a lease of 5 s, unless flags for "paddock up" say otherwise.
func Start(t testing.TB, flags ...string) *Cluster {
	t.Helper()
	c := &Cluster{Config: &cluster.Config{Path: filepath.Join(TempDir(t), cluster.ConfigName)}, t: t}
	t.Cleanup(c.finish)
	if test, ok := t.(*testing.T); ok {
		// A test binary that runs out of time does not clean up, and the nodes would outlive it.
		if deadline, ok := test.Deadline(); ok {
			program, path := Program(t), c.Path
			lastResort := time.AfterFunc(time.Until(deadline)-5*time.Second, func() { exec.Command(program, "down", "--config", path).Run() })
			t.Cleanup(func() { lastResort.Stop() })
		}
	}
	c.Up(append([]string{"--mounts", "2", "--lease", "5s"}, flags...)...)
	return c
}

// TempDir is t.TempDir, but other users can reach what is in it.
func TempDir(t testing.TB) string {
	dir := t.TempDir()
	if err := errors.Join(os.Chmod(dir, 0o755), os.Chmod(filepath.Dir(dir), 0o755)); err != nil {
		t.Fatal(err)
	}
	return dir
}

// Up starts every node that is not running.
func (c *Cluster) Up(flags ...string) {
	c.t.Helper()
	c.Must(append([]string{"up", "--detach"}, flags...)...)
	config, err := cluster.Load(c.Path)
	if err != nil {
		c.t.Fatal(err)
	}
	c.Config = config
}

func (c *Cluster) finish() {
	if config, err := cluster.Load(c.Path); err == nil {
		c.Config = config
		if result := c.Run("down"); result.Code != 0 {
			c.t.Errorf("down: %s", result.Stderr)
		}
	}
	for _, n := range c.Nodes {
		log := c.Log(n.Name)
		for _, mark := range []string{"WARNING: DATA RACE", "\npanic: ", "\nfatal error: "} {
			if at := strings.Index("\n"+log, mark); at >= 0 {
				c.t.Errorf("%s:\n%.6000s", n.Name, log[max(at-1, 0):])
			}
		}
		if c.t.Failed() {
			c.t.Logf("the end of %s's log:\n%s", n.Name, log[max(0, len(log)-2000):])
		}
	}
}

// Run runs a command on the cluster, adding --dir.
func (c *Cluster) Run(args ...string) Result {
	c.t.Helper()
	return Run(c.t, append(args, "--dir", c.Dir())...)
}

// Must is Run for a command that has to succeed. It returns the standard output.
func (c *Cluster) Must(args ...string) string {
	c.t.Helper()
	result := c.Run(args...)
	if result.Code != 0 {
		c.t.Fatalf("paddock %s: exit status %d\n%s%s", strings.Join(args, " "), result.Code, result.Stdout, result.Stderr)
	}
	return result.Stdout
}

// JSON is Must with --json, and decodes the output into result.
func (c *Cluster) JSON(result any, args ...string) {
	c.t.Helper()
	if err := json.Unmarshal([]byte(c.Must(append(args, "--json")...)), result); err != nil {
		c.t.Fatal(err)
	}
}

// Node returns the named node.
func (c *Cluster) Node(name string) cluster.Node {
	c.t.Helper()
	i := slices.IndexFunc(c.Nodes, func(n cluster.Node) bool { return n.Name == name })
	if i < 0 {
		c.t.Fatalf("there is no node %q", name)
	}
	return c.Nodes[i]
}

// Mount returns a path through the nth mount, counting from 1.
func (c *Cluster) Mount(n int, path ...string) string {
	c.t.Helper()
	return filepath.Join(append([]string{c.Node(fmt.Sprint(cluster.RoleMount, n)).Mountpoint}, path...)...)
}

// Log returns what the node has logged.
func (c *Cluster) Log(name string) string {
	text, _ := os.ReadFile(c.Node(name).Log) // one that never started has none
	return string(text)
}

// Kill ends the nodes as a crash would, all at once.
func (c *Cluster) Kill(names ...string) {
	c.t.Helper()
	for _, name := range names {
		c.Node(name).Signal(syscall.SIGKILL)
	}
	for _, name := range names {
		if err := c.Node(name).Kill(); err != nil {
			c.t.Fatal(err)
		}
	}
}

// Stop ends a node with SIGTERM.
func (c *Cluster) Stop(name string) {
	c.t.Helper()
	if err := c.Node(name).Stop(patience); err != nil {
		c.t.Fatal(err)
	}
}

// Restart runs the argv of nodes that have ended, and waits until each is ready.
func (c *Cluster) Restart(names ...string) {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	var nodes []cluster.Node
	for _, name := range names {
		nodes = append(nodes, c.Node(name))
	}
	if err := cluster.StartAll(ctx, nodes); err != nil {
		c.t.Fatal(err)
	}
}

// Rejoin lets the nth mount change things again.
func (c *Cluster) Rejoin(n int) {
	c.t.Helper()
	if result := Run(c.t, "rejoin", c.Mount(n)); result.Code != 0 {
		c.t.Fatalf("rejoin: %s", result.Stderr)
	}
}

// Pause freezes a node until Resume. The signal stops nothing until the one thread that
// the kernel gave it to has had a processor, and the others work on meanwhile.
func (c *Cluster) Pause(name string) {
	n := c.Node(name)
	n.Signal(syscall.SIGSTOP)
	for deadline := time.Now().Add(patience); isAwake(n.Pid()); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			c.t.Errorf("%s still runs %v after SIGSTOP", name, patience)
			return
		}
	}
}

// isAwake reports whether the process exists and has no stopped thread. The first to stop stops the rest.
func isAwake(pid int) bool {
	paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/status", pid))
	return len(paths) > 0 && !slices.ContainsFunc(paths, func(path string) bool {
		status, _ := os.ReadFile(path)
		return bytes.Contains(status, []byte("\nState:\tT"))
	})
}

// Resume wakes a node.
func (c *Cluster) Resume(name string) { c.Node(name).Signal(syscall.SIGCONT) }

// A Status is the part of "paddock status --json" that scripts are promised, and the problems.
type Status struct {
	Leader     string
	Partitions []struct {
		ID       int
		Leader   string
		Replicas []string
	}
	Mounts []struct {
		Name, State string
		Epoch       uint64
		Held        bool
	}
	CatchingUp    []string `json:"catching_up"`
	UsedBytes     uint64   `json:"used_bytes"`
	CapacityBytes uint64   `json:"capacity_bytes"`
	Problems      []string
}

// Status returns the first status that names a leader.
func (c *Cluster) Status() (status Status) {
	c.t.Helper()
	Eventually(c.t, "status names a leader", func() bool {
		result := c.Run("status", "--json")
		return result.Code == 0 && json.Unmarshal([]byte(result.Stdout), &status) == nil
	})
	return status
}

// Live returns the mount's live epoch, or 0.
func (s Status) Live(mount string) (epoch uint64) {
	for _, m := range s.Mounts {
		if m.Name == mount && m.State == "live" {
			epoch = m.Epoch
		}
	}
	return epoch
}

// Held returns the names of the mounts that are held.
func (s Status) Held() (names []string) {
	for _, m := range s.Mounts {
		if m.Held {
			names = append(names, m.Name)
		}
	}
	return names
}

// Fenced reports whether the epoch's fence is recorded. Old fenced epochs have no row.
func (s Status) Fenced(epoch uint64) bool {
	for _, m := range s.Mounts {
		if m.Epoch == epoch {
			return m.State == "fenced"
		}
	}
	return true
}

// AwaitHealth waits until every server is up and has caught up.
func (c *Cluster) AwaitHealth() {
	c.t.Helper()
	Eventually(c.t, "every server has caught up", func() bool {
		var status struct {
			Servers []struct {
				Up         bool
				CatchingUp bool `json:"catching_up"`
			}
		}
		result := c.Run("status", "--json")
		healthy := result.Code == 0 && json.Unmarshal([]byte(result.Stdout), &status) == nil
		for _, s := range status.Servers {
			healthy = healthy && s.Up && !s.CatchingUp
		}
		return healthy
	})
}

// Eventually waits for a condition, and fails the test if it does not come.
func Eventually(t testing.TB, what string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(patience); !condition(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("waited %v in vain until %s", patience, what)
		}
	}
}
