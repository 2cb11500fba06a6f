package mount

import (
	"sync/atomic"
	"time"

	"github.com/paddockfs/paddock/internal/client"
	"github.com/paddockfs/paddock/internal/mount/proc"
)

// The mount has no copy of the rest of a write by io_uring, io_submit(2) or a 32-bit program. Only the death of its thread can cut such a call short
// without a true count. That may leave no trace, since the kernel makes no request for a part whose buffer it can no longer page in.
// So the mount looks for the call's request in its caller's memory or ring. If the thread is dying when the call is found to be over, it goes by what it found:
//
//   - A request ends where the last part does: the call is kept.
//   - The kernel may have had another part to send, and a request goes further: the call is dropped, and the file's writers fail.
//     The calls before it have been published first.
//   - Neither: it is dropped only if a request has been withdrawn since, or a fatal signal has come.
//
// No call is dropped if its process has taken every result from its ring, and so has been told the true count.

// An unseenCall is such a write, as of one of its parts.
type unseenCall struct {
	thread       proc.Thread
	serial, next uint64 // of the part that would follow
	arrived      uint64 // bytes
	ended        bool   // by its request
	goesOn       bool
	rings        *proc.HeldRings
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
	c := &unseenCall{thread: writer.Thread, serial: part.Call.Serial, next: part.Offset + length, arrived: length}
	if last != nil && !last.ended && last.thread == c.thread && last.serial == c.serial && last.next == part.Offset && !last.told.Load() {
		c.arrived += last.arrived
	}
	if writer.ServesRing() {
		c.rings = c.thread.HoldBusyRings()
	}
	c.compare(f, part, writer, writer.WriteRequests(c.rings))
	if c.ended {
		c.rings.Close()
	} else if c.rings != nil {
		time.AfterFunc(ringsHeldFor, c.rings.Close)
	}
	if c.goesOn && (last == nil || last.ended || !f.Continues(part)) {
		fs.between(r.inode, 0)
		if err := f.Publish(r.ctx); err != nil {
			return c, err
		}
	}
	process, replaceable := writer.Process(), c.goesOn && !writer.ServesRing() && writer.WritesOwnMemory() && writer.IsReplaceable()
	pagesIn := writer.WritesOwnMemory() && (f.direct || c.next%4096 == 0)
	// A synced call through the pages that finished has sent an FSYNC, which ended it while the thread lived.
	unsynced := synced && !f.direct
	if unsynced && !part.Append && !call.NamesOffset() {
		f.synced.expectSync(c.thread, part)
	}
	part.Call.Torn = func() bool {
		defer c.rings.Close()
		doubted := c.goesOn || unsynced || !c.ended && (fs.device.LastWithdrawn() > unique || pagesIn && process.DiesOfSignal())
		return doubted && !c.told.Load() && (replaceable || c.thread.IsDying()) && !c.rings.AreReaped()
	}
	// A withdrawal shows only once a later request has been read. The probe makes one.
	returned := part.Call.Returned
	part.Call.Returned = func() bool { return returned() && !(c.thread.IsDying() && fs.probe(f)) }
	return c, nil
}

// compare sets ended and goesOn.
//
// The kernel ends a part early at maxPartBytes. Otherwise it ends a direct one only at maxPartPages runs of memory,
// and one through the pages only at the end of a page that it has filled in part, or at a kill.
func (c *unseenCall) compare(f *openFile, part *client.Part, writer *proc.Caller, requests []proc.WriteRequest) {
	length := uint64(len(part.Data))
	stopsEarly := !f.direct && c.next%4096 == 0 && (length < 4096 || writer.Thread.IsKilled())
	for _, w := range requests {
		ends, passes := w.Offset+w.Length == c.next, w.Offset <= part.Offset && w.Offset+w.Length > c.next
		if w.Offset == proc.NoOffset || part.Append {
			ends, passes = w.Length == c.arrived || w.Length == length, w.Length > length
		}
		c.ended = c.ended || ends
		c.goesOn = c.goesOn || passes && (stopsEarly || f.direct && mayFillPart(len(part.Data), w.Buffers))
	}
	c.goesOn = !c.ended && (c.goesOn || length == maxPartBytes)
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
