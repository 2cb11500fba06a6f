package sim

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/lab/history"
	"github.com/paddockfs/paddock/internal/net/route"
)

// scenario runs a test on a healthy cluster with two mounts.
func scenario(t *testing.T, shape Shape, test func(c *Cluster, a, b *Mount)) {
	Run(t, shape, func(c *Cluster) {
		c.AwaitHealth()
		test(c, c.Mounts[0], c.Mounts[1])
	})
}

// contentOf returns bytes that depend on the name.
func contentOf(name string) []byte {
	var seed [32]byte
	copy(seed[:], name)
	data := make([]byte, 10_000)
	rand.NewChaCha8(seed).Read(data)
	return data
}

func (c *Cluster) publish(m *Mount, names ...string) {
	c.Helper()
	for _, name := range names {
		c.Must(m.WriteFile(name, contentOf(name)))
	}
}

// publishEverywhere makes enough directories to reach every partition, and a file in each.
func (c *Cluster) publishEverywhere(m *Mount, prefix string) (names []string) {
	c.Helper()
	for _, dir := range c.dirsInEachPartition(m, prefix) {
		names = append(names, dir+"/file")
	}
	c.publish(m, names...)
	return names
}

// arenaOf returns the arena that holds the start of a file.
func (c *Cluster) arenaOf(m *Mount, name string) paddock.ArenaID {
	c.Helper()
	inode := c.inodeOf(m, name)
	reply, err := route.Call(c.ctx, c.router, inode.Partition(), api.Extents, &api.ExtentsRequest{Inode: inode})
	c.Must(err)
	return reply.Extents[0].Piece.Arena
}

func (c *Cluster) copiesOf(m *Mount, name string) (copies []*BlockServer) {
	c.Helper()
	placement, err := control(c, api.Locate, &api.LocateRequest{Arena: c.arenaOf(m, name)})
	c.Must(err)
	for _, addr := range placement.Addrs {
		copies = append(copies, c.Node(addr).program.(*BlockServer))
	}
	return copies
}

func (c *Cluster) expectBytes(m *Mount, name string, want []byte) {
	c.Helper()
	got, err := m.ReadFile(name)
	if err != nil || !bytes.Equal(got, want) {
		c.Fatalf("%s reads %d bytes of %s, and %v; want %d others", m.Name, len(got), name, err, len(want))
	}
}

func (c *Cluster) expect(m *Mount, names ...string) {
	c.Helper()
	for _, name := range names {
		c.expectBytes(m, name, contentOf(name))
	}
}

// beginWriting leaves a file open, with contentOf(name) published.
func (c *Cluster) beginWriting(m *Mount, name string) history.File {
	c.Helper()
	f, err := m.Open(name, os.O_WRONLY|os.O_CREATE|os.O_APPEND)
	c.Must(err)
	c.Must(f.Write(contentOf(name), 0))
	time.Sleep(3 * time.Second) // after a sync, the next write would first need the metadata servers
	return f
}

// within fails the test if fn takes longer than limit, in virtual time.
func (c *Cluster) within(limit time.Duration, what string, fn func()) {
	c.Helper()
	began := time.Now()
	if fn(); time.Since(began) > limit {
		c.Fatalf("%s took %v, which is over %v", what, time.Since(began), limit)
	}
}

func inBackground(fn func() error) <-chan error {
	done := make(chan error, 1)
	go func() { done <- fn() }()
	return done
}

// overhear returns a function that lists the answers to a method from now on.
func (c *Cluster) overhear(method string) func() []Answer {
	var mu sync.Mutex
	var answers []Answer
	c.Watch(func(a Answer) {
		mu.Lock()
		defer mu.Unlock()
		if a.Method == method {
			answers = append(answers, a)
		}
	})
	return func() []Answer {
		mu.Lock()
		defer mu.Unlock()
		return answers
	}
}

// atEveryStep runs the trial with ever longer delays, half a message apart, until
// it reports that its fault came too late to interrupt anything.
func (c *Cluster) atEveryStep(trial func(step int, delay time.Duration) (interrupted bool)) {
	c.Helper()
	step := 0
	for trial(step, time.Duration(step)*c.Shape.Latency/2) {
		if step++; step > 200 {
			c.Fatal("it never ends")
		}
	}
	if step < 4 {
		c.Fatalf("only %d steps were interrupted", step)
	}
}

func TestFileIsReadOnAnotherMountAfterTheLeaderIsKilled(t *testing.T) {
	scenario(t, Usual(), func(c *Cluster, a, b *Mount) {
		names := c.publishEverywhere(a, "shot")
		defer c.Leader(paddock.Control).Kill()()
		c.expect(b, names...)
	})
}

func TestPowerLossEverywhereLosesNothingConfirmed(t *testing.T) {
	scenario(t, Usual(), func(c *Cluster, a, b *Mount) {
		var names []string
		for round := range 4 {
			names = append(names, c.publishEverywhere(a, fmt.Sprint("round", round, "-"))...)
			Together(c.Nodes(), (*Node).CutPower)()
			c.AwaitMounts()
			c.expect(b, names...)
		}
		c.AwaitHealth()
		c.CheckOffline()
	})
}

func TestDeadWritersSpaceComesBack(t *testing.T) {
	scenario(t, Usual(), func(c *Cluster, a, b *Mount) {
		f := c.beginWriting(a, "frame")
		c.Net.Partition([]string{a.Name}, Names(c.Metas))
		c.Must(f.Write(make([]byte, 3<<20), 0))
		time.Sleep(time.Second)
		if stored := c.LiveBytes(); stored < 2*3<<20 {
			c.Fatalf("only %d bytes were stranded", stored)
		}
		a.CutPower()
		c.Await("the orphans are gone", c.Shape.Lease+time.Minute, func() bool { return c.LiveBytes() < 1<<20 })
		c.expect(b, "frame")
	})
}
