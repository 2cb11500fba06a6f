package sim

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/client"
	"github.com/paddockfs/paddock/internal/fs/schema"
)

// fillThrough writes files until one is refused. No close may fail after its write has succeeded.
func (c *Cluster) fillThrough(m *Mount) {
	c.Helper()
	for _, size := range []int{1 << 20, 16 << 10} {
		for n, refused := 0, false; !refused; n++ {
			f, err := m.Open(fmt.Sprint("filler-", size, "-", n), os.O_WRONLY|os.O_CREATE)
			c.Must(err)
			err = f.Write(make([]byte, size), 0)
			closeErr := f.Close()
			if refused = errors.Is(err, syscall.ENOSPC); !refused {
				c.Must(errors.Join(err, closeErr))
			}
		}
	}
}

func TestAcceptedBytesKeepTheirRoomWhileOthersFillTheDisks(t *testing.T) {
	shape := Usual()
	shape.Block, shape.DeviceBytes = 2, 112<<20
	for _, sameMount := range []bool{false, true} {
		scenario(t, shape, func(c *Cluster, a, b *Mount) {
			content := bytes.Repeat([]byte("frame"), 200_000)
			f, err := a.Open("frame", os.O_WRONLY|os.O_CREATE)
			c.Must(err)
			c.Must(f.Write(content, 0))
			if sameMount {
				c.fillThrough(a)
			} else {
				c.fillThrough(b)
			}
			c.Must(f.Close())
			c.expectBytes(b, "frame", content)
		})
	}
}

func TestACallThatRunsOutOfRoomCostsNoEarlierOne(t *testing.T) {
	shape := Usual()
	shape.Block, shape.DeviceBytes = 2, 112<<20
	for _, throughPages := range []bool{false, true} {
		scenario(t, shape, func(c *Cluster, a, b *Mount) {
			record := bytes.Repeat([]byte("frame"), 100_000)
			h, err := a.Client().Create(c.ctx, client.Caller{}, paddock.Root, "log", 0o644, os.O_WRONLY)
			c.Must(err)
			defer h.Release()
			c.Must(h.WriteAt(c.ctx, record, 0))
			part := client.Part{Data: make([]byte, 2*shape.DeviceBytes), Offset: uint64(len(record)), Exposed: true}
			if !throughPages {
				part = client.Part{Data: make([]byte, 512<<10), Offset: part.Offset, Call: &client.Call{Returned: func() bool { return false }}}
			}
			for ; err == nil; part.Offset += uint64(len(part.Data)) {
				err = h.WritePart(c.ctx, part)
			}
			if !errors.Is(err, syscall.ENOSPC) {
				c.Errorf("got %v, want ENOSPC", err)
			}
			c.expectBytes(b, "log", record)
		})
	}
}

func TestFullDisksRefuseAWriterWithinItsPatienceThoughAnotherCannotSeal(t *testing.T) {
	shape := Usual()
	shape.Block, shape.DeviceBytes, shape.Patience = 2, 112<<20, shape.Lease*3/4
	scenario(t, shape, func(c *Cluster, a, b *Mount) {
		h, err := a.Client().Create(c.ctx, client.Caller{}, paddock.Root, "cache", 0o644, os.O_WRONLY)
		c.Must(err)
		var returned atomic.Bool
		body := make([]byte, schema.MaxPieceBytes)
		c.Must(h.WritePart(c.ctx, client.Part{Data: body, Call: &client.Call{Thread: 7, Returned: returned.Load}}))
		c.fillThrough(b)
		time.Sleep(time.Second) // now the leader knows too
		c.fillThrough(b)
		returned.Store(true)
		c.Must(h.Close(c.ctx))
		c.expectBytes(b, "cache", body)
	})
}

func TestAWriteToFullDisksFailsAndItsFileStaysUsable(t *testing.T) {
	scenario(t, Usual(), func(c *Cluster, a, b *Mount) {
		f, err := a.Open("log", os.O_WRONLY|os.O_CREATE|os.O_APPEND)
		c.Must(err)
		c.Must(f.Write([]byte("one "), 0))
		c.Must(f.Sync())
		var mends []func()
		for _, server := range c.Blocks {
			mends = append(mends, server.Fill()) // as by a neighbour, so the mount's credit is worthless
		}
		time.Sleep(5 * time.Second)
		if err := f.Write([]byte("two "), 0); !errors.Is(err, syscall.ENOSPC) {
			c.Errorf("got %v, want ENOSPC", err)
		}
		all(mends...)()
		time.Sleep(time.Second)
		c.Must(f.Write([]byte("three"), 0))
		c.Must(f.Close())
		c.expectBytes(b, "log", []byte("one three"))
	})
}

