package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/paddockfs/paddock/internal/mount/mountpoint"
)

const (
	// startsAtOnce bounds the nodes that have been started and are not yet ready.
	startsAtOnce = 64
	// A mount has mountGrace to publish what it holds and give up its epoch.
	mountGrace  = 10 * time.Second
	serverGrace = 15 * time.Second
)

// NewLocal returns the start of a description: servers on free loopback ports, for Init.
func NewLocal(path string, metaServers, blockServers int) (*Config, error) {
	addrs, err := FreeAddrs(2 * (metaServers + blockServers))
	if err != nil {
		return nil, err
	}
	servers := func(role string, count int) (list []Server) {
		for i := range count {
			list = append(list, Server{Name: fmt.Sprint(role, i+1), Addr: addrs[0], Metrics: addrs[1]})
			addrs = addrs[2:]
		}
		return list
	}
	return &Config{Path: path, Meta: servers(RoleMeta, metaServers), Block: servers(RoleBlock, blockServers)}, nil
}

// Plan sets c.Nodes to every server and that many mounts, all run by program, and
// makes the directories that they need.
func (c *Config) Plan(program string, mounts int) error {
	c.Nodes = nil
	for i, s := range c.Servers() {
		n := c.place(RoleMeta, s.Name)
		if i >= len(c.Meta) {
			n.Role = RoleBlock
		}
		n.Addr, n.Metrics = s.Addr, s.Metrics
		c.Nodes = append(c.Nodes, n)
	}
	for i := range mounts {
		c.Nodes = append(c.Nodes, c.place(RoleMount, fmt.Sprint(RoleMount, i+1)))
	}
	dirs := []string{c.path("run"), c.path("logs"), c.path("mnt")}
	for i := range c.Nodes {
		n := &c.Nodes[i]
		n.Argv = []string{program, n.Role, "--config", c.Path, "--name", n.Name, "--pidfile", n.Pidfile}
		if n.Role == RoleMount {
			n.Argv = append(n.Argv, "--wait", "0", n.Mountpoint)
			dirs = append(dirs, n.Mountpoint)
		} else {
			n.Argv = append(n.Argv, "--data", n.Data)
		}
	}
	for _, dir := range dirs {
		// MkdirAll would stat a mount point, which may be dead or paused.
		if err := os.Mkdir(dir, 0o755); err != nil && !errors.Is(err, os.ErrExist) {
			return err
		}
	}
	return nil
}

// place returns a node with only its paths.
func (c *Config) place(role, name string) Node {
	n := Node{Name: name, Role: role, Pidfile: c.path("run", name+".pid"), Log: c.path("logs", name+".log")}
	if role == RoleMount {
		n.Mountpoint = c.path("mnt", name)
	} else {
		n.Data = c.DataPath(name)
	}
	return n
}

// Residents returns every node that has ever run in the cluster's directory, with only its paths.
// Unlike c.Nodes, that includes the mounts of an earlier plan, and is still right in a copy of the directory.
func (c *Config) Residents() (nodes []Node) {
	entries, _ := os.ReadDir(c.path("run")) // there is none until something has run
	for _, entry := range entries {
		name, ok := strings.CutSuffix(entry.Name(), ".pid"+lockSuffix)
		if !ok {
			continue
		}
		named := func(s Server) bool { return s.Name == name }
		switch {
		case slices.ContainsFunc(c.Meta, named):
			nodes = append(nodes, c.place(RoleMeta, name))
		case slices.ContainsFunc(c.Block, named):
			nodes = append(nodes, c.place(RoleBlock, name))
		case wasServer(c.path("run", name+".pid")):
			nodes = append(nodes, c.place(RoleMeta, name)) // either kind of server is stopped alike
		default:
			nodes = append(nodes, c.place(RoleMount, name))
		}
	}
	return nodes
}

// CheckNodesAreHere fails if any node's files are outside the cluster's directory. A copy of a
// directory has the original's paths until Plan is called, and its links still lead where they did.
func (c *Config) CheckNodesAreHere() error {
	dir, err := filepath.EvalSymlinks(c.Dir())
	if err != nil {
		return err
	}
	for _, n := range c.Nodes {
		for _, path := range []string{filepath.Dir(n.Pidfile), n.Data} {
			if actual := resolve(path); path != "" && !strings.HasPrefix(actual, dir+"/") {
				return fmt.Errorf("%s uses %s, which is outside %s", n.Name, actual, c.Dir())
			}
		}
	}
	return nil
}

// resolve follows the links in as much of the path as exists.
func resolve(path string) string {
	if actual, err := filepath.EvalSymlinks(path); err == nil {
		return actual
	}
	if parent := filepath.Dir(path); parent != path {
		return filepath.Join(resolve(parent), filepath.Base(path))
	}
	return path
}

