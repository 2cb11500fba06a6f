package client_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/client"
	"github.com/paddockfs/paddock/internal/lab/sim"
)

var root client.Caller

// A bench is a small simulated cluster. Tests drive the client of mount1, and look on from mount2.
type bench struct {
	*sim.Cluster
	client *client.Client
}

func run(t *testing.T, test func(bench)) {
	shape := sim.Usual()
	shape.Meta, shape.Replicas, shape.Partitions, shape.Patience = 1, 1, 1, time.Minute
	sim.Run(t, shape, func(c *sim.Cluster) { test(bench{c, c.Mounts[0].Client()}) })
}

func (b bench) create(name string, flags int) *client.Handle {
	b.Helper()
	h, err := b.client.Create(b.Context(), root, paddock.Root, name, 0o644, flags)
	b.Must(err)
	return h
}

func (b bench) expectPublished(name string, want []byte) {
	b.Helper()
	got, err := b.Mounts[1].ReadFile(name)
	b.Must(err)
	if !bytes.Equal(got, want) {
		b.Fatalf("another mount reads %d bytes, %.30q; want %d bytes, %.30q", len(got), got, len(want), want)
	}
}

func (b bench) expectRead(h *client.Handle, offset, length int, file []byte) {
	b.Helper()
	got := bytes.Repeat([]byte{'?'}, length)
	n, err := h.ReadAt(b.Context(), got, uint64(offset))
	b.Must(err)
	if want := file[min(offset, len(file)):min(offset+length, len(file))]; !bytes.Equal(got[:n], want) {
		b.Fatalf("reading %d bytes at %d gave %d, %.30q; want %d, %.30q", length, offset, n, got[:n], len(want), want)
	}
}

// count runs work, and returns how often servers answered mount1, by method.
func (b bench) count(work func()) map[string]int {
	answers := make(chan string, 1<<16)
	stop := b.Watch(func(a sim.Answer) {
		if a.Caller == "mount1" && a.Method != api.Renew.Name {
			answers <- a.Method
		}
	})
	work()
	stop()
	counts := map[string]int{}
	for range len(answers) {
		counts[<-answers]++
	}
	return counts
}

func noise(length int) []byte {
	data := make([]byte, length)
	rand.NewChaCha8([32]byte{byte(length), byte(length >> 8), byte(length >> 16)}).Read(data)
	return data
}

func TestASmallFileCostsOneMakeOneRoundOfBlockWritesAndOnePublish(t *testing.T) {
	run(t, func(b bench) {
		b.Must(b.Mounts[0].WriteFile("takes an arena", noise(1)))
		counts := b.count(func() {
			h := b.create("f", os.O_WRONLY)
			for i := range 10 {
				b.Must(h.WriteAt(b.Context(), noise(3000), uint64(i*3000)))
			}
			b.Must(errors.Join(h.Flush(b.Context()), h.Close(b.Context())))
		})
		if got, want := fmt.Sprint(counts), "map[Make:1 Publish:1 block.Write:2]"; got != want {
			t.Fatalf("the calls were %s, want %s", got, want)
		}
	})
}

func TestAFileBehavesLikeASliceOfBytes(t *testing.T) {
	run(t, func(b bench) {
		ctx, random := b.Context(), rand.New(rand.NewPCG(1, 2))
		h, appender := b.create("f", os.O_RDWR), b.create("f", os.O_WRONLY|os.O_APPEND)
		var model []byte
		resize := func(size int) { model = append(model, make([]byte, max(0, size-len(model)))...)[:size] }
		for range 600 {
			offset, length := random.IntN(3<<20), 1+random.IntN(1<<random.IntN(22))
			switch choice := random.IntN(40); {
			case choice < 16:
				b.Must(h.WriteAt(ctx, noise(length), uint64(offset)))
				resize(max(len(model), offset+length))
				copy(model[offset:], noise(length))
			case choice < 18:
				b.Must(appender.WriteAt(ctx, noise(length), 0))
				model = append(model, noise(length)...)
			case choice == 18:
				_, err := h.Truncate(ctx, uint64(offset))
				b.Must(err)
				resize(offset)
			case choice == 19:
				time.Sleep(time.Duration(random.IntN(3000)) * time.Millisecond)
			default:
				b.expectRead(h, offset, length, model)
			}
			if size := h.LastAttr().Size; size != uint64(len(model)) {
				t.Fatalf("the size is %d, want %d", size, len(model))
			}
		}
		b.Must(errors.Join(h.Close(ctx), appender.Close(ctx)))
		b.expectPublished("f", model)
	})
}

