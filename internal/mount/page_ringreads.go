package mount

import (
	"hash/maphash"
	"slices"

	"golang.org/x/sys/unix"
)

// Nothing shows where a read by io_uring or by a 32-bit program begins, or where its memory is. But a read into one buffer goes on only after
// a part of exactly maxPartBytes. The mount keeps a sum of each such part. If the file then changes, it checks the sums against one publication,
// and answers from that. If they differ it fails the part, and the kernel ends the call with the count of those before.
// After a short count io_uring may ask for the rest, until it gets an error with no bytes. So that part is failed twice. Where it does not ask, or
// if a call's length is a multiple of that odd number, the error can reach the thread's next read at that offset, which may be made again.

// maxSummedParts bounds what one part may read again. A longer call ends at any change.
const maxSummedParts = 64

var partSeed = maphash.MakeSeed()

// sumPart returns the sums of a call's parts up to this one, if another is to follow and the call may not be seen.
func (fs *filesystem) sumPart(r *request, before []uint64, data []byte) []uint64 {
	if len(data) != maxPartBytes {
		return nil
	}
	if before == nil {
		if call, _ := fs.threads.Call(r.thread()); call.IsRead() || call.Number == unix.SYS_SENDFILE {
			return nil
		}
	}
	return append(slices.Clip(before), maphash.Bytes(partSeed, data))
}

func (fs *filesystem) isRingRead(r *request) bool {
	call, _ := fs.threads.Call(r.thread())
	return call.Number < 0 || call.Number == unix.SYS_IO_URING_ENTER
}

// readAfterSums reads the part after the last from a publication in which the earlier parts are as they were answered.
func (fs *filesystem) readAfterSums(r *request, last readPart, into []byte) (int, error) {
	if len(last.sums) > maxSummedParts {
		return 0, errSourceChanged
	}
	start := last.end - uint64(len(last.sums))*maxPartBytes
	end, err := fs.pour(r, last, start, last.end+uint64(len(into)), maxPartBytes, func(offset uint64, data []byte) error {
		if offset >= last.end {
			copy(into[offset-last.end:], data)
		} else if maphash.Bytes(partSeed, data) != last.sums[(offset-start)/maxPartBytes] {
			return errSourceChanged
		}
		return nil
	})
	if err == nil && end < last.end {
		err = errSourceChanged
	}
	if err != nil {
		return 0, err
	}
	return int(end - last.end), nil
}
