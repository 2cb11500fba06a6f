package sim

import (
	"errors"
	"fmt"
	"math"
	"os"
	"path"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/client"
	"github.com/paddockfs/paddock/internal/fs/namespace"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
)

// mkdirIn makes a directory in a partition that is wanted.
func (c *Cluster) mkdirIn(parent string, isWanted func(paddock.Partition) bool) string {
	for {
		dir := path.Join(parent, fmt.Sprint("d", c.fork().Uint32()))
		if c.mkdirs(dir); isWanted(c.numberOf(dir).Partition()) {
			return dir
		}
		c.Must(c.Mounts[0].Rmdir(dir))
	}
}

// fillWithFiles creates 20 a second until it is refused, and returns how many it has made.
func (c *Cluster) fillWithFiles(dir paddock.Inode, most int) (made int) {
	c.Helper()
	for ; made < most; made++ {
		_, err := c.Mounts[0].Client().Make(c.ctx, root, api.MakeRequest{Dir: dir, Name: fmt.Sprint("f", made), Mode: syscall.S_IFREG | 0o644})
		if errors.Is(err, syscall.EDQUOT) {
			break
		}
		c.Must(err)
		time.Sleep(50 * time.Millisecond)
	}
	return made
}

func TestThousandsOfQuotasComeToRestAfterARestartAndDelayNoneThatFills(t *testing.T) {
	const quotas = 2000
	shape := Usual()
	shape.Latency = 10 * time.Millisecond // so that so few cost as much time as ten times as many
	Run(t, shape, func(c *Cluster) {
		c.mkdirs("job")
		c.Must(c.Mounts[0].setQuota("job", schema.Quota{Files: 20}))
		job, home := c.numberOf("job"), c.numberOf("job").Partition()
		for first := 0; first < quotas; first += 200 {
			c.Tamper(home, func(tx kv.Tx) {
				for i := first; i < first+200; i++ {
					call, id := &namespace.Call{Tx: tx, Now: 1}, paddock.MakeInode(home, uint64(1<<30+i))
					_, err := call.Make(&api.MakeRequest{Dir: paddock.Root, Name: fmt.Sprint(i), Mode: syscall.S_IFDIR | 0o755}, id)
					if err == nil {
						_, err = call.SetQuota(&api.SetQuotaRequest{Dir: id, Limits: schema.Quota{Files: 1000}})
					}
					if err != nil {
						tx.Fail(err)
					}
				}
			})
		}
		c.Await("every partition is told", time.Minute, func() bool {
			time.Sleep(time.Second)
			return c.rowsIn(schema.QuotaStates) == (quotas+1)*shape.Partitions
		})
		far := (home + 1) % paddock.Partition(shape.Partitions)
		c.Tamper(far, func(tx kv.Tx) {
			tx.Delete(schema.QuotaStateKey(far, paddock.MakeInode(home, 1<<30+quotas-1)))
			tx.Put(schema.QuotaStateKey(far, paddock.MakeInode(home, 1<<31)), kv.CounterValue(int64(schema.HasQuota|schema.Full)))
			tx.Put(schema.QuotaStateKey(far, paddock.MakeInode(home, 1<<31+1)), kv.CounterValue(int64(schema.HasQuota)))
		})
		Together(c.Metas, (*Node).Kill)()
		c.AwaitHealth()
		c.AwaitMounts()
		if made := c.fillWithFiles(job, 200); made < 20 || made > 20+30 {
			t.Errorf("a quota of 20 files took %d", made)
		}
		time.Sleep(time.Minute)
		var reads atomic.Int64
		c.Watch(func(a Answer) {
			if a.Method == "store.Read" {
				reads.Add(1)
			}
		})
		time.Sleep(10 * time.Second)
		if n, rows := reads.Load(), c.rowsIn(schema.QuotaStates); n > 100 || rows != (quotas+1)*shape.Partitions || len(c.StuckJobs()) > 0 {
			t.Errorf("idle servers made %d reads in 10 s, have %d states, and these are stuck: %+v", n, rows, c.StuckJobs())
		}
	})
}

