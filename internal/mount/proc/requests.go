package proc

import (
	"encoding/binary"
	"maps"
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
	// IsCertain marks the only request that the caller is waiting in.
	IsCertain bool
	// Vectored is how many buffers a ring's entry says that its vector has. A program may use that memory again as soon as it has submitted.
	Vectored int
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
	inRegisters := func(word int) []WriteRequest {
		descriptor, address, count := uint32(call.Args[0]), uint64(uint32(call.Args[1])), uint64(uint32(call.Args[2]))
		return []WriteRequest{{VectoredWrite: t.writeOf(descriptor, address, count, word), IsCertain: isOfFile(descriptor)}}
	}
	switch {
	case call.is386(sysWrite386, sysPwrite386):
		return inRegisters(0)
	case call.is386(sysWritev386, sysPwritev386, sysPwritev2386):
		return inRegisters(4)
	case call.Number == unix.SYS_IO_SUBMIT || call.is386(sysIOSubmit386):
		writes, all := t.submitted(call, aioPwrite, aioPwritev)
		for _, w := range writes {
			if mayBegin(w.Offset) && isOfFile(w.Descriptor) {
				write := t.writeOf(w.Descriptor, w.Address, w.Count, map[uint16]int{aioPwritev: call.wordBytes()}[w.Opcode])
				requests = append(requests, WriteRequest{VectoredWrite: write, IsCertain: all && len(writes) == 1})
			}
		}
	case rings != nil:
		const registeredFile = 1 // IOSQE_FIXED_FILE
		order := binary.NativeEndian
		entries, all := rings.entries()
		if !all || len(entries) == 0 { // a ring needs no descriptor
			entries = slices.Concat(append(slices.Collect(maps.Values(t.mappedEntries())), entries)...)
		}
		for entry := range slices.Chunk(entries, ringEntryBytes) {
			word, writes := ringWrites[entry[0]]
			registered, descriptor, count := entry[1]&registeredFile != 0, order.Uint32(entry[4:]), order.Uint32(entry[24:])
			if writes && mayBegin(order.Uint64(entry[8:])) && (registered || isOfFile(descriptor)) {
				request := WriteRequest{VectoredWrite: t.writeOf(descriptor, order.Uint64(entry[16:]), uint64(count), word), ToAnyFile: registered}
				if word != 0 {
					request.Vectored = int(count)
				}
				requests = append(requests, request)
			}
		}
	}
	return requests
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

// ringWrites has the word, as for writeOf, of IORING_OP_WRITEV, WRITE_FIXED, WRITE and WRITEV_FIXED.
var ringWrites = map[byte]int{2: 8, 5: 0, 23: 0, 61: 8}

// entries returns the submission entries of the rings. It maps them itself, since older kernels let no other process read a ring's map.
// Newer ones show no size while a ring is locked, as it is throughout a write with O_DIRECT. It then has only the first entry.
func (h *HeldRings) entries() (entries []byte, all bool) {
	all = true
	for _, ring := range h.files {
		mask, err := strconv.ParseUint(field([]byte(ownInfo(ring)), "SqMask"), 0, 32)
		all = all && err == nil
		if mapped, err := unix.Mmap(int(ring.Fd()), ringEntriesAt, int(mask+1)*ringEntryBytes, unix.PROT_READ, unix.MAP_SHARED); err == nil {
			entries = append(entries, mapped...)
			_ = unix.Munmap(mapped) // it has just been mapped
		}
	}
	return entries, all
}