func TestNeitherTheTimerNorACloseShowsHalfACall(t *testing.T) {
	run(t, func(b bench) {
		ctx, h := b.Context(), b.create("f", os.O_WRONLY)
		call := &client.Call{Thread: 7, Serial: 1, Returned: func() bool { return false }}
		b.Must(h.WritePart(ctx, client.Part{Data: []byte("first "), Call: call}))
		b.client.Between(h.Inode(), 8)
		flushed := make(chan error, 1)
		go func() { flushed <- h.Flush(ctx) }()
		time.Sleep(20 * time.Second)
		b.expectPublished("f", nil)

		b.Must(h.WritePart(ctx, client.Part{Data: []byte("call"), Offset: 6, Call: call}))
		next := &client.Call{Thread: 7, Serial: 2, Returned: call.Returned}
		b.Must(h.WritePart(ctx, client.Part{Data: []byte(", and half of"), Offset: 10, Call: next}))
		b.Must(<-flushed)
		time.Sleep(20 * time.Second)
		b.expectPublished("f", []byte("first call"))
	})
}

func TestAWriteShowsWithinFiveSecondsOfItsReturn(t *testing.T) {
	run(t, func(b bench) {
		h := b.create("log", os.O_WRONLY)
		var log []byte
		for serial := range uint64(3) {
			call := &client.Call{Thread: 7, Serial: serial, Returned: func() bool { return true }}
			b.Must(h.WritePart(b.Context(), client.Part{Data: []byte("line\n"), Append: true, Call: call}))
			log = append(log, "line\n"...)
			time.Sleep(4 * time.Second)
			b.expectPublished("log", log)
		}
	})
}

func TestMoreScatteredWritesThanOnePublicationHolds(t *testing.T) {
	run(t, func(b bench) {
		h, want := b.create("f", os.O_RDWR), make([]byte, 2*(api.MaxWrites+100))
		for i := 1; i < len(want); i += 2 {
			want[i] = byte(i)
			b.Must(h.WriteAt(b.Context(), want[i:i+1], uint64(i)))
		}
		b.expectRead(h, 0, 2*len(want), want)
		b.Must(h.Close(b.Context()))
		b.expectPublished("f", want)
	})
}

func TestWritersShareLittleMemory(t *testing.T) {
	run(t, func(b bench) {
		small, err := client.Start(b.Context(), client.Config{Name: "small", Meta: sim.Names(b.Metas),
			Network: b.Net.Node("small", paddock.RoleMount), BufferBytes: client.MinBufferBytes})
		b.Must(err)
		defer small.Abandon()
		content, done := noise(5<<20+1), make(chan error)
		const writers = 6
		for i := range writers {
			go func() {
				h, err := small.Create(b.Context(), root, paddock.Root, fmt.Sprint(i), 0o644, os.O_WRONLY)
				if err == nil {
					err = errors.Join(h.WriteAt(b.Context(), content, 0), h.Close(b.Context()))
				}
				done <- err
			}()
		}
		for range writers {
			b.Must(<-done)
		}
		for i := range writers {
			b.expectPublished(fmt.Sprint(i), content)
		}
	})
}

func TestSequentialReadsAreFetchedAheadByThePiece(t *testing.T) {
	run(t, func(b bench) {
		const pieces, step = 8, 16 << 10
		content := noise(pieces << 20)
		b.Must(b.Mounts[1].WriteFile("f", content))
		h := b.create("f", os.O_RDONLY)
		counts := b.count(func() {
			for offset := 0; offset < len(content); offset += step {
				b.expectRead(h, offset, step, content)
			}
		})
		if reads := counts["block.Read"]; reads < pieces || reads > 2*pieces {
			t.Fatalf("%d pieces took %d reads", pieces, reads)
		}
	})
}

func TestOnlyALongFirstReadStartsReadingAhead(t *testing.T) {
	run(t, func(b bench) {
		content := noise(8 << 20)
		b.Must(b.Mounts[1].WriteFile("f", content))
		piecesFetched := func(length int) int {
			h := b.create("f", os.O_RDONLY)
			return b.count(func() {
				b.expectRead(h, 0, length, content)
				time.Sleep(time.Second)
			})["block.Read"]
		}
		if header, stream := piecesFetched(128<<10), piecesFetched(1<<20); header != 1 || stream < 4 {
			t.Fatalf("a header took %d reads, and the start of a stream %d", header, stream)
		}
	})
}

