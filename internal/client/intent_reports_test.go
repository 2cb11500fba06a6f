package client_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/client"
	"github.com/paddockfs/paddock/internal/lab/sim"
)

// The hail and the report each wait for the link, and are tried again at their own times.
func TestARenameWaitsForTheReportOfALoss(t *testing.T) {
	shape := sim.Usual()
	shape.Meta, shape.Replicas, shape.Partitions, shape.Patience, shape.Lease = 1, 1, 1, 3*time.Second, time.Minute
	for cut := 2 * time.Second; cut < 6*time.Second; cut += 400 * time.Millisecond {
		t.Run(fmt.Sprint(cut), func(t *testing.T) {
			sim.Run(t, shape, func(c *sim.Cluster) {
				b := bench{c, c.Mounts[0].Client()}
				ctx, h := b.Context(), b.create("f", os.O_WRONLY)
				b.Must(errors.Join(b.Mounts[1].WriteFile("current", []byte("old")), h.WriteAt(ctx, []byte("head"), 0), h.Publish(ctx)))
				mend := b.Net.Isolate("mount1")
				b.Must(h.WriteAt(ctx, []byte("tail"), 4))
				b.expectErrno("giving up", h.Abandon(syscall.EIO), syscall.EIO)
				time.AfterFunc(cut, mend)
				if time.Sleep(cut - time.Second); b.replacesWithRetries() {
					t.Error("the file replaced another")
				}
			})
		})
	}
}

func TestARenameWaitsForTheFenceOfAMountThatHasLostItsKernel(t *testing.T) {
	run(t, func(b bench) {
		ctx, h := b.Context(), b.create("f", os.O_WRONLY)
		b.Must(errors.Join(b.Mounts[1].WriteFile("current", []byte("old")), h.WriteAt(ctx, []byte("half"), 0)))
		b.client.OnSevered(func() bool { return true })
		replaced := make(chan bool, 1)
		go func() { replaced <- b.replacesWithRetries() }()
		time.Sleep(b.Shape.Lease / 2) // in which it renews the lease several times
		if b.Must(b.client.Close(ctx)); <-replaced {
			t.Error("the file replaced another")
		}
	})
}

func TestARenameWaitsForTheVerdictOnAWriterThatHasEnded(t *testing.T) {
	run(t, func(b bench) {
		h, asked := b.create("f", os.O_WRONLY), false
		b.Must(errors.Join(b.Mounts[1].WriteFile("current", []byte("old")), h.WriteAt(b.Context(), []byte("half"), 0)))
		b.client.OnRoll(func() map[paddock.Inode]client.Verdict {
			if asked {
				return nil
			}
			asked = true
			return map[paddock.Inode]client.Verdict{h.Inode(): func(ctx context.Context) {
				time.Sleep(b.Shape.Lease / 2)
				b.client.Publish(ctx, h.Inode())
				h.LeaveIncomplete()
			}}
		})
		b.expectErrno("the rename", b.Mounts[1].Rename("f", "current", 0), syscall.EIO)
	})
}
