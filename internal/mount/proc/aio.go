package proc

import (
	"encoding/binary"
	"fmt"
	"slices"

	"golang.org/x/sys/unix"
)

// An iocb is the start of one request of io_submit(2), on a little-endian machine.
type iocb struct {
	Data             uint64
	Key, Flags       uint32
	Opcode, Priority uint16
	Descriptor       uint32
}

const (
	aioPwrite, aioPwritev = 1, 8
	maxSubmitted          = 1 << 16
)

// WriteFlags returns those of the flags in mask that a write to the inode was made with, and whether it may have others that cannot be seen.
// It fails if one io_submit(2) has writes to the inode that differ in them.
func (t Thread) WriteFlags(call Call, inode uint64, mask uint32) (flags uint32, hidden, ok bool) {
	const sysIOSubmit386 = 248 // no call of amd64 that writes has it
	if call.Number != unix.SYS_IO_SUBMIT {
		return uint32(call.writeFlags()) & mask, call.Number < 0 || call.Number == unix.SYS_IO_URING_ENTER || call.Number == sysIOSubmit386, true
	}
	writes, all := t.submittedWrites(call)
	differs := func(w iocb) bool { return (w.Flags^writes[0].Flags)&mask != 0 }
	if slices.ContainsFunc(writes, differs) {
		writes = slices.DeleteFunc(writes, func(w iocb) bool { return field(t.fdinfo(w.Descriptor), "ino") != fmt.Sprint(inode) })
	}
	if len(writes) == 0 {
		return 0, true, true
	}
	return writes[0].Flags & mask, !all, !slices.ContainsFunc(writes, differs)
}

func (t Thread) submittedWrites(call Call) (writes []iocb, all bool) {
	addresses := make([]byte, 8*min(call.Args[1], maxSubmitted))
	if !t.readMemory(call.Args[2], addresses) {
		return nil, false
	}
	var request iocb
	encoded := make([]byte, binary.Size(request))
	for address := range slices.Chunk(addresses, 8) {
		if !t.readMemory(binary.NativeEndian.Uint64(address), encoded) {
			return writes, false
		}
		binary.Decode(encoded, binary.NativeEndian, &request) // fails only if it is given too few bytes
		if request.Opcode == aioPwrite || request.Opcode == aioPwritev {
			writes = append(writes, request)
		}
	}
	return writes, true
}
