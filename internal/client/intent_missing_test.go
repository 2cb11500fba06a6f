package client_test

import (
	"errors"
	"math/rand/v2"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/client"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/lab/sim"
)

// A laterChange is made to the file "f" through the second mount.
type laterChange func(b bench)

func overwrite(offset uint64, text string) laterChange {
	return func(b bench) {
		h := b.openThere("f")
		b.Must(errors.Join(h.WriteAt(b.Context(), []byte(text), offset), h.Close(b.Context())))
	}
}

func truncate(size uint64) laterChange {
	return func(b bench) {
		h := b.openThere("f")
		_, err := b.Mounts[1].Client().SetAttr(b.Context(), root, api.SetAttrRequest{Inode: h.Inode(), Set: api.SetSize, Size: size})
		b.Must(errors.Join(err, h.Close(b.Context())))
	}
}

func allocate(b bench) {
	h := b.openThere("f")
	b.Must(errors.Join(h.Allocate(b.Context(), root, 0, 0, 8), h.Close(b.Context())))
}

func appendLine(b bench) {
	h := b.openThere("f")
	b.Must(errors.Join(h.WritePart(b.Context(), client.Part{Data: []byte("a line"), Append: true}), h.Close(b.Context())))
}

// replacesWithRetries reports whether "f" takes the place of "current" for a program that tries three times.
func (b bench) replacesWithRetries() bool {
	for range 3 {
		err := b.Mounts[1].Rename("f", "current", 0)
		if err == nil {
			return true
		}
		b.expectErrno("the rename", err, syscall.EIO)
	}
	return false
}

// The file has "head", and the writer loses "tail" after that. Nobody knows where a dead writer's bytes were to go.
func TestOnlyBytesThatReplaceTheLostOnesMakeAFileComplete(t *testing.T) {
	for name, test := range map[string]struct {
		before, after         []laterChange
		curesLoss, curesDeath bool
	}{
		"an earlier truncation":           {before: []laterChange{truncate(8)}},
		"an earlier write":                {before: []laterChange{overwrite(0, "HEAD")}},
		"an earlier write in its place":   {before: []laterChange{overwrite(4, "zero")}},
		"a truncation":                    {after: []laterChange{truncate(8)}},
		"an allocation":                   {after: []laterChange{allocate}},
		"an append":                       {after: []laterChange{appendLine}},
		"a write elsewhere":               {after: []laterChange{overwrite(0, "HEAD")}},
		"a write of some of them":         {after: []laterChange{overwrite(5, "ail")}},
		"writes of all of them":           {after: []laterChange{overwrite(5, "ai"), overwrite(7, "l"), overwrite(4, "t")}, curesLoss: true},
		"a truncation that cuts them off": {after: []laterChange{truncate(4)}, curesLoss: true},
		"a rerun in place":                {after: []laterChange{truncate(8), overwrite(0, "headtail")}, curesLoss: true, curesDeath: true},
		"emptying":                        {after: []laterChange{truncate(0), appendLine}, curesLoss: true, curesDeath: true},
	} {
		for _, end := range []string{"heard", "unheard", "dead"} {
			t.Run(name+"/"+end, func(t *testing.T) {
				run(t, func(b bench) {
					ctx, h := b.Context(), b.create("f", os.O_WRONLY)
					b.Must(errors.Join(b.Mounts[1].WriteFile("current", []byte("old")), h.WriteAt(ctx, []byte("head"), 0), h.Publish(ctx)))
					for _, change := range test.before {
						change(b)
					}
					b.Must(h.WriteAt(ctx, []byte("tail"), 4))
					want := test.curesLoss
					if end == "dead" {
						b.client.Abandon()
						b.Must(b.Fence(b.client.Epoch()))
						want = test.curesDeath
					} else {
						b.expectErrno("giving up", h.Abandon(syscall.EIO), syscall.EIO)
						closer := map[string]client.Closer{"heard": client.Listens, "unheard": client.GoesOn}[end]
						b.expectErrno("the close", h.FlushFor(ctx, func() client.Closer { return closer }), syscall.EIO)
						h.Release()
					}
					for _, change := range test.after {
						change(b)
					}
					if got := b.replacesWithRetries(); got != want {
						t.Errorf("the file replaced another: %v, want %v", got, want)
					}
				})
			})
		}
	}
}

