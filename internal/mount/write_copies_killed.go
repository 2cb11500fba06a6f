package mount

import (
	"context"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/paddockfs/paddock/internal/client"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/mount/proc"
)

// The kernel leaves a copy between two steps if its caller is killed, and asks nothing. A handled signal ends one in the same way, with a count that is true.
// But a process closes its files before it ends, and its thread then still shows the call in which it died. So:
//
//   - If a copy had more to come, and its program dies before it is seen to have outlived that, the file becomes incomplete.
//   - The copy is dropped only if its thread is seen to have died in that very call, and the file is then released by its last writer.
//     Whoever else shares the open file would go on from the offset that the kernel has moved, and a drop would fail every other writer.

// releasePatience is how long such a copy waits for that release. If it is kept, the file is incomplete all the same.
const releasePatience = 2 * time.Second

// An unendedCopy is a file's latest copy, as of a part that was not to be its last.
type unendedCopy struct {
	file            *openFile
	thread, process proc.Thread
	call            int
	serial          uint64
	rest            schema.Span

	marking sync.Once
	// killed says that its thread has died in it. Shared says that a living process has closed the open file since.
	killed, shared, dropped atomic.Bool
}

// watchCopy prepares a part of a Stepwise call. End is where the kernel has said that the call ends, or 0.
func (fs *filesystem) watchCopy(r *request, f *openFile, call proc.Call, part *client.Part, end uint64) {
	thread, reached := r.thread(), part.Offset+uint64(len(part.Data))
	found, _ := fs.unended.LoadAndDelete(r.inode)
	last, _ := found.(*unendedCopy)
	if end == 0 && last != nil && last.thread == thread && last.serial == part.Call.Serial && reached < last.rest.To {
		end = last.rest.To
	} else if end == 0 {
		// The next step will find at least what the source has now. But a file in /sys claims to have a page, whatever it has.
		if _, start, length := thread.CopyTarget(call); length > uint64(syscall.Getpagesize()) {
			end = start + length
		}
	}
	if reached >= end || part.Call.Torn != nil {
		return
	}
	c := &unendedCopy{file: f, thread: thread, process: r.asker().Process(), call: call.Number, serial: part.Call.Serial, rest: schema.Span{From: reached, To: end}}
	fs.unended.Store(r.inode, c)
	returned, since := part.Call.Returned, sync.OnceValue(time.Now)
	part.Call.Returned = func() bool {
		return returned() && (!c.awaitsVerdict() || time.Since(since()) > releasePatience)
	}
	part.Call.Torn = func() bool {
		if !thread.IsDying() {
			fs.unended.CompareAndDelete(f.Inode(), c)
		}
		return c.dropped.Load()
	}
}

// awaitsVerdict reports whether a close or a release may still show that the copy is to be dropped.
func (c *unendedCopy) awaitsVerdict() bool {
	return !c.shared.Load() && (c.killed.Load() || c.thread.IsDying() && !c.thread.HasEnded())
}

// closesKilledCopy comes first in a FLUSH. It reports whether that must not wait for the publication, because only its answer brings the release.
func (fs *filesystem) closesKilledCopy(r *request, closed *openFile) bool {
	found, has := fs.unended.Load(r.inode)
	if !has {
		return false
	}
	c, closer := found.(*unendedCopy), r.asker()
	f := c.file
	switch isOwn := closer.Process() == c.process; {
	case !closer.Thread.IsDying() && !closer.IsExecuting():
		if closed == f {
			c.shared.Store(true)
		}
		if isOwn && fs.countHasMoved(c.thread, c.serial) {
			fs.unended.CompareAndDelete(f.Inode(), c)
		}
		return false
	case !isOwn:
		return false
	case closer.Thread == c.thread && !fs.diedIn(closer, c):
		fs.unended.CompareAndDelete(f.Inode(), c)
		return false
	}
	c.marking.Do(func() { f.LeaveIncomplete(c.rest) })
	if closer.Thread != c.thread || !closer.IsIn(c.call) || !f.Continues(&client.Part{Offset: c.rest.From, Call: &client.Call{Thread: uint32(c.thread), Serial: c.serial}}) {
		return false
	}
	c.killed.Store(true)
	return !c.shared.Load() && f.IsOnlyWriter()
}

// diedIn is false only if the thread is seen to have left the copy. The kernel counts a call before it acts on the signal that ended that.
func (fs *filesystem) diedIn(closer *proc.Caller, c *unendedCopy) bool {
	count, err := fs.threads.WritesBefore(c.thread)
	return (err != nil || count == c.serial+1) && closer.MayBeIn(c.call)
}

// giveUpClose is FlushFor for a process that is killed while it waits.
func (f *openFile) giveUpClose() {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	_ = f.FlushFor(ctx, func() client.Closer { return client.GoesOn }) // nobody is left to hear
}

// releaseKilledCopy is for a RELEASE.
func (fs *filesystem) releaseKilledCopy(f *openFile) {
	found, _ := fs.unended.Load(f.Inode())
	if c, _ := found.(*unendedCopy); c != nil && c.file == f && fs.unended.CompareAndDelete(f.Inode(), c) && c.killed.Load() {
		c.dropped.Store(!c.shared.Load() && f.IsOnlyWriter())
		fs.between(f.Inode(), uint32(c.thread))
	}
}