// writeAcrossOutage ends the outage while the write waits, if it does. Its close may fail only if the write has.
func (c *Cluster) writeAcrossOutage(m *Mount, end func()) {
	c.Helper()
	f, err := m.Open("frame", os.O_WRONLY|os.O_CREATE)
	c.Must(err)
	var ending sync.WaitGroup
	defer ending.Wait()
	ending.Go(func() { time.Sleep(2 * time.Second); end() })
	if err, closeErr := f.Write([]byte("frame"), 0), f.Close(); err == nil && closeErr != nil {
		c.Errorf("the write succeeded, and the close gave %v", closeErr)
	}
}

func TestANewLeaderThatHearsNoBlockServerDoesNotSayThatFullDisksHaveRoom(t *testing.T) {
	for _, after := range []time.Duration{0, time.Second, 2 * time.Second, 5 * time.Second} {
		scenario(t, Usual(), func(c *Cluster, a, _ *Mount) {
			for _, server := range c.Blocks {
				defer server.Fill()()
			}
			time.Sleep(5 * time.Second)
			resume := Together(c.Blocks, (*Node).Pause)
			c.Leader(paddock.Control).Kill()()
			time.Sleep(after)
			c.writeAcrossOutage(a, resume)
		})
	}
}

func TestAFileWhoseAcceptedBytesFoundNoRoomIsIncompleteUntilItIsWrittenAgain(t *testing.T) {
	scenario(t, Usual(), func(c *Cluster, a, b *Mount) {
		f := c.beginWriting(a, "frame")
		makeRoom := func() {}
		for _, server := range c.Blocks {
			makeRoom = all(makeRoom, server.Fill())
		}
		f.Write(make([]byte, 8<<20), 0) // more than the disks have allocated ahead
		f.Close()
		makeRoom()
		if err := a.Rename("frame", "final", 0); !errors.Is(err, syscall.ENOSPC) {
			c.Errorf("got %v, want ENOSPC", err)
		}
		c.Await("the file is written again", time.Minute, func() bool { return b.WriteFile("frame", contentOf("frame")) == nil })
		c.Must(a.Rename("frame", "final", 0))
	})
}

func TestAShortWriteThatFindsNoRoomSparesTheCallBeforeIt(t *testing.T) {
	scenario(t, Usual(), func(c *Cluster, a, b *Mount) {
		h, err := a.Client().Create(c.ctx, client.Caller{}, paddock.Root, "log", 0o644, os.O_WRONLY)
		c.Must(err)
		var returned atomic.Bool
		body := make([]byte, schema.MaxPieceBytes) // so it is stored at once
		c.Must(h.WritePart(c.ctx, client.Part{Data: body, Call: &client.Call{Thread: 7, Returned: returned.Load}}))
		time.Sleep(time.Second)
		for _, server := range c.Blocks {
			defer server.Fill()()
		}
		time.Sleep(5 * time.Second)
		returned.Store(true)
		if err := h.WriteAt(c.ctx, []byte("header"), uint64(len(body))); !errors.Is(err, syscall.ENOSPC) {
			c.Errorf("got %v, want ENOSPC", err)
		}
		c.Must(h.Close(c.ctx))
		c.expectBytes(b, "log", body)
	})
}

func TestAWriteFailsForJustAsLongAsAMetadataDiskIsFull(t *testing.T) {
	scenario(t, Usual(), func(c *Cluster, a, b *Mount) {
		f, err := a.Open("log", os.O_WRONLY|os.O_CREATE|os.O_APPEND)
		c.Must(err)
		makeRoom := c.Metas[0].Fill()
		time.Sleep(5 * time.Second)
		if err := f.Write([]byte("one"), 0); !errors.Is(err, syscall.ENOSPC) {
			c.Errorf("got %v, want ENOSPC", err)
		}
		makeRoom()
		c.Await("creates succeed", time.Minute, func() bool { return b.Mkdir("probe") == nil })
		c.Must(errors.Join(f.Write([]byte("two"), 0), f.Close()))
		c.expectBytes(b, "log", []byte("two"))
	})
}
