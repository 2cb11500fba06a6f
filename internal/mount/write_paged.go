package mount

import (
	"bytes"
	"context"
	"sync"
	"sync/atomic"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/client"
	"github.com/paddockfs/paddock/internal/mount/proc"
)

// The kernel sends no more parts of a write once its caller is killed. The rest of a direct one is in the draft by then (write_synced.go).
// That of a write through the pages must not be, since the pages would lack it. So the mount keeps a copy of the rest. If the call
// ends early and its caller is dying, the mount writes that copy before anything else happens to the file, and has the pages dropped.
// A call of over maxPartBytes has no copy. If it is killed it is dropped, and fails the file's writers. So is one whose length cannot be seen: see write_unseen.go.

// A pagedCall is a write through the pages of which the kernel has more to send. A file has one at most, since it holds the file's lock.
type pagedCall struct {
	file   *openFile
	thread proc.Thread
	serial uint64
	start  uint64
	seeks  bool // it goes by the open file's offset
	syncs  bool // and then leaves that at start, if the kill keeps its FSYNC from being sent
	// replaceable says that its thread may be killed without a trace; see proc.Caller.IsReplaceable.
	replaceable bool
	// copied says that rest has the bytes. The call then cannot end early without being killed, or told of an error.
	copied atomic.Bool

	mu   sync.Mutex
	rest client.Part
	left uint64 // bytes
}

func (fs *filesystem) pagedCallOf(inode paddock.Inode) *pagedCall {
	found, _ := fs.pagedCalls.Load(inode)
	c, _ := found.(*pagedCall)
	return c
}

// endPagedCallBefore ends the file's paged call, unless the part is its next.
func (fs *filesystem) endPagedCallBefore(f *openFile, part *client.Part) {
	c := fs.pagedCallOf(f.Inode())
	if c != nil && (c.file != f || part.Call == nil || part.Call.Thread != uint32(c.thread) || part.Call.Serial != c.serial) {
		fs.endPagedCall(c)
	}
}

// watchPaged prepares a part that goes through the pages. The function that it returns takes the part's outcome.
func (fs *filesystem) watchPaged(r *request, f *openFile, call proc.Call, part *client.Part, synced bool) (taken func(error)) {
	c, length := fs.pagedCallOf(r.inode), uint64(len(part.Data))
	if c == nil {
		if c = beginPagedCall(r, f, call, part, synced); c == nil {
			return func(error) {}
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	// The kernel has split a call that would otherwise be one part. If the rest finds no room, it counts the parts before.
	part.Counted = c.rest.Offset-c.start+c.left <= maxPartBytes
	if returned := part.Call.Returned; c.left > length {
		part.Call.Torn = func() bool { return c.copied.Load() || c.replaceable || c.thread.MayHaveDiedInCall() }
		part.Call.Returned = func() bool {
			over := returned()
			if over && fs.pagedCallOf(f.Inode()) == c {
				go fs.endPagedCall(c) // whoever asks may hold what a write needs
				return false
			}
			return over
		}
	}
	return func(err error) {
		c.mu.Lock()
		defer c.mu.Unlock()
		if err == nil && c.left <= length && c.syncs {
			f.synced.lag.Store(&lag{left: []uint64{c.start}, end: part.Offset + length, syncer: c.thread})
		}
		switch {
		case err == nil && c.left > length:
			c.left, c.rest.Offset = c.left-length, part.Offset+length
			c.rest.Data = c.rest.Data[min(length, uint64(len(c.rest.Data))):]
			fs.pagedCalls.Store(f.Inode(), c)
		case err == nil || !c.thread.IsKilled(): // a caller that lives gets a true count
			c.copied.Store(false)
			fs.pagedCalls.CompareAndDelete(f.Inode(), c)
		}
	}
}

// beginPagedCall returns nil unless more of the call is seen to follow its first part.
func beginPagedCall(r *request, f *openFile, call proc.Call, part *client.Part, synced bool) *pagedCall {
	if !call.IsCounted() {
		return nil
	}
	write := r.writeCall(call, part)
	seeks, goesOn := !call.NamesOffset() && !part.Append && call.Buffers() > 0, write.Length() > uint64(len(part.Data))
	if !goesOn && !(seeks && synced) {
		return nil
	}
	c := &pagedCall{file: f, thread: r.thread(), serial: part.Call.Serial, start: part.Offset, seeks: seeks, syncs: seeks && synced, left: write.Length(),
		rest: client.Part{Offset: part.Offset, Append: part.Append, Author: part.Author}}
	defer func() { c.replaceable = goesOn && !c.copied.Load() && r.asker().IsReplaceable() }()
	if goesOn && c.left <= maxPartBytes {
		all, err := write.Read(make([]byte, c.left), 0, part.Offset)
		if err != nil || !bytes.HasPrefix(all, part.Data) && !r.isSource(write, 0, part.Data) {
			return c
		}
		if uint64(len(all)) < c.left {
			return nil // bad memory or a limit will cut it short in any case
		}
		c.rest.Data = all
		c.copied.Store(true)
	}
	return c
}

// endPagedCall is for one that has returned. If it leaves that unfinished, the client finds it torn.
func (fs *filesystem) endPagedCall(c *pagedCall) {
	c.mu.Lock()
	defer c.mu.Unlock()
	f, from, to := c.file, c.rest.Offset, c.rest.Offset+c.left
	defer fs.pagedCalls.CompareAndDelete(f.Inode(), c)
	if fs.pagedCallOf(f.Inode()) != c || !c.copied.Load() || !f.Continues(&c.rest) || !c.thread.IsDying() {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), fs.client.Patience())
	defer cancel()
	if err := f.record.Bypass(from, to, func() error { return f.WritePart(ctx, c.rest) }); err != nil {
		_ = f.Abandon(err) // each of the file's writers hears of it
		return
	}
	if c.syncs {
		f.synced.lag.Store(&lag{left: []uint64{c.start, from}, end: to})
	} else if c.seeks {
		f.synced.lag.Store(&lag{left: []uint64{from}, end: to})
	}
}

// between says that the thread is between its writes to the inode. If thread is 0, every thread is.
func (fs *filesystem) between(inode paddock.Inode, thread uint32) {
	c := fs.pagedCallOf(inode)
	if c != nil && (thread == 0 || thread == uint32(c.thread) || c.thread.IsDying() && fs.countHasMoved(c.thread, c.serial)) {
		fs.endPagedCall(c)
	}
	fs.client.Between(inode, thread)
}

// doubtWithdrawnPages comes before each request. A write fills the kernel's pages before it asks. If it is then withdrawn, Linux 7.3 keeps those beyond
// the end of the file as valid, and shows them once another node has written there. Nothing says which file it was, so each that is written that way is recalled.
func (fs *filesystem) doubtWithdrawnPages() {
	fs.device.HeedWithdrawals(func() {
		for _, f := range fs.files.all() {
			if writes := f.stores || !f.reads; writes && !f.direct && fs.mapsDirectFiles { // older kernels discard those pages
				f.record.DoubtPages()
			}
		}
	})
}

// Lock finishes a killed write as soon as it has the file's lock. A recall would otherwise end that call in the client first, which would find it torn.
func (e *evicter) Lock(inode paddock.Inode, locked func()) (taken bool) {
	return e.kernel.Lock(inode, func() {
		if c := e.pagedCallOf(inode); c != nil {
			e.endPagedCall(c)
		}
		e.doubtWithdrawnPages()
		locked()
	})
}
