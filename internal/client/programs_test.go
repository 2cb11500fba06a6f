package client_test

import (
	"errors"
	"os"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/client"
)

func TestNoMountMayOverwriteAProgramWhileAnotherRunsIt(t *testing.T) {
	run(t, func(b bench) {
		ctx, other := b.Context(), b.Mounts[1]
		program, err := b.client.Create(ctx, root, paddock.Root, "program", 0o755, os.O_WRONLY)
		b.Must(err)
		b.Must(errors.Join(program.WriteAt(ctx, []byte("one"), 0), program.Close(ctx)))
		start := func() *client.Handle {
			h, err := b.client.Open(ctx, root, program.Inode(), client.OpenToExecute)
			b.Must(err)
			return h
		}
		first, second := start(), start()
		first.Release()
		b.expectErrno("an overwrite", other.WriteFile("program", []byte("two")), syscall.ETXTBSY)
		_, err = other.Client().SetAttr(ctx, root, api.SetAttrRequest{Inode: program.Inode(), Set: api.SetSize})
		b.expectErrno("a truncation", err, syscall.ETXTBSY)

		b.Must(errors.Join(b.Fence(b.client.Epoch()), b.client.Rejoin(ctx)))
		time.Sleep(time.Second)
		b.expectErrno("an overwrite after a rejoin", other.WriteFile("program", []byte("two")), syscall.ETXTBSY)
		b.expectPublished("program", []byte("one"))
		second.Release()
		b.Must(other.WriteFile("program", []byte("two")))

		start()
		defer b.Net.Isolate("mount1")()
		time.Sleep(3 * b.Shape.Lease)
		b.Must(other.WriteFile("program", []byte("three")))
	})
}

func TestAProgramThatIsOpenForWritingIsNeverRunAndWrittenAtOnce(t *testing.T) {
	run(t, func(b bench) {
		ctx := b.Context()
		writer, err := b.client.Create(ctx, root, paddock.Root, "program", 0o755, os.O_WRONLY)
		b.Must(err)
		start := func() (*client.Handle, error) {
			return b.Mounts[1].Client().Open(ctx, root, writer.Inode(), client.OpenToExecute)
		}
		b.Must(errors.Join(writer.WriteAt(ctx, []byte("one"), 0), writer.Sync(ctx)))
		_, err = start()
		b.expectErrno("a start before the writer's close", err, syscall.ETXTBSY)

		b.Must(writer.Close(ctx))
		writer, err = b.client.Open(ctx, root, writer.Inode(), os.O_WRONLY)
		b.Must(err)
		running, err := start()
		b.Must(err)
		b.expectErrno("a write", writer.WriteAt(ctx, []byte("two"), 0), syscall.ETXTBSY)
		_, err = writer.Truncate(ctx, 0)
		b.expectErrno("a truncation", err, syscall.ETXTBSY)
		b.expectErrno("zeroing", writer.Allocate(ctx, root, unix.FALLOC_FL_ZERO_RANGE, 0, 1), syscall.ETXTBSY)
		b.Must(writer.Sync(ctx))
		b.expectPublished("program", []byte("one"))

		running.Release()
		gateway := client.Caller{IsGateway: func() bool { return true }}
		b.Must(errors.Join(writer.WritePart(ctx, client.Part{Data: []byte("nfs"), Author: gateway}), writer.Sync(ctx)))
		running, err = start()
		b.Must(err)
		running.Release()

		b.Must(errors.Join(writer.WriteAt(ctx, []byte("two"), 0), writer.Flush(ctx)))
		defer b.Net.Isolate("mount1")()
		running, err = start()
		b.Must(err)
		running.Release()
		b.expectPublished("program", []byte("two"))
	})
}

func TestAHeldMountStartsNoProgramThatAnotherIsWriting(t *testing.T) {
	runHolding(t, func(b bench) {
		ctx, other := b.Context(), b.Mounts[1].Client()
		writer, err := other.Create(ctx, root, paddock.Root, "program", 0o755, os.O_WRONLY)
		b.Must(err)
		b.Must(errors.Join(writer.WriteAt(ctx, []byte("half"), 0), writer.Sync(ctx), b.Fence(b.client.Epoch())))
		if time.Sleep(b.Shape.Lease); !b.client.Held() {
			b.Fatal("the mount is not held")
		}
		_, err = b.client.Open(ctx, root, writer.Inode(), client.OpenToExecute)
		b.expectErrno("a start before the writer's close", err, syscall.ETXTBSY)
		b.Must(writer.Close(ctx))
		running, err := b.client.Open(ctx, root, writer.Inode(), client.OpenToExecute)
		b.Must(err)
		running.Release()
	})
}
