package store

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/paddockfs/paddock/internal/wait"
)

func TestAServerThatIsLostAgainWhileItsReplicasAreReplacedStopsNothing(t *testing.T) {
	t.Parallel()
	for uptime := 50 * time.Millisecond; uptime < time.Second; uptime += 50 * time.Millisecond {
		t.Run(fmt.Sprint(uptime), func(t *testing.T) {
			simulate(t, 3, 1, func(t *testing.T, c *cluster) {
				c.boot()
				c.put(key(0, "k"), "v")
				unlucky := c.except(c.leader(0))[0]
				for range 2 {
					c.crash(unlucky)
					c.put(key(0, "k"), "v")
					unlucky.fs = vfs.NewCrashableMem()
					c.start(unlucky)
					time.Sleep(uptime)
				}
				c.awaitHealth()
				c.expect(key(0, "k"), "v")
			})
		})
	}
}

func (c *cluster) drainAFollower() (leader, leaver *server) {
	leader = c.leader(0)
	others, voters := c.except(leader), c.status(leader).Partitions[0].Replicas
	leaver = others[slices.IndexFunc(others, func(s *server) bool { return slices.Contains(voters, s.name) })]
	c.must(c.changeServers(DrainServer, leaver))
	return leader, leaver
}

func (c *cluster) cutFromAllBut(from, spared *server) {
	for _, s := range c.except(from) {
		if s != spared {
			c.net.Cut(from.name, s.name)
		}
	}
}

// The others still count the leaver, until they hear that its removal was committed.
func TestAReplicaOutstaysItsRemovalUntilTheOthersKnowOfIt(t *testing.T) {
	t.Parallel()
	simulate(t, 4, 1, func(t *testing.T, c *cluster) {
		c.boot()
		c.put(key(0, "k"), "v")
		leader, leaver := c.drainAFollower()
		for slices.Contains(c.status(leader).Partitions[0].Replicas, leaver.name) {
			time.Sleep(100 * time.Microsecond)
		}
		c.cutFromAllBut(leader, leaver)
		time.Sleep(5 * time.Second)
		c.crash(leader)
		c.put(key(0, "k"), "later")
	})
}

// A removalWatch is a log that rings when a leader proposes to remove a replica.
type removalWatch wait.Bell

func (w removalWatch) Write(line []byte) (int, error) {
	if bytes.Contains(line, []byte("ConfChangeRemoveNode")) {
		wait.Bell(w).Ring()
	}
	return len(line), nil
}

// The leaver hears of its removal, and gets later entries, in an append that the others miss. So it neither stands nor votes.
func TestTheOthersLearnOfARemovalFromTheLeaver(t *testing.T) {
	t.Parallel()
	for _, syncTime := range []time.Duration{0, 3, 7, 23} {
		for _, delay := range []time.Duration{100, 500, 900, 1500, 3000} {
			syncTime, delay := syncTime*time.Millisecond, delay*time.Microsecond
			t.Run(fmt.Sprint(syncTime, ",", delay), func(t *testing.T) {
				simulate(t, 4, 1, func(t *testing.T, c *cluster) {
					removing := wait.NewBell()
					c.config.Log = slog.New(slog.NewTextHandler(removalWatch(removing), &slog.HandlerOptions{Level: slog.LevelDebug}))
					c.boot()
					c.leader(0).onSync.Store(new(func() error { time.Sleep(syncTime); return nil }))
					via := c.leader(0).store()
					stop := hammer(16, func(ctx context.Context, name string) {
						via.Update(ctx, 0, put(key(0, name), "v"))
						time.Sleep(time.Millisecond + rand.N(20*time.Millisecond))
					})
					leader, leaver := c.drainAFollower()
					<-removing
					time.Sleep(delay)
					c.cutFromAllBut(leader, leaver)
					time.Sleep(30 * time.Millisecond)
					c.crash(leader)
					stop()
					c.put(key(0, "k"), "later")
				})
			})
		}
	}
}

func TestARemovedServerDoesNotSpeakForTheOneThatHasItsName(t *testing.T) {
	t.Parallel()
	simulate(t, 4, 2, func(t *testing.T, c *cluster) {
		c.config.Replicas, c.config.Grace = 3, time.Hour
		c.boot()
		old := c.servers[3]
		c.crash(old)
		c.must(c.changeServers(DrainServer, old))
		c.eventually("it is removed", func() bool { return c.changeServers(RemoveServer, old) == nil })
		_, err := ChangeServers.Call(t.Context(), c.admin.To(c.leader(0).name), &ServerChange{AddServer, old.name, "elsewhere"})
		c.must(err)
		c.start(old)
		time.Sleep(5 * time.Second)
		if m := c.status(c.servers[0]).Members[3]; m.Up {
			t.Fatalf("nothing runs at its address, and it is %+v", m)
		}
	})
}
