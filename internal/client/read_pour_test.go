package client_test

import (
	"bytes"
	"errors"
	"os"
	"testing"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/client"
	"github.com/paddockfs/paddock/internal/lab/sim"
)

// Another mount changes the file after the first step, and the bytes that it replaces are freed.
func TestAPouredReadGivesOnePublication(t *testing.T) {
	const size, step = 4 << 20, 700_000
	for _, truncates := range []bool{false, true} {
		run(t, func(b bench) {
			ctx, h := b.Context(), b.create("f", os.O_RDWR)
			want, got := bytes.Repeat([]byte("o"), size), bytes.Repeat([]byte("?"), size)
			clear(want[:100])
			b.Must(h.WriteAt(ctx, want[100:], 100))
			changed := false
			store := func(offset uint64, data []byte) error {
				if copy(got[offset:], data); changed {
					return nil
				}
				changed = true
				defer time.Sleep(50 * time.Second)
				if truncates {
					_, err := b.Mounts[1].Client().SetAttr(ctx, root, api.SetAttrRequest{Inode: h.Inode(), Set: api.SetSize})
					return err
				}
				other := b.openThere("f")
				want[200] = 'n'
				copy(want[1<<20:], bytes.Repeat([]byte("n"), size))
				return errors.Join(other.WriteAt(ctx, want[200:201], 200), other.WriteAt(ctx, want[1<<20:], 1<<20), other.Close(ctx))
			}
			end, err := h.Pour(ctx, client.Pouring{To: 2 * size, Least: step, Buffer: make([]byte, step), Store: store})
			if truncates {
				if !errors.Is(err, paddock.ErrUnavailable) {
					t.Fatalf("a read whose bytes are gone ended at %d with %v", end, err)
				}
			} else if err != nil || end != size || !bytes.Equal(got, want) {
				t.Fatalf("the read ended at %d with %v, and has %d new bytes", end, err, bytes.Count(got, []byte("n")))
			}
		})
	}
}

func TestAReadStateShowsUnpublishedWrites(t *testing.T) {
	run(t, func(b bench) {
		const reader, writer = 1, 2
		ctx, h := b.Context(), b.create("f", os.O_RDWR)
		lasts := func(thread uint32) bool { return h.ReadState(thread).LastedUntil(h.ReadState(thread)) }
		before := h.ReadState(reader)
		b.Must(h.WriteAt(ctx, []byte("a"), 0))
		if before.LastedUntil(h.ReadState(reader)) || !lasts(reader) {
			t.Error("a whole write must end one state and begin another")
		}
		call := &client.Call{Thread: writer, Returned: func() bool { return true }}
		b.Must(h.WritePart(ctx, client.Part{Data: []byte("b"), Author: root, Call: call}))
		if lasts(reader) || !lasts(writer) {
			t.Error("a write may be unfinished for every thread but its own")
		}
	})
}

func TestAPouredReadOfMoreExtentsThanFitInAReplyOutrunsAnAppender(t *testing.T) {
	defer func(usual int) { api.ExtentsPerWideReply = usual }(api.ExtentsPerWideReply)
	api.ExtentsPerWideReply = 300
	run(t, func(b bench) {
		const from = 3
		ctx, writer, want := b.Context(), b.openThere("f"), bytes.Repeat([]byte("abcdefg"), 200_000)
		b.Must(writer.WriteAt(ctx, want, 0))
		grow := func() error {
			want = append(want, 0, byte(len(want))|1)
			return writer.WriteAt(ctx, want[len(want)-1:], uint64(len(want)-1))
		}
		for range 1100 {
			b.Must(grow())
		}
		b.Must(writer.Sync(ctx))
		h, least, got := b.create("f", os.O_RDONLY), uint64(len(want)), make([]byte, 2<<20)
		defer b.Watch(func(a sim.Answer) {
			if _, ok := a.Request.(*api.ExtentsRequest); ok && a.Caller == "mount1" {
				if err := errors.Join(grow(), writer.Sync(ctx)); err != nil {
					b.Error(err)
				}
			}
		})()
		store := func(offset uint64, data []byte) error { copy(got[offset:], data); return nil }
		end, err := h.Pour(ctx, client.Pouring{From: from, To: 2 << 20, Buffer: make([]byte, 1<<20), Store: store})
		if err != nil || end < least || !bytes.Equal(got[from:end], want[from:end]) {
			t.Fatalf("the read ended at %d of %d with %v, or has wrong bytes", end, least, err)
		}
	})
}

func TestAPouredReadThatATruncationHasOvertakenGivesTheEarlierPublication(t *testing.T) {
	const size = 3 << 20
	run(t, func(b bench) {
		b.Must(b.Mounts[1].WriteFile("f", noise(size)))
		ctx, h, got := b.Context(), b.create("f", os.O_RDWR), make([]byte, size)
		_, err := h.ReadAt(ctx, got[:1<<20], 0)
		b.Must(err)
		earlier := h.ExtentMapAt(0)
		_, err = h.Truncate(ctx, 100)
		b.Must(err)
		store := func(offset uint64, data []byte) error { copy(got[offset:], data); return nil }
		end, err := h.Pour(ctx, client.Pouring{To: 2 * size, Least: 1 << 20, Earlier: earlier, Buffer: make([]byte, 1<<20), Store: store})
		if err != nil || end != size || !bytes.Equal(got, noise(size)) {
			t.Fatalf("the read ended at %d with %v", end, err)
		}
	})
}
