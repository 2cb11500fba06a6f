package mount

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/paddockfs/paddock/internal/client"
	"github.com/paddockfs/paddock/internal/mount/proc"
)

// The mount has no copy of the rest of a write by io_uring, io_submit(2) or a 32-bit program. Only the death of its program can cut such a call short
// without a true count. That may leave no trace, since the kernel makes no request for a part whose buffer it can no longer page in. So there is one rule:
//
//	A call counts as whole only if its program outlived it, or if its bytes are all of a request that the program has made to that file.
//
// Any other is dropped, and the file's writers fail. If a request showed that it went further, the calls before it have been published first.
//
// A ring's worker also ends with the thread that made it, a program may take its results and then exit, and a request may name a registered file.
// /proc hints at each, and proves none. Such a call is kept in doubt: the file becomes incomplete, unless the program closes or syncs it.

// An unseenCall is such a write, as of one of its parts. If no request was found, it may be several that follow each other.
type unseenCall struct {
	file         *openFile
	thread       proc.Thread
	serial, next uint64              // of the part that would follow
	arrived      uint64              // bytes
	requests     []proc.WriteRequest // that begin with just those
	ended        bool                // one of them has no more
	proved       bool                // and is known to be to this file
	rings        *proc.HeldRings
	program      *proc.Program
	told         atomic.Bool // of an error, while its caller lived
}

// ringsHeldFor bounds the hold on rings whose call is never asked about, as when its draft has failed.
const ringsHeldFor = time.Minute

// watchUnseen prepares a part. Last is the file's unseen call as of the part before, if any, and unique is the number of the request.
func (fs *filesystem) watchUnseen(r *request, f *openFile, call proc.Call, part *client.Part, last *unseenCall, unique uint64, synced bool) (*unseenCall, error) {
	writer, length := r.asker(), uint64(len(part.Data))
	if writer.IsKernelThread() {
		return nil, nil
	}
	c := &unseenCall{file: f, thread: writer.Thread, serial: part.Call.Serial, next: part.Offset + length}
	if writer.ServesRing() {
		c.rings = c.thread.HoldBusyRings()
	}
	begins := last == nil || last.ended || last.told.Load() || !f.Continues(part) || last.thread != c.thread || last.next != part.Offset
	if begins {
		c.requests = writer.WriteRequests(c.rings, proc.File{Device: fs.number, Inode: uint64(r.inode)}, part.Offset, part.Append)
	} else {
		c.requests, c.arrived, c.program = slices.Clone(last.requests), last.arrived, last.program
	}
	c.match(part.Data)
	if c.ended {
		c.rings.Close()
	} else if c.rings != nil {
		time.AfterFunc(ringsHeldFor, c.rings.Close)
	}
	if begins && !c.ended && (len(c.requests) > 0 || length == maxPartBytes) {
		fs.between(r.inode, 0)
		if err := f.Publish(r.ctx); err != nil {
			return c, err
		}
	}
	// The bytes of a splice(2) are the kernel's, so only a withdrawal can end it early.
	mayGoOn := !c.proved && writer.WritesOwnMemory()
	if mayGoOn && c.program == nil {
		c.program = fs.programs.Of(writer)
	}
	replaceable := mayGoOn && writer.IsReplaceable()
	// A synced call through the pages that finished has sent an FSYNC, which ended it while the thread lived.
	unsynced := synced && !f.direct
	if unsynced && !part.Append && !call.NamesOffset() {
		f.synced.expectSync(c.thread, part)
	}
	part.Call.Torn = func() bool {
		defer c.rings.Close()
		suspect := mayGoOn || unsynced || !c.ended && (fs.device.LastWithdrawn() > unique || length == maxPartBytes)
		if !suspect || c.told.Load() || !replaceable && !c.thread.IsDying() {
			return false
		}
		if seemsWhole := c.ended && !unsynced || c.rings.AreReaped() || c.program.SeemsToRun(); !seemsWhole {
			return true
		}
		if !c.proved {
			fs.doubt(c)
		}
		return false
	}
	// A withdrawal shows only once a later request has been read. The probe makes one.
	returned := part.Call.Returned
	part.Call.Returned = func() bool { return returned() && !(c.thread.IsDying() && fs.probe(f)) }
	return c, nil
}

// match takes in a part, and keeps the requests that go on with its bytes.
func (c *unseenCall) match(data []byte) {
	from := c.arrived
	c.arrived += uint64(len(data))
	ends := func(w proc.WriteRequest) bool { return w.Length() == c.arrived && w.Has(from, data) }
	c.proved = slices.ContainsFunc(c.requests, func(w proc.WriteRequest) bool { return !w.ToAnyFile && ends(w) })
	if c.ended = c.proved || slices.ContainsFunc(c.requests, ends); !c.ended {
		c.requests = slices.DeleteFunc(c.requests, func(w proc.WriteRequest) bool { return w.Length() <= c.arrived || !w.Has(from, data) })
	}
}

// A doubt is of a call that has been kept, though it may have been cut short.
type doubt struct {
	file    *openFile
	program *proc.Program // nil if none can end it
}

func (fs *filesystem) doubt(c *unseenCall) {
	inode := c.file.Inode()
	if earlier, found := fs.doubts.LoadOrStore(inode, doubt{c.file, c.program}); found && !earlier.(doubt).program.IsSame(c.program) {
		fs.doubts.Store(inode, doubt{file: c.file})
	}
}

// vouch is for the end of a close or a sync. A program that makes one has outlived its calls.
func (fs *filesystem) vouch(r *request) {
	if d, found := fs.doubts.Load(r.inode); found && d.(doubt).program.Includes(r.asker()) {
		fs.doubts.CompareAndDelete(r.inode, d)
	}
}

// releaseUnseen is for a RELEASE, which shows that all the open file's calls are over.
func (fs *filesystem) releaseUnseen(f *openFile) {
	if c := f.unseen.Load(); c != nil && f.Continues(&client.Part{Offset: c.next, Call: &client.Call{Thread: uint32(c.thread), Serial: c.serial}}) {
		fs.between(f.Inode(), uint32(c.thread))
	}
	if d, found := fs.doubts.Load(f.Inode()); found && d.(doubt).file == f && fs.doubts.CompareAndDelete(f.Inode(), d) {
		f.LeaveIncomplete()
	}
}

// supersede is for the outcome of any part. Next is nil unless that part is of an unseen call.
func (f *openFile) supersede(last, next *unseenCall, writer proc.Thread, err error) {
	if err == nil {
		f.unseen.Store(next)
		if last != nil {
			last.rings.Close()
		}
		return
	}
	if next != nil {
		next.rings.Close()
	}
	if last != nil && last.thread == writer && !writer.IsKilled() {
		last.told.Store(true)
	}
}

// isCutByKill reports whether a direct part may lack its end, because a kill has kept the kernel from paging in more of the buffer.
// Such a part is as good as withdrawn, and is refused.
func isCutByKill(writer *proc.Caller, call proc.Call, length int) bool {
	return !call.HasJust(length) && !call.IsCopy() && length < maxPartBytes && writer.WritesOwnMemory() && writer.Thread.IsKilled()
}
