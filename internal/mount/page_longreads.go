package mount

import (
	"cmp"
	"errors"
	"fmt"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/semaphore"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/client"
	"github.com/paddockfs/paddock/internal/mount/proc"
)

// The kernel asks for a long direct read in parts, and reports those that it has been given, whatever comes of the next.
// So the mount stores the whole call in its caller's memory before it answers the first part, and answers the others from there (page_storedreads.go).
// If it could not, and the file changes between two parts, it reads the whole call again from one publication, and stores that.

// readersKept is more threads than are in a read at once.
const readersKept = 1 << 14

// A call is read again in steps of rereadStepBytes. All such calls together hold rereadBytes at most.
const rereadStepBytes, rereadBytes = 4 << 20, 32 << 20

type longReads struct {
	latest  *lru.Cache[proc.Thread, readPart]
	steps   *lru.Cache[proc.Thread, copyStep]
	memory  *semaphore.Weighted // for calls that are being read again
	earlier *semaphore.Weighted // for the parts whose sums are being checked
}

// A readPart is one that more of its call may follow.
type readPart struct {
	file  *openFile
	end   uint64
	state client.ReadState // that the file had before it
	// extents are the file's as of the part. If it then shrinks below what the kernel has counted, the call is finished from those.
	extents client.ExtentMap
	stored  *storedRead // nil unless more of the call is in its caller's memory
	sums    partSums    // see page_ringreads.go
	// cut says that the next part has been refused, and that io_uring may ask for it again.
	cut bool
}

func newLongReads() longReads {
	latest, _ := lru.New[proc.Thread, readPart](readersKept) // fails only for a size below 1
	steps, _ := lru.New[proc.Thread, copyStep](readersKept)
	return longReads{latest, steps, semaphore.NewWeighted(rereadBytes), semaphore.NewWeighted(maxSummedParts * maxPartBytes)}
}

// readInOneState is readDirect for a request that may be a part of its call.
func (fs *filesystem) readInOneState(r *request, f *openFile, into []byte, offset uint64) (n int, err error) {
	last, _ := fs.longReads.latest.Peek(r.thread())
	part := readPart{file: f, state: f.ReadState(uint32(r.thread()))}
	follows := last.file == f && last.end == offset
	if !follows {
		last.sums = partSums{}
	} else if last.cut {
		fs.longReads.latest.Remove(r.thread())
		return 0, errSourceChanged
	}
	if follows && last.stored != nil {
		call, err := fs.callIn(r)
		if follows = err != nil || call == last.stored.call; follows { // or else its thread has died, and left the number to another
			if n, isServed, err := fs.answerFromStore(r, last, into); isServed {
				return n, err
			}
		}
	}
	for overtaken := true; overtaken; { // by a truncation, which leaves no extents from which to finish the call
		n, err = fs.readDirect(r, f, into, offset)
		part.extents = f.ExtentMapAt(offset)
		overtaken = err == nil && n == len(into) && n >= maxPartPages && f.LastAttr().Size < offset+uint64(n)
	}
	if err == nil && follows && !last.state.LastedUntil(f.ReadState(uint32(r.thread()))) {
		n, part.stored, err = fs.mendRead(r, &last, into, n)
	}
	if err == nil && part.stored == nil && n == len(into) && n > longPartBytes {
		n, part.stored, err = fs.storeRest(r, part, into, offset)
	}
	if part.end = offset + uint64(n); part.stored != nil {
		return fs.endStoredPart(r, part, into, n, err)
	} else if err == nil && n > 0 && (n < len(into) || n >= maxPartPages) { // a copy or a ring goes on even after a short part
		part.sums = last.sums.with(into[:n], n < len(into))
		fs.longReads.latest.Add(r.thread(), part)
	} else if last.cut = errors.Is(err, errSourceChanged) && fs.threads.Reading(r.thread()).ByRing; last.cut {
		fs.longReads.latest.Add(r.thread(), last)
	} else if last.file != nil {
		fs.longReads.latest.Remove(r.thread())
	}
	if err != nil {
		return 0, err
	}
	return n, fs.fillMaps(r, offset, into[:n])
}

// mendRead replaces the n bytes that have been read after the last part, if they are seen to be of the same call.
func (fs *filesystem) mendRead(r *request, last *readPart, into []byte, n int) (int, *storedRead, error) {
	call, err := fs.callIn(r)
	if err != nil {
		return 0, nil, err
	}
	if start, seen := r.thread().SplicesFrom(call, uint64(r.inode)); seen && start < last.end {
		return 0, nil, errSourceChanged
	}
	read, seen := r.thread().ReadOf(call, uint64(r.inode), last.end)
	if !seen && n > 0 {
		n, err = fs.readAfterSums(r, last, into, n)
		return n, nil, err
	}
	if !seen || read.Start >= last.end {
		return n, nil, nil
	}
	return fs.readAgain(r, *last, &storedRead{call: call, Read: read}, into, last.end)
}

// readAgain stores the whole call, and then fetches the part at the offset.
// It leaves the earlier parts alone if no publication that it can read reaches their end, since the kernel has counted them.
func (fs *filesystem) readAgain(r *request, last readPart, s *storedRead, into []byte, offset uint64) (n int, _ *storedRead, err error) {
	s.end, err = fs.pour(r, last, s.Start, s.Start+s.Length(), int64(min(s.Length(), rereadStepBytes)), func(offset uint64, data []byte) error {
		return fs.store(r, s.Targets(offset, data))
	})
	if err == nil {
		n, err = fs.fetchStored(r, s, offset, into)
	}
	return n, s, err
}

// pour hands a range of one publication to take, as client.Pour does, unless none reaches the end of the last part.
func (fs *filesystem) pour(r *request, last readPart, from, to uint64, step int64, take func(offset uint64, data []byte) error) (end uint64, err error) {
	f := last.file
	if err := f.record.TakeStores(r.ctx, from, to); err != nil {
		return 0, err
	}
	if err := fs.longReads.memory.Acquire(r.ctx, step); err != nil {
		return 0, fmt.Errorf("%v: %w", err, paddock.ErrUnavailable)
	}
	store := func(offset uint64, data []byte) error {
		if err := f.MayRead(r.ctx, r.caller); err != nil {
			return err
		}
		return take(offset, data)
	}
	// This needs no delegation. If the call does, its latest part has had other nodes publish what they wrote before it.
	end, err = f.Pour(r.ctx, client.Pouring{From: from, To: to, Least: last.end, Earlier: last.extents, Buffer: make([]byte, step), Store: store})
	fs.longReads.memory.Release(step)
	if err != nil {
		return 0, err
	}
	return end, cmp.Or(f.record.Extend(r.ctx), f.MayRead(r.ctx, r.caller))
}
