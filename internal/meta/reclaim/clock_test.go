package reclaim_test

import (
	"os"
	"testing"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/client"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/lab/sim"
)

func TestAnUnlinkedFileKeepsItsGraceAfterTheClockHasGoneBack(t *testing.T) {
	run(t, func(c *sim.Cluster, a, b *sim.Mount) {
		c.Tamper(paddock.Control, func(tx kv.Tx) {
			schema.ClosedThrough.Set(tx, paddock.Control, time.Now().Add(time.Hour).UnixNano())
		})
		c.Must(a.WriteFile("first", contents(1, 100)))
		c.Must(a.Unlink("first"))
		awaitLive(c, promptly, 0)

		c.Must(a.WriteFile("second", contents(2, 100)))
		found, err := b.Client().Lookup(c.Context(), client.Caller{}, paddock.Root, "second")
		c.Must(err)
		c.Must(a.Unlink("second"))
		handle, err := b.Client().Open(c.Context(), client.Caller{}, found.Inode, os.O_RDONLY)
		c.Must(err)
		handle.Release()
		awaitLive(c, promptly, 0)
	})
}
