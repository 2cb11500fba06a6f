package proc

import (
	"encoding/binary"
	"math"
	"slices"
	"strconv"

	"golang.org/x/sys/unix"
)

// A WriteRequest is a write that a program has asked for by io_uring, io_submit(2) or a 32-bit call.
type WriteRequest struct {
	Offset, Length uint64
	Buffers        int
}

// NoOffset is the Offset of a request that is not known to name one.
const NoOffset = math.MaxUint64

// WriteRequests returns those of which the caller may be carrying out one. They may be to any file. Rings is nil unless it ServesRing.
// A ring also shows requests that are long over, and no longer shows one whose entry the program has used again.
func (c *Caller) WriteRequests(rings *HeldRings) (requests []WriteRequest) {
	t, call := c.Thread, c.Call()
	switch {
	case call.is386(sysWrite386, sysPwrite386):
		return []WriteRequest{t.request(NoOffset, 0, uint64(uint32(call.Args[2])), 0)}
	case call.is386(sysWritev386, sysPwritev386, sysPwritev2386):
		return []WriteRequest{t.request(NoOffset, uint64(uint32(call.Args[1])), uint64(uint32(call.Args[2])), 4)}
	case call.Number == unix.SYS_IO_SUBMIT:
		writes, _ := t.submitted(call, aioPwrite, aioPwritev)
		for _, w := range writes {
			requests = append(requests, t.request(w.Offset, w.Address, w.Count, map[uint16]int{aioPwritev: 8}[w.Opcode]))
		}
	case rings != nil:
		for entry := range slices.Chunk(rings.entries(), ringEntryBytes) {
			if word, writes := ringWrites[entry[0]]; writes {
				order := binary.NativeEndian
				requests = append(requests, t.request(order.Uint64(entry[8:]), order.Uint64(entry[16:]), uint64(order.Uint32(entry[24:])), word))
			}
		}
	}
	return requests
}

// request is for count bytes at the address if word is 0, and otherwise for a vector of count buffers, each described by two words of that many bytes.
// The Length is 0 if the vector cannot be read.
func (t Thread) request(offset, address, count uint64, word int) WriteRequest {
	const maxBuffers = 1024 // the kernel's own limit
	if word == 0 {
		return WriteRequest{offset, min(count, maxCallBytes), 1}
	}
	w := WriteRequest{Offset: offset, Buffers: int(min(count, maxBuffers))}
	if vector := make([]byte, 2*word*w.Buffers); t.readMemory(address, vector) {
		for buffer := range slices.Chunk(vector, 2*word) {
			w.Length = min(w.Length+uint64(binary.NativeEndian.Uint32(buffer[word:])), maxCallBytes)
		}
	}
	return w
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
