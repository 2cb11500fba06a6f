package mount

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"syscall"
	"time"

	"github.com/paddockfs/paddock/internal/client"
	"github.com/paddockfs/paddock/internal/mount/proc"
)

// A read through the page cache begins with a GETATTR, unless the attributes are lent. Package vfs then has changes wait for it.
// If one overtakes it all the same, the mount stores the file's new bytes over those that the call has already copied.
// Where it cannot find that memory, it refuses the loads that the call waits for, and the kernel ends it with a short count.

// mendPatience is how long a load waits for such a call to get a processor, and fall asleep.
const mendPatience = 2 * time.Second

// A cachedRead implements vfs.Read.
type cachedRead struct {
	fs       *filesystem
	file     *openFile
	thread   proc.Thread
	returned func() bool

	mu    sync.Mutex
	state client.ReadState // of all that it has in hand
	size  uint64
}

// newCachedRead is given the thread's count of finished reads. That does not move for a ring, and a copy goes on after it has its pages.
func (fs *filesystem) newCachedRead(f *openFile, thread proc.Thread, reads uint64, counted bool) *cachedRead {
	return &cachedRead{fs: fs, file: f, thread: thread, returned: unlessStuck(func() bool {
		now, err := fs.threads.Reads(thread)
		return err != nil || now != reads || !counted && thread.HasLeftPages()
	}, func() {})}
}

// see notes the state that the call goes by from now on.
func (c *cachedRead) see(state client.ReadState) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.state, c.size = state, c.file.LastAttr().Size
}

func (c *cachedRead) Returned() bool { return c.returned() }

func (c *cachedRead) Mend(ctx context.Context) error {
	c.mu.Lock()
	before, size := c.state, c.size
	c.mu.Unlock()
	now := c.file.ReadState(uint32(c.thread))
	if before.IsOfSameWrites(now) {
		return nil
	}
	soon, cancel := context.WithTimeout(ctx, mendPatience)
	defer cancel()
	asleep, err := proc.AwaitPageReaders(soon, []proc.Thread{c.thread})
	if err == nil && (len(asleep) == 0 || c.returned()) {
		return nil
	}
	call, _, _ := c.thread.BlockedIn()
	read, seen := c.thread.Read(call, uint64(c.file.Inode()))
	end := min(read.Start+read.Length(), c.file.LastAttr().Size)
	// If the file has shrunk, the call may have counted bytes that it no longer has.
	if err != nil || !seen || !c.thread.AwaitsNextPage() || end < min(read.Start+read.Length(), size) || !now.LastedUntil(now) {
		return errOvertaken
	}
	buffer := make([]byte, min(read.Length(), rereadStepBytes))
	for offset := read.Start; offset < end; offset += uint64(len(buffer)) {
		n, err := c.file.ReadDelegated(ctx, buffer[:min(uint64(len(buffer)), end-offset)], offset)
		if err == nil && c.returned() { // it has been killed
			return nil
		}
		if err = cmp.Or(err, asUnavailable(c.fs.fill(c.thread, read.Targets(offset, buffer[:n])))); err != nil {
			return err
		}
	}
	if !now.LastedUntil(c.file.ReadState(uint32(c.thread))) {
		return errOvertaken
	}
	c.see(now)
	return nil
}

var errOvertaken = fmt.Errorf("the file has changed during a read of its pages: %w", syscall.EIO)

// settleFor returns the size for a call that is about to use pages. Unless it only seeks, they are kept until it has them.
func (fs *filesystem) settleFor(r *request, f *openFile) (uint64, error) {
	reader := r.thread()
	call, _ := fs.callIn(r)
	reads, hidden := fs.threads.Reads(reader)
	if hidden != nil || call.Seeks() {
		return f.record.Settle(r.ctx, uint32(reader))
	}
	read := fs.newCachedRead(f, reader, reads, call.IsRead())
	read.see(f.ReadState(uint32(reader)))
	if err := f.record.BeginRead(r.ctx, uint32(reader), read); err != nil {
		return 0, err
	}
	read.see(f.ReadState(uint32(reader)))
	var err error
	if call.IsCopy() {
		err = fs.noteCopyStep(r, f, call, reads)
	} else if !call.IsRead() {
		err = fs.noteRingStep(r, f)
	}
	if err != nil {
		return 0, err
	}
	return f.record.Settle(r.ctx, uint32(reader))
}

// A ringMark is what a file was like at a descriptor's reads by io_uring, until another node changed it.
type ringMark struct {
	state  client.ReadState
	grants uint64
}

// noteRingStep is for the GETATTR of a read that may be by io_uring. That takes the pages which are there, and comes back later for the rest,
// with nothing to say which read it goes on with. Nor does anything prove that the earlier reads are over. So after a change only first tries are let through.
// The kernel ends a read that is refused with the count that it has. Its first try has had pages loaded, so the next gets further.
func (fs *filesystem) noteRingStep(r *request, f *openFile) error {
	reading := fs.threads.Reading(r.thread())
	if !reading.ByRing {
		return nil
	}
	now := &ringMark{f.ReadState(uint32(r.thread())), f.record.Grants()}
	// A write of this node waits for a try, and not for the whole read.
	if mark := f.ringMark.Load(); mark == nil || mark.state.IsOfSameWrites(now.state) || mark.grants == now.grants {
		f.ringMark.CompareAndSwap(mark, now)
		return nil
	}
	switch {
	case reading.IsFirstTry:
		f.triesFirst.Store(true)
		return nil
	case f.triesFirst.Load():
		return errSourceChanged
	}
	return syscall.ESTALE // its reads all go to workers, and to make them again would not help
}
