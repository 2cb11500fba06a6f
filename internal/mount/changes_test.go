package mount

import (
	"syscall"
	"testing"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/client"
	"github.com/paddockfs/paddock/internal/mount/proc"
)

func fileAt(version, size uint64) *api.Attr {
	return &api.Attr{Inode: 7, Mode: syscall.S_IFREG, Version: version, Size: size}
}

func TestNoSizeIsToldThatTheReplyToAChangeCouldTakeBack(t *testing.T) {
	fs := &filesystem{sizes: newSizes()}
	fs.tell(fileAt(1, 1000)) // a size that it had before a truncation is no excuse
	fs.tellChanged(fileAt(2, 100), 1, true)
	if found := fileAt(3, 200); !fs.tell(found) || found.Size != 100 {
		t.Errorf("a look-up was told %d", found.Size)
	}
	if fs.tellReady(fileAt(3, 200), false) {
		t.Error("a stat was let through")
	}
	fs.sizes.landed(7)
	if !fs.tellReady(fileAt(3, 200), false) {
		t.Error("a stat was kept waiting after the reply had landed")
	}
}

func TestTheReplyToAChangeTakesBackNoSizeThatOvertookIt(t *testing.T) {
	fs := &filesystem{sizes: newSizes()}
	fs.tell(fileAt(3, 200))
	reply := fileAt(2, 100)
	if fs.tellChanged(reply, 1, false); reply.Size != 200 {
		t.Errorf("the reply has %d", reply.Size)
	}
}

func TestTheReplyToAChmodRaisesNoSize(t *testing.T) {
	fs := &filesystem{sizes: newSizes()}
	fs.tell(fileAt(1, 100))
	reply := fileAt(3, 200)
	if fs.tellChanged(reply, 1, false); reply.Size != 100 {
		t.Errorf("the reply has %d", reply.Size)
	}
}

func TestTheReplyToATruncationHasTheKernelDiscardItsPages(t *testing.T) {
	fs := &filesystem{sizes: newSizes()}
	fs.tell(fileAt(3, 200))
	reply := fileAt(2, 0)
	if fs.tellChanged(reply, 1, true); reply.Size != 0 {
		t.Errorf("the reply has %d", reply.Size)
	}
}

func TestTheReplyToAChmodTakesBackNoAllocation(t *testing.T) {
	fs := &filesystem{sizes: newSizes()}
	fs.tell(fileAt(1, 0))
	fs.extended(7, 200, false)
	reply := fileAt(2, 200)
	if fs.tellChanged(reply, 1, false); reply.Size != 200 {
		t.Errorf("the reply has %d", reply.Size)
	}
}

func TestAFileThatHasJustBeenFoundNeedsNoVisit(t *testing.T) {
	fs := &filesystem{sizes: newSizes()}
	fs.sizes.landed(7)
	if fs.tell(fileAt(1, 100)); !fs.sizes.of(7).reaches(100) {
		t.Error("the kernel is taken to hold a smaller size")
	}
}

func TestAWriterMayHaveFoundAnySizeSinceTheLockWasLastTaken(t *testing.T) {
	fs := &filesystem{sizes: newSizes()}
	expectFloor := func(want uint64, after string) {
		t.Helper()
		if floor := fs.sizes.of(7).floor; floor != want {
			t.Errorf("after %s the floor is %d, want %d", after, floor, want)
		}
	}
	fs.tell(fileAt(1, 200))
	fs.sizes.opened(7)
	fs.sizes.raised(fileAt(2, 400))
	fs.sizes.opened(7)
	expectFloor(200, "a read has raised the size")
	fs.sizes.landed(7)
	expectFloor(400, "a request under the lock")
	fs.sizes.written(7, 500, 1)
	expectFloor(500, "a write")
	fs.tell(fileAt(3, 100))
	expectFloor(100, "a truncation")
}

func TestTheKernelHoldsTheSizeOfAChmodsReplyBeforeItIsSent(t *testing.T) {
	fs := &filesystem{sizes: newSizes()}
	fs.tell(fileAt(1, 100))
	fs.tell(fileAt(2, 200)) // to a stat, whose reply the kernel ignores
	reply := fileAt(3, 200)
	fs.tellChanged(reply, 1, false)
	fs.growth.files = map[paddock.Inode]*paddedFile{7: {handle: new(client.Handle)}}
	held := uint64(100)
	fs.raiseToReply(reply, func(_ *client.Handle, _ proc.Thread, willDo func(uint64) bool) bool {
		if !willDo(held) {
			held = 200
		}
		return willDo(held)
	})
	if reply.Size > held {
		t.Errorf("the reply raises the size from %d to %d", held, reply.Size)
	}
}