func TestAQuotaHoldsAfterABusySetHasDied(t *testing.T) {
	shape := Usual()
	shape.Partitions = 40
	shape.putOnSets()
	Run(t, shape, func(c *Cluster) {
		c.AwaitHealth()
		isSound := func(p paddock.Partition) bool { return p%2 == 0 }
		show := c.mkdirIn(".", isSound)
		job := c.numberOf(c.mkdirIn(show, func(p paddock.Partition) bool { return isSound(p) && p > 33 }))
		c.Must(c.Mounts[0].setQuota(show, schema.Quota{Files: 21}))
		showDir := c.numberOf(show)
		doomed := c.mkdirIn(".", func(p paddock.Partition) bool { return !isSound(p) })
		c.settledUsage(".")

		// The set dies as it has prepared its next addition to the root's counters.
		var once sync.Once
		dead := make(chan func(), 1)
		stop := c.Watch(func(a Answer) {
			if a.Method == "store.Prepare" && a.Caller > "meta3" {
				once.Do(func() { dead <- Together(c.Metas[3:], (*Node).CutPower) })
			}
		})
		c.Must(c.Mounts[0].WriteFile(doomed+"/file", []byte("x")))
		restart := <-dead
		stop()
		if made := c.fillWithFiles(job, 400); made < 20 || made > 20+40 {
			t.Errorf("a quota with room for 20 files took %d", made)
		}
		if reply, err := c.Mounts[0].Client().Usage(c.ctx, root, api.UsageRequest{Dir: showDir}); err != nil || reply.Settled || reply.Total.Files < 20 {
			t.Errorf("du gave %+v, %v", reply, err)
		}
		restart()
		c.AwaitHealth()
		c.CheckTotals(".")
	})
}

func TestReservationsThatComeTogetherShareWhatAQuotaHasLeft(t *testing.T) {
	Run(t, Usual(), func(c *Cluster) {
		const tasks, size = 12, 300_000
		c.mkdirs("show", "show/seq")
		for i := range tasks {
			c.mkdirs(fmt.Sprint("show/seq/", i))
		}
		c.Must(c.Mounts[0].setQuota("show", schema.Quota{Bytes: 3*size + size/2}))
		c.awaitRenewals()
		var granted atomic.Int64
		var working sync.WaitGroup
		for i := range tasks {
			working.Go(func() {
				for n := range 2 {
					if err := c.tryAllocate(c.Mounts[i%2], fmt.Sprintf("show/seq/%d/%d", i, n), 0, 0, size); err == nil {
						granted.Add(1)
					} else {
						c.expectOverQuota("a reservation", err)
					}
				}
			})
		}
		if working.Wait(); granted.Load() != 3 {
			t.Errorf("%d reservations were granted, where three fit", granted.Load())
		}
		c.CheckTotals(".")

		c.Must(c.Mounts[0].RemoveAll("show/seq"))
		time.Sleep(time.Minute)
		for range 40 {
			c.Must(c.tryAllocate(c.Mounts[0], "show/seq/cache", 0, 0, 3*size))
			c.Must(c.Mounts[0].Unlink("show/seq/cache"))
		}
		c.CheckOffline()
	})
}

func TestManyReservationsNearALimitNeitherTakeTurnsNorPassIt(t *testing.T) {
	const size = 1000
	reserve := func(tasks int, room uint64) (took time.Duration, granted int64) {
		shape := Usual()
		shape.Partitions = 16
		Run(t, shape, func(c *Cluster) {
			c.mkdirs("show")
			for i := range 64 {
				c.mkdirs(fmt.Sprint("show/", i))
			}
			c.Must(c.Mounts[0].setQuota("show", schema.Quota{Bytes: room * size}))
			c.awaitRenewals()
			var count atomic.Int64
			var working sync.WaitGroup
			began := time.Now()
			for i := range tasks {
				working.Go(func() {
					if err := c.tryAllocate(c.Mounts[i%2], fmt.Sprint("show/", i%64, "/", i), 0, 0, size); err == nil {
						count.Add(1)
					} else {
						c.expectOverQuota("a reservation", err)
					}
				})
			}
			working.Wait()
			took, granted = time.Since(began), count.Load()
			c.CheckTotals(".")
		})
		return took, granted
	}
	far, _ := reserve(64, 3000)
	if near, _ := reserve(64, 600); near > 4*far {
		t.Errorf("the tasks took %v with room for 3,000 of their files, and %v with room for 600", far, near)
	}
	if _, granted := reserve(320, 280); granted != 280 {
		t.Errorf("%d reservations were granted, where 280 fit", granted)
	}
}

