package mount

import (
	"context"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/client"
	"github.com/paddockfs/paddock/internal/mount/fusedev"
	"github.com/paddockfs/paddock/internal/mount/proc"
)

// The mount has no copy of the rest of a write by io_uring, io_submit(2) or a 32-bit program, nor of one whose vector it cannot read. Only the death of its program
// can cut such a call short without a true count. That may leave no trace, since the kernel makes no request for a part whose buffer it can no longer page in. So there is one rule:
//
//	A call counts as whole only if its program outlived it, or if its bytes are all of a request that the program has made to that file.
//
// Any other is dropped, and the file's writers fail. The calls before it are published.
//
// A ring's worker also ends with the thread that made it, a program may take its results and then exit, and a request may name a registered file or a vector that has been used again.
// /proc hints at each, and proves none. Such a call is kept in doubt: the file becomes incomplete, unless the program closes or syncs it.

// An unseenCall is such a write, as of one of its parts. If no request was found, it may be several that follow each other.
type unseenCall struct {
	file         *openFile
	thread       proc.Thread
	serial, next uint64              // of the part that would follow
	arrived      uint64              // bytes
	begins       uint64              // the offset of the first part that may not have been its call's last
	wasShort     bool                // the part had less than maxPartBytes
	hasFewPages  bool                // and the device has shown that it did not fill its request
	requests     []proc.WriteRequest // that begin with just those
	ended        bool                // one of them has no more, and none that has can be the call's
	proved       bool                // and it is known to be to this file
	mayHaveEnded bool                // one has no more, but another has. A ring keeps the entries of finished requests.
	hinted       bool                // each entry of a ring that names this place has too few buffers to go on
	buffers      int                 // the most that any such entry gives its vector, as of the first part
	rings        *proc.HeldRings
	program      *proc.Program
	isOrphan     atomic.Bool // see orphans
	told         atomic.Bool // of an error, while its caller lived
}

// ringsHeldFor bounds the hold on rings whose call is never asked about, as when its draft has failed.
const ringsHeldFor = time.Minute

// hidesLength reports whether a part of a counted call is of an unseenCall. A synced direct one waits for its vector instead.
func (fs *filesystem) hidesLength(r *request, f *openFile, call proc.Call, part *client.Part, last *unseenCall, synced bool) bool {
	switch {
	case call.Buffers() == 0 || synced && f.direct:
		return false
	case last != nil && last.thread == r.thread() && last.serial == part.Call.Serial && last.next == part.Offset:
		return true
	case f.direct && (!mayBeginRecord(call, part) || f.synced.isUnderWay()), fs.pagedCallOf(r.inode) != nil:
		return false
	}
	return r.writeCall(call, part).Err != nil
}