func TestAFenceDropsWritesThatWereNotPublished(t *testing.T) {
	run(t, func(b bench) {
		ctx, epoch := b.Context(), b.client.Epoch()
		h := b.create("f", os.O_RDWR)
		mend := b.Net.Isolate("mount1")
		b.Must(h.WriteAt(ctx, []byte("zombie"), 0))
		time.Sleep(3 * b.Shape.Lease)
		mend()
		b.Await("the client has joined again", time.Minute, func() bool { return b.client.Epoch() > epoch })

		fresh := b.create("f", os.O_RDWR)
		b.expectRead(fresh, 0, 10, nil)
		b.Must(fresh.WriteAt(ctx, []byte("new"), 0))
		_, truncateErr := h.Truncate(ctx, 0)
		for i, err := range []error{h.WriteAt(ctx, []byte("more"), 6), truncateErr, h.Sync(ctx), h.Close(ctx)} {
			if !errors.Is(err, paddock.ErrFenced) {
				t.Errorf("call %d on the fenced handle gave %v", i, err)
			}
		}
		b.Must(fresh.Close(ctx))
		b.expectPublished("f", []byte("new"))
	})
}

func TestAHandleKeepsFailingOnceItsWritesAreLost(t *testing.T) {
	run(t, func(b bench) {
		ctx, h := b.Context(), b.create("f", os.O_WRONLY)
		mend := b.Net.Partition([]string{"mount1"}, sim.Names(b.Blocks))
		b.Must(h.WriteAt(ctx, []byte("lost"), 0))
		if err := h.Sync(ctx); paddock.Errno(err) != syscall.EIO {
			t.Fatalf("a sync without block servers gave %v", err)
		}
		mend()
		b.Must(b.Mounts[0].WriteFile("g", []byte("the mount is well")))
		if h.Sync(ctx) == nil || h.Close(ctx) == nil {
			t.Fatal("the loss was forgotten")
		}
	})
}

func TestALongListingCanGoBack(t *testing.T) {
	run(t, func(b bench) {
		const files = 7000
		want, made := []string{".", ".."}, make(chan error)
		for i := range files {
			name := fmt.Sprintf("%05d", i)
			want = append(want, name)
			go func() {
				_, err := b.client.Make(b.Context(), root, api.MakeRequest{Dir: paddock.Root, Name: name, Mode: syscall.S_IFREG})
				made <- err
			}()
		}
		for range files {
			b.Must(<-made)
		}
		dir, err := b.client.OpenDir(b.Context(), root, paddock.Root)
		b.Must(err)
		for _, from := range []int{0, files, 1500, 5, files + 2} {
			got := slices.Clone(want[:from])
			for more := true; more; {
				entries, err := dir.Read(b.Context(), uint64(len(got)))
				b.Must(err)
				for _, entry := range entries {
					got = append(got, entry.Name)
				}
				more = len(entries) > 0
			}
			if !slices.Equal(got, want) {
				t.Fatalf("listing from %d gave %d entries, want %d", from, len(got), len(want))
			}
		}
	})
}

func TestAReadWhoseBytesWereDiscardedMeanwhileGetsTheNewOnes(t *testing.T) {
	run(t, func(b bench) {
		const size = 300_000
		b.Must(b.Mounts[1].WriteFile("f", noise(size)))
		h, got, done := b.create("f", os.O_RDONLY), make([]byte, size), make(chan error)
		mend := b.Net.Partition([]string{"mount1"}, sim.Names(b.Blocks))
		go func() {
			_, err := h.ReadAt(b.Context(), got, 0)
			done <- err
		}()
		time.Sleep(time.Second)
		b.Must(b.Mounts[1].WriteFile("f", noise(size+1)))
		time.Sleep(30 * time.Second)
		mend()
		b.Must(<-done)
		if !bytes.Equal(got, noise(size + 1)[:size]) {
			t.Fatal("the read did not give the new bytes")
		}
	})
}

