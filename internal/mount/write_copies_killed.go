package mount

import (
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
//   - The copy is dropped only if its thread is seen to have died in that very call, and no living process has the file open for writing.
//     Whoever else shares the open file would go on from the offset that the kernel has moved, and a drop would fail every other writer.
//
// Either way that close publishes as any other does, so nothing of the task's lands after it has been reaped.

// verdictPatience is how long a publication waits for that close. If the copy is kept, the file is incomplete all the same.
const verdictPatience = 2 * time.Second

// An unendedCopy is a file's latest copy, as of a part that was not to be its last.
type unendedCopy struct {
	file            *openFile
	thread, process proc.Thread
	call            int
	serial          uint64
	rest            schema.Span
	sent, length    uint64        // the bytes of its earlier parts, or fewer, and those of this one
	program         *proc.Program // nil if it cannot be seen
	// replaceable says that another thread's execve(2) would take over the thread's number.
	replaceable bool

	judging, judged, dropped atomic.Bool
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
	if c.length = uint64(len(part.Data)); last != nil && last.thread == thread && last.serial == c.serial {
		if c.program = last.program; part.Offset == last.rest.From {
			c.sent = last.sent + last.length
		}
	} else {
		c.program = fs.programs.Of(r.asker())
	}
	c.replaceable = r.asker().IsReplaceable()
	fs.unended.Store(r.inode, c)
	returned, since := part.Call.Returned, sync.OnceValue(time.Now)
	part.Call.Returned = func() bool {
		return returned() && (!c.awaitsVerdict() || !c.judging.Load() && time.Since(since()) > verdictPatience)
	}
	part.Call.Torn = func() bool {
		if !thread.IsDying() && !c.wasReplaced() {
			fs.unended.CompareAndDelete(f.Inode(), c)
		}
		return c.dropped.Load()
	}
}

// wasReplaced reports whether the thread's number may now be that of a thread whose execve(2) has killed it.
func (c *unendedCopy) wasReplaced() bool { return c.replaceable && c.program.HasEnded() }

// mayBeReplacedBy reports whether a closer that has the copier's number, and whose program has ended, may be another thread.
// A copier that was killed has been counted among the process's dead threads by then, with all that it had sent.
func (c *unendedCopy) mayBeReplacedBy(closer *proc.Caller) bool {
	if c.replaceable && closer.Thread.IsDying() { // as the next program is, if the descriptor was inherited
		return closer.Thread.WroteLess(max(c.sent, 1)) // sent lacks the step under way
	}
	return c.replaceable && !closer.OthersWroteLess(c.sent)
}

// awaitsVerdict reports whether a close may still show that the copy is to be dropped.
func (c *unendedCopy) awaitsVerdict() bool {
	return !c.judged.Load() && c.thread.IsDying() && !c.thread.HasEnded()
}

// judgeCopy comes first in a FLUSH of any of the file's descriptors, since that ends the closer's call.
func (fs *filesystem) judgeCopy(r *request) {
	found, has := fs.unended.Load(r.inode)
	if !has {
		return
	}
	c, closer := found.(*unendedCopy), r.asker()
	if closer.Process() != c.process {
		return
	}
	replaced := closer.EndsProgram() || c.program.HasEnded()
	if !closer.Thread.IsDying() && !replaced {
		if fs.countHasMoved(c.thread, c.serial) {
			fs.unended.CompareAndDelete(r.inode, c)
		}
		return
	}
	c.judging.Store(true)
	defer c.judged.Store(true)
	if !fs.unended.CompareAndDelete(r.inode, c) || closer.Thread == c.thread && !fs.diedIn(closer, c) && !(replaced && c.mayBeReplacedBy(closer)) {
		return
	}
	c.file.LeaveIncomplete(c.rest)
	if closer.Thread == c.thread && closer.IsIn(c.call) {
		r.ctx.uncounted(func() { c.dropped.Store(fs.hasNoOtherWriter(c.file)) })
	}
}

// diedIn is false only if the thread is seen to have left the copy. The kernel counts a call before it acts on the signal that ended that.
func (fs *filesystem) diedIn(closer *proc.Caller, c *unendedCopy) bool {
	count, err := fs.threads.WritesBefore(c.thread)
	return (err != nil || count == c.serial+1) && closer.MayBeIn(c.call)
}

// hasNoOtherWriter is for the open file of a dying process. One that /proc does not show, as in a ring or a socket, gets the error of the drop.
func (fs *filesystem) hasNoOtherWriter(f *openFile) bool {
	_, paged := f.record.IsRead()
	return f.IsOnlyWriter() && !(f.stores && paged) && !proc.HasLivingWriter(proc.File{Device: fs.number, Inode: uint64(f.Inode())})
}

// forgetCopy is for a RELEASE.
func (fs *filesystem) forgetCopy(f *openFile) {
	if c, has := fs.unended.Load(f.Inode()); has && c.(*unendedCopy).file == f {
		fs.unended.CompareAndDelete(f.Inode(), c)
	}
}