func TestAWriteThatAnOutageRefusesFailsItsFile(t *testing.T) {
	shape := sim.Usual()
	shape.Meta, shape.Replicas, shape.Partitions, shape.Patience = 1, 1, 1, 3*time.Second // which the lease outlasts
	sim.Run(t, shape, func(c *sim.Cluster) {
		b := bench{c, c.Mounts[0].Client()}
		ctx, h := b.Context(), b.create("f", os.O_WRONLY)
		b.Must(errors.Join(b.Mounts[1].WriteFile("current", []byte("old")), h.WriteAt(ctx, []byte("head"), 0), h.Sync(ctx)))
		resume := b.Metas[0].Pause()
		b.expectErrno("the write in the outage", h.WriteAt(ctx, []byte("body"), 4), syscall.EIO)
		resume()
		time.Sleep(5 * time.Second)
		b.expectErrno("the next write", h.WriteAt(ctx, []byte("tail"), 8), syscall.EIO)
		b.expectErrno("the close", h.Close(ctx), syscall.EIO)
		if b.replacesWithRetries() {
			t.Fatal("the file replaced another")
		}
		if overwrite(4, "bodytail")(b); !b.replacesWithRetries() {
			t.Error("the file replaced no other once it had been written again")
		}
	})
}

func TestAMountLearnsWhetherAFileCouldReplaceAnother(t *testing.T) {
	run(t, func(b bench) {
		ctx, h, other := b.Context(), b.create("f", os.O_WRONLY), b.Mounts[1].Client()
		expect := func(when string, mayLackBytes bool, want syscall.Errno) {
			attr, err := other.GetAttr(ctx, h.Inode())
			if b.Must(err); attr.MayLackBytes != mayLackBytes {
				t.Errorf("%s, MayLackBytes is %v", when, attr.MayLackBytes)
			}
			b.expectErrno(when+", the check", other.CheckReplacement(ctx, root, schema.Link{Dir: paddock.Root, Name: "f"}, h.Inode()), want)
		}
		expect("while its writer lives", true, 0)
		b.client.Abandon()
		expect("before the fence", true, syscall.EIO)
		expect("after it", true, syscall.EIO)
		b.expectErrno("its first free name", b.Mounts[1].Link("f", "g"), syscall.EIO)
		b.Must(b.Mounts[1].WriteFile("f", []byte("again")))
		expect("once it is whole", false, 0)
	})
}

// The file has "headtail" when the dead writer opens it.
func TestARerunInPlaceReplacesWhatADeadWriterKeptWithinTheFile(t *testing.T) {
	write := func(offset uint64) func(bench, *client.Handle) {
		return func(b bench, h *client.Handle) { b.Must(h.WriteAt(b.Context(), []byte("lost"), offset)) }
	}
	publish := func(b bench, h *client.Handle) { b.Must(h.Publish(b.Context())) }
	appends := func(b bench, h *client.Handle) {
		b.Must(h.WritePart(b.Context(), client.Part{Data: []byte("lost"), Append: true}))
	}
	maps := func(b bench, h *client.Handle) { b.Must(h.IntendStores(b.Context(), func() bool { return true })) }
	for name, test := range map[string]struct {
		steps []func(bench, *client.Handle)
		rerun string
		want  bool
	}{
		"all of it":                    {[]func(bench, *client.Handle){write(0), publish, write(4)}, "HEADTAIL", true},
		"some of it":                   {[]func(bench, *client.Handle){write(0)}, "HEADTAI", false},
		"a first write beyond the end": {[]func(bench, *client.Handle){write(5)}, "HEADTAIL", false},
		"a later one":                  {[]func(bench, *client.Handle){write(0), publish, write(5)}, "HEADTAIL", false},
		"an append":                    {[]func(bench, *client.Handle){write(0), appends}, "HEADTAIL", false},
		"a map":                        {[]func(bench, *client.Handle){write(0), maps}, "HEADTAIL", false},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, func(b bench) {
				b.Must(errors.Join(b.Mounts[1].WriteFile("current", []byte("old")), b.Mounts[1].WriteFile("f", []byte("headtail"))))
				h := b.create("f", os.O_RDWR)
				for _, step := range test.steps {
					step(b, h)
				}
				b.client.Abandon()
				b.Must(b.Fence(b.client.Epoch()))
				if overwrite(0, test.rerun)(b); b.replacesWithRetries() != test.want {
					t.Errorf("whether the file replaced another is not %v", test.want)
				}
			})
		})
	}
}