func TestAFileThatIsUnlinkedElsewhereLastsUntilItIsClosed(t *testing.T) {
	run(t, func(b bench) {
		h := b.create("f", os.O_RDWR)
		b.Must(errors.Join(h.WriteAt(b.Context(), noise(5000), 0), h.Sync(b.Context()), b.Mounts[1].Unlink("f")))
		time.Sleep(2 * time.Minute)
		b.expectRead(h, 0, 5000, noise(5000))
		b.Must(h.Close(b.Context()))
		b.Await("the file is freed", 5*time.Minute, func() bool {
			_, err := b.client.GetAttr(b.Context(), h.Inode())
			return errors.Is(err, syscall.ESTALE)
		})
	})
}

// shred writes a file of that many extents, of one byte each.
func (b bench) shred(name string, extents int) (*client.Handle, []byte) {
	h, content := b.create(name, os.O_RDWR), noise(extents)
	for i := extents - 1; i >= 0; i-- {
		b.Must(h.WriteAt(b.Context(), content[i:i+1], uint64(i)))
	}
	b.Must(h.Sync(b.Context()))
	return h, content
}

// The caller's groups are asked for between finding the file and opening it, which holds the create up there.
func TestACreateStartsAgainIfTheFileThatItFoundCanNoLongerBeOpened(t *testing.T) {
	run(t, func(b bench) {
		ctx, other := b.Context(), b.Mounts[1].Client()
		dir, err := other.Make(ctx, root, api.MakeRequest{Dir: paddock.Root, Name: "dir", Mode: syscall.S_IFDIR | 0o777})
		b.Must(err)
		old, err := other.Create(ctx, root, dir.Inode, "f", 0o664, os.O_WRONLY)
		b.Must(err)
		slow := client.Caller{UID: 1, GID: 1, Groups: func() []uint32 {
			b.Must(other.Unlink(ctx, root, dir.Inode, "f"))
			time.Sleep(10 * time.Second)
			return nil
		}}
		h, err := b.client.Create(ctx, slow, dir.Inode, "f", 0o644, os.O_WRONLY)
		b.Must(err)
		if h.Inode() == old.Inode() {
			t.Fatal("the create was not held up")
		}
	})
}

func TestAWriteOverMoreExtentsThanOneTransactionDropsIsSeenWholeOrNotAtAll(t *testing.T) {
	run(t, func(b bench) {
		h, old := b.shred("f", 20_000)
		ctx, fresh, before := b.Context(), noise(len(old)+1), h.LastAttr().Version
		b.Must(h.WriteAt(ctx, fresh, 0))
		// The mount dies at the first change that another can see.
		go h.Sync(ctx)
		for attr := h.LastAttr(); attr.Version == before; {
			var err error
			attr, err = b.Mounts[1].Client().GetAttr(ctx, h.Inode())
			b.Must(err)
		}
		b.client.Abandon()
		if got, err := b.Mounts[1].ReadFile("f"); err != nil || !bytes.Equal(got, old) && !bytes.Equal(got, fresh) {
			t.Fatalf("the file is neither the old one nor the new: %v", err)
		}
		again, err := b.Mounts[1].Client().Open(ctx, root, h.Inode(), os.O_WRONLY)
		b.Must(err)
		b.Must(errors.Join(again.WriteAt(ctx, fresh, 0), again.Close(ctx)))
		b.expectPublished("f", fresh)
	})
}

func TestACopyThatAnotherCallHasEndedTakesNoMoreParts(t *testing.T) {
	run(t, func(b bench) {
		ctx, h := b.Context(), b.create("f", os.O_WRONLY)
		step := func(serial, offset uint64, data string) error {
			call := &client.Call{Thread: 7, Serial: serial, Stepwise: true, Returned: func() bool { return false }}
			return h.WritePart(ctx, client.Part{Data: []byte(data), Offset: offset, Call: call})
		}
		b.Must(errors.Join(step(1, 0, "a"), step(1, 1, "b")))
		b.client.Between(h.Inode(), 0)
		b.Must(h.Sync(ctx))
		b.expectErrno("the step after a sync", step(1, 2, "?"), syscall.EINTR)
		b.Must(errors.Join(step(2, 2, "c"), h.WriteAt(ctx, []byte("d"), 3)))
		b.expectErrno("the step after another's write", step(2, 3, "?"), syscall.EINTR)
		b.Must(h.Close(ctx))
		b.expectPublished("f", []byte("abcd"))
	})
}