// watchUnseen prepares a part. Last is the file's unseen call as of the part before, if any.
func (fs *filesystem) watchUnseen(r *request, f *openFile, call proc.Call, part *client.Part, last *unseenCall, in *fuse.WriteIn, synced bool) (*unseenCall, error) {
	writer, length, unique := r.asker(), uint64(len(part.Data)), in.Unique
	if writer.IsKernelThread() {
		return nil, nil
	}
	c := &unseenCall{file: f, thread: writer.Thread, serial: part.Call.Serial, next: part.Offset + length, wasShort: length < maxPartBytes}
	if writer.ServesRing() {
		fs.hasServedRing.Store(true)
		if c.rings = c.thread.HoldBusyRings(); f.direct {
			fs.countPages(f)
		}
	}
	c.hasFewPages = f.direct && c.wasShort && in.WriteFlags&fusedev.WriteHasFewPages != 0
	isHinted := func() bool {
		return f.direct && c.wasShort && in.WriteFlags&fusedev.WriteHasAllPages == 0 && c.buffers > 0 && !mayFillPart(len(part.Data), c.buffers)
	}
	begins := last == nil || last.ended || last.told.Load() || !f.Continues(part) || last.thread != c.thread || last.next != part.Offset
	if !begins && last.mayHaveEnded {
		begins = !slices.ContainsFunc(last.requests, func(w proc.WriteRequest) bool { return w.Has(last.arrived, part.Data) })
	}
	// A short part whose request was not found may have ended its call, so the next may have a request of its own.
	mayBegin := begins || c.rings != nil && last.rings != nil && last.wasShort && len(last.requests) == 0
	if mayBegin {
		c.requests, c.begins = writer.WriteRequests(c.rings, proc.File{Device: fs.number, Inode: uint64(r.inode)}, part.Offset, part.Append), part.Offset
		cannotGoOn := func(w proc.WriteRequest) bool {
			return f.direct && c.wasShort && w.Vectored > 0 && !mayFillPart(len(part.Data), w.Vectored)
		}
		for _, w := range c.requests {
			c.buffers = max(c.buffers, w.Vectored)
		}
		c.hinted = isHinted()
		c.match(part.Data)
		c.requests = slices.DeleteFunc(c.requests, cannotGoOn) // whatever its vector has come to say
	}
	if !mayBegin || !begins && !c.seemsToFollow(last) {
		c.requests, c.arrived, c.begins = slices.Clone(last.requests), last.arrived, last.begins
		if last.mayHaveEnded && c.rings != nil && last.rings != nil && c.rings.HavePostedSince(last.rings) == proc.Yes {
			c.requests = nil // it may as well be a new call with the same bytes, so none of them says where it ends
		}
		c.buffers = last.buffers
		c.hinted = isHinted()
		c.match(part.Data)
	}
	if !begins {
		c.program = last.program
	}
	if !begins && last.wasShort && f.direct && call.Number == unix.SYS_SPLICE { // only a pipe with hundreds of buffers has more
		c.begins = part.Offset
	}
	if call.Buffers() > 0 && f.direct && !mayBeginRecord(call, part) {
		c.ended, c.proved = true, true
	}
	part.Call.Begins = c.begins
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
	if !c.proved && c.program == nil {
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
		// Once the program has taken a result, a withdrawal after a part that can have no sequel is its next write's.
		withdrawn := fs.device.LastWithdrawn() > unique && !(c.isOver() && c.rings.HaveGivenResult())
		seemsCut := unsynced || !c.ended && (withdrawn || !c.wasShort)
		if !mayGoOn && !seemsCut || c.told.Load() || !replaceable && (!c.thread.IsDying() || c.rings == nil && c.thread.HasExited()) {
			return false
		}
		seemsOver := c.isOver() || len(c.requests) == 0 && c.rings.HaveGivenResult()
		if seemsWhole := seemsOver && !seemsCut || c.rings.AreReaped() || c.program.SeemsToRun(); !seemsWhole {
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

// isOver reports whether no part can follow this one.
func (c *unseenCall) isOver() bool { return c.ended || c.hinted && len(c.requests) == 0 }

// seemsToFollow reports whether the part seems to begin a call, after one whose request was not found. That decides only how much is dropped, from a file that is then incomplete.
func (c *unseenCall) seemsToFollow(last *unseenCall) bool {
	posted := c.rings.HavePostedSince(last.rings)
	return c.ended || len(c.requests) > 0 || c.hinted || last.hinted || posted == proc.Yes || posted == proc.Unknown && c.file.direct
}

// match takes in a part, and keeps the requests that go on with its bytes.
func (c *unseenCall) match(data []byte) {
	from := c.arrived
	c.arrived += uint64(len(data))
	has := func(w proc.WriteRequest) bool { return w.IsCertain || w.Has(from, data) }
	ends := func(w proc.WriteRequest) bool { return w.Length() == c.arrived && has(w) }
	goesOn := func(w proc.WriteRequest) bool { return w.Length() > c.arrived && has(w) }
	oneEnds := slices.ContainsFunc(c.requests, ends)
	c.mayHaveEnded = oneEnds && slices.ContainsFunc(c.requests, func(w proc.WriteRequest) bool { return c.mayBeCutFrom(w, len(data)) && goesOn(w) })
	c.ended = oneEnds && !c.mayHaveEnded
	c.proved = c.ended && slices.ContainsFunc(c.requests, func(w proc.WriteRequest) bool { return !w.ToAnyFile && ends(w) })
	if !c.ended {
		c.requests = slices.DeleteFunc(c.requests, func(w proc.WriteRequest) bool { return !goesOn(w) })
	}
}

// mayBeCutFrom reports whether the kernel could have made a part of that length from a longer request.
func (c *unseenCall) mayBeCutFrom(w proc.WriteRequest, length int) bool {
	if !c.file.direct {
		return !c.wasShort || c.next%uint64(os.Getpagesize()) == 0
	}
	return !c.wasShort || w.Buffers() > 1 && mayFillPart(length, w.Buffers())
}

// A doubt is of a call that has been kept, though it may have been cut short.
type doubt struct {
	file    *openFile
	program *proc.Program // nil if none can end it
}

func (fs *filesystem) doubt(c *unseenCall) {
	inode := c.file.Inode()
	c.file.wasDoubted.Store(true)
	fs.hasDoubted.Store(true)
	if earlier, found := fs.doubts.LoadOrStore(inode, doubt{c.file, c.program}); found && !earlier.(doubt).program.IsSame(c.program) {
		fs.doubts.Store(inode, doubt{file: c.file})
	}
	go fs.settleDoubt(inode) // which needs the file's mutex
}

// settleDoubt leaves the file incomplete if the program that could vouch for it has ended. Its RELEASE may come long after that program has been reaped.
func (fs *filesystem) settleDoubt(inode paddock.Inode) {
	seen, found := fs.doubts.Load(inode)
	hasEnded := found && !seen.(doubt).program.SeemsToRun()
	fs.endDoubt(inode, func(d doubt) bool { return hasEnded && d == seen })
}

// endDoubt returns once the chosen doubt, if there was one, is on its way to the servers, from this call or another.
func (fs *filesystem) endDoubt(inode paddock.Inode, chosen func(doubt) bool) {
	fs.endingDoubt.Lock()
	defer fs.endingDoubt.Unlock()
	if d, found := fs.doubts.Load(inode); found && chosen(d.(doubt)) && fs.doubts.CompareAndDelete(inode, d) {
		d.(doubt).file.LeaveIncomplete()
	}
}

// vouch is for the end of a close or a sync. A program that makes one has outlived its calls.
func (fs *filesystem) vouch(r *request) {
	if d, found := fs.doubts.Load(r.inode); found && d.(doubt).program.Includes(r.asker()) {
		fs.doubts.CompareAndDelete(r.inode, d)
	}
}

// orphans implements client.OnRoll. The death of a program sends nothing for a file that only its ring has open, until long after it has been reaped.
func (fs *filesystem) orphans() map[paddock.Inode]client.Verdict {
	if !fs.hasServedRing.Load() {
		return nil
	}
	verdicts := map[paddock.Inode]client.Verdict{}
	for _, f := range fs.files.all() {
		if c := f.unseen.Load(); c != nil && c.rings != nil && !c.isOrphan.Load() && c.thread.HasEnded() {
			c.isOrphan.Store(true)
			verdicts[f.Inode()] = func(ctx context.Context) {
				fs.client.Publish(ctx, f.Inode())
				fs.settleDoubt(f.Inode())
			}
		}
	}
	return verdicts
}

// releaseUnseen is for a RELEASE, which shows that all the open file's calls are over.
func (fs *filesystem) releaseUnseen(f *openFile) {
	if c := f.unseen.Load(); c != nil && f.Continues(&client.Part{Offset: c.next, Call: &client.Call{Thread: uint32(c.thread), Serial: c.serial}}) {
		fs.between(f.Inode(), uint32(c.thread))
	}
	if f.wasDoubted.Load() {
		fs.endDoubt(f.Inode(), func(d doubt) bool { return d.file == f })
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
