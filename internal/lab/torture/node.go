package torture

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"regexp"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/paddockfs/paddock/internal/cluster"
	"github.com/paddockfs/paddock/internal/lab/torture/drive"
)

const (
	stopGrace    = 15 * time.Second
	startTimeout = 2 * time.Minute
)

// A node is a process of the cluster, whose every end the torture either asked for or reports.
type node struct {
	cluster.Node
	t *torture
	// Mutex is held by the fault that is stopping, pausing or starting the node.
	sync.Mutex
	life *life
	// drive is under a server's disk, if any of the run's faults needs one.
	drive *drive.Drive
	// spoiled means that a fault has damaged its store. An older disk may bring that back at any later time.
	spoiled bool
	// first is the run's first life.
	first *life
}

// A life is one run of a node.
type life struct {
	*cluster.Process
	doomed atomic.Bool
	// logged is how long the node's log was at the start.
	logged int64
	// hurry ends whatever its drive is holding up.
	hurry context.CancelFunc
}

// start runs the node, with its connections led through the torture's network.
func (n *node) start() {
	l := new(life)
	if info, err := os.Stat(n.Log); err == nil {
		l.logged = info.Size()
	}
	detach, err := n.spawn(l)
	if err != nil {
		n.t.broke(ruleAlive, "%s cannot be started: %v", n.Name, err)
		return
	}
	n.life, n.first = l, cmp.Or(n.first, l)
	go func() {
		<-l.Ended()
		detach()
		if crash := crashLine.Find(n.logOf(l)); crash != nil { // even one that was being stopped
			n.t.broke(ruleAlive, "%s crashed: %s (see %s)", n.Name, crash, n.Log)
		} else if !l.doomed.Load() {
			n.t.broke(ruleAlive, "%s ended unasked: %v", n.Name, cluster.LastWords(n.Log))
		}
	}()
}

func (n *node) spawn(l *life) (detach func(), err error) {
	flags, detach := n.t.network.flags(n.Name), func() {}
	if n.Role == cluster.RoleMeta {
		// The longer outages of a server then start a rebuild, which races with its return.
		flags = append(flags, "--rebuild-after", n.t.lease().String())
	}
	if n.Role == cluster.RoleMount && n.t.Hold {
		flags = append(flags, "--on-fence=hold")
	} else if n.Role == cluster.RoleMount {
		// No rejoin can come sooner than this one, which gives an old call the best chance to slip into the next epoch.
		flags = append(flags, cluster.ResumeFlag)
	}
	var ctx context.Context
	if ctx, l.hurry = context.WithCancel(context.Background()); n.drive != nil {
		var path string
		if path, detach, err = n.drive.Attach(ctx); err != nil {
			return nil, err
		}
		flags = append(flags, "--data", path)
	}
	if l.Process, err = n.Start(flags...); err != nil {
		detach()
	}
	return detach, err
}

var crashLine = regexp.MustCompile(`(?m)^(panic: |fatal error: |WARNING: DATA RACE).*`)

// logOf returns what the node has logged since that life began.
func (n *node) logOf(l *life) []byte {
	text, _ := os.ReadFile(n.Log)
	return text[min(l.logged, int64(len(text))):]
}

// signal sends a signal that is to end the node, and reports whether it did within patience.
func (n *node) signal(signal syscall.Signal, patience time.Duration) bool {
	if n.life == nil {
		return true
	}
	n.life.doomed.Store(true)
	n.life.Signal(signal)
	n.life.Signal(syscall.SIGCONT)
	n.life.hurry()
	return n.life.endsWithin(patience)
}

func (l *life) endsWithin(patience time.Duration) bool {
	select {
	case <-l.Ended():
		return true
	case <-time.After(patience):
		return false
	}
}

func (n *node) kill() {
	if !n.signal(syscall.SIGKILL, stopGrace) {
		n.t.broke(ruleHeals, "%s outlived SIGKILL by %v", n.Name, stopGrace)
	}
}

// terminate asks the node to stop. Other faults may keep it from doing so cleanly, and then it is killed.
func (n *node) terminate(grace time.Duration) {
	if !n.signal(syscall.SIGTERM, grace) {
		n.kill()
	}
}

// quit ends the node with a list of its goroutines in its log.
func (n *node) quit() { n.signal(syscall.SIGQUIT, time.Second) }

func (t *torture) withRole(roles ...string) (nodes []*node) {
	for _, role := range roles {
		for _, n := range t.nodes {
			if n.Role == role {
				nodes = append(nodes, n)
			}
		}
	}
	return nodes
}

func (t *torture) servers() []*node { return t.withRole(cluster.RoleMeta, cluster.RoleBlock) }
func (t *torture) mounts() []*node  { return t.withRole(cluster.RoleMount) }

func (t *torture) runningNodes() (running []cluster.Node) {
	for _, n := range t.Cluster.Nodes {
		if n.Pid() != 0 {
			running = append(running, n)
		}
	}
	return running
}

// takeOver starts every node again under the torture's control.
func (t *torture) takeOver(ctx context.Context) error {
	if err := cluster.StopAll(cluster.WithRole(t.Cluster.Nodes, cluster.RoleMount)); err != nil {
		return err
	}
	for _, n := range t.servers() {
		if err := n.Stop(stopGrace); err != nil {
			return err
		}
		if err := t.startAll(ctx, n); err != nil {
			return err
		}
	}
	return t.startAll(ctx, t.mounts()...)
}

func (t *torture) startAll(ctx context.Context, nodes ...*node) error {
	for _, n := range nodes {
		n.start()
	}
	return awaitReady(ctx, nodes)
}

func awaitReady(ctx context.Context, nodes []*node) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	for _, n := range nodes {
		if ctx.Err() != nil {
			return ctx.Err()
		}
		if err := n.life.Ready(ctx); err != nil {
			return fmt.Errorf("%s did not start: %w", n.Name, err)
		}
	}
	return nil
}

// handBack stops the cluster, which cannot outlive the torture's network, and starts afresh what was running before.
func (t *torture) handBack(wasRunning []cluster.Node) {
	for _, n := range t.nodes {
		if n.life != nil {
			n.life.doomed.Store(true)
		}
		if n.Data != "" {
			os.RemoveAll(n.olderDisk())
			os.RemoveAll(n.backupDisk())
		}
	}
	ctx, cancel := context.WithTimeout(context.Background(), startTimeout)
	defer cancel()
	err := cluster.StopAll(t.Cluster.Nodes)
	if err == nil {
		err = cluster.StartAll(ctx, wasRunning)
	}
	if err != nil {
		fmt.Fprintf(t.Progress, "the cluster is not as it was found: %v\n", err)
	}
}
