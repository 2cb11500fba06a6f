package client_test

import (
	"bytes"
	"errors"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/lab/sim"
)

// The file has two windows of extents. Another mount overwrites it all while the reader holds only the first.
func TestOneReadSeesOneState(t *testing.T) {
	run(t, func(b bench) {
		const size = 1040
		ctx, h := b.Context(), b.create("f", os.O_RDWR)
		b.Must(h.WriteAt(ctx, bytes.Repeat([]byte("o"), size), 0))
		for offset := uint64(0); offset < size; offset += 2 {
			b.Must(h.WriteAt(ctx, []byte("o"), offset))
		}
		b.Must(h.Sync(ctx))
		_, err := h.ReadAt(ctx, make([]byte, 1), 0)
		b.Must(err)
		other, err := b.Mounts[1].Client().Open(ctx, root, h.Inode(), os.O_WRONLY)
		b.Must(err)
		want := bytes.Repeat([]byte("n"), size)
		b.Must(other.WriteAt(ctx, want, 0))
		b.Must(other.Close(ctx))
		got := make([]byte, size)
		_, err = h.ReadAt(ctx, got, 0)
		b.Must(err)
		if old := bytes.Count(got, []byte("o")); old != 0 && old != size {
			t.Fatalf("one read gave %d old bytes and %d new", old, size-old)
		}
	})
}

// The file changes before each reply about its extents, and the reader hears of that before it has a wide one.
func TestAReadOfMoreExtentsThanFitInAReplyOutrunsAWriter(t *testing.T) {
	defer func(usual int) { api.ExtentsPerWideReply = usual }(api.ExtentsPerWideReply)
	api.ExtentsPerWideReply = 300
	run(t, func(b bench) {
		ctx, writer, want := b.Context(), b.openThere("f"), make([]byte, 2201)
		for offset := 0; offset < len(want); offset += 2 {
			want[offset] = byte(offset) | 1
			b.Must(writer.WriteAt(ctx, want[offset:offset+1], uint64(offset)))
		}
		b.Must(writer.Sync(ctx))
		h := b.create("f", os.O_RDONLY)
		b.Must(errors.Join(writer.WriteAt(ctx, want[:1], 0), writer.Sync(ctx))) // spoils the window that came with the open
		defer b.Watch(func(a sim.Answer) {
			if request, ok := a.Request.(*api.ExtentsRequest); ok && a.Caller == "mount1" {
				err := errors.Join(writer.WriteAt(ctx, want[:1], 0), writer.Sync(ctx))
				if err == nil && request.To != 0 {
					_, err = b.client.GetAttr(ctx, h.Inode())
				}
				if err != nil {
					b.Error(err)
				}
			}
		})()
		b.expectRead(h, 0, len(want)+10, want)
	})
}

// As above, but the reader's own mount has unpublished writes to the file whenever it asks.
func TestAReadOfManyExtentsOutrunsAWriterOnItsOwnMount(t *testing.T) {
	defer func(usual int) { api.ExtentsPerWideReply = usual }(api.ExtentsPerWideReply)
	api.ExtentsPerWideReply = 300
	run(t, func(b bench) {
		ctx, writer, want := b.Context(), b.openThere("f"), make([]byte, 2201)
		for offset := 0; offset < len(want); offset += 2 {
			want[offset] = byte(offset) | 1
			b.Must(writer.WriteAt(ctx, want[offset:offset+1], uint64(offset)))
		}
		b.Must(writer.Sync(ctx))
		h := b.create("f", os.O_RDWR)
		b.Must(errors.Join(writer.WriteAt(ctx, want[:1], 0), writer.Sync(ctx)))
		want[1] = 'h'
		b.Must(h.WriteAt(ctx, want[1:2], 1))
		defer b.Watch(func(a sim.Answer) {
			if request, ok := a.Request.(*api.ExtentsRequest); ok && a.Caller == "mount1" {
				time.Sleep(100 * time.Millisecond)
				err := errors.Join(writer.WriteAt(ctx, want[:1], 0), writer.Sync(ctx), h.WriteAt(ctx, want[2:3], 2))
				if err == nil && request.To != 0 {
					_, err = b.client.GetAttr(ctx, h.Inode())
				}
				if err != nil {
					b.Error(err)
				}
			}
		})()
		b.expectRead(h, 0, len(want)+10, want)
	})
}

// As above, but each of that mount's publications takes longer than a read will wait at one time.
func TestAReadOfManyExtentsOutrunsASlowWriterOnItsOwnMount(t *testing.T) {
	defer func(usual int) { api.ExtentsPerWideReply = usual }(api.ExtentsPerWideReply)
	api.ExtentsPerWideReply = 300
	run(t, func(b bench) {
		ctx, writer, want := b.Context(), b.openThere("f"), make([]byte, 2201)
		for offset := 0; offset < len(want); offset += 2 {
			want[offset] = byte(offset) | 1
			b.Must(writer.WriteAt(ctx, want[offset:offset+1], uint64(offset)))
		}
		b.Must(writer.Sync(ctx))
		h := b.create("f", os.O_RDWR)
		b.Must(errors.Join(writer.WriteAt(ctx, want[:1], 0), writer.Sync(ctx)))
		want[1] = 'h'
		b.Must(h.WriteAt(ctx, want[1:2], 1))
		defer b.Watch(func(a sim.Answer) {
			switch {
			case a.Caller != "mount1":
			case a.Method == api.Publish.Name:
				time.Sleep(2500 * time.Millisecond)
			case a.Method == api.Extents.Name:
				time.Sleep(100 * time.Millisecond)
				err := errors.Join(writer.WriteAt(ctx, want[:1], 0), writer.Sync(ctx), h.WriteAt(ctx, want[2:3], 2))
				if err == nil && a.Request.(*api.ExtentsRequest).To != 0 {
					_, err = b.client.GetAttr(ctx, h.Inode())
				}
				if err != nil {
					b.Error(err)
				}
			}
		})()
		b.expectRead(h, 0, len(want)+10, want)
	})
}

// Seven times, the bytes are overwritten and discarded while the reader's map of them is on its way.
func TestAReadThatIsOftenOvertakenOutlastsDroppedWrites(t *testing.T) {
	for _, dropped := range []string{"f", "other"} {
		t.Run(dropped, func(t *testing.T) {
			run(t, func(b bench) {
				ctx, writer, want := b.Context(), b.openThere("f"), noise(100_000)
				overwrite := func() error { return errors.Join(writer.WriteAt(ctx, want, 0), writer.Sync(ctx)) }
				b.Must(overwrite())
				h, loser := b.create("f", os.O_RDONLY), b.create(dropped, os.O_WRONLY)
				b.Must(overwrite()) // spoils the window that came with the open
				time.Sleep(time.Second)
				b.Must(loser.WriteAt(ctx, []byte("lost"), 0))
				var maps atomic.Int32
				defer b.Watch(func(a sim.Answer) {
					if a.Method != api.Extents.Name || a.Caller != "mount1" || maps.Add(1) > 7 {
						return
					}
					if maps.Load() == 1 {
						b.Must(b.Fence(b.client.Epoch()))
					}
					if err := overwrite(); err != nil {
						b.Error(err)
					}
					time.Sleep(3 * time.Second)
				})()
				b.expectRead(h, 0, len(want), want)
				if maps.Load() <= 7 {
					t.Errorf("the read took only %d maps", maps.Load())
				}
			})
		})
	}
}
