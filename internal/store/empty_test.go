package store

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/net/wire"
)

// unmount leaves a stopped server an empty directory. Mount stops the server, and starts it on its own disk.
func (c *cluster) unmount(s *server) (mount func()) {
	own := s.fs
	s.fs = vfs.NewCrashableMem()
	return func() {
		c.stop(s)
		s.fs = own
		c.start(s)
	}
}

// bootWithoutDisks cuts the power, and starts some servers on empty directories, beside a block server that has no disk either.
func (c *cluster) bootWithoutDisks(servers ...*server) (mounts []func()) {
	c.crash(c.servers...)
	c.stopWitness()
	c.startWitness()
	for _, s := range servers {
		mounts = append(mounts, c.unmount(s))
		c.start(s)
	}
	return mounts
}

func (c *cluster) vouch(servers ...*server) {
	c.t.Helper()
	for _, s := range servers {
		_, err := Vouch.Call(c.t.Context(), c.admin.To(s.name), &wire.Empty{})
		c.must(err)
	}
}

func TestAMajorityOfEmptyDirectoriesFoundsNoFilesystem(t *testing.T) {
	t.Parallel()
	for late := range 3 {
		simulate(t, 3, 2, func(t *testing.T, c *cluster) {
			c.boot()
			c.put(key(0, "k"), "v")
			mounts := c.bootWithoutDisks(c.except(c.servers[late])...)
			c.expectSilence()
			c.start(c.servers[late])
			c.expectSilence()
			for _, mount := range mounts {
				mount()
			}
			c.expect(key(0, "k"), "v")
			c.awaitHealth()
		})
	}
}

// A leader that has lost its majority goes on claiming its partition for a moment.
func TestAQuickStartOnEmptyDirectoriesDoesNotMakeTheRealDisksOld(t *testing.T) {
	t.Parallel()
	simulate(t, 3, 1, func(t *testing.T, c *cluster) {
		c.boot()
		c.put(key(0, "k"), "v")
		followers := c.except(c.leader(0))
		c.crash(followers...)
		mounts := []func(){c.unmount(followers[0]), c.unmount(followers[1])}
		c.start(followers...)
		time.Sleep(5 * time.Second)
		for _, mount := range mounts {
			mount()
		}
		c.expect(key(0, "k"), "v")
		c.awaitHealth()
	})
}

func TestAStartFoundsNothingThoughEveryDirectoryIsEmptyAndNoNoteIsLeft(t *testing.T) {
	t.Parallel()
	for _, founders := range []int{1, 3} {
		simulate(t, founders, 2, func(t *testing.T, c *cluster) {
			c.boot()
			c.put(key(0, "k"), "v")
			mounts := c.bootWithoutDisks(c.servers...)
			c.expectSilence()
			for _, mount := range mounts {
				mount()
				time.Sleep(10 * time.Second)
			}
			c.expect(key(0, "k"), "v")
			c.awaitHealth()
		})
	}
}

// With five servers, some partitions have leaders while the others wait for the two.
func TestAStartOnTheWrongDiskDoesNotMakeTheRightOneOld(t *testing.T) {
	t.Parallel()
	for _, founders := range []int{3, 5} {
		for _, empty := range []bool{true, false} {
			simulate(t, founders, 5, func(t *testing.T, c *cluster) {
				c.boot()
				wrong := []*vfs.MemFS{c.servers[0].copyDisk(), c.servers[1].copyDisk()}
				time.Sleep(3 * time.Second)
				for p := range paddock.Partition(5) {
					c.put(key(p, "k"), "v")
				}
				time.Sleep(3 * time.Second)
				c.crash(c.servers...)
				mounts := []func(){c.unmount(c.servers[0]), c.unmount(c.servers[1])}
				if !empty {
					c.servers[0].fs, c.servers[1].fs = wrong[0], wrong[1]
				}
				c.start(c.servers...)
				time.Sleep(20 * time.Second)
				for _, mount := range mounts {
					mount()
				}
				for p := range paddock.Partition(5) {
					c.expect(key(p, "k"), "v")
				}
				c.awaitHealth()
			})
		}
	}
}

func TestAFormatThatWasCutShortFoundsTheSameFilesystemOnTheRest(t *testing.T) {
	t.Parallel()
	simulate(t, 3, 3, func(t *testing.T, c *cluster) {
		c.formatted = true
		c.start(c.servers...)
		c.must(c.servers[1].store().Found(t.Context(), 7))
		c.expectSilence()
		c.must(c.format())
		c.put(key(0, "k"), "v")
		c.crash(c.servers[1])
		c.expect(key(0, "k"), "v")
	})
}

func TestAFormatIsRefusedIfAnythingKnowsOfAnEarlierOne(t *testing.T) {
	t.Parallel()
	for name, forget := range map[string]func(c *cluster) (mounts []func()){
		"every disk": func(*cluster) []func() { return nil },
		"one disk": func(c *cluster) []func() {
			defer c.start(c.servers[2])
			return c.bootWithoutDisks(c.servers[:2]...)
		},
		"one disk that is down": func(c *cluster) []func() { return c.bootWithoutDisks(c.servers[:2]...) },
		"the notes":             func(c *cluster) []func() { return c.bootWithoutDisks(c.servers...) },
		"a block server": func(c *cluster) (mounts []func()) {
			c.crash(c.servers...)
			for _, s := range c.servers {
				mounts = append(mounts, c.unmount(s))
			}
			c.start(c.servers...)
			return mounts
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 3, 1, func(t *testing.T, c *cluster) {
				c.keepsNotes = name == "the notes"
				c.boot()
				c.put(key(0, "k"), "v")
				mounts := forget(c)
				if c.format() == nil {
					t.Fatal("it was formatted again")
				}
				for _, mount := range mounts {
					mount()
				}
				c.expect(key(0, "k"), "v")
			})
		})
	}
}

// Without their notes, servers that all start on empty directories cannot know better than to be formatted again.
func TestASecondFoundingOverwritesNoDiskOfTheFirst(t *testing.T) {
	t.Parallel()
	simulate(t, 3, 2, func(t *testing.T, c *cluster) {
		c.boot()
		c.put(key(0, "k"), "first")
		c.keepsNotes = true
		mounts := c.bootWithoutDisks(c.servers...)
		c.must(c.format())
		for range 100 {
			c.put(key(0, "k"), "second")
		}
		for _, mount := range mounts {
			mount()
			time.Sleep(20 * time.Second)
		}
		c.expect(key(0, "k"), "first")
		c.awaitHealth()
	})
}

func TestADiskThatIsReallyNewJoinsOnceTheOthersHaveTheirsBack(t *testing.T) {
	t.Parallel()
	simulate(t, 3, 2, func(t *testing.T, c *cluster) {
		c.keepsNotes = true
		c.boot()
		c.put(key(0, "k"), "v")
		mounts := c.bootWithoutDisks(c.servers...)
		c.expectSilence()
		mounts[0]()
		mounts[1]()
		c.awaitHealth()
		c.crash(c.servers[0])
		c.expect(key(0, "k"), "v")
	})
}

func TestAServerWhoseDirectoryIsDeletedStops(t *testing.T) {
	t.Parallel()
	simulate(t, 3, 1, func(t *testing.T, c *cluster) {
		c.boot()
		c.put(key(0, "k"), "v")
		s := c.leader(0)
		stopped := s.life.Load().done
		c.must(s.fs.RemoveAll("data"))
		select {
		case <-stopped:
		case <-time.After(5 * time.Second):
			t.Fatal("it runs on")
		}
		s.life.Store(nil)
		c.expect(key(0, "k"), "v")
	})
}
