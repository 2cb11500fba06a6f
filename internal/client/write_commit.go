package client

import (
	"context"
	"errors"
	"slices"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/lease"
)

// A publication runs apart from the processes that wrote, and may outlive them. Once a writer has
// been told of a failure, or has ended, its successor may write the file from any node. So:
//
//   - A draft that fails withdraws its commit, and tells nobody until that can do no harm.
//   - A draft whose close was given up is deserted, unless that process StandsBy. Its commit is withdrawn too, and from then on
//     its bytes are published only if nobody else has changed the file.
//   - That would fail the other writers of a log that many nodes share. So while the draft has
//     a handle left, appends, which overwrite nothing, go on unless the file has been emptied.

var (
	errOvertaken = errors.New("the file was changed elsewhere after the close of these writes had been given up")
	errSendAgain = errors.New("the commit was withdrawn")
)

// A commit is one Publish call of a draft.
type commit struct {
	withdraw context.CancelFunc
	// returned closes once the call has its answer, or has been withdrawn for lease.Change's grace.
	returned chan struct{}
	unclosed bool   // as in its request
	rider    *rider // whose times it has
}

// commit makes the call, and makes it again under a condition if the draft is deserted meanwhile.
func (d *draft) commit(author Caller, request *api.PublishRequest) error {
	for {
		attr, err := d.commitOnce(author, *request)
		switch {
		case err == nil:
			d.committed(attr)
			return nil
		case errors.Is(err, api.ErrChanged) && !request.IsConditional():
			return errOvertaken
		case err != errSendAgain:
			return err
		}
	}
}

func (d *draft) commitOnce(author Caller, request api.PublishRequest) (*api.Attr, error) {
	ctx, withdraw := context.WithCancel(d.life.lease.Context())
	defer withdraw()
	current := &commit{withdraw: withdraw, returned: make(chan struct{})}
	if err := d.beginCommit(current, &request); err != nil {
		return nil, err
	}
	attr, err := d.sendPublish(ctx, author, request)
	close(current.returned)
	if ctx.Err() == nil && (err == nil || !d.persists(err)) {
		return attr, err
	}
	if late, ok := errors.AsType[*lateAnswer[api.Attr]](err); ok {
		attr, err = d.awaitLate(late)
	}
	if _, inDoubt := errors.AsType[*lease.Doubt](err); paddock.Transient(err) && !inDoubt {
		return nil, errSendAgain
	}
	return attr, err
}

func (d *draft) awaitLate(late *lateAnswer[api.Attr]) (*api.Attr, error) {
	for {
		patience, cancel := d.file.client.patiently(d.life.lease.Context())
		attr, err := late.await(patience)
		cancel()
		if _, inDoubt := errors.AsType[*lease.Doubt](err); !inDoubt || !d.persists(err) {
			return attr, err
		}
	}
}

// beginCommit refuses a draft that has failed, and puts the condition on one that is pinned.
func (d *draft) beginCommit(current *commit, request *api.PublishRequest) error {
	d.file.mu.Lock()
	defer d.file.mu.Unlock()
	if err := d.failure(); err != nil {
		return err
	}
	if d.pin != nil && request.IfVersion > *d.pin {
		return errOvertaken
	}
	d.lastCommit = current
	request.Unclosed = d.intent.mayBeStored && (request.Unclosed || d.needsIntent(len(d.sent.pieces)))
	current.unclosed, d.intent.stored = request.Unclosed, d.intent.stored && request.Unclosed
	if d.pin != nil && !request.IsConditional() {
		request.IfVersion, request.IfUnwritten = *d.pin, *d.pin == 0
		request.OrIfNotEmptied = len(d.handles) > 0 && !slices.ContainsFunc(d.pieces[:d.desertedPieces], (*piece).overwrites)
	}
	current.rider = d.addTimes(request)
	return nil
}

// committed takes in a version of the draft's own making, and lets a pinned one go on past it.
func (d *draft) committed(attr *api.Attr) {
	d.file.mu.Lock()
	defer d.file.mu.Unlock()
	d.file.learn(attr)
	if r := d.lastCommit.rider; r != nil && attr.Mtime == r.request.Mtime {
		r.made = attr
	}
	d.intent.stored, d.intent.mayBeStored, d.intent.leftAt = d.lastCommit.unclosed, d.lastCommit.unclosed, new(attr.Version)
	if d.sent.version+1 == attr.Version {
		d.sent.version++
	}
	if d.pin != nil && *d.pin+1 == attr.Version {
		d.pin = new(attr.Version)
	}
}

// desert says that nobody will wait for the pieces that the draft has now. It
// returns once they cannot overwrite anything that is written from now on.
func (d *draft) desert() {
	f := d.file
	f.mu.Lock()
	if d.desertedPieces = len(d.pieces); d.desertedPieces > 0 {
		f.client.deserted.Store(d, f.client.desertions.Add(1))
		if d.pin == nil {
			d.pin = new(f.attr.Version)
			d.withdrawCommit()
		}
	}
	f.mu.Unlock()
	d.awaitWithdrawal()
}

// dropHandle notes that one of the draft's handles has been released, and reports whether any pieces are left.
func (d *draft) dropHandle(h *Handle) (dirty bool) {
	c, lingers := d.file.client, false
	c.files.hold(c, d.file.inode)
	defer func() {
		if !lingers {
			c.files.release(d.file)
		}
	}()
	d.file.mu.Lock()
	defer d.file.mu.Unlock()
	d.handles = slices.DeleteFunc(d.handles, func(other *Handle) bool { return other == h })
	lingers = d.lingerIfDue()
	if len(d.handles) == 0 && d.pin != nil {
		d.withdrawCommit() // its condition may be the weaker one
	}
	return len(d.pieces) > 0
}

// forgetDeserted is the part of forget that ends a desertion with its last piece. It needs file.mu.
func (d *draft) forgetDeserted(n int) {
	if d.desertedPieces == 0 {
		return
	}
	if d.desertedPieces = max(d.desertedPieces-n, 0); d.desertedPieces == 0 {
		d.pin = nil
		d.file.client.deserted.Delete(d)
	}
}

// withdrawCommit needs file.mu.
func (d *draft) withdrawCommit() {
	if d.lastCommit != nil {
		d.lastCommit.withdraw()
		d.withdrawn = d.lastCommit.returned
	}
}

// awaitWithdrawal must come before a writer is told of a failure. It waits for no more than lease.Change's grace.
func (d *draft) awaitWithdrawal() {
	d.file.mu.Lock()
	withdrawn := d.withdrawn
	d.file.mu.Unlock()
	if withdrawn != nil {
		<-withdrawn
	}
}

// awaitDeserted returns once every draft that was deserted after that many
// desertions has been published or has failed, or ctx has ended.
func (c *Client) awaitDeserted(ctx context.Context, after uint64) {
	for d, desertion := range c.deserted.Range {
		if desertion.(uint64) > after {
			_ = d.(*draft).flush(ctx) // a failure is for its own handles
		}
	}
}
