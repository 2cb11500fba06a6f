package proc

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"golang.org/x/sys/unix"
)

// An iocb is the start of one request of io_submit(2), on a little-endian machine.
type iocb struct {
	Data             uint64
	Key, Flags       uint32
	Opcode, Priority uint16
	Descriptor       uint32
	// Count is of bytes, or of buffers.
	Address, Count, Offset uint64
}

const (
	aioPread, aioPreadv   = 0, 7
	aioPwrite, aioPwritev = 1, 8
	maxSubmitted          = 1 << 16
)

// WriteFlags returns those of the flags in mask that a write to the inode was made with, and whether it may have others that cannot be seen.
// It fails if one io_submit(2) has writes to the inode that differ in them.
func (t Thread) WriteFlags(call Call, inode uint64, mask uint32) (flags uint32, hidden, ok bool) {
	if call.Number != unix.SYS_IO_SUBMIT {
		return uint32(call.writeFlags()) & mask, call.Number < 0 || call.Number == unix.SYS_IO_URING_ENTER || call.Number == sysIOSubmit386, true
	}
	writes, all := t.submitted(call, aioPwrite, aioPwritev)
	differs := func(w iocb) bool { return (w.Flags^writes[0].Flags)&mask != 0 }
	if slices.ContainsFunc(writes, differs) {
		writes = t.onlyTo(inode, writes)
	}
	if len(writes) == 0 {
		return 0, true, true
	}
	return writes[0].Flags & mask, !all, !slices.ContainsFunc(writes, differs)
}

func (t Thread) onlyTo(inode uint64, writes []iocb) []iocb {
	inodes := map[uint32]string{}
	return slices.DeleteFunc(writes, func(w iocb) bool {
		if _, known := inodes[w.Descriptor]; !known {
			inodes[w.Descriptor] = field(t.fdinfo(w.Descriptor), "ino")
		}
		return inodes[w.Descriptor] != fmt.Sprint(inode)
	})
}

// submittedWrite is VectoredWrite for io_submit(2). Several writes to one file can be told apart only by their offsets.
func (t Thread) submittedWrite(call Call, inode, offset uint64, appends bool) VectoredWrite {
	writes, all := t.submitted(call, aioPwrite, aioPwritev)
	if len(writes) > 1 {
		writes = t.onlyTo(inode, writes)
	}
	byOffset := map[uint64]iocb{}
	for _, w := range writes {
		byOffset[w.Offset] = w
	}
	if appends && len(writes) > 0 {
		offset = writes[0].Offset
	}
	switch w, found := byOffset[offset]; {
	case !found || !all || len(byOffset) < len(writes) || appends && len(writes) > 1:
		return VectoredWrite{}
	case w.Opcode == aioPwrite:
		return t.writeOf(w.Descriptor, w.Address, w.Count, 0)
	default:
		return t.writeOf(w.Descriptor, w.Address, w.Count, 8)
	}
}

// ReadOf is Read for the call that has asked for the bytes at the offset. That may be one of the reads of an io_submit(2), unless a second covers them too.
func (t Thread) ReadOf(call Call, inode, offset uint64) (_ Read, seen bool) {
	if call.Number != unix.SYS_IO_SUBMIT {
		return t.Read(call, inode)
	}
	var covering []Read
	requests, all := t.submitted(call, aioPread, aioPreadv)
	for _, request := range t.onlyTo(inode, requests) {
		as := Call{Number: unix.SYS_READ}
		if as.Args[1], as.Args[2] = request.Address, request.Count; request.Opcode == aioPreadv {
			as.Number = unix.SYS_READV
		}
		buffers, err := t.readBuffers(as)
		all = all && err == nil
		if read := (Read{request.Offset, buffers}); read.Start <= offset && offset-read.Start < read.Length() {
			covering = append(covering, read)
		}
	}
	if !all || len(covering) != 1 {
		return Read{}, false
	}
	return covering[0], true
}

func (t Thread) submitted(call Call, opcodes ...uint16) (requests []iocb, all bool) {
	word := call.wordBytes()
	mask := uint64(math.MaxUint64) >> (64 - 8*word)
	addresses := make([]byte, word*int(min(call.Args[1]&mask, maxSubmitted)))
	if !t.readMemory(call.Args[2]&mask, addresses) {
		return nil, false
	}
	var request iocb
	encoded := make([]byte, binary.Size(request))
	for address := range slices.Chunk(addresses, word) {
		if !t.readMemory(wordIn(address), encoded) {
			return requests, false
		}
		binary.Decode(encoded, binary.NativeEndian, &request) // fails only if it is given too few bytes
		if slices.Contains(opcodes, request.Opcode) {
			requests = append(requests, request)
		}
	}
	return requests, true
}
