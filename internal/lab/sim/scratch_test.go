package sim

import (
	"errors"
	"fmt"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/client/snapshots"
)

func (c *Cluster) exclude(m *Mount, name string) error {
	return m.at(name, func(k *kernel, dir paddock.Inode) error { return snapshots.Exclude(k.ctx, k.client, root, dir) })
}

// expectUnheld takes the only snapshot, and deletes the files.
func (c *Cluster) expectUnheld(m *Mount, names ...string) {
	c.Helper()
	c.takeSnapshot("only")
	for _, name := range names {
		c.Must(m.Unlink(name))
	}
	time.Sleep(toBeFreed)
	if held := c.snapshots().Snapshots[0].HeldBytes; held != 0 {
		c.Errorf("the snapshot holds %d bytes of scratch", held)
	}
}

func TestAFileThatIsLinkedOnlyWithinScratchIsExcluded(t *testing.T) {
	scenario(t, Usual(), func(c *Cluster, a, _ *Mount) {
		c.mkdirs("scratch", "scratch/one", "scratch/two")
		c.publish(a, "scratch/one/cache", "plate")
		c.Must(errors.Join(a.Link("scratch/one/cache", "scratch/two/cache"), a.Link("plate", "scratch/one/plate")))
		c.Must(c.exclude(a, "scratch"))
		c.Must(a.Rename("scratch/one/plate", "scratch/two/plate", 0))
		c.expectUnheld(a, "scratch/one/cache", "scratch/two/cache")
		c.expectPast("only", "plate", contentOf("plate"))
		c.removeEverythingAndSnapshots()
	})
}

func TestADirectoryMovesIntoOneThatWasMovedIntoScratch(t *testing.T) {
	scenario(t, Usual(), func(c *Cluster, a, _ *Mount) {
		c.mkdirs("scratch", "job", "job/tasks", "show")
		c.Must(c.exclude(a, "scratch"))
		c.Must(errors.Join(a.Rename("job", "scratch/job", 0), a.Mkdir("scratch/task")))
		c.publish(a, "scratch/task/frame")
		if err := a.Rename("scratch/task", "show/task", 0); !errors.Is(err, syscall.EXDEV) {
			t.Errorf("its move out of scratch gave %v", err)
		}
		c.Must(a.Rename("scratch/task", "scratch/job/tasks/task", 0))
		if err := a.Rename("scratch/job", "show/job", 0); !errors.Is(err, syscall.EXDEV) {
			t.Errorf("the move of the directory above it out of scratch gave %v", err)
		}
		c.expectUnheld(a, "scratch/job/tasks/task/frame")
		c.removeEverythingAndSnapshots()
	})
}

func TestExcludeCoversWhatIsRenamedPastItsWalk(t *testing.T) {
	scenario(t, Usual(), func(c *Cluster, a, b *Mount) {
		c.mkdirs("scratch", "scratch/early", "scratch/wip", "scratch/wip/deep", "scratch/z", "scratch/z/tiles")
		c.publish(a, "scratch/wip/deep/cache", "scratch/z/tiles/tile", "scratch/z/file")
		for n := range 200 {
			c.Must(a.WriteFile(fmt.Sprint("scratch/log", n), []byte("x")))
		}
		underWay, calls := make(chan struct{}), 0
		var mu sync.Mutex
		defer c.Watch(func(answer Answer) {
			mu.Lock()
			defer mu.Unlock()
			if answer.Method == api.Exclude.Name {
				if calls++; calls == 4 {
					close(underWay)
				}
			}
		})()
		excluded := inBackground(func() error { return c.exclude(a, "scratch") })
		<-underWay
		c.Must(errors.Join(b.Rename("scratch/wip", "scratch/cache", 0), b.Rename("scratch/z/tiles", "scratch/early/tiles", 0), b.Rename("scratch/z/file", "scratch/a", 0)))
		c.Must(<-excluded)
		c.expectUnheld(a, "scratch/cache/deep/cache", "scratch/early/tiles/tile", "scratch/a")
		c.removeEverythingAndSnapshots()
	})
}
