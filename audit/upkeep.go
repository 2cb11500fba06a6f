package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"time"
)

// upkeep is the faults that an operator causes or mends, by the runbooks. None excuses any error.
//
// A mending that only seems to be done leaves one copy where there should be two, and no read shows that.
// So as soon as Paddock says that it is done, another server loses its disk.
//
// They are kept apart from the usual faults because they take minutes, and so that a seed gives those the order that it always has.
var upkeep = map[string]func(*injector){
	"drain-block":  (*injector).drainBlock,
	"remove-block": (*injector).removeBlock,
	"lost-block":   (*injector).loseBlock,
	"frozen-block": func(i *injector) { i.silenceBlock(i.pauseFor) },
	"silent-block": func(i *injector) { i.silenceBlock(i.cutFor) },
	"full-block":   (*injector).fillBlock,
	"rot-block":    (*injector).rotBlock,
	"rot-drain":    (*injector).rotAndDrain,
	"drain-meta":   (*injector).drainMeta,
	"remove-meta":  (*injector).removeMeta,
}

const (
	grace       = 60              // seconds until a silent server is taken to be lost
	upkeepLimit = 5 * time.Minute // the runbooks say "a few minutes at most"
)

// order runs one of Paddock's commands, which must succeed in time, and returns its output.
func (c *cluster) order(args ...string) []byte {
	if c.err != nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), upkeepLimit)
	defer cancel()
	cmd := exec.CommandContext(ctx, c.paddock, append(args, "--dir", c.dir)...)
	cmd.Stderr = os.Stderr
	out, err := cmd.Output()
	if err != nil {
		c.check(fmt.Errorf("paddock %v: %w: %s", args, err, out))
	}
	return out
}

// await is for a state in which some node may be dead on purpose.
func (c *cluster) await(what string, reached func(status) bool) {
	for deadline := time.Now().Add(upkeepLimit); c.err == nil; time.Sleep(500 * time.Millisecond) {
		s := c.status()
		if reached(s) {
			return
		}
		if time.Now().After(deadline) {
			c.check(fmt.Errorf("not %s after %v: %+v", what, upkeepLimit, s))
		}
	}
}

// replaceDisk empties a disk as soon as status allows it, and waits until it is refilled.
func (i *injector) replaceDisk(n *node) {
	i.await("whole", i.whole)
	if i.err != nil {
		return // The disks are evidence.
	}
	i.emptyDisk(n)
	rest(3) // Until then, status may speak of the old disk.
	i.await("refilled", i.whole)
}

func (i *injector) drainBlock() {
	blocks := i.shuffled("block")
	i.order("block", "drain", blocks[0].Name)
	i.replaceDisk(blocks[0])
	i.replaceDisk(blocks[1])
	i.order("block", "drain", "--undo", blocks[0].Name)
}

// removeBlock has a dead server forgotten. It then returns with all that it had, and must join as a new one.
func (i *injector) removeBlock() {
	blocks := i.shuffled("block")
	i.kill(blocks[0])
	i.order("block", "remove", blocks[0].Name)
	i.replaceDisk(blocks[1])
	i.start(blocks[0])
}

// loseBlock leaves a server dead until its copies have been rebuilt unasked.
func (i *injector) loseBlock() {
	blocks := i.shuffled("block")
	i.kill(blocks[0])
	rest(grace)
	i.replaceDisk(blocks[1])
	i.start(blocks[0])
}

// silenceBlock has a server return without a restart, and so with its tokens, during or just after its rebuild.
func (i *injector) silenceBlock(silence func(time.Duration, *node)) {
	blocks := i.shuffled("block")
	silence(grace+time.Duration(2+i.random.IntN(10)), blocks[0])
	i.awaitWhole()
	i.replaceDisk(blocks[1])
}

// fillBlock leaves one server without room. The other two are enough.
// It must hold far too much beforehand: deletes soon make room, and writers prefer the other servers and never fill it.
func (i *injector) fillBlock() {
	const capacity = 32 << 20
	n := i.shuffled("block")[0]
	i.await("holding enough", func(s status) bool { return s.server(n.Name).Used > 2*capacity })
	argv := n.Argv
	i.stop(n)
	n.Argv = append(slices.Clip(argv), "--capacity", fmt.Sprintf("%dMiB", capacity>>20))
	i.start(n)
	i.await("full", func(s status) bool { return s.server(n.Name).Full })
	rest(15)
	i.stop(n)
	n.Argv = argv
	i.start(n)
}