func TestAWriterThatReopensItsFileAtOnceStillKeepsWithinIt(t *testing.T) {
	for _, pause := range []time.Duration{0, 10 * time.Millisecond, time.Second} {
		t.Run(pause.String(), func(t *testing.T) {
			run(t, func(b bench) {
				b.Must(b.Mounts[1].WriteFile("current", []byte("old")))
				ctx, first := b.Context(), b.create("f", os.O_WRONLY)
				b.Must(first.WriteAt(ctx, []byte("headtail"), 0))
				second := b.create("f", os.O_WRONLY)
				b.Must(first.FlushFor(ctx, func() client.Closer { return client.Listens }))
				first.Release()
				time.Sleep(pause)
				b.Must(second.WriteAt(ctx, []byte("lost"), 0))
				b.client.Abandon()
				if b.Must(b.Fence(b.client.Epoch())); b.replacesWithRetries() {
					t.Fatal("the dead writer's file replaced another")
				}
				if overwrite(0, "HEADTAIL")(b); !b.replacesWithRetries() {
					t.Error("the file replaced no other once it had been overwritten")
				}
			})
		})
	}
}

func TestAMoveThatOnlyTheKernelRefusedBarsTheCopyOfAnIncompleteFile(t *testing.T) {
	run(t, func(b bench) {
		ctx, h, other, mover := b.Context(), b.create("f", os.O_WRONLY), b.Mounts[1].Client(), client.Caller{Thread: 7}
		b.Must(errors.Join(b.Mounts[1].WriteFile("current", []byte("old")), b.Mounts[1].WriteFile("unrelated", []byte("old"))))
		refuse := func() { other.ExpectMove(mover, schema.Link{Dir: paddock.Root, Name: "f"}, h.Inode(), "current", nil) }
		open := func() error {
			source, err := other.Open(ctx, mover, h.Inode(), os.O_RDONLY)
			if err == nil {
				source.Release()
			}
			return err
		}
		refuse()
		b.expectErrno("the open of a living writer's file", open(), 0)
		b.client.Abandon()
		refuse()
		b.expectErrno("the open of a dead one's", open(), syscall.EIO)
		b.expectErrno("a second", open(), 0)
		refuse()
		b.expectErrno("an unlink of another name", other.Unlink(ctx, mover, paddock.Root, "unrelated"), 0)
		b.expectErrno("that of the target", other.Unlink(ctx, mover, paddock.Root, "current"), syscall.EIO)
	})
}

func TestARerunInPlaceIsRefusedNoName(t *testing.T) {
	const tiles = 200
	for name, publishes := range map[string]bool{"at once": false, "tile by tile": true} {
		t.Run(name, func(t *testing.T) {
			run(t, func(b bench) {
				ctx := b.Context()
				b.Must(errors.Join(b.Mounts[1].WriteFile("current", []byte("old")), b.create("f", os.O_WRONLY).WriteAt(ctx, []byte("lost"), 0)))
				b.client.Abandon()
				b.Must(b.Fence(b.client.Epoch()))
				truncate(4 * tiles)(b)
				h := b.openThere("f")
				for _, tile := range rand.New(rand.NewPCG(1, 2)).Perm(tiles) {
					if b.Must(h.WriteAt(ctx, []byte("tile"), uint64(4*tile))); publishes {
						b.Must(h.Publish(ctx))
					}
				}
				b.Must(errors.Join(h.Close(ctx), b.Mounts[1].Rename("f", "current", 0)))
			})
		})
	}
}

func TestThePagesOfAMapReplaceOnlyWhatMayHaveBeenStores(t *testing.T) {
	for name, dies := range map[string]bool{"a dropped write": false, "a dead writer": true} {
		t.Run(name, func(t *testing.T) {
			run(t, func(b bench) {
				ctx, h := b.Context(), b.create("f", os.O_WRONLY)
				b.Must(errors.Join(b.Mounts[1].WriteFile("current", []byte("old")), h.WriteAt(ctx, []byte("lost"), 4)))
				if dies {
					b.client.Abandon()
					b.Must(b.Fence(b.client.Epoch()))
				} else {
					b.expectErrno("giving up", h.Abandon(syscall.EIO), syscall.EIO)
					b.expectErrno("the close", h.Close(ctx), syscall.EIO)
				}
				truncate(8)(b)
				mapper := b.openThere("f")
				b.Must(errors.Join(mapper.WritePart(ctx, client.Part{Data: make([]byte, 8), Mapped: true}), mapper.Close(ctx)))
				if got := b.replacesWithRetries(); got != dies {
					t.Errorf("the file replaced another: %v", got)
				}
			})
		})
	}
}
