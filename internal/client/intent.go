package client

import (
	"context"
	"math"
	"slices"
	"syscall"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/schema"
)

// A mount that dies cannot say which files lost writes. So it keeps one rule:
//
//	A write returns unpublished, and the kernel gets a page that can be stored to, only while the file has an intent of this epoch.
//
// A create or a truncation stores the intent at no cost. Otherwise the write waits for one commit. The intent is removed
// once all is published, and each handle that has created, truncated or written the file, has been released, or the file synced.
// A store makes no request that could bring it back, so no sync removes it while a handle is left that could map the kernel's pages.
// The publication of a sync takes the removal along. A draft that drops writes first reports its loss,
// which takes its version from the intent: the mount may have missed the answers to its own changes.
// fs/namespace/intent.go has what the servers make of it.

// reportPatience is how long a close or a sync waits for the servers to hear of it. Its own outcome is known, so no outage may change that.
const reportPatience = time.Second

// An intent is what a draft knows of its epoch's intent. It is guarded by file.mu.
type intent struct {
	// stored says that the servers have it, and that nothing is on its way to remove it. mayBeStored is false only if they have not.
	stored, mayBeStored bool
	// calls counts the writes and truncations that rely on it, and have yet to end. storing counts those that are sending it.
	calls, storing int
	// within, unless it is 0, is the least offset that the servers may have been promised no write will pass.
	within uint64
	// reported closes once the draft's latest report has its answer.
	reported chan struct{}

	// The rest is for intent_refused.go. Refused has the writes that were refused before the draft had a loss.
	refused []schema.Span
	// leftAt is the last version of the file that is known to be from before the epoch's fence, or nil.
	leftAt *uint64
	// queuedUnder is the life of a report that has yet to read what is missing, or nil.
	queuedUnder *life
}

// needsIntent reports whether the intent must outlast a commit of that many pieces. It needs file.mu.
func (d *draft) needsIntent(pieces int) bool {
	return d.err == nil && (d.intent.calls > 0 || pieces < len(d.pieces) || slices.ContainsFunc(d.handles, func(h *Handle) bool { return h.unfinished || h.mayStore }))
}

// covers reports whether a fence would count bytes up to that offset as lost.
func (i *intent) covers(reach uint64) bool { return i.stored && (i.within == 0 || reach <= i.within) }

// anyOffset is the reach of an append, or of stores to a map.
const anyOffset = math.MaxInt64

// holdIntent keeps the intent from being removed, until end has been called and the handle has finished.
func (h *Handle) holdIntent() (end func()) {
	d := h.draft
	d.file.mu.Lock()
	defer d.file.mu.Unlock()
	d.intent.calls++
	return func() {
		d.file.mu.Lock()
		defer d.file.mu.Unlock()
		d.intent.calls--
		h.unfinished = true
		d.dropIntentIfDue() // the handle may have been released meanwhile
	}
}

// inTurn runs a call that stores or removes the intent, between the draft's publications, since each of those does so too.
func (d *draft) inTurn(ctx context.Context, call func() error) error {
	select {
	case d.publishing <- struct{}{}:
		defer func() { <-d.publishing }()
		return call()
	case <-ctx.Done():
		return gaveUp(ctx)
	}
}

// storeIntent has send store it, after every removal that was under way. It needs holdIntent.
func (d *draft) storeIntent(ctx context.Context, send func() error) error {
	f := d.file
	waiting, cancel := f.client.patiently(ctx)
	defer cancel()
	if err := f.client.awaitReports(waiting, f.inode); err != nil { // which may be an earlier draft's
		return err
	}
	err := d.inTurn(waiting, func() error {
		f.mu.Lock()
		defer f.mu.Unlock()
		if d.failure() == nil {
			d.intent.mayBeStored = true
			d.intent.storing++
		}
		return d.failure()
	})
	if err != nil {
		return err
	}
	err = send()
	f.mu.Lock()
	defer f.mu.Unlock()
	d.intent.storing--
	d.intent.stored = d.intent.stored || err == nil
	return err
}

// ensureIntent is storeIntent for a write that reaches that offset, where no other call can take it along.
//
// A writer that begins within the file promises to stay there, so that its death costs only what a rerun in place can replace.
// Its first write beyond that waits for one more commit. So one that reaches the end at once, and may well go on, promises nothing.
func (d *draft) ensureIntent(ctx context.Context, reach uint64) error {
	f, request := d.file, api.SetIntentRequest{Writing: true}
	f.mu.Lock()
	covered := d.intent.covers(reach)
	if !d.intent.mayBeStored && reach < f.attr.Size {
		d.intent.within, request.Within = f.attr.Size, f.attr.Size
	}
	f.mu.Unlock()
	if covered {
		return nil
	}
	err := d.storeIntent(ctx, func() error { return d.sendIntent(ctx, request) })
	f.mu.Lock()
	defer f.mu.Unlock()
	if err == nil && request.Within == 0 {
		d.intent.within = 0
	}
	return err
}

func (d *draft) sendIntent(ctx context.Context, request api.SetIntentRequest) error {
	return d.sendIntentUnder(ctx, d.life, request)
}

func (d *draft) sendIntentUnder(ctx context.Context, under *life, request api.SetIntentRequest) error {
	request.Inode = d.file.inode
	_, err := changeUnder(ctx, d.file.client, under, Caller{}, request.Inode.Partition(), api.SetIntent, &request)
	return err
}

