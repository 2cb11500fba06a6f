package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// A node is one entry of cluster.json, and the process that runs it.
type node struct {
	Name, Role, Addr, Data, Mountpoint string
	Argv                               []string

	group   uint32 // its own group id, by which the packet filter knows its sockets
	process *os.Process
	ended   chan struct{}
	exit    error // set when ended is closed
}

// A cluster is the nodes on this machine. Its first failure sticks, so that a fault reads as a plain list of steps.
type cluster struct {
	Nodes []*node

	paddock, dir string
	err          error
}

func (c *cluster) check(err error) {
	if c.err == nil {
		c.err = err
	}
}

func (c *cluster) command(argv ...string) {
	if out, err := exec.Command(argv[0], argv[1:]...).CombinedOutput(); err != nil {
		c.check(fmt.Errorf("%s: %w: %s", strings.Join(argv, " "), err, out))
	}
}

// create makes the filesystem, and then runs each node as a child.
func (c *cluster) create() {
	c.command("ip", "link", "set", "lo", "up")
	c.command(c.paddock, "up", "--dir", c.dir, "--detach", "--on-fence", "resume")
	c.command(c.paddock, "down", "--dir", c.dir)
	description, err := os.ReadFile(filepath.Join(c.dir, "cluster.json"))
	c.check(err)
	c.check(json.Unmarshal(description, c))
	for i, n := range c.Nodes {
		n.group = 1 << (16 + i)
	}
	c.mend()
	c.start(c.Nodes...)
	c.awaitWhole()
}

func (c *cluster) role(role string) []*node {
	return slices.DeleteFunc(slices.Clone(c.Nodes), func(n *node) bool { return n.Role != role })
}

func (c *cluster) start(nodes ...*node) {
	for _, n := range nodes {
		log, err := os.OpenFile(filepath.Join(c.dir, "logs", n.Name+".log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
		c.check(err)
		cmd := exec.Command(n.Argv[0], n.Argv[1:]...)
		cmd.Stdout, cmd.Stderr = log, log
		cmd.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Gid: n.group}, Pdeathsig: syscall.SIGKILL}
		err = cmd.Start()
		log.Close()
		if c.check(err); err == nil {
			ended := make(chan struct{})
			n.process, n.ended = cmd.Process, ended
			go func() { n.exit = cmd.Wait(); close(ended) }()
		}
	}
}

func (c *cluster) signal(signal syscall.Signal, nodes ...*node) {
	for _, n := range nodes {
		if err := n.process.Signal(signal); err != nil {
			c.check(fmt.Errorf("%s ended unasked: %w", n.Name, err))
		}
	}
}

func (c *cluster) kill(nodes ...*node) {
	c.signal(syscall.SIGKILL, nodes...)
	for _, n := range nodes {
		<-n.ended
	}
}

// stop wants the node to end cleanly on SIGTERM.
func (c *cluster) stop(n *node) {
	c.signal(syscall.SIGTERM, n)
	select {
	case <-n.ended:
		if n.exit != nil {
			c.check(fmt.Errorf("%s, on SIGTERM: %w", n.Name, n.exit))
		}
	case <-time.After(time.Minute):
		c.check(fmt.Errorf("%s outlived SIGTERM by a minute", n.Name))
	}
}

// cut drops every packet of the nodes' connections, both ways.
func (c *cluster) cut(nodes ...*node) {
	for _, n := range nodes {
		c.command("nft", fmt.Sprintf("add rule ip audit out ct mark and %d != 0 drop", n.group))
	}
}

// mend leaves only the rules that mark each connection with the nodes at its ends.
func (c *cluster) mend() {
	rules := "add table ip audit; add chain ip audit out { type filter hook output priority 0; }; flush chain ip audit out"
	for _, n := range c.Nodes {
		rules += fmt.Sprintf("; add rule ip audit out meta skgid %d ct mark set ct mark or %[1]d", n.group)
	}
	c.command("nft", rules)
}

// backUp copies the disks of servers, which it kills and starts again to do so.
func (c *cluster) backUp(nodes ...*node) {
	c.kill(nodes...)
	for _, n := range nodes {
		c.command("cp", "-a", n.Data, n.Data+".older")
	}
	c.start(nodes...)
	c.awaitWhole()
}

func (c *cluster) restore(nodes ...*node) {
	for _, n := range nodes {
		c.check(os.RemoveAll(n.Data))
		c.check(os.Rename(n.Data+".older", n.Data))
	}
}

func (c *cluster) wipe(n *node) {
	c.check(os.RemoveAll(n.Data))
	c.check(os.Mkdir(n.Data, 0o700))
}

type status struct {
	Leader     string
	Partitions []struct{ Leader string }
	Mounts     []struct{ Name, State string }
	CatchingUp []string `json:"catching_up"`
	Servers    []server
}

type server struct {
	Name string
	Full bool
	Used int64 `json:"used_bytes"`
}

func (s status) server(name string) server {
	for _, v := range s.Servers {
		if v.Name == name {
			return v
		}
	}
	return server{}
}

func (c *cluster) status() (s status) {
	ctx, cancel := context.WithTimeout(context.Background(), 20*time.Second)
	defer cancel()
	out, _ := exec.CommandContext(ctx, c.paddock, "status", "--dir", c.dir, "--json").Output()
	json.Unmarshal(out, &s) // No answer is a status without a leader.
	return s
}

func (c *cluster) whole(s status) bool {
	for _, n := range c.role("mount") {
		var fs unix.Statfs_t
		live := slices.Contains(s.Mounts, struct{ Name, State string }{n.Name, "live"})
		if !live || unix.Statfs(n.Mountpoint, &fs) != nil || fs.Type != unix.FUSE_SUPER_MAGIC {
			return false
		}
	}
	return len(s.CatchingUp) == 0 && !slices.Contains(s.Partitions, struct{ Leader string }{})
}

// awaitWhole wants several good answers in a row, since the first may be from before the fault.
func (c *cluster) awaitWhole() {
	deadline := time.Now().Add(2 * time.Minute)
	for good := 0; good < 4 && c.err == nil; time.Sleep(500 * time.Millisecond) {
		c.signal(0, c.Nodes...)
		if s := c.status(); c.whole(s) {
			good++
		} else if good = 0; time.Now().After(deadline) {
			c.check(fmt.Errorf("not whole after two minutes: %+v", s))
		}
	}
}
