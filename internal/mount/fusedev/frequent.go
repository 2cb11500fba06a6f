package fusedev

import (
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// go-fuse allocates a channel and 600 bytes for each request, and copies it in and out. Nine requests in ten
// are of the few kinds below, which are so quick that this matters. They go to the filesystem as they lie in their frames.
// So do those that may wait for room, since go-fuse would not know of them when they are interrupted.

// isFrequent reports whether the request is one for handleFrequent. A mount has none if go-fuse must see them all, to log them or to answer for reservedName.
func (d *Device) isFrequent(r request) bool {
	if d.logs || d.reservesName {
		return false
	}
	switch r.header().Opcode {
	case opLookup, opGetAttr, opOpen, opFlush, opRelease, opForget:
		return true
	case opRead, opWrite:
		return d.needsRoom(r)
	case opGetXattr:
		size := inOf[fuse.GetXAttrIn](r).Size
		return size > 0 && int(size) <= smallBytes-outHeaderBytes
	}
	return false
}

// inOf returns the fixed part of a request.
func inOf[T any](r request) *T {
	_ = r.frame[unsafe.Sizeof(*new(T))-1]
	return (*T)(unsafe.Pointer(&r.frame[0]))
}

// outIn returns the cleared body of a reply, and the length of the whole.
func outIn[T any](reply []byte) (*T, int) {
	end := outHeaderBytes + int(unsafe.Sizeof(*new(T)))
	clear(reply[outHeaderBytes:end])
	return (*T)(unsafe.Pointer(&reply[outHeaderBytes])), end
}

// handleFrequent is fuse.ProtocolServer.HandleRequest, but leaves the reply of a failure to its caller.
func (d *Device) handleFrequent(r request, reply []byte) (n int, status fuse.Status) {
	header := r.header()
	switch n = outHeaderBytes; header.Opcode {
	case opLookup:
		entry, end := outIn[fuse.EntryOut](reply)
		n, status = end, d.fs.Lookup(r.interrupted, header, unescape(unix.ByteSliceToString(r.frame[inHeaderBytes:])), entry)
	case opGetAttr:
		attr, end := outIn[fuse.AttrOut](reply)
		n, status = end, d.fs.GetAttr(r.interrupted, inOf[fuse.GetAttrIn](r), attr)
	case opGetXattr:
		into := reply[outHeaderBytes:][:inOf[fuse.GetXAttrIn](r).Size]
		var length uint32
		length, status = d.fs.GetXAttr(r.interrupted, header, attributeName(r.frame[unsafe.Sizeof(fuse.GetXAttrIn{}):]), into)
		n += int(length)
	case opOpen:
		opened, end := outIn[fuse.OpenOut](reply)
		n, status = end, d.fs.Open(r.interrupted, inOf[fuse.OpenIn](r), opened)
	case opRead:
		in := inOf[fuse.ReadIn](r)
		into := reply[outHeaderBytes:][:in.Size]
		var result fuse.ReadResult
		if result, status = d.fs.Read(r.interrupted, in, into); status.Ok() {
			n += result.Size() // a filesystem that is bounded reads into the buffer
		}
	case opWrite:
		written, end := outIn[fuse.WriteOut](reply)
		written.Size, status = d.fs.Write(r.interrupted, inOf[fuse.WriteIn](r), r.frame[unsafe.Sizeof(fuse.WriteIn{}):])
		n = end
	case opFlush:
		status = d.fs.Flush(r.interrupted, inOf[fuse.FlushIn](r))
	case opRelease:
		d.fs.Release(r.interrupted, inOf[fuse.ReleaseIn](r))
	case opForget:
		d.fs.Forget(header.NodeId, inOf[fuse.ForgetIn](r).Nlookup)
		return 0, fuse.OK
	}
	appendOutHeader(reply[:0], n, 0, header.Unique)
	return n, status
}

// attributeName allocates nothing for the one that the kernel's checks ask for.
func attributeName(text []byte) string {
	const accessACL = "system.posix_acl_access"
	if string(text) == accessACL+"\x00" {
		return accessACL
	}
	return unix.ByteSliceToString(text)
}