func (i *injector) rotBlock() {
	blocks := i.shuffled("block")
	i.rot(blocks[0])
	rest(10)
	i.mendRot(blocks[0])
	i.replaceDisk(blocks[1])
}

// rotAndDrain moves away the only sound copy of some pieces.
func (i *injector) rotAndDrain() {
	blocks := i.shuffled("block")
	i.rot(blocks[0])
	i.order("block", "drain", blocks[1].Name)
	i.replaceDisk(blocks[1])
	i.mendRot(blocks[0])
	i.order("block", "drain", "--undo", blocks[1].Name)
}

// rot spoils eight bytes in each 256 KiB of a running server's file, be they data or journal. It spares the label, in the first MiB.
func (i *injector) rot(n *node) {
	const label, stride = 1 << 20, 256 << 10
	file, err := os.OpenFile(filepath.Join(n.Data, "arenas"), os.O_WRONLY, 0)
	if i.check(err); err != nil {
		return
	}
	defer file.Close()
	stat, err := file.Stat()
	i.check(err)
	for at := int64(label); i.err == nil && at+stride <= stat.Size(); at += stride {
		_, err := file.WriteAt([]byte("ROTROTRO"), at+i.random.Int64N(stride-8))
		i.check(err)
	}
}

// mendRot scrubs, and then restarts the server so that it meets any rot in its journal. Neither may leave a bad copy.
func (i *injector) mendRot(n *node) {
	i.awaitWhole()
	fmt.Println("The scrubber repaired", i.scrub(), "extents.")
	i.wantSound("a whole pass of the scrubber")
	if i.err == nil {
		i.killFor(0, n)
		i.awaitWhole()
		i.wantSound(n.Name + " had restarted and caught up")
	}
}

func (c *cluster) wantSound(after string) {
	if bad := c.scrub(); bad > 0 {
		c.check(fmt.Errorf("%d extents had a bad copy after %s", bad, after))
	}
}

func (c *cluster) scrub() (repaired int) {
	var pass struct {
		Damaged  int `json:"damaged_files"`
		Repaired int `json:"repaired_extents"`
	}
	out := c.order("scrub", "--once", "--json")
	if c.check(json.Unmarshal(out, &pass)); pass.Damaged > 0 {
		c.check(fmt.Errorf("rot on one server damaged files: %s", out))
	}
	return pass.Repaired
}

// drainMeta moves every replica off the leader and back, by way of a fourth server.
func (i *injector) drainMeta() {
	leader := i.leader()
	spare := i.addMeta("meta4", "127.0.0.1:7404")
	i.order("meta", "drain", leader.Name)
	i.replaceDisk(leader)
	i.replaceDisk(spare)
	i.order("meta", "add", leader.Name, leader.Addr)
	i.retireMeta(spare)
	i.stop(spare)
}

// removeMeta has a server die with its share of the replicas. It then returns with them, though it has been forgotten.
func (i *injector) removeMeta() {
	spare := i.addMeta("meta5", "127.0.0.1:7405")
	rest(5)
	i.kill(spare)
	i.retireMeta(spare)
	i.start(spare)
	rest(5)
	i.replaceDisk(i.leader())
	spare.process.Signal(syscall.SIGKILL) // No document says whether a forgotten server keeps running.
	<-spare.ended
}

func (i *injector) addMeta(name, addr string) *node {
	n := &node{Name: name, Argv: []string{i.paddock, "meta", "--dir", i.dir, "--name", name, "--addr", addr}, Data: filepath.Join(i.dir, "data", name)}
	i.order("credential", "issue", "--role", "server", name)
	i.start(n)
	i.order("meta", "add", name, addr)
	return n
}

func (i *injector) retireMeta(n *node) {
	i.order("meta", "drain", n.Name)
	i.order("meta", "remove", n.Name)
}
