package client_test

import (
	"errors"
	"math/rand/v2"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/block"
	"github.com/paddockfs/paddock/internal/lab/sim"
)

// warm repeats the work until what it uses has proved to be an input.
func warm(work func()) {
	for range 5 {
		time.Sleep(3 * time.Second)
		work()
	}
}

func (b bench) expectNoCalls(work func()) {
	b.Helper()
	counts := b.count(work)
	for _, method := range []string{api.Lookup.Name, api.GetAttr.Name, api.Open.Name, api.Extents.Name, api.List.Name, block.Read.Name} {
		if counts[method] > 0 {
			b.Fatalf("the calls were %v", counts)
		}
	}
}

// stream opens the file, and reads it all in short calls.
func (b bench) stream(name string, want []byte) {
	b.Helper()
	const step = 50_000
	attr, err := b.client.Lookup(b.Context(), root, paddock.Root, name)
	b.Must(err)
	h, err := b.client.Open(b.Context(), root, attr.Inode, os.O_RDONLY)
	b.Must(err)
	defer h.Release()
	for offset := 0; offset <= len(want); offset += step {
		b.expectRead(h, offset, step, want)
	}
}

func TestAnInputIsReadAgainWithNoCallAndNeverStale(t *testing.T) {
	run(t, func(b bench) {
		const punchHole = 3
		ctx, want, writer := b.Context(), noise(1_200_000), b.openThere("f")
		read := func() { b.stream("f", want) }
		for _, change := range []func() error{
			func() error { return writer.WriteAt(ctx, want, 0) },
			func() error { return writer.WriteAt(ctx, want[70_000:][:copy(want[70_000:], "new")], 70_000) },
			func() error { clear(want[100:90_000]); return writer.Allocate(ctx, root, punchHole, 100, 89_900) },
			func() error { want = want[:100_001]; _, err := writer.Truncate(ctx, 100_001); return err },
			func() error {
				slices.Reverse(want)
				return errors.Join(b.Mounts[1].WriteFile("next", want), b.Mounts[1].Rename("next", "f", 0))
			},
		} {
			b.Must(errors.Join(change(), writer.Sync(ctx)))
			read()
			warm(read)
			b.expectNoCalls(read)
		}
	})
}

func TestATileOfAnInputCostsOneCall(t *testing.T) {
	run(t, func(b bench) {
		const tile = 64 << 10
		want, offset := noise(20*tile), 8*tile
		writer := b.openThere("f")
		b.Must(errors.Join(writer.WriteAt(b.Context(), want, 0), writer.Close(b.Context())))
		var attr api.Attr
		warm(func() { attr, _ = b.client.Lookup(b.Context(), root, paddock.Root, "f") })
		read := func() {
			h, err := b.client.Open(b.Context(), root, attr.Inode, os.O_RDONLY)
			b.Must(err)
			defer h.Release()
			offset -= tile
			b.expectRead(h, offset, 1, want)
		}
		warm(read)
		if counts := b.count(read); counts[api.Extents.Name] != 0 || counts[block.Read.Name] != 1 {
			t.Fatalf("the calls were %v", counts)
		}
	})
}

func TestAStillDirectoryIsListedAgainWithNoCallAndNeverStale(t *testing.T) {
	run(t, func(b bench) {
		there, want := b.Mounts[1], []string(nil)
		list := func() {
			_, statErr := b.client.Lookup(b.Context(), root, paddock.Root, "d")
			got, err := b.Mounts[0].List("d")
			if b.Must(errors.Join(statErr, err)); !slices.Equal(got, want) {
				t.Fatalf("it lists %q, want %q", got, want)
			}
		}
		for _, change := range []func() error{
			func() error { return there.Mkdir("d") },
			func() error { want = []string{"a"}; return there.WriteFile("d/a", noise(1)) },
			func() error { want = []string{"b"}; return there.Rename("d/a", "d/b", 0) },
			func() error { // as rsync does
				before, err := there.Client().Lookup(b.Context(), root, paddock.Root, "d")
				b.Must(errors.Join(err, there.Unlink("d/b")))
				want = nil
				_, err = there.Client().SetAttr(b.Context(), root, api.SetAttrRequest{Inode: before.Inode, Set: api.SetMtime, Mtime: before.Mtime})
				return err
			},
		} {
			b.Must(change())
			list()
			warm(list)
			b.expectNoCalls(list)
		}
	})
}

func TestScatteredReadsFetchLittleMoreThanTheyUse(t *testing.T) {
	run(t, func(b bench) {
		const tile, tiles, step = 240_000, 24, 8000
		want := noise(4 * tile * tiles)
		b.Must(b.Mounts[1].WriteFile("f", want))
		var fetched atomic.Int64
		defer b.Watch(func(a sim.Answer) {
			if request, ok := a.Request.(*block.ReadRequest); ok && a.Caller == "mount1" {
				fetched.Add(int64(request.Length))
			}
		})()
		h := b.create("f", os.O_RDONLY)
		for _, i := range rand.New(rand.NewPCG(1, 2)).Perm(tiles) {
			for offset := 0; offset < tile; offset += step {
				b.expectRead(h, (4*i+2)*tile+offset, step, want)
			}
		}
		if got := fetched.Load(); got < tile*tiles || got > tile*tiles*3/2 {
			t.Fatalf("%d bytes were fetched for %d", got, tile*tiles)
		}
	})
}
