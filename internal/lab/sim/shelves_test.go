package sim

import (
	"bytes"
	"errors"
	"fmt"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/meta/grant"
)

const (
	// stillAfter is long enough for a directory to count as still, and fetchTime for a shelf to arrive.
	stillAfter, fetchTime = 4 * time.Second, 100 * time.Millisecond
	// atOnce is far less than any wait for a dead mount.
	atOnce = 200 * time.Millisecond
)

func book(i int) string { return fmt.Sprintf("lib/%04d", i) }

// stock makes a directory of files, and lets it lie.
func (c *Cluster) stock(m *Mount, files int) {
	c.Must(m.Mkdir("lib"))
	for i := range files {
		c.publish(m, book(i))
	}
	time.Sleep(stillAfter)
}

// browse looks up each name, and gives what that sets off time to arrive.
func browse(m *Mount, names ...string) {
	for _, name := range names {
		m.Stat(name)
		time.Sleep(fetchTime)
	}
}

// lookupsIn counts the look-ups that reach a server while fn runs.
func (c *Cluster) lookupsIn(fn func()) int64 {
	var count atomic.Int64
	defer c.Watch(func(a Answer) {
		if a.Method == api.Lookup.Name {
			count.Add(1)
		}
	})()
	fn()
	return count.Load()
}

func (c *Cluster) wantAtOnce(what string, change func() error) {
	c.Helper()
	began := time.Now()
	if c.Must(change()); time.Since(began) > atOnce {
		c.Errorf("%s took %v of virtual time", what, time.Since(began))
	}
}

func TestNamesThatWereNeverAskedForAreCachedAndNeverStale(t *testing.T) {
	scenario(t, Usual(), func(c *Cluster, a, b *Mount) {
		c.stock(a, 5)
		browse(b, book(0), "lib/x", "lib/y")
		if n := c.lookupsIn(func() { browse(b, book(1), book(2), "lib/new") }); n > 0 {
			c.Errorf("%d look-ups reached a server", n)
		}
		c.publish(a, "lib/new")
		if _, err := b.Stat("lib/new"); err != nil {
			c.Errorf("a new file: %v", err)
		}
		c.Must(a.Chmod(book(1), 0o600))
		if info, err := b.Stat(book(1)); err != nil || info.Mode != 0o600 {
			c.Errorf("after chmod: %o, %v", info.Mode, err)
		}
		c.Must(a.Unlink(book(2)))
		if _, err := b.Stat(book(2)); !errors.Is(err, syscall.ENOENT) {
			c.Errorf("after unlink: %v", err)
		}
		if n := c.lookupsIn(func() { browse(b, book(3)) }); n > 0 {
			c.Error("a neighbour was dropped too")
		}
	})
}

func TestPathThroughOldDirectoriesIsFetchedOnTheWayInAndNeverStale(t *testing.T) {
	const name = "lib/a/b/c/file"
	scenario(t, Usual(), func(c *Cluster, a, b *Mount) {
		c.Must(errors.Join(a.Mkdir("lib"), a.Mkdir("lib/a"), a.Mkdir("lib/a/b"), a.Mkdir("lib/a/b/c"), a.Mkdir("lib/a/other")))
		c.publish(a, name)
		time.Sleep(time.Minute)
		if n := c.lookupsIn(func() { browse(b, name) }); n != 1 {
			c.Errorf("%d look-ups reached a server, and not only the first", n)
		}
		c.Must(errors.Join(a.Rename("lib/a/b", "lib/a/moved", 0), a.Rmdir("lib/a/other")))
		for name, want := range map[string]error{name: syscall.ENOENT, "lib/a/other": syscall.ENOENT, "lib/a/moved/c/file": nil} {
			if _, err := b.Stat(name); !errors.Is(err, want) {
				c.Errorf("%s: %v", name, err)
			}
		}
	})
}

func TestNameThatWasLentFromAShelfHoldsUpOnlyItsOwnRename(t *testing.T) {
	scenario(t, Usual(), func(c *Cluster, a, b *Mount) {
		c.stock(a, 3)
		c.Must(a.Mkdir("lib/sub"))
		c.publish(a, "lib/sub/file")
		time.Sleep(stillAfter)
		browse(b, book(0))
		for range 15 {
			browse(b, "lib/sub/file")
		}
		c.wantAtOnce("deleting its neighbours", func() error { return errors.Join(a.Unlink(book(1)), a.Unlink(book(2))) })
		time.Sleep(fetchTime)
		c.Must(a.Rename("lib/sub", "lib/moved", 0))
		if _, err := b.Stat("lib/sub/file"); !errors.Is(err, syscall.ENOENT) {
			c.Errorf("under its old name: %v", err)
		}
	})
}

func TestEntryThatIsPutBackWithoutAStampIsSeen(t *testing.T) {
	scenario(t, Usual(), func(c *Cluster, a, b *Mount) {
		c.stock(a, 1)
		dir, file := c.inodeOf(a, "lib"), c.inodeOf(a, book(0))
		browse(b, "lib/x", "lib/y")
		c.Tamper(dir.Partition(), func(tx kv.Tx) {
			schema.Put(tx, schema.EntryKey(dir, "found"), &schema.Entry{Inode: file, Type: syscall.S_IFREG})
		})
		_, err := b.Stat("lib/found")
		c.Must(err)
	})
}

func TestShelfOutlivesItsLeaderAndIsRecalledByTheNext(t *testing.T) {
	scenario(t, Usual(), func(c *Cluster, a, b *Mount) {
		c.stock(a, 3)
		browse(b, book(0), "lib/x", "lib/y")
		defer c.Leader(c.inodeOf(a, "lib").Partition()).Kill()()
		c.Must(a.Rename(book(1), "lib/new", 0))
		_, gone := b.Stat(book(1))
		if _, err := b.Stat("lib/new"); err != nil || !errors.Is(gone, syscall.ENOENT) {
			c.Errorf("the old name: %v; the new: %v", gone, err)
		}
	})
}

