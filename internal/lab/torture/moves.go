package torture

import (
	"time"

	"github.com/paddockfs/paddock/internal/cluster"
	"github.com/paddockfs/paddock/internal/wait"
)

// drainable returns the servers that the cluster can do without.
func (t *torture) drainable() (nodes []*node) {
	if len(t.Cluster.Meta) > t.Cluster.Replicas {
		nodes = t.withRole(cluster.RoleMeta)
	}
	if len(t.Cluster.Block) > t.Cluster.Copies {
		nodes = append(nodes, t.withRole(cluster.RoleBlock)...)
	}
	return nodes
}

func lacksSpare(t *torture) string {
	if len(t.drainable()) == 0 {
		return "more servers than replicas or copies"
	}
	return ""
}

// drain moves a server's replicas or copies off it, and back again, whether or not they have all gone.
func (f *fault) drain() {
	f.whileDraining(pick(f.random, f.drainable()), func() { wait.For(f.ctx, f.length()) })
}

// midMove hurts one server as replicas or copies begin to move, and another as they begin to move back.
func (f *fault) midMove() {
	n := pick(f.random, f.drainable())
	strike := func() {
		wait.For(f.ctx, between(f.random, 0, 400*time.Millisecond))
		f.hurt(pick(f.random, f.withRole(n.Role)))
	}
	f.whileDraining(n, strike)
	strike()
}

func (f *fault) whileDraining(n *node, meanwhile func()) {
	f.draining[n.Role].Lock()
	defer f.draining[n.Role].Unlock()
	defer f.announce(nil, "%s is drained", n.Name)()
	f.tool(f.ctx, healTimeout, nil, n.Role, "drain", n.Name, "--detach") // it is rightly refused while other servers are down
	meanwhile()
	if n.Role == cluster.RoleBlock {
		f.insist("block", "drain", n.Name, "--undo")
	} else {
		f.insist("meta", "add", n.Name, n.Addr, "--detach")
	}
}

// replace removes a server for good, and adds a new one in its place.
func (f *fault) replace() {
	n := pick(f.random, f.drainable())
	f.draining[n.Role].Lock()
	defer f.draining[n.Role].Unlock()
	defer f.announce(nil, "%s", n.Name)()
	if n.Role == cluster.RoleMeta {
		f.insist("meta", "drain", n.Name)
		f.insist("meta", "remove", n.Name)
	} else {
		f.insist("block", "remove", n.Name)
	}
	release := f.seize(n)
	f.wipe(n)
	n.start()
	release()
	if n.Role == cluster.RoleMeta {
		f.insist("meta", "add", n.Name, n.Addr, "--detach")
	}
}

// insist repeats a command that other faults may keep from working.
func (f *fault) insist(command ...string) {
	err := await(f.ctx, func() error {
		_, err := f.tool(f.ctx, healTimeout, nil, command...)
		return err
	})
	if err != nil {
		f.broke(ruleHeals, "%v", err)
	}
}
