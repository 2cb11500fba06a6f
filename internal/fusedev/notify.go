package fusedev

import (
	"encoding/binary"
	"math"
	"syscall"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// revokeAgainAfter gives the caller that got a reply time to put it in the kernel's cache.
const revokeAgainAfter = 10 * time.Millisecond

// ForgetAttributes makes the kernel ask again for the node's attributes, and ignore those on their way. It waits for no lock.
// It reports false if the kernel does not know the node, and so will still believe a look-up that is on its way.
func (d *Device) ForgetAttributes(node uint64) (heeded bool) {
	const noPages = math.MaxUint64
	body := binary.NativeEndian.AppendUint64(nil, node)
	body = binary.NativeEndian.AppendUint64(body, noPages)
	return d.notify(-fuse.NOTIFY_INVAL_INODE, binary.NativeEndian.AppendUint64(body, 0))
}

// DropPages is ForgetAttributes, and also writes back and drops the node's pages. It waits for those that
// are being read, and on most kernels a process that is killed just then never ends. So it is a last resort.
func (d *Device) DropPages(node uint64) {
	const fromOffset, allPages = 0, 0
	body := binary.NativeEndian.AppendUint64(nil, node)
	body = binary.NativeEndian.AppendUint64(body, fromOffset)
	d.notify(-fuse.NOTIFY_INVAL_INODE, binary.NativeEndian.AppendUint64(body, allPages))
}

// forgetLentName takes back a name, even if its reply is still on its way to the kernel's cache.
//
// The notice for one name waits for the directory's lock, whose holder may be waiting for us. A process
// that is killed just then never ends, and never closes the device. So since Linux 6.16 all names go, which waits for nothing.
func (d *Device) forgetLentName(dir uint64, name string) {
	if d.notify(-fuse.NOTIFY_INC_EPOCH, nil) {
		return
	}
	body := binary.NativeEndian.AppendUint64(nil, dir)
	body = binary.NativeEndian.AppendUint32(body, uint32(len(name)))
	body = binary.NativeEndian.AppendUint32(body, 0)
	body = append(append(body, name...), 0)
	d.notify(-fuse.NOTIFY_INVAL_ENTRY, body)
	time.Sleep(revokeAgainAfter)
	d.notify(-fuse.NOTIFY_INVAL_ENTRY, body)
}

// notify fails only if the kernel has nothing to forget, or does not know the notice.
func (d *Device) notify(code int32, body []byte) (heeded bool) {
	frame := append(appendOutHeader(nil, outHeaderBytes+len(body), code, 0), body...)
	d.raw.Control(func(fd uintptr) {
		_, err := syscall.Write(int(fd), frame)
		heeded = err == nil
	})
	return heeded
}

// revoke undoes the timeouts in a reply. Whoever set them checked that it was in
// good time, so the process must have been stopped in the instant before it was written.
func (d *Device) revoke(r request, reply []byte) {
	switch header := r.header(); header.Opcode {
	case opGetAttr:
		if (*fuse.AttrOut)(unsafe.Pointer(&reply[0])).Timeout() > 0 {
			d.ForgetAttributes(header.NodeId)
		}
	case opLookup:
		entry := (*fuse.EntryOut)(unsafe.Pointer(&reply[0]))
		if entry.AttrTimeout() > 0 && !d.ForgetAttributes(entry.NodeId) {
			time.Sleep(revokeAgainAfter)
			d.ForgetAttributes(entry.NodeId)
		}
		if entry.EntryTimeout() > 0 {
			d.forgetLentName(header.NodeId, string(r.frame[inHeaderBytes:len(r.frame)-1]))
		}
	}
}
