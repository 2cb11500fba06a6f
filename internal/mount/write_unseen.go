package mount

import (
	"sync/atomic"
	"syscall"
	"time"

	"github.com/paddockfs/paddock/internal/client"
	"github.com/paddockfs/paddock/internal/mount/proc"
)

// The mount has no copy of the rest of a write by io_uring, io_submit(2) or a 32-bit program. Only the death of its thread can cut such a call short
// without a true count. That may leave no trace, since the kernel makes no request for a part whose buffer it can no longer page in.
// So if the thread is dying when the call is found to be over, the call is dropped and the file's writers fail, unless there is proof that it was not cut short:
//
//   - its length can be read in its caller's memory, and that many bytes have come;
//   - its process has taken every result from its io_uring, and so has been told the true count;
//   - or its last part is one that no other can follow.

// An unseenCall is such a write, as of one of its parts.
type unseenCall struct {
	thread       proc.Thread
	serial, next uint64 // of the part that would follow
	left         uint64 // bytes, if measured
	measured     bool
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
	c := &unseenCall{thread: writer.Thread, serial: part.Call.Serial, next: part.Offset + length}
	if last != nil && last.left > 0 && last.thread == c.thread && last.serial == c.serial && last.next == part.Offset && !last.told.Load() {
		c.left = last.left
	} else {
		c.left = c.thread.WriteLength(call, uint64(r.inode), part.Offset, part.Append)
	}
	c.measured, c.left = c.left >= length, c.left-min(c.left, length)

	mayGoOn := c.left > 0 || !c.measured && (length == maxPartBytes || writer.WritesOwnMemory() && (f.direct || c.next%4096 == 0))
	replaceable := mayGoOn && !writer.ServesRing() && writer.WritesOwnMemory() && writer.IsReplaceable()
	if replaceable && !c.measured {
		return nil, syscall.EOPNOTSUPP // nothing could show that it had finished
	}
	if writer.ServesRing() {
		c.rings = c.thread.HoldBusyRings()
		time.AfterFunc(ringsHeldFor, c.rings.Close)
	}
	// A synced call through the pages that finished has sent an FSYNC, which ended it while the thread lived.
	unsynced := synced && !f.direct
	if unsynced && !part.Append && !call.NamesOffset() {
		f.synced.expectSync(c.thread, part)
	}
	part.Call.Torn = func() bool {
		defer c.rings.Close()
		doubted := mayGoOn || unsynced || !c.measured && fs.device.LastWithdrawn() > unique
		return doubted && !c.told.Load() && (replaceable || c.thread.IsDying()) && !c.rings.AreReaped()
	}
	// A withdrawal shows only once a later request has been read. The probe makes one.
	returned := part.Call.Returned
	part.Call.Returned = func() bool { return returned() && !(c.thread.IsDying() && fs.probe(f)) }
	return c, nil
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