func (d *draft) noteIntent(stored bool) {
	d.file.mu.Lock()
	defer d.file.mu.Unlock()
	d.intent.stored, d.intent.mayBeStored, d.intent.leftAt = stored, stored, new(d.file.attr.Version)
}

// noteCreated is for the handle of a create, which has stored the intent.
func (h *Handle) noteCreated(as schema.Link) {
	defer h.holdIntent()()
	h.draft.createdAs.Store(&as)
	h.draft.noteIntent(true)
}

// truncate sends a request that sets the size, and has it store the handle's intent.
func (h *Handle) truncate(ctx context.Context, under *life, who Caller, request api.SetAttrRequest) (attr api.Attr, err error) {
	defer h.holdIntent()()
	request.Unclosed = true
	err = h.draft.storeIntent(ctx, func() (err error) {
		attr, err = h.file.client.sendSetAttr(ctx, under, who, request)
		return err
	})
	return attr, err
}

// openedBy returns the thread's latest handle that can write under that life, or nil.
// The kernel names no handle in the truncation that ends an open with O_TRUNC.
func (f *file) openedBy(thread uint32, under *life) *Handle {
	f.mu.Lock()
	defer f.mu.Unlock()
	if d := f.draft; d != nil && d.life == under && thread != 0 {
		for _, h := range slices.Backward(d.handles) {
			if h.opener.Thread == thread {
				return h
			}
		}
	}
	return nil
}

// IntendStores must come before the kernel gets pages of the file. A store makes no request, so if those may be stored to,
// each handle that could map them for that counts as having written.
func (h *Handle) IntendStores(ctx context.Context, mayBeStoredTo func() bool) error {
	f := h.file
	f.mu.Lock()
	d, storers := f.draft, []*Handle(nil)
	if d != nil && d.failure() == nil { // or else no store will be taken
		storers = slices.DeleteFunc(slices.Clone(d.handles), func(other *Handle) bool { return other.flags&syscall.O_ACCMODE != syscall.O_RDWR })
	}
	f.mu.Unlock()
	if len(storers) == 0 || !mayBeStoredTo() {
		return nil
	}
	f.mu.Lock()
	for _, storer := range storers {
		storer.mayStore = true
	}
	f.mu.Unlock()
	defer storers[0].holdIntent()()
	if err := d.ensureIntent(ctx, anyOffset); storers[0].Err() == nil { // a fence must not kill a reader
		return err
	}
	return nil
}

func (h *Handle) noteFinished() {
	h.file.mu.Lock()
	defer h.file.mu.Unlock()
	h.unfinished, h.mayStore = false, false
}

// sync is flush for fsync(2), which finishes every handle's writes so far.
func (d *draft) sync(ctx context.Context) error {
	d.file.mu.Lock()
	for _, h := range d.handles {
		h.unfinished = false
	}
	d.file.mu.Unlock()
	return d.finish(ctx)
}

// finish is flush for a close or a sync. It removes the intent, if that is due and no publication has done it.
func (d *draft) finish(ctx context.Context) error {
	err := d.flush(ctx)
	d.file.mu.Lock()
	dropping := d.dropIntentIfDue()
	d.file.mu.Unlock()
	if dropping && err == nil {
		d.awaitReport(ctx)
	}
	return err
}

// dropIntentIfDue works in the background. It needs file.mu.
func (d *draft) dropIntentIfDue() (dropping bool) {
	reported := d.loss // a later loss needs the intent, and has it removed afterwards
	isDue := func() bool { return d.intent.mayBeStored && !d.needsIntent(0) && d.loss == reported }
	if !isDue() {
		return false
	}
	d.report(func(ctx context.Context) error {
		return d.inTurn(ctx, func() error {
			d.file.mu.Lock()
			due, storing := isDue(), d.intent.storing > 0
			d.intent.stored = d.intent.stored && !due
			d.file.mu.Unlock()
			if !due {
				return nil
			} else if storing {
				return paddock.ErrBusy // the draft has failed meanwhile, and the removal must not come first
			}
			err := d.sendIntent(ctx, api.SetIntentRequest{})
			if err == nil {
				d.noteIntent(false)
			}
			return err
		})
	})
	return true
}

// reportLoss tells the servers of the draft's loss, or that each of its writers has had the error. It needs file.mu.
// Only the first report is sure to come before any intent of a later draft.
func (d *draft) reportLoss(first, heard bool) {
	request := api.SetIntentRequest{Loss: d.loss.asIntent(heard), Writing: first}
	d.reportLost(func(ctx context.Context) error { return d.sendMissing(ctx, d.life, request) })
}

// LeaveIncomplete marks the file so, though it drops nothing and fails nobody. It must come before Release.
// The spans are those that no piece has. If there are none, the file may lack bytes anywhere.
func (h *Handle) LeaveIncomplete(missing ...schema.Span) {
	d := h.draft
	end := h.holdIntent()
	d.file.mu.Lock()
	defer d.file.mu.Unlock()
	mark := &schema.Intent{Number: d.file.client.losses.number(), Version: d.file.attr.Version, State: schema.Unfinished, Lasting: true, Missing: missing}
	send := func(ctx context.Context) error {
		return d.sendIntent(ctx, api.SetIntentRequest{Loss: mark, Writing: true})
	}
	d.reportLost(send)
	if len(d.pieces) > 0 && len(missing) == 0 { // their publication is no later write, so the mark must follow it
		d.report(func(ctx context.Context) error {
			if d.flush(ctx) != nil {
				return nil // the draft reports its own loss
			}
			return send(ctx)
		})
	}
	d.report(func(context.Context) error { end(); return nil })
}
