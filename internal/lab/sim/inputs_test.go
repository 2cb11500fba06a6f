package sim

import (
	"errors"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/meta/arena"
)

func TestAKeptMapIsReplacedOnceItsPiecesHaveMoved(t *testing.T) {
	t.Parallel()
	Run(t, Usual(), func(c *Cluster) {
		writer, reader := c.Mounts[0], c.Mounts[1]
		c.Must(writer.WriteFile("input", []byte("texture")))
		inode, piece := c.extentOf(writer, "input")
		c.Must(writer.Unmount())
		opensFromCache := func() bool {
			file, err := reader.Open("input", os.O_RDONLY)
			c.Must(err)
			c.Must(file.Close())
			_, granted := reader.Client().CachedRecord(inode)
			return granted
		}
		c.Await("the file is an input", time.Minute, opensFromCache)
		c.Await("its arena is free", time.Minute, func() (free bool) {
			c.Tamper(paddock.Control, func(tx kv.Tx) { // a small arena that is retired is worth compacting
				record := schema.Get[schema.Arena](tx, schema.ArenaKey(piece.Arena))
				if free = record.Owner == 0; free {
					arena.Retire(tx, piece.Arena, record)
					schema.PutArena(tx, piece.Arena, record)
				}
			})
			return free
		})
		c.Await("the arena is gone", 5*time.Minute, func() (gone bool) {
			time.Sleep(time.Second)
			c.Tamper(paddock.Control, func(tx kv.Tx) { gone = tx.Get(schema.ArenaKey(piece.Arena)) == nil })
			return opensFromCache() && gone
		})
		c.expectText(reader, "input", "texture")
	})
}

func TestARepairShowsOnAMountThatKeepsInputs(t *testing.T) {
	t.Parallel()
	Run(t, Usual(), func(c *Cluster) {
		writer, reader := c.Mounts[0], c.Mounts[1]
		c.Must(writer.WriteFile("input", []byte("texture")))
		file, err := writer.Open("input", os.O_WRONLY)
		c.Must(err)
		c.Must(errors.Join(file.Write([]byte(" map"), 7), file.Close()))
		inode, _ := c.extentOf(writer, "input")
		c.Tamper(paddock.Control, func(tx kv.Tx) {
			tx.Delete(schema.ExtentKey(inode, 7))
			schema.Put(tx, schema.EntryKey(paddock.Root, "dangling"), &schema.Entry{Inode: inode + 1000})
		})
		list := func() (names []string) {
			for range 5 { // so that all is cached
				time.Sleep(3 * time.Second)
				_, statErr := reader.Client().GetAttr(c.ctx, paddock.Root)
				_, readErr := reader.ReadFile("input")
				names, err = reader.List(".")
				c.Must(errors.Join(statErr, readErr, err))
			}
			return names
		}
		list()
		c.Must(writer.Unmount())
		resume := reader.Pause()
		time.Sleep(time.Minute)
		c.repairUntilClean()
		resume()
		if c.expectText(reader, "input", "texture map"); slices.Contains(list(), "dangling") {
			t.Error("a name that was removed is still listed")
		}
	})
}
