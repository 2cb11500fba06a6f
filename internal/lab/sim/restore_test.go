package sim

import (
	"errors"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/meta/reclaim"
	"github.com/paddockfs/paddock/internal/net/route"
)

// backUpAllBut takes a cold copy of every server but one. Restore puts the copies back, and leaves that one down.
func (c *Cluster) backUpAllBut(leftOut *BlockServer) (restore func() (restartLeftOut func())) {
	time.Sleep(3 * time.Second)
	others := slices.DeleteFunc(c.Servers(), func(n *Node) bool { return n == leftOut.node() })
	restart := Together(others, (*Node).Kill)
	var restores []func()
	for _, m := range c.Metas {
		restores = append(restores, m.BackUp())
	}
	for _, b := range c.Blocks {
		if b != leftOut {
			restores = append(restores, b.BackUp())
		}
	}
	restart()
	c.AwaitHealth()
	return func() func() {
		time.Sleep(3 * time.Second)
		restartLeftOut, restart := leftOut.Kill(), Together(others, (*Node).Kill)
		all(restores...)()
		restart()
		time.Sleep(5 * time.Second) // as a witness it would know the copies for old, and call for a salvage
		return restartLeftOut
	}
}

func (c *Cluster) holderOf(id paddock.ArenaID) *BlockServer {
	var record *schema.Arena
	c.Tamper(paddock.Control, func(tx kv.Tx) { record = schema.Get[schema.Arena](tx, schema.ArenaKey(id)) })
	return c.Blocks[slices.Index(Names(c.Blocks), record.Listed()[0])]
}

func (c *Cluster) restartBlockServersInTurn() {
	for _, b := range c.Blocks {
		b.Kill()()
		time.Sleep(5 * time.Second)
	}
}

func TestAServerLeftOutOfARestoreDoesNotDeleteTheRestoredFilesAgain(t *testing.T) {
	t.Parallel()
	Run(t, Usual(), func(c *Cluster) {
		m := c.Mounts[0]
		c.Must(m.WriteFile("kept", []byte("kept")))
		c.Must(m.WriteFile("deleted", []byte("deleted")))
		_, piece := c.extentOf(m, "deleted")
		c.unmountAll()
		restore := c.backUpAllBut(c.holderOf(piece.Arena))
		c.remountAll()
		c.Must(m.Unlink("deleted"))
		c.Await("its bytes are discarded", time.Minute, func() bool { return c.LiveBytes() == 2*uint64(len("kept")) })
		c.unmountAll()
		restore()()
		time.Sleep(10 * time.Second)
		c.remountAll()
		c.expectText(m, "deleted", "deleted")
		c.unmountAll()
		c.repairUntilClean()
		c.AwaitHealth()
		c.remountAll()
		c.restartBlockServersInTurn()
		c.expectText(m, "deleted", "deleted")
	})
}

func TestAServerLeftOutOfARestoreSparesANewArenaThatHasTheNumberOfOneOfItsOwn(t *testing.T) {
	t.Parallel()
	Run(t, Usual(), func(c *Cluster) {
		m, leftOut := c.Mounts[0], c.Blocks[0]
		c.unmountAll()
		restore := c.backUpAllBut(leftOut)
		c.Must(c.setState(c.Blocks[2].Name, schema.Draining)) // so that the arena is on the other two
		c.remountAll()
		c.Must(m.WriteFile("scratch", make([]byte, 64<<10)))
		c.Must(m.WriteFile("lost", []byte("lost")))
		c.Must(m.Unlink("scratch"))
		c.Await("its bytes are discarded", time.Minute, func() bool { return c.LiveBytes() == 2*uint64(len("lost")) })
		c.unmountAll()
		restartLeftOut := restore()
		c.remountAll()
		c.Must(m.WriteFile("new", []byte("new")))
		restartLeftOut()
		c.AwaitHealth()
		c.restartBlockServersInTurn()
		c.expectText(c.Mounts[1], "new", "new")
	})
}

func TestAMountThatJoinedAfterABackupIsFencedThoughItsEpochIsGivenAgain(t *testing.T) {
	t.Parallel()
	Run(t, Usual(), func(c *Cluster) {
		old, fresh := c.Mounts[0], c.Mounts[1]
		c.unmountAll()
		restore := c.backUpAllBut(c.Blocks[0])
		old.remount()
		c.Await("the mount has joined", time.Minute, func() bool { return old.Client() != nil })
		e := old.Client().Epoch()
		resume := old.Pause()
		restore()
		fresh.remount()
		c.Await("the other has joined", time.Minute, func() bool { return fresh.Client() != nil })
		if fresh.Client().Epoch() != e {
			t.Fatalf("epoch %d was not given again", e)
		}
		resume()
		time.Sleep(5 * time.Second)
		if !old.Client().Held() {
			t.Error("it was not told that its epoch is over")
		}
		// A mount that has seen no later mark gets as far as this.
		if _, err := route.Call(c.ctx, c.router, paddock.Control, api.Renew, &api.RenewRequest{Epoch: e, Nonce: 1}); !errors.Is(err, paddock.ErrFenced) {
			t.Errorf("a renewal for another join gave %v", err)
		}
	})
}

