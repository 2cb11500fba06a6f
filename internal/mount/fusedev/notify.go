package fusedev

import (
	"encoding/binary"
	"math"
	"syscall"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/paddockfs/paddock/internal/net/rawio"
)

// revokeAgainAfter gives the caller that got a reply time to put it in the kernel's cache.
const revokeAgainAfter = 10 * time.Millisecond

// ForgetAttributes makes the kernel ask again for the node's attributes, and ignore those on their way. It waits for no lock.
// It reports false if the kernel does not know the node, and so will still believe a look-up that is on its way.
func (d *Device) ForgetAttributes(node uint64) (heeded bool) {
	return d.notify(-fuse.NOTIFY_INVAL_INODE, appendNoPages(nil, node))
}

// ForgetAttributesOf is ForgetAttributes for the node of a request that has not been answered.
// The kernel cannot be evicting that, so the notice never sleeps, and the runtime need not hear of it.
func (d *Device) ForgetAttributesOf(h *fuse.InHeader) {
	const length = outHeaderBytes + 24
	notice := appendNoPages(appendOutHeader(make([]byte, 0, length), length, -fuse.NOTIFY_INVAL_INODE, 0), h.NodeId)
	d.raw.Control(func(fd uintptr) { rawio.Call(syscall.SYS_WRITE, fd, notice) })
}

func appendNoPages(b []byte, node uint64) []byte {
	const noPages = math.MaxUint64
	b = binary.NativeEndian.AppendUint64(b, node)
	b = binary.NativeEndian.AppendUint64(b, noPages)
	return binary.NativeEndian.AppendUint64(b, 0)
}

// DropPages is ForgetAttributes, and also writes back and drops the node's pages in a range. It waits for those that are being read.
func (d *Device) DropPages(node, offset, end uint64) {
	body := binary.NativeEndian.AppendUint64(nil, node)
	body = binary.NativeEndian.AppendUint64(body, offset)
	body = binary.NativeEndian.AppendUint64(body, min(end, math.MaxInt64)-offset)
	if d.guarded(func(fd uintptr) { sendNotice(fd, -fuse.NOTIFY_INVAL_INODE, body) }) != nil {
		d.notify(-fuse.NOTIFY_INVAL_INODE, body) // stale pages would be worse
	}
}

// Prune makes the kernel forget those of the nodes that nothing is using. It waits for no request. It reports false before Linux 6.18.
func (d *Device) Prune(nodes ...uint64) (heeded bool) {
	const padding, spare = 0, 0
	body := binary.NativeEndian.AppendUint32(nil, uint32(len(nodes)))
	body = binary.NativeEndian.AppendUint32(body, padding)
	body = binary.NativeEndian.AppendUint64(body, spare)
	for _, node := range nodes {
		body = binary.NativeEndian.AppendUint64(body, node)
	}
	return d.notify(-fuse.NOTIFY_PRUNE, body)
}

// notify fails only if the kernel has nothing to forget, or does not know the notice.
func (d *Device) notify(code int32, body []byte) (heeded bool) {
	d.raw.Control(func(fd uintptr) { heeded = sendNotice(fd, code, body) })
	return heeded
}

func sendNotice(fd uintptr, code int32, body []byte) (heeded bool) {
	_, err := syscall.Write(int(fd), append(appendOutHeader(nil, outHeaderBytes+len(body), code, 0), body...))
	return err == nil
}

// revoke undoes the timeout of the attributes in a reply. Whoever set it checked that it was in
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
	}
}