// CheckServersAreHere fails if any server's address is another machine's.
func (c *Config) CheckServersAreHere() error {
	for _, s := range c.Servers() {
		host, _, _ := net.SplitHostPort(s.Addr)
		listener, err := net.Listen("tcp", net.JoinHostPort(host, "0"))
		if err != nil {
			return fmt.Errorf("%s is at %s, which is not on this machine", s.Name, s.Addr)
		}
		listener.Close()
	}
	return nil
}

// PlanProfiling has every node serve pprof, and finds the mounts addresses for it.
func (c *Config) PlanProfiling() error {
	var taken []string
	for _, s := range c.Servers() {
		taken = append(taken, s.Addr, s.Metrics)
	}
	addrs, err := FreeAddrs(len(c.Nodes) + len(taken))
	if err != nil {
		return err
	}
	addrs = slices.DeleteFunc(addrs, func(addr string) bool { return slices.Contains(taken, addr) })
	for i := range c.Nodes {
		n := &c.Nodes[i]
		n.Metrics = cmp.Or(n.Metrics, addrs[i])
		n.Argv = append(n.Argv, "--pprof", "--metrics", n.Metrics)
	}
	return nil
}

// ResumeFlag has a fenced mount rejoin by itself.
const ResumeFlag = "--on-fence=resume"

// PlanResuming gives every mount ResumeFlag.
func (c *Config) PlanResuming() {
	for i := range c.Nodes {
		if n := &c.Nodes[i]; n.Role == RoleMount {
			n.Argv = append(n.Argv, ResumeFlag)
		}
	}
}

// PlanDiskCaches gives every mount a cache of that size on disk.
func (c *Config) PlanDiskCaches(bytes uint64) {
	for i := range c.Nodes {
		if n := &c.Nodes[i]; n.Role == RoleMount {
			n.Argv = append(n.Argv, "--cache-dir", c.path("cache", n.Name), "--cache-size", fmt.Sprint(bytes))
		}
	}
}

// MountsResume reports whether the last plan gave the mounts ResumeFlag.
func (c *Config) MountsResume() bool {
	return slices.ContainsFunc(c.Nodes, func(n Node) bool { return slices.Contains(n.Argv, ResumeFlag) })
}

// WithRole returns the nodes that have any of the roles.
func WithRole(nodes []Node, roles ...string) []Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n Node) bool { return !slices.Contains(roles, n.Role) })
}

// Stopped returns the nodes that are not running, or were killed a moment ago.
func Stopped(nodes []Node) []Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n Node) bool {
		pid := n.Pid()
		// It is asked for again because it may have ended, and been collected, while we looked.
		return pid != 0 && !doomed(pid) && n.Pid() != 0
	})
}

// StartAll starts the nodes, and returns once each is ready. After a failure, some may be running.
func StartAll(ctx context.Context, nodes []Node) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(startsAtOnce)
	for _, n := range nodes {
		group.Go(func() error {
			if ctx.Err() != nil {
				return context.Cause(ctx)
			}
			process, err := n.Start()
			if err == nil {
				err = process.Ready(ctx)
			}
			if err != nil {
				return fmt.Errorf("%s did not start: %w", n.Name, err)
			}
			return nil
		})
	}
	return group.Wait()
}

// StopAll stops the nodes, whoever started them, and clears their mount points.
// Mounts go first, while there are still servers to take what they have buffered.
func StopAll(nodes []Node) error {
	servers := WithRole(nodes, RoleMeta, RoleBlock)
	for _, n := range servers {
		n.Signal(syscall.SIGCONT)
	}
	mountsErr := each(WithRole(nodes, RoleMount), func(n Node) error {
		return errors.Join(n.Stop(mountGrace), mountpoint.Detach(n.Mountpoint))
	})
	return errors.Join(mountsErr, each(servers, func(n Node) error { return n.Stop(serverGrace) }))
}

func each(nodes []Node, do func(Node) error) error {
	errs := make([]error, len(nodes))
	var group sync.WaitGroup
	for i, n := range nodes {
		group.Go(func() { errs[i] = do(n) })
	}
	group.Wait()
	return errors.Join(errs...)
}

// LockDir keeps others from starting a cluster in dir, which it makes if need be, until unlock.
func LockDir(dir string) (unlock func(), err error) {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return nil, err
	}
	file, err := os.Open(dir)
	if err != nil {
		return nil, err
	}
	if syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB) != nil {
		file.Close()
		return nil, fmt.Errorf("%s is in use by another \"paddock up\"; wait for it, or choose another directory", dir)
	}
	return func() { file.Close() }, nil
}
