package sim

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/lab/simnet"
)

// A Node is one machine, and the process on it if that is running. Its name is also its address.
//
// A crash takes the network and the disk away from the process before it is told to
// stop. So whatever it does on its way out, nobody ever sees it.
type Node struct {
	Name    string
	cluster *Cluster
	role    paddock.Role
	program program

	mu      sync.Mutex
	life    *life // nil while it is down
	outages int
}

// A program is what differs between the kinds of node. Its methods are called under the node's lock.
type program interface {
	// prepare returns the main function of a new process.
	prepare(*life) func() error
	// detach takes the disk from the process. Only if spare is nil does all that was written survive.
	detach(spare *rand.Rand)
}

// A life is one run of a node's process.
type life struct {
	network *simnet.Node
	log     *slog.Logger
	ctx     context.Context
	stop    context.CancelFunc
	// doomed says that its disk was made to fail, so it should stop by itself.
	doomed bool
	exited chan struct{}
}

func (n *Node) node() *Node { return n }

type anyNode interface{ node() *Node }

func nodesOf[T anyNode](list []T) (nodes []*Node) {
	for _, n := range list {
		nodes = append(nodes, n.node())
	}
	return nodes
}

// Names returns the names of some nodes.
func Names[T anyNode](list []T) (names []string) {
	for _, n := range list {
		names = append(names, n.node().Name)
	}
	return names
}

func (n *Node) isDown() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.life == nil
}

func (n *Node) start() {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.boot()
}

func (n *Node) boot() {
	c := n.cluster
	ctx, stop := context.WithCancel(c.ctx)
	l := &life{network: c.Net.Node(n.Name, n.role), log: c.log.With("node", n.Name), ctx: ctx, stop: stop, exited: make(chan struct{})}
	n.life = l
	main := n.program.prepare(l)
	l.log.Info("STARTS")
	c.running.Go(func() {
		defer close(l.exited)
		err := main()
		n.mu.Lock()
		defer n.mu.Unlock()
		if ctx.Err() == nil && !l.doomed {
			c.Errorf("%s stopped by itself: %v", n.Name, err)
		}
		l.network.Kill()
	})
}

// Kill is SIGKILL. The node starts again once every outage has been ended.
func (n *Node) Kill() (restart func()) { return n.crash("IS KILLED", (*simnet.Node).Kill, nil) }

// CutPower silences the machine, and loses some or all of its unsynced writes.
func (n *Node) CutPower() (restart func()) {
	return n.crash("LOSES POWER", (*simnet.Node).Vanish, n.cluster.fork())
}

func (n *Node) crash(how string, disconnect func(*simnet.Node), spare *rand.Rand) func() {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.life != nil {
		n.life.log.Info(how)
		disconnect(n.life.network)
		n.life.stop()
		n.life = nil
	}
	n.program.detach(spare)
	n.outages++
	return sync.OnceFunc(func() {
		n.mu.Lock()
		defer n.mu.Unlock()
		if n.outages--; n.outages == 0 {
			n.boot()
		}
	})
}

// Pause holds all that the process sends and receives.
func (n *Node) Pause() (resume func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.life == nil {
		return func() {}
	}
	n.life.log.Info("IS PAUSED")
	return n.life.network.Pause()
}

// doom expects the process to stop by itself. It needs the node's lock.
func (n *Node) doom() (stopped <-chan struct{}) {
	if n.life == nil {
		return nil
	}
	n.life.doomed = true
	return n.life.exited
}

// Together applies a fault to several nodes at once.
func Together[T anyNode](list []T, fault func(*Node) (end func())) (end func()) {
	var ends []func()
	for _, n := range list {
		ends = append(ends, fault(n.node()))
	}
	return all(ends...)
}

func all(ends ...func()) func() {
	return func() {
		for _, end := range ends {
			end()
		}
	}
}
