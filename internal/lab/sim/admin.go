package sim

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/block"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/meta/arena"
	"github.com/paddockfs/paddock/internal/meta/check"
	"github.com/paddockfs/paddock/internal/meta/grant"
	"github.com/paddockfs/paddock/internal/net/route"
	"github.com/paddockfs/paddock/internal/net/wire"
	"github.com/paddockfs/paddock/internal/store"
)

// control calls the leader of the control partition, as an administrator.
func control[Request, Reply any](c *Cluster, m wire.Method[Request, Reply], request *Request) (*Reply, error) {
	return route.Call(c.ctx, c.router, paddock.Control, m, request)
}

// Fence returns once the epoch's fence is recorded.
func (c *Cluster) Fence(e paddock.Epoch) error {
	_, err := control(c, api.Fence, &api.FenceRequest{Epoch: e})
	return err
}

func (c *Cluster) setState(blockServer string, state schema.ServerState) error {
	_, err := control(c, arena.SetState, &arena.SetStateRequest{Name: blockServer, State: state})
	return err
}

// Leader returns the server that leads p, once there is one.
func (c *Cluster) Leader(p paddock.Partition) *MetaServer {
	c.Helper()
	route.Call(c.ctx, c.router, p, api.GetAttr, &api.InodeRequest{Inode: paddock.MakeInode(p, 1)}) // only a leader answers
	return c.lastLeader(p)
}

// lastLeader does not wait, and may be wrong.
func (c *Cluster) lastLeader(p paddock.Partition) *MetaServer {
	return c.Metas[max(0, slices.Index(Names(c.Metas), c.router.Leader(p)))]
}

// AwaitHealth returns once every member is up, and holds all that it should.
func (c *Cluster) AwaitHealth() {
	c.Helper()
	for began := time.Now(); ; time.Sleep(250 * time.Millisecond) {
		err := c.health()
		if err == nil {
			return
		}
		if time.Since(began) > time.Minute {
			c.Fatalf("the cluster does not heal: %v", err)
		}
	}
}

func (c *Cluster) health() error {
	ctx, cancel := context.WithTimeout(c.ctx, 5*time.Second)
	defer cancel()
	blocks, err := route.Call(ctx, c.router, paddock.Control, arena.GetStatus, &wire.Empty{})
	if err != nil {
		return err
	}
	if len(blocks.Servers) < c.Shape.Block || slices.ContainsFunc(blocks.Servers, func(s arena.ServerStatus) bool { return !s.Up || s.CatchingUp }) {
		return fmt.Errorf("block servers: %+v", *blocks)
	}
	metas, err := route.Call(ctx, c.router, paddock.Control, store.GetStatus, &wire.Empty{})
	if err != nil {
		return err
	}
	// Only a server that has just restarted knows that it has.
	for _, m := range metas.Members {
		own, err := store.GetStatus.Call(ctx, c.pool.To(m.Addr), &wire.Empty{})
		if err != nil {
			return fmt.Errorf("%s: %w", m.Name, err)
		}
		if !c.isSettled(own) {
			return fmt.Errorf("%s says %+v", m.Name, *own)
		}
	}
	return nil
}

func (c *Cluster) isSettled(s *store.Status) bool {
	return s.Moves == 0 &&
		!slices.ContainsFunc(s.Members, func(m store.MemberStatus) bool { return !m.Up || m.Waiting || m.CatchingUp }) &&
		!slices.ContainsFunc(s.Partitions, func(p store.PartitionStatus) bool { return p.Leader == "" || len(p.Replicas) < c.Shape.Replicas })
}

// LiveBytes returns what the block servers hold, over all copies.
func (c *Cluster) LiveBytes() (total uint64) {
	c.Helper()
	for _, b := range c.Blocks {
		reply, err := block.List.Call(c.ctx, c.pool.To(b.Name), &block.ListRequest{})
		c.Must(err)
		for _, listed := range reply.Copies {
			total += listed.LiveBytes
		}
	}
	return total
}

// RemoveEverything checks the totals, deletes every file, takes any last steps, stops the mounts, and waits for empty disks.
func (c *Cluster) RemoveEverything(lastSteps ...func()) {
	c.Helper()
	time.Sleep(grant.Window(c.Shape.Lease)) // an impatient mount would not wait for what the dead had cached
	c.CheckTotals(".")
	c.Must(c.Mounts[0].RemoveAll("."))
	c.CheckTotals(".")
	for _, step := range lastSteps {
		step()
	}
	c.unmountAll()
	c.AwaitEmptyDisks()
}

func (c *Cluster) unmountAll() {
	c.Helper()
	for _, m := range c.Mounts {
		if m.Client() != nil {
			c.Must(m.Unmount())
		}
	}
}

func (c *Cluster) remountAll() {
	c.Helper()
	for _, m := range c.Mounts {
		m.remount()
	}
	c.AwaitMounts()
}

// CheckOffline stops the mounts, and has the checker repair the filesystem. No crash
// leaves anything to repair, so it may find only the kinds of damage that were
// planted, and a second run must then find nothing.
func (c *Cluster) CheckOffline(planted ...check.Kind) {
	c.Helper()
	c.unmountAll()
	if len(planted) == 0 {
		c.CheckDigests()
	}
	for {
		report, err := check.Fsck(c.ctx, c.router, c.pool, check.Options{Repair: true, VerifyData: true, Log: c.log.With("node", adminName)})
		if c.Must(err); report.Problems == 0 {
			return
		}
		c.expectOnly(report, planted)
		planted = nil
	}
}

func (c *Cluster) expectOnly(report *check.Report, planted []check.Kind) {
	c.Helper()
	for _, f := range report.Findings {
		if !slices.Contains(planted, f.Kind) {
			c.Fatalf("the checker found %v", &f)
		}
	}
}

func (c *Cluster) dirsInEachPartition(m *Mount, prefix string) []string {
	c.Helper()
	dirs := make([]string, c.Shape.Partitions)
	for i, found := 0, 0; found < len(dirs); i++ {
		dir := fmt.Sprint(prefix, i)
		c.Must(m.Mkdir(dir))
		if p := c.inodeOf(m, dir).Partition(); dirs[p] == "" {
			dirs[p] = dir
			found++
		}
	}
	return dirs
}

func (c *Cluster) inodeOf(m *Mount, name string) paddock.Inode {
	c.Helper()
	inode, err := m.kernel.Load().walk(name)
	c.Must(err)
	return inode
}
