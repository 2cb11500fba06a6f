package sim

import (
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/client"
)

// A fenceCost has the simulated time until the fences are recorded, and the time and the calls between servers until the files are listed too.
type fenceCost struct {
	recordedAfter, listedAfter time.Duration
	reads, commits             int64
}

// costOfDeaths fences nodes that each have so many outputs open, eight directories down.
// With refuse it then expects the top directory's rename to fail, and counts nothing.
func costOfDeaths(t *testing.T, nodes, outputs int, refuse bool) (cost fenceCost) {
	shape := Usual()
	shape.Mounts, shape.Partitions = nodes+1, 8
	Run(t, shape, func(c *Cluster) {
		survivor, victims, shared := c.Mounts[0], c.Mounts[1:], paddock.Root
		mkdir := func(m *Mount, parent paddock.Inode, name string) paddock.Inode {
			dir, err := m.Client().Make(c.Context(), client.Caller{}, api.MakeRequest{Dir: parent, Name: name, Mode: syscall.S_IFDIR | 0o777})
			c.Must(err)
			return dir.Inode
		}
		for range 7 {
			shared = mkdir(survivor, shared, "level")
		}
		var all sync.WaitGroup
		for _, m := range victims {
			all.Go(func() {
				task := mkdir(m, shared, m.Name)
				for n := range outputs {
					_, err := m.Client().Create(c.Context(), client.Caller{}, task, fmt.Sprint(n), 0o644, os.O_WRONLY)
					c.Must(err)
				}
				m.Client().Abandon()
			})
		}
		all.Wait()
		time.Sleep(5 * time.Second) // for the totals of the directories, and the dead nodes' grants
		var reads, commits atomic.Int64
		defer c.Watch(func(a Answer) {
			if counter := map[string]*atomic.Int64{"store.Read": &reads, "store.Commit": &commits}[a.Method]; counter != nil {
				counter.Add(1)
			}
		})()
		began := time.Now()
		for _, m := range victims {
			all.Go(func() { c.Must(c.Fence(m.Client().Epoch())) })
		}
		all.Wait()
		cost.recordedAfter = time.Since(began)
		if refuse {
			if err := survivor.Rename("level", "final", 0); paddock.Errno(err) != syscall.EIO {
				t.Errorf("the rename of the directory above the outputs gave %v", err)
			}
			return
		}
		for _, m := range victims {
			_, err := control(c, api.Census, &api.CensusRequest{Of: m.Client().Epoch(), Hail: true})
			c.Must(err)
		}
		cost.listedAfter, cost.reads, cost.commits = time.Since(began), reads.Load(), commits.Load()
	})
	return cost
}

func TestAFenceCostsTheSameWhateverItsMountWasWriting(t *testing.T) {
	const nodes = 4
	few, many := costOfDeaths(t, nodes, 20, false), costOfDeaths(t, nodes, 200, false)
	t.Logf("20 outputs each: %+v; 200 each: %+v", few, many)
	if many.recordedAfter > few.recordedAfter+50*time.Millisecond {
		t.Errorf("the fences took %v of simulated time with 20 outputs each, and %v with 200", few.recordedAfter, many.recordedAfter)
	}
	// Each node takes a transaction in each of 8 partitions, and a few for its files.
	if many.reads > nodes*200*2 || many.commits > nodes*(8+8) {
		t.Errorf("%d files took %d reads and %d transactions", nodes*200, many.reads, many.commits)
	}
}

// A directory of 600 names is too large to be searched.
func TestADirectoryIsRefusedWhileItsFilesAreStillBeingListed(t *testing.T) {
	costOfDeaths(t, 2, 200, true)
	costOfDeaths(t, 1, 600, true)
}

// Time is simulated, so it counts round trips.
func TestTheRefusalOfADirectoryTakesNoRoundTripForEachFile(t *testing.T) {
	const files, delay = 1600, time.Millisecond
	shape := Usual()
	shape.Partitions = 8
	Run(t, shape, func(c *Cluster) {
		survivor, victim := c.Mounts[0], c.Mounts[1]
		c.Must(survivor.Mkdir("shot"))
		for _, task := range c.dirsInEachPartition(victim, "task") {
			c.Must(victim.Rename(task, "shot/"+task, 0))
			for n := range files / shape.Partitions {
				_, err := victim.Open(fmt.Sprint("shot/", task, "/", n), os.O_WRONLY|os.O_CREATE)
				c.Must(err)
			}
		}
		victim.Client().Abandon()
		c.Must(c.Fence(victim.Client().Epoch()))
		time.Sleep(10 * time.Second) // for the listing
		for _, from := range c.Metas {
			for _, to := range c.Metas {
				defer c.Net.Delay(from.Name, to.Name, delay)()
			}
		}
		began := time.Now()
		if err := survivor.Rename("shot", "final", 0); paddock.Errno(err) != syscall.EIO {
			t.Errorf("the first rename gave %v", err)
		}
		took := time.Since(began)
		if t.Logf("its refusal took %v", took); took > files*delay {
			t.Error("that is more than half a round trip for each file")
		}
		c.Must(survivor.Rename("shot", "final", 0))
	})
}
