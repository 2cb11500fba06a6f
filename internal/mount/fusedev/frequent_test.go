package fusedev

import (
	"bytes"
	"testing"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// An echo answers from what it is asked, and knows nothing of node 9.
type echo struct{ fuse.RawFileSystem }

func statusFor(h *fuse.InHeader) fuse.Status {
	if h.NodeId == 9 {
		return fuse.ENOENT
	}
	return fuse.OK
}

func (echo) Lookup(_ <-chan struct{}, h *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	out.NodeId, out.Generation = uint64(len(name)), uint64(name[0])
	return statusFor(h)
}

func (echo) GetAttr(_ <-chan struct{}, in *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	out.Size = in.Fh()
	return statusFor(&in.InHeader)
}

func (echo) GetXAttr(_ <-chan struct{}, h *fuse.InHeader, name string, into []byte) (uint32, fuse.Status) {
	if copy(into, name) < len(name) {
		return uint32(len(name)), fuse.ERANGE
	}
	return uint32(len(name)), statusFor(h)
}

func (echo) Open(_ <-chan struct{}, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	out.Fh = uint64(in.Flags)
	return statusFor(&in.InHeader)
}

func (echo) Flush(_ <-chan struct{}, in *fuse.FlushIn) fuse.Status { return statusFor(&in.InHeader) }

func requestOf[T any](opcode uint32, in T, name string) request {
	r := request{frame: append(bytes.Clone(unsafe.Slice((*byte)(unsafe.Pointer(&in)), unsafe.Sizeof(in))), name...)}
	*r.header() = fuse.InHeader{Length: uint32(len(r.frame)), Opcode: opcode, Unique: 6}
	return r
}

func TestFrequentRequestsGetTheRepliesThatGoFuseWouldGive(t *testing.T) {
	fs := echo{fuse.NewDefaultRawFileSystem()}
	d := &Device{fs: fs, protocol: fuse.NewProtocolServer(unescaping{fs}, &fuse.MountOptions{})}
	replyTo := func(r request) []byte {
		reply := bytes.Repeat([]byte{0xff}, smallBytes)
		n, status := d.handle(r, reply)
		if !status.Ok() {
			return appendOutHeader(nil, outHeaderBytes, -int32(status), r.header().Unique)
		}
		return reply[:n]
	}
	for _, r := range []request{
		requestOf(opLookup, fuse.InHeader{}, "name\x00"),
		requestOf(opLookup, fuse.InHeader{}, escapedName+"\x00"),
		requestOf(opGetAttr, fuse.GetAttrIn{Flags_: fuse.FUSE_GETATTR_FH, Fh_: 3}, ""),
		requestOf(opGetXattr, fuse.GetXAttrIn{Size: 4096}, "system.posix_acl_access\x00"),
		requestOf(opGetXattr, fuse.GetXAttrIn{Size: 4096}, "system.posix_acl_accessory\x00"),
		requestOf(opGetXattr, fuse.GetXAttrIn{Size: 3}, "user.long\x00"),
		requestOf(opOpen, fuse.OpenIn{Flags: 2}, ""),
		requestOf(opFlush, fuse.FlushIn{}, ""),
		requestOf(opRelease, fuse.ReleaseIn{}, ""),
		requestOf(opForget, fuse.ForgetIn{Nlookup: 1}, ""),
	} {
		for _, r.header().NodeId = range []uint64{fuse.FUSE_ROOT_ID, 9} {
			frequent := request{frame: r.frame, interrupted: make(chan struct{})}
			if got, want := replyTo(frequent), replyTo(r); !d.isFrequent(r) || !bytes.Equal(got, want) {
				t.Errorf("%s of node %d gets %x, and from go-fuse %x", Operation(r.header().Opcode), r.header().NodeId, got, want)
			}
		}
	}
}

func TestAnInterruptReachesItsOwnRequestAndNoLaterOne(t *testing.T) {
	var in inHand
	add := func(unique uint64) *held {
		h := &held{request: requestOf(opLookup, fuse.InHeader{}, "a\x00")}
		h.header().Unique = unique
		in.add(h, true)
		return h
	}
	isInterrupted := func(h *held) bool {
		select {
		case <-h.interrupted:
			return true
		default:
			return false
		}
	}
	first, second := add(2), add(4)
	for range 2 {
		if !in.interrupt(2) || !isInterrupted(first) || isInterrupted(second) {
			t.Error("the interrupt has not reached just the first request")
		}
	}
	in.remove(first)
	in.remove(second)
	third, fourth := add(6), add(8)
	if in.interrupt(4) || isInterrupted(third) || isInterrupted(fourth) {
		t.Error("the interrupt of a request that has ended has reached another")
	}
}