func TestALargeMoveNeverShowsInTheTotalOfItsQuota(t *testing.T) {
	const deep = "show/a/b/c/d/e"
	for name, move := range map[string]func(m *Mount, from, to string) error{
		"a file":      func(m *Mount, from, to string) error { return m.Rename(from+"/take/cache", to+"/take/cache", 0) },
		"a directory": func(m *Mount, from, to string) error { return m.Rename(from+"/take", to+"/take", 0) },
		"a link and an unlink": func(m *Mount, from, to string) error {
			return errors.Join(m.Link(from+"/take/cache", to+"/take/cache"), m.Unlink(from+"/take/cache"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			Run(t, Usual(), func(c *Cluster) {
				m := c.Mounts[0]
				c.mkdirs("show", "show/a", "show/a/b", "show/a/b/c", "show/a/b/c/d", deep, deep+"/take")
				if name != "a directory" {
					c.mkdirs("show/take")
				}
				c.Must(m.writeAt(deep+"/take/cache", 60_000, 0))
				c.Must(m.setQuota("show", schema.Quota{Bytes: 100_000}))
				key := schema.TotalKey(paddock.Root, c.numberOf("show"))
				c.settledUsage("show")
				for _, way := range [][2]string{{deep, "show"}, {"show", deep}} {
					c.Must(move(m, way[0], way[1]))
					for range 100 {
						var total schema.Usage
						if c.Tamper(paddock.Control, func(tx kv.Tx) { total = key.Get(tx) }); total.Bytes != 60_000 {
							t.Fatalf("after a move from %s to %s, the show's total is %+v", way[0], way[1], total)
						}
						time.Sleep(20 * time.Millisecond)
					}
					c.CheckTotals(".")
				}
				c.CheckOffline()
			})
		})
	}
}

func TestSmallMovesWithinAFullQuotaLetNoCallIn(t *testing.T) {
	Run(t, Usual(), func(c *Cluster) {
		const deep = "show/a/b/c/d/e"
		m, other := c.Mounts[0], c.Mounts[1]
		c.mkdirs("show", "show/a", "show/a/b", "show/a/b/c", "show/a/b/c/d", deep)
		c.Must(m.writeAt("show/cache", 2<<20, 0))
		c.Must(m.writeAt("show/note", 20, 0))
		c.Must(m.setQuota("show", schema.Quota{Bytes: 2<<20 + 10}))
		c.awaitRenewals()
		c.Must(m.Rename("show/note", deep+"/note", 0))
		for range 100 {
			c.expectOverQuota("a write", other.writeAt("show/cache", 1, 2<<20))
			time.Sleep(20 * time.Millisecond)
		}
	})
}

func TestAWriteToPagesThatNoMapStoresToMeetsTheQuota(t *testing.T) {
	scenario(t, Usual(), func(c *Cluster, a, b *Mount) {
		c.Must(a.WriteFile("cache", []byte("0123")))
		c.Must(a.setQuota(".", schema.Quota{Bytes: 1}))
		c.awaitRenewals()
		h, err := a.Client().Create(c.ctx, client.Caller{}, paddock.Root, "cache", 0o644, os.O_RDWR)
		c.Must(err)
		defer h.Release()
		c.Must(h.WriteAt(c.ctx, []byte("a"), 0))
		write := func(data string, isMapped bool) error {
			return h.WritePart(c.ctx, client.Part{Data: []byte(data), Offset: 4, Exposed: true, MayHaveStores: func() bool { return isMapped }})
		}
		c.expectOverQuota("a write", write("refused", false))
		c.Must(write("b", true))
		c.Must(h.Sync(c.ctx))
		c.expectBytes(b, "cache", []byte("a123b"))
	})
}

func TestFilesOfAnEarlierFormatAreCountedHoweverLargeTheirRecords(t *testing.T) {
	shape := Usual()
	shape.Meta, shape.Replicas, shape.Partitions = 1, 1, 1
	Run(t, shape, func(c *Cluster) {
		const files, links = 200, 200
		for i := range uint64(files) {
			c.Tamper(paddock.Control, func(tx kv.Tx) {
				record := &schema.Inode{Mode: syscall.S_IFREG | 0o644}
				for n := range links {
					record.Links = append(record.Links, schema.Link{Dir: paddock.Root, Name: fmt.Sprint(strings.Repeat("n", 240), n)})
				}
				schema.Put(tx, schema.InodeKey(paddock.MakeInode(paddock.Control, math.MaxInt32+i)), record)
				tx.Delete(schema.ChargedBelow.Key(paddock.Control))
			})
		}
		c.Metas[0].Kill()()
		c.AwaitHealth()
		c.expectTotal(".", schema.Usage{Files: files})
	})
}

// Only du hurries the totals. The leaders hear of an amount from another partition when it is prepared, and must wait until it is there.
func TestTotalsAndFreeingEndByThemselvesThoughCommitsAreSlow(t *testing.T) {
	shape := Usual()
	shape.SyncTime = 150 * time.Millisecond
	Run(t, shape, func(c *Cluster) {
		m, dir := c.Mounts[0], "."
		for range 8 {
			dir = path.Join(dir, "d")
			c.mkdirs(dir)
		}
		c.Must(m.WriteFile(dir+"/frame", []byte("frame")))
		c.Must(m.Rename(dir+"/frame", "frame", 0))
		c.Must(m.RemoveAll("."))
		c.Await("no work is left", time.Minute, func() bool { return c.rowsIn(schema.PendingUsage)+c.rowsIn(schema.UnlinkedInodes) == 0 })
	})
}

func TestAQuotaThatIsFarFromFullCostsNoQuickRounds(t *testing.T) {
	prepares := map[uint64]int64{}
	for _, limit := range []uint64{0, 1 << 40, 50_000} {
		Run(t, Usual(), func(c *Cluster) {
			c.mkdirs("show", "show/seq", "show/seq/shot")
			c.Must(c.Mounts[0].setQuota("show", schema.Quota{Files: limit}))
			var count atomic.Int64
			c.Watch(func(a Answer) {
				if a.Method == "store.Prepare" {
					count.Add(1)
				}
			})
			for i := range 400 {
				if i == 200 {
					count.Store(0) // the bursts are spent
				}
				c.Must(c.Mounts[0].writeAt(fmt.Sprint("show/seq/shot/", i), 1, 0))
				time.Sleep(100 * time.Millisecond)
			}
			prepares[limit] = count.Load()
		})
	}
	if none, far, near := prepares[0], prepares[1<<40], prepares[50_000]; far > 2*none || near < 4*none {
		t.Errorf("the totals took %d transactions with no quota, %d with a large one, and %d with a small one", none, far, near)
	}
}

func TestALargeMoveDoesNotWaitForTheDirectoryAboveBothItsEnds(t *testing.T) {
	shape := Usual()
	shape.putOnSets()
	Run(t, shape, func(c *Cluster) {
		c.AwaitHealth()
		m, isSound := c.Mounts[0], func(p paddock.Partition) bool { return p == paddock.Control }
		show := c.mkdirIn(".", isSound)
		shot := c.mkdirIn(show, func(p paddock.Partition) bool { return p == 1 })
		staging, final := c.mkdirIn(shot, isSound), c.mkdirIn(shot, isSound)
		c.Must(m.setQuota(show, schema.Quota{Files: 1000}))
		c.Must(m.writeAt(staging+"/frame", 1, 0))
		c.Must(m.Rename(staging+"/frame", final+"/frame", 0))
		request := api.RenameRequest{FromDir: c.numberOf(final), FromName: "frame", ToDir: c.numberOf(staging), ToName: "frame"}
		restart := Together(c.Metas[3:], (*Node).Kill)
		time.Sleep(5 * time.Second)
		c.Must(m.Client().Rename(c.ctx, root, request))
		restart()
		c.AwaitHealth()
		c.CheckTotals(".")
	})
}

func TestAReservationFindsTheRoomOfOneThatWasJustDeleted(t *testing.T) {
	shape := Usual()
	shape.Latency = 3 * time.Millisecond
	Run(t, shape, func(c *Cluster) {
		m, dir := c.Mounts[0], "."
		for range 12 {
			dir = path.Join(dir, "d")
			c.mkdirs(dir)
		}
		c.Must(m.setQuota("d", schema.Quota{Bytes: 100_000}))
		c.settledUsage("d")
		for range 10 {
			c.Must(c.tryAllocate(m, dir+"/cache", 0, 0, 60_000))
			c.Must(m.Unlink(dir + "/cache"))
		}
	})
}

func TestSmallReservationsTakeNoTurns(t *testing.T) {
	Run(t, Usual(), func(c *Cluster) {
		const tasks, size = 16, 1000
		c.mkdirs("show")
		for i := range tasks {
			c.mkdirs(fmt.Sprint("show/", i))
		}
		reserve := func(room uint64, name string) time.Duration {
			c.Must(c.Mounts[0].setQuota("show", schema.Quota{Bytes: room * size}))
			began := time.Now()
			var working sync.WaitGroup
			for i := range tasks {
				working.Go(func() {
					for n := range 8 {
						if err := c.tryAllocate(c.Mounts[i%2], fmt.Sprint("show/", i, "/", name, n), 0, 0, size); err != nil {
							c.Error(err)
						}
					}
				})
			}
			working.Wait()
			return time.Since(began)
		}
		reserve(1<<30, "first")
		if vast, small := reserve(1<<30, "vast"), reserve(10_000, "small"); small > 2*vast {
			c.Errorf("the tasks took %v in a vast quota, and %v in one with room for 10,000 of their files", vast, small)
		}
		c.CheckTotals(".")
	})
}