func TestLargeDirectoryIsFetchedInStepWithItsLookups(t *testing.T) {
	const files = 3 * grant.MaxShelf
	scenario(t, Usual(), func(c *Cluster, a, b *Mount) {
		c.stock(a, files)
		n := c.lookupsIn(func() {
			for i := range files {
				_, err := b.Stat(book(i))
				c.Must(err)
			}
		})
		if n > files/10 {
			c.Errorf("%d of %d look-ups reached a server", n, files)
		}
		browse(b, "lib/x", "lib/y")
		c.publish(a, "lib/new")
		_, err := b.Stat("lib/new")
		c.Must(err)
	})
}

func TestLeadIsNotHandedBackWhileADeadReaderIsWaitedOut(t *testing.T) {
	shape := Usual()
	shape.Partitions = 1
	for after := time.Second; after < 9*time.Second; after += time.Second {
		t.Run(fmt.Sprint("it dies after ", after), func(t *testing.T) {
			scenario(t, shape, func(c *Cluster, a, b *Mount) {
				c.stock(a, 10)
				first := c.Leader(paddock.Control)
				resume := first.Pause()
				c.Await("another leads", 2*time.Second, func() bool { return c.Leader(paddock.Control) != first })
				resume()
				browse(b, book(0), book(0), book(1), book(1))
				time.Sleep(after)
				b.CutPower()
				c.within(grant.Window(shape.Lease)+2*grant.PollHold, "the unlink", func() { c.Must(a.Unlink(book(1))) })
				c.Await("the lead is handed back", 10*time.Second, func() bool { return c.Leader(paddock.Control) == first })
			})
		})
	}
}

func TestWritersDoNotWaitForADeadReadersShelf(t *testing.T) {
	create := func(m *Mount) func() error { return func() error { return m.WriteFile("lib/new", contentOf("new")) } }
	unlink := func(m *Mount) func() error { return func() error { return m.Unlink(book(4)) } }
	for name, before := range map[string]func(c *Cluster, a, b *Mount) (change func() error){
		"it missed no name": func(_ *Cluster, a, b *Mount) func() error {
			browse(b, book(0), book(1))
			return create(a)
		},
		"the directory was being written": func(c *Cluster, a, b *Mount) func() error {
			c.publish(a, "lib/first")
			browse(b, book(0), "lib/x", "lib/y")
			return unlink(a)
		},
		"the directory had been taken for still before": func(c *Cluster, a, b *Mount) func() error {
			browse(b, "lib/x", "lib/y")
			c.publish(a, "lib/first")
			time.Sleep(stillAfter)
			for i := range 20 {
				browse(b, fmt.Sprint("lib/missing", i))
			}
			return create(a)
		},
		"it only passed through, soon after the last write": func(_ *Cluster, a, b *Mount) func() error {
			browse(b, "lib/x")
			return unlink(a)
		},
		"deletes had begun": func(c *Cluster, a, b *Mount) func() error {
			browse(b, book(0))
			c.Must(errors.Join(a.Unlink(book(1)), a.Unlink(book(2))))
			time.Sleep(fetchTime)
			return unlink(a)
		},
		"it had long lost interest": func(_ *Cluster, a, b *Mount) func() error {
			browse(b, book(0), "lib/x", "lib/y")
			time.Sleep(time.Minute)
			return unlink(a)
		},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, Usual(), func(c *Cluster, a, b *Mount) {
				c.stock(a, 5)
				change := before(c, a, b)
				defer c.Net.Isolate(b.Name)()
				c.wantAtOnce("the change", change)
			})
		})
	}
}

func TestReplacedInputIsCachedAgainAtOnceUnlessThatKeepsHappening(t *testing.T) {
	scenario(t, Usual(), func(c *Cluster, a, b *Mount) {
		c.stock(a, 1)
		browse(b, book(0), book(0))
		time.Sleep(stillAfter)
		for _, want := range []int64{1, 3} {
			c.publish(a, "lib/draft")
			c.Must(a.Rename("lib/draft", book(0), 0))
			if n := c.lookupsIn(func() { browse(b, book(0), book(0), book(0)) }); n != want {
				c.Errorf("%d look-ups reached a server, not %d", n, want)
			}
		}
	})
}

func TestLookUpOfADirectoryWhoseInodeIsLostFails(t *testing.T) {
	scenario(t, Usual(), func(c *Cluster, a, b *Mount) {
		c.Must(errors.Join(a.Mkdir("lib"), a.Mkdir("lib/sub")))
		lib, sub := c.inodeOf(a, "lib"), c.inodeOf(a, "lib/sub")
		c.publish(a, "lib/file")
		time.Sleep(time.Minute)
		browse(b, "lib/file")
		var record []byte
		c.Tamper(sub.Partition(), func(tx kv.Tx) {
			record = bytes.Clone(tx.Get(schema.InodeKey(sub)))
			tx.Delete(schema.InodeKey(sub))
		})
		defer c.Tamper(sub.Partition(), func(tx kv.Tx) { tx.Put(schema.InodeKey(sub), record) })
		c.Must(a.Chmod("lib", 0o775))
		var fetches atomic.Int64
		defer c.Watch(func(a Answer) {
			if a.Method == grant.FetchShelf.Name && fetches.Add(1) == 1000 {
				panic("the look-up goes round for ever, and heeds no context")
			}
		})()
		if _, err := b.kernel.Load().lookUp(lib, "sub"); err == nil {
			c.Errorf("the lost directory was found")
		}
	})
}
