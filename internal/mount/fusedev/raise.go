package fusedev

import (
	"encoding/binary"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock/internal/mount/proc"
)

var unreadable = sync.OnceValues(func() ([]byte, error) {
	return unix.Mmap(-1, 0, 1, unix.PROT_NONE, unix.MAP_PRIVATE|unix.MAP_ANON)
})

// RaiseSize returns once the kernel's size of the node is no less than this, even in the middle of a truncation. It changes no byte.
//
// fuse_notify_store takes the size first, then locks the last page, and then fails to copy from memory that cannot be read.
// If a read may have locked that page, the notice may sleep there, and is not waited for.
func (d *Device) RaiseSize(node, size uint64, maySleep bool) error {
	_, err := d.storeNothing(node, size, maySleep, proc.Thread.Uninterruptible)
	return err
}

// HasLockedPage reports whether the page at an offset within the node's size is seen to be locked.
func (d *Device) HasLockedPage(node, offset uint64) bool {
	slept, _ := d.storeNothing(node, offset+1, true, proc.Thread.AwaitsPage)
	return slept
}

// storeNothing returns once the notice is sent, or its sender sleeps so.
func (d *Device) storeNothing(node, size uint64, maySleep bool, sleeps func(proc.Thread) bool) (slept bool, _ error) {
	const padding = 0
	source, err := unreadable()
	if err != nil {
		return false, err
	}
	body := binary.NativeEndian.AppendUint64(nil, node)
	body = binary.NativeEndian.AppendUint64(body, size-1)
	body = binary.NativeEndian.AppendUint32(body, 1)
	body = binary.NativeEndian.AppendUint32(body, padding)
	header := appendOutHeader(nil, outHeaderBytes+len(body)+1, -fuse.NOTIFY_STORE_CACHE, 0)
	var sender atomic.Uint32
	send := func(fd uintptr) {
		sender.Store(uint32(unix.Gettid()))
		_, _ = unix.Writev(int(fd), [][]byte{header, body, source}) // it always fails
	}
	sent := make(chan error, 1)
	go func() {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		if maySleep {
			sent <- d.guarded(send)
		} else {
			sent <- d.raw.Control(send)
		}
	}()
	for {
		select {
		case err := <-sent:
			return false, err
		case <-time.After(time.Millisecond):
		}
		thread := proc.Thread(sender.Load())
		if call, _, _ := thread.BlockedIn(); call.Number == unix.SYS_WRITEV && sleeps(thread) {
			return true, nil
		}
	}
}
