package mount

import (
	"fmt"
	"sync"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/mount/proc"
)

// Until a read's first part is answered the kernel has counted nothing, so the call can still begin again after a truncation.

// longPartBytes spares shorter parts the look at their call. More can follow one only if the call has hundreds of small buffers.
const longPartBytes = 256 << 10

var partBuffers = sync.Pool{New: func() any { return new([maxPartBytes]byte) }}

// A storedRead is a call whose bytes are all in its caller's memory.
type storedRead struct {
	proc.Read
	call proc.Call
	end  uint64 // in the file
}

// storeRest is given a part that has been read. If that is seen to begin a longer call, it stores the rest. If the file changes meanwhile, it replaces the part too.
func (fs *filesystem) storeRest(r *request, first readPart, into []byte, offset uint64) (int, *storedRead, error) {
	call, err := fs.callIn(r)
	if err != nil || !call.MayReadMoreThan(len(into)) { // a hidden caller is refused only once the file has changed
		return len(into), nil, nil
	}
	read, seen := r.thread().ReadOf(call, uint64(r.inode), offset)
	if !seen || read.Start != offset || read.Length() <= uint64(len(into)) || read.Overlaps() {
		return len(into), nil, nil
	}
	// Older kernels do not pin this part's pages. After a fork, a store of the rest would give the caller a copy of one, perhaps huge, and the kernel would fill the other.
	if fs.store(r, read.Targets(offset, into)) != nil {
		return len(into), nil, nil
	}
	buffer := partBuffers.Get().(*[maxPartBytes]byte)
	defer partBuffers.Put(buffer)
	s, f := &storedRead{read, call, offset + uint64(len(into))}, first.file
	for more := true; more; {
		step := buffer[:min(offset+read.Length()-s.end, maxPartBytes)]
		n, err := fs.readDirect(r, f, step, s.end)
		switch {
		case err != nil: // the kernel would end the call there too
			return len(into), s, nil
		case !first.state.LastedUntil(f.ReadState(uint32(r.thread()))):
			return fs.readAgain(r, readPart{file: f}, s, into, offset)
		case fs.store(r, s.Targets(s.end, step[:n])) != nil: // it is for the kernel to say where bad memory ends the call
			return len(into), nil, nil
		}
		s.end += uint64(n)
		more = n == len(step) && s.end < offset+read.Length()
	}
	return len(into), s, nil
}

// answerFromStore serves the part that follows the last, unless the caller's memory cannot be read back, as when it may only be written.
func (fs *filesystem) answerFromStore(r *request, last readPart, into []byte) (n int, isServed bool, err error) {
	if n, err = fs.fetchStored(r, last.stored, last.end, into); err != nil {
		return 0, false, nil
	}
	defer r.outsideWrites()
	last.end += uint64(n)
	n, err = fs.endStoredPart(r, last, into, n, nil)
	return n, true, err
}

// endStoredPart remembers the call for as long as the kernel will ask for more of it.
func (fs *filesystem) endStoredPart(r *request, part readPart, into []byte, n int, err error) (int, error) {
	if err == nil {
		err = fs.fillMaps(r, part.end-uint64(n), into[:n])
	}
	if err == nil && n == len(into) && part.end < part.stored.Start+part.stored.Length() {
		fs.longReads.latest.Add(r.thread(), part)
	} else {
		fs.longReads.latest.Remove(r.thread())
	}
	return n, err
}

// store takes care only where the memory may be a map, whose pages can be dropped meanwhile (page_targets.go).
func (fs *filesystem) store(r *request, targets []proc.Target) error {
	return r.awaitMemory(func() error {
		if mapped, err := fs.mayBeMapped(r, targets); err != nil {
			return err
		} else if mapped {
			return fs.fill(r.thread(), targets)
		}
		return fs.whileCallersWait(targets, r.thread().Put)
	})
}

// fetchStored fills as much of into as has been stored from the offset on.
func (fs *filesystem) fetchStored(r *request, s *storedRead, offset uint64, into []byte) (int, error) {
	into = into[:min(uint64(len(into)), max(s.end, offset)-offset)]
	targets := s.Targets(offset, into)
	return len(into), r.awaitMemory(func() error {
		if mapped, err := fs.mayBeMapped(r, targets); err != nil {
			return err
		} else if mapped {
			return fs.device.AsOutsider(func() error { return forEach(targets, r.thread().Fetch) }) // see fill
		}
		return r.thread().Get(targets)
	})
}

func (fs *filesystem) mayBeMapped(r *request, targets []proc.Target) (bool, error) {
	if !fs.mayHaveStorableMaps() || len(targets) == 0 {
		return false, nil
	}
	private, err := r.thread().ArePrivate(targets)
	return !private, err
}

func asUnavailable(err error) error {
	if err != nil {
		return fmt.Errorf("%v: %w", err, paddock.ErrUnavailable)
	}
	return nil
}
