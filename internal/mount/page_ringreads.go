package mount

import (
	"hash/maphash"
	"slices"

	"github.com/paddockfs/paddock/internal/mount/proc"
)

// Nothing shows where a direct read by io_uring or by a 32-bit program begins, or where its memory is. But the kernel cuts a read only at
// maxPartBytes or once it has filled maxPartPages, so the number of its buffers bounds which of a thread's earlier parts can belong to it.
// The mount keeps a sum of each part. If the file then changes, it checks those sums against one publication, and answers from that.
// If they differ it fails the part, and the kernel ends the call with the count of those before.
// After a short count io_uring may ask for the rest, until it gets an error with no bytes. So that part is failed twice. Where it does not ask, or
// if the part began a call after all, the error reaches a read that may be made again.

// maxSummedParts bounds what one part may read again. A longer call ends at any change.
const maxSummedParts = 64

var partSeed = maphash.MakeSeed()

// partSums are of the latest parts that one thread has read, each from where the last had ended.
type partSums struct {
	parts []partSum
	more  bool // there were earlier ones
}

type partSum struct {
	length int
	short  bool // it met the end of the file
	sum    uint64
}

// with may reuse the memory of s.
func (s partSums) with(data []byte, short bool) partSums {
	if len(s.parts) == maxSummedParts {
		s.parts, s.more = slices.Delete(s.parts, 0, 1), true
	}
	s.parts = append(s.parts, partSum{len(data), short, maphash.Bytes(partSeed, data)})
	return s
}

// within returns those that may be of the same call as the next part.
func (s partSums) within(call proc.Reading) partSums {
	spare := 2 * (call.Buffers - 1) // each further buffer can leave two pages partly used
	for i, part := range slices.Backward(s.parts) {
		switch {
		case part.short && !call.ByRing:
			spare = -1
		case !part.short && part.length != maxPartBytes:
			spare -= max(maxPartPages-part.length/4096-2, 1)
		}
		if spare < 0 {
			return partSums{parts: s.parts[i+1:]}
		}
	}
	return s
}

// readAfterSums replaces the n bytes after the last part with those of a publication in which the call's earlier parts are as they were answered.
func (fs *filesystem) readAfterSums(r *request, last *readPart, into []byte, n int) (int, error) {
	if last.sums = last.sums.within(fs.threads.Reading(r.thread())); len(last.sums.parts) == 0 {
		return n, nil
	}
	if last.sums.more {
		return 0, errSourceChanged
	}
	start := last.end
	for _, part := range last.sums.parts {
		start -= uint64(part.length)
	}
	// The parts are cut from one buffer, since a pour may give a place twice.
	length := int64(last.end - start)
	if err := fs.longReads.earlier.Acquire(r.ctx, length); err != nil {
		return 0, errSourceChanged
	}
	defer fs.longReads.earlier.Release(length)
	earlier := make([]byte, length)
	end, err := fs.pour(r, *last, start, last.end+uint64(len(into)), maxPartBytes, func(offset uint64, data []byte) error {
		copied := copy(earlier[min(offset-start, uint64(length)):], data)
		if copied < len(data) {
			copy(into[offset+uint64(copied)-last.end:], data[copied:])
		}
		return nil
	})
	if err != nil {
		return 0, err
	}
	for _, part := range last.sums.parts {
		if end < last.end || maphash.Bytes(partSeed, earlier[:part.length]) != part.sum {
			return 0, errSourceChanged
		}
		earlier = earlier[part.length:]
	}
	return int(end - last.end), nil
}
