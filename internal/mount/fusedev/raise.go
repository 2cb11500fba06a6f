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

// MaxRaiseBytes is how far before the new end a raise may start.
const MaxRaiseBytes = 64 << 20

var unreadable = sync.OnceValues(func() ([]byte, error) {
	return unix.Mmap(-1, 0, MaxRaiseBytes, unix.PROT_NONE, unix.MAP_PRIVATE|unix.MAP_ANON)
})

// RaiseSize returns once the kernel's size of the node is no less than this, even in the middle of a truncation. It changes no byte.
//
// fuse_notify_store takes the size first, then locks the page at from, and then fails to copy from memory that cannot be read.
// That page should be one that no read has locked: the notice would sleep there as DropPages does, though it is not waited for.
func (d *Device) RaiseSize(node, size, from uint64) (ok bool) {
	const padding = 0
	source, err := unreadable()
	if err != nil {
		return false
	}
	body := binary.NativeEndian.AppendUint64(nil, node)
	body = binary.NativeEndian.AppendUint64(body, from)
	body = binary.NativeEndian.AppendUint32(body, uint32(size-from))
	body = binary.NativeEndian.AppendUint32(body, padding)
	header := appendOutHeader(nil, outHeaderBytes+len(body)+int(size-from), -fuse.NOTIFY_STORE_CACHE, 0)
	var sender atomic.Uint32
	sent := make(chan struct{})
	go func() {
		defer close(sent)
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		d.raw.Control(func(fd uintptr) {
			sender.Store(uint32(unix.Gettid()))
			_, _ = unix.Writev(int(fd), [][]byte{header, body, source[:size-from]}) // it always fails
		})
	}()
	for {
		select {
		case <-sent:
			return true
		case <-time.After(time.Millisecond):
		}
		thread := proc.Thread(sender.Load())
		if call, _, _ := thread.BlockedIn(); call.Number == unix.SYS_WRITEV && thread.Uninterruptible() {
			return true
		}
	}
}
