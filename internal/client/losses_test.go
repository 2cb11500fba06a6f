package client_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/client"
)

// loseWrites lets the mount's patience with the block servers run out.
func (b bench) loseWrites(write func()) {
	defer b.cutOffBlocks()()
	write()
	time.Sleep(2 * b.Shape.Patience)
}

func (b bench) expectErrno(what string, err error, want syscall.Errno) {
	b.Helper()
	if paddock.Errno(err) != want {
		b.Errorf("%s gave %v, want %v", what, err, want)
	}
}

func TestEveryDescriptorThatWasOpenHearsOfLostWritesOnce(t *testing.T) {
	run(t, func(b bench) {
		ctx, writer := b.Context(), b.create("f", os.O_WRONLY)
		readers := []*client.Handle{b.create("f", os.O_RDONLY), b.create("f", os.O_RDONLY)}
		b.loseWrites(func() { b.Must(writer.WriteAt(ctx, []byte("lost"), 0)) })
		b.expectErrno("the writer's close", writer.Close(ctx), syscall.EIO)
		for _, reader := range readers {
			b.expectErrno("a reader's first sync", reader.Sync(ctx), syscall.EIO)
			b.expectErrno("its second", reader.Sync(ctx), 0)
		}
		b.expectErrno("a sync by somebody new", b.create("f", os.O_RDONLY).Sync(ctx), 0)
	})
}

func TestMappedStoresThatAreLostAfterTheLastCloseFailTheNextSync(t *testing.T) {
	run(t, func(b bench) {
		ctx, mapper := b.Context(), b.create("f", os.O_RDWR)
		b.Must(mapper.Flush(ctx))
		b.loseWrites(func() {
			b.Must(mapper.WritePart(ctx, client.Part{Data: []byte("lost"), Mapped: true}))
			mapper.Release()
		})
		rerun := b.create("f", os.O_WRONLY)
		b.Must(errors.Join(rerun.WriteAt(ctx, []byte("re"), 0), rerun.Sync(ctx), rerun.Close(ctx)))
		b.expectErrno("the first sync of somebody who has not written", b.create("f", os.O_RDONLY).Sync(ctx), syscall.EIO)
		b.expectErrno("the next one's", b.create("f", os.O_RDONLY).Sync(ctx), 0)
	})
}

func TestAnUnlockReportsWritesThatWereLostUnderTheLock(t *testing.T) {
	for _, flags := range []int{os.O_RDWR, os.O_RDONLY} {
		run(t, func(b bench) {
			ctx, holder := b.Context(), b.create("f", flags)
			b.Must(holder.TryLock(ctx, exclusive))
			b.loseWrites(func() { b.Must(b.create("f", os.O_WRONLY).WriteAt(ctx, []byte("lost"), 0)) })
			b.expectErrno("the unlock", holder.Unlock(ctx, exclusive), syscall.EIO)
			b.Must(b.openThere("f").TryLock(ctx, exclusive))
		})
	}
}

func TestACloseOfTheClientDropsOnlyTheCallThatWasCutShort(t *testing.T) {
	for _, test := range []struct{ finished, cutShort, flags int }{
		{0, 100, 0}, {100, 100, 0}, {100, 3 << 20, 0}, {2 << 20, 1 << 20, 0}, {3<<20 + 7, 2 << 20, os.O_APPEND},
	} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			run(t, func(b bench) {
				ctx, h, always := b.Context(), b.create("f", os.O_WRONLY|test.flags), func() bool { return true }
				b.Must(h.WriteAt(ctx, noise(test.finished), 0))
				call := &client.Call{Thread: 7, Returned: func() bool { return true }, CutShort: always}
				offset := test.finished
				for data := range slices.Chunk(noise(test.cutShort), 700_000) {
					b.Must(h.WritePart(ctx, client.Part{Data: data, Offset: uint64(offset), Append: test.flags != 0, Call: call}))
					offset += len(data)
				}
				b.Must(b.Mounts[0].Unmount())
				b.expectPublished("f", noise(test.finished))
			})
		})
	}
}

func TestAFailedHandleLeavesNoStoresToBePublishedLater(t *testing.T) {
	for name, call := range map[string]func(*client.Handle, context.Context) error{"sync": (*client.Handle).Sync, "close": (*client.Handle).Flush} {
		t.Run(name, func(t *testing.T) {
			run(t, func(b bench) {
				b.Must(b.Mounts[0].WriteFile("f", []byte("....")))
				failed := b.create("f", os.O_RDWR)
				b.loseWrites(func() { failed.WriteBack(b.Context(), []byte("a..."), 0) })
				b.create("f", os.O_RDWR).WriteBack(b.Context(), []byte(".b.."), 0) // the kernel writes back all maps through the latest
				b.expectErrno("the call", call(failed, b.Context()), syscall.EIO)
				b.Must(b.Mounts[1].WriteFile("f", []byte("next")))
				time.Sleep(10 * time.Second)
				b.expectPublished("f", []byte("next"))
			})
		})
	}
}

func TestAWriteBackLengthensNothing(t *testing.T) {
	run(t, func(b bench) {
		b.Must(b.Mounts[0].WriteFile("f", []byte("....")))
		mapper := b.create("f", os.O_RDWR)
		mapper.WriteBack(b.Context(), []byte("a...\x00\x00"), 0)
		b.Must(mapper.Sync(b.Context()))
		b.expectPublished("f", []byte("a..."))
	})
}

func TestPagesThatMayShowDroppedWritesAreRecalled(t *testing.T) {
	run(t, func(b bench) {
		recalled := make(chan paddock.Inode, 1)
		b.Mounts[0].Client().OnDelegationRecall(func(inode paddock.Inode, _ bool) { recalled <- inode })
		writer := b.create("f", os.O_RDWR)
		b.loseWrites(func() { b.Must(writer.WriteAt(b.Context(), []byte("lost"), 0)) })
		if inode := <-recalled; inode != writer.Inode() {
			t.Errorf("inode %d was recalled", inode)
		}
	})
}
