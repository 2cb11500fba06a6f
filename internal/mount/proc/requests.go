package proc

import (
	"encoding/binary"
	"math"
	"slices"
	"strconv"

	"golang.org/x/sys/unix"
)

// A WriteRequest is one by io_uring, io_submit(2) or a 32-bit call.
type WriteRequest struct {
	VectoredWrite
	// ToAnyFile marks one to a file that is registered with its ring. /proc does not say which inode that is.
	ToAnyFile bool
}

// noOffset is that of a request which goes by its open file's.
const noOffset = math.MaxUint64

// WriteRequests returns those to the file that may begin at the offset. An append may name any.
// Rings is nil unless the caller ServesRing.
// A ring also shows requests that are long over, and no longer shows one whose entry the program has used again.
func (c *Caller) WriteRequests(rings *HeldRings, file File, offset uint64, appends bool) (requests []WriteRequest) {
	t, call, ofFile := c.Thread, c.Call(), map[uint32]bool{}
	isOfFile := func(descriptor uint32) bool {
		if _, known := ofFile[descriptor]; !known {
			d, found := t.Descriptor(descriptor)
			ofFile[descriptor] = found && d.MayBeOf(file)
		}
		return ofFile[descriptor]
	}
	mayBegin := func(at uint64) bool { return appends || at == offset || at == noOffset }
	address, count := uint64(uint32(call.Args[1])), uint64(uint32(call.Args[2]))
	switch {
	case call.is386(sysWrite386, sysPwrite386):
		return []WriteRequest{{VectoredWrite: t.request(address, count, 0)}}
	case call.is386(sysWritev386, sysPwritev386, sysPwritev2386):
		return []WriteRequest{{VectoredWrite: t.request(address, count, 4)}}
	case call.Number == unix.SYS_IO_SUBMIT || call.is386(sysIOSubmit386):
		writes, _ := t.submitted(call, aioPwrite, aioPwritev)
		for _, w := range writes {
			if mayBegin(w.Offset) && isOfFile(w.Descriptor) {
				requests = append(requests, WriteRequest{VectoredWrite: t.request(w.Address, w.Count, map[uint16]int{aioPwritev: call.wordBytes()}[w.Opcode])})
			}
		}
	case rings != nil:
		const registeredFile = 1 // IOSQE_FIXED_FILE
		order := binary.NativeEndian
		for entry := range slices.Chunk(rings.entries(), ringEntryBytes) {
			word, writes := ringWrites[entry[0]]
			registered := entry[1]&registeredFile != 0
			if writes && mayBegin(order.Uint64(entry[8:])) && (registered || isOfFile(order.Uint32(entry[4:]))) {
				requests = append(requests, WriteRequest{t.request(order.Uint64(entry[16:]), uint64(order.Uint32(entry[24:])), word), registered})
			}
		}
	}
	return requests
}

// request is for count bytes at the address if word is 0, and otherwise for a vector of count buffers, each described by two words of that many bytes.
// It has no buffers if the vector cannot be read.
func (t Thread) request(address, count uint64, word int) VectoredWrite {
	const maxBuffers = 1024 // the kernel's own limit
	switch word {
	case 0:
		return t.writeOfBuffer(address, count)
	case 8:
		return t.writeOfVector(address, count)
	}
	w := VectoredWrite{thread: t}
	if vector := make([]byte, 2*word*int(min(count, maxBuffers))); t.readMemory(address, vector) {
		for buffer := range slices.Chunk(vector, 2*word) {
			w.buffers = append(w.buffers, struct{ Address, Length uint64 }{wordIn(buffer[:word]), wordIn(buffer[word:])})
		}
	}
	return w
}

// wordIn decodes one of 4 or 8 bytes.
func wordIn(encoded []byte) uint64 {
	if len(encoded) == 4 {
		return uint64(binary.NativeEndian.Uint32(encoded))
	}
	return binary.NativeEndian.Uint64(encoded)
}

// wordBytes returns the size of a pointer in an io_submit(2).
func (c Call) wordBytes() int {
	if c.is386(sysIOSubmit386) {
		return 4
	}
	return 8
}

const ringEntryBytes = 64

// ringWrites has the word, as for request, of IORING_OP_WRITEV, WRITE_FIXED, WRITE and WRITEV_FIXED.
var ringWrites = map[byte]int{2: 8, 5: 0, 23: 0, 61: 8}

// entries returns the submission entries of the rings. It maps them itself, since older kernels let no other process read a ring's map.
func (h *HeldRings) entries() (entries []byte) {
	const entriesOffset = 0x10000000 // IORING_OFF_SQES
	for _, ring := range h.files {
		mask, _ := strconv.ParseUint(field([]byte(ownInfo(ring)), "SqMask"), 0, 32) // or else the first entry
		if mapped, err := unix.Mmap(int(ring.Fd()), entriesOffset, int(mask+1)*ringEntryBytes, unix.PROT_READ, unix.MAP_SHARED); err == nil {
			entries = append(entries, mapped...)
			_ = unix.Munmap(mapped) // it has just been mapped
		}
	}
	return entries
}
