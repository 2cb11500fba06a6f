package mount

import (
	"errors"
	"os"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"
	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock/internal/client"
	"github.com/paddockfs/paddock/internal/mount/proc"
)

// The kernel cuts a direct read or write into parts of at most maxPartPages runs of memory,
// each within one page, and of at most maxPartBytes. That many bytes fit in that
// many pages however they are aligned, so every part of a write(2) but the last is exactly that long.
// With its head a request then fits in the largest pipe that needs no privilege (fusedev/pipe.go).
const (
	maxPartPages = 255
	maxPartBytes = (maxPartPages-1)*4096 + 1
)

const (
	// procPatience is how long /proc may take to say whether a call is over, before a probe is tried as well.
	procPatience = 250 * time.Millisecond
	// maxProbes bounds the threads that wait for files' locks.
	maxProbes = 1024
)

// callOf returns the call that a part of the given length belongs to, or nil if the part must be its last.
// No FUSE request says where a write(2) ends. A vectored one may be cut at any length, as may one through the page cache.
//
// The kernel counts each thread's finished write calls in /proc. The count is read while a part is in hand.
// Parts with one count are of one call, and that call has returned once the count has moved.
// But io_uring, aio and splice are not counted. Those take a probe, or where that cannot get to the file, a look at the thread's stack.
func (fs *filesystem) callOf(f *openFile, writer proc.Thread, in proc.Call, length int) *client.Call {
	if f.direct && length < maxPartPages && !in.IsCopy() {
		return nil
	}
	short := f.direct && length < maxPartBytes
	count, err := fs.threads.WritesBefore(writer)
	cutShort := fs.device.Severed // a forced unmount makes the call return, though more of it was to come
	if short && (in.Number == unix.SYS_WRITE || in.Number == unix.SYS_PWRITE64) {
		cutShort = nil
	}
	returned := func() bool {
		switch {
		case err == nil && fs.countHasMoved(writer, count):
			return true
		case err == nil && in.IsCounted():
			now, _, blocked := writer.BlockedIn()
			return blocked && now.Number != in.Number // another thread has its number
		}
		return !fs.probe(f) && writer.IsOutsideFUSE()
	}
	return &client.Call{Thread: uint32(writer), Serial: count, Stepwise: err == nil && in.IsCopy(), CutShort: cutShort,
		Returned: unlessStuck(returned, func() { fs.probe(f) })}
}

// writeCall returns the buffers of the call that begins with the part. A vector is read once, unless that fails.
func (r *request) writeCall(call proc.Call, part *client.Part) proc.VectoredWrite {
	if r.write == nil || r.write.Err != nil {
		r.write = new(r.thread().VectoredWrite(call, uint64(r.inode), part.Offset, part.Append))
	}
	return *r.write
}

// isSource reports whether the call's buffers have the bytes that the kernel sends, of which data follows the first done.
// A filesystem that is stacked on this one may be writing others. To compare them is the last resort, since another thread may be changing them.
func (r *request) isSource(write proc.VectoredWrite, done uint64, data []byte) bool {
	return write.IsTo(proc.File{Device: r.fs.number, Inode: uint64(r.inode)}) || write.Has(done, data) || r.asker().Stack().WritesThroughOverlay()
}

// unlessStuck returns a function that asks returned, but says false and calls instead if the answer is slow to come.
//
// Reading about a thread in /proc blocks while it is in execve(2). Linux 6.1 closes its files in that time,
// and those closes may be waiting for the calls of a second such thread, whose own closes are waiting for the first's.
func unlessStuck(returned func() bool, instead func()) func() bool {
	var asking singleflight.Group
	var over atomic.Bool // an answer counts however late it is
	return func() bool {
		select {
		case <-asking.DoChan("", func() (any, error) { return over.CompareAndSwap(false, returned()), nil }):
		case <-time.After(procPatience):
			instead()
		}
		return over.Load()
	}
}

func (fs *filesystem) countHasMoved(writer proc.Thread, count uint64) bool {
	now, err := fs.threads.Writes(writer)
	return errors.Is(err, os.ErrNotExist) || errors.Is(err, unix.ESRCH) || err == nil && now != count
}

// probe has a visitor take the kernel's lock of the file, which a write holds from its first part to its last.
//
// It does not wait, since the lock's holder may be waiting for us. It reports false
// if the last visitor could not get to the file, as when the mount point is covered.
func (fs *filesystem) probe(f *openFile) (works bool) {
	if fs.device.Severed() {
		return false
	}
	if !f.probing.Swap(true) {
		go func() {
			defer f.probing.Store(false)
			fs.probes <- struct{}{}
			defer func() { <-fs.probes }()
			f.unreachable.Store(!kernel{fs}.Lock(f.Inode(), func() { fs.between(f.Inode(), 0) }))
		}()
	}
	return !f.unreachable.Load()
}