func TestAMountThatRanThroughARestoreOfEveryServerRefusesEveryCall(t *testing.T) {
	t.Parallel()
	Run(t, Usual(), func(c *Cluster) {
		m, fresh := c.Mounts[0], c.Mounts[1]
		c.Must(m.WriteFile("old", []byte("old")))
		c.Must(fresh.Unmount())
		var restores []func()
		restart := Together(c.Servers(), (*Node).Kill)
		for i := range c.Metas {
			restores = append(restores, c.Metas[i].BackUp(), c.Blocks[i].BackUp())
		}
		restart()
		c.AwaitHealth()
		c.Must(m.WriteFile("lost", []byte("lost")))
		time.Sleep(5 * time.Second)

		restart = Together(c.Servers(), (*Node).Kill)
		all(restores...)()
		waiting := make(chan error, 2)
		go func() { waiting <- m.Mkdir("waiting") }()
		go func() { _, err := m.Stat("lost"); waiting <- err }()
		time.Sleep(5 * time.Second)
		restart()
		for _, err := range []error{<-waiting, <-waiting, m.Client().Rejoin(c.ctx)} {
			if !errors.Is(err, paddock.ErrFenced) {
				t.Errorf("a call gave %v", err)
			}
		}
		fresh.remount()
		c.Await("the other has joined", time.Minute, func() bool { return fresh.Client() != nil })
		c.expectText(fresh, "old", "old")
		if names, err := fresh.List("."); err != nil || !slices.Equal(names, []string{"old"}) {
			t.Errorf("the top has %v: %v", names, err)
		}
	})
}

// backUpEveryMeta takes a cold copy of the metadata servers. Restore starts them on it.
func (c *Cluster) backUpEveryMeta() (restore func()) {
	time.Sleep(3 * time.Second)
	var restores []func()
	restart := Together(c.Metas, (*Node).Kill)
	for _, m := range c.Metas {
		restores = append(restores, m.BackUp())
	}
	restart()
	c.AwaitHealth()
	return func() {
		restart := Together(c.Metas, (*Node).Kill)
		all(restores...)()
		restart()
	}
}

func TestRepairFindsWhatWasMovedSinceABackupThatStartedBeforeTheBlockServers(t *testing.T) {
	t.Parallel()
	shape := Usual()
	shape.Block, shape.LogLevel = 2, slog.LevelError
	Run(t, shape, func(c *Cluster) {
		m := c.Mounts[0]
		dirs := []string{".", "a", "b", "c", "d"} // in several partitions
		for _, dir := range dirs[1:] {
			c.Must(m.Mkdir(dir))
		}
		for i, dir := range dirs {
			c.Must(c.Mounts[i%2].WriteFile(dir+"/old", []byte("old")))
		}
		restore := c.backUpEveryMeta()
		c.unmountAll() // which leaves spare arenas, for the repack to write in or drop
		_, err := reclaim.Repack(c.ctx, c.router)
		c.Must(err)
		time.Sleep(5 * time.Second)

		restartBlocks := Together(c.Blocks, (*Node).Kill)
		restore()
		time.Sleep(15 * time.Second)
		stopSlowing := c.Watch(func(a Answer) {
			if a.Method == "block.Describe" {
				time.Sleep(2 * time.Second) // so that a sweep reaches the block servers before a probe does
			}
		})
		restartBlocks()
		time.Sleep(20 * time.Second)
		stopSlowing()
		c.remountAll()
		c.Must(m.WriteFile("new", []byte("new")))
		c.unmountAll()
		if c.AwaitHealth(); !c.blockStatus().Salvaged {
			t.Error("the status does not call for a repair")
		}
		c.repairUntilClean()
		c.restartBlockServersInTurn()
		Together(c.Metas, (*Node).Kill)()
		c.AwaitHealth()
		if c.controlCounter(schema.Salvaged) != 0 {
			t.Error("the rollback is noted again after its repair")
		}
		c.remountAll()
		for _, dir := range dirs {
			c.expectText(m, dir+"/old", "old")
		}
		c.expectText(m, "new", "new")
		c.RemoveEverything()
	})
}
