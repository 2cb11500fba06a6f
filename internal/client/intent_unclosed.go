package client

import (
	"context"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/wait"
)

// A mount that dies cannot say which files lost writes. So it keeps one rule:
//
//	A write returns unpublished only while its file names this epoch as a maker.
//
// A create names it at no cost. Otherwise the write waits for one commit. The publication that a close or a sync
// asks for takes the name away, if it leaves nothing behind. So it does not matter which close is the last.

// closedPatience is how long a close or a sync waits to tell the servers of itself. Its bytes are published, so no outage may fail it.
const closedPatience = time.Second

// A making is what the file's record says of the draft's epoch. It is guarded by file.mu.
type making struct {
	// named says that the record has the epoch, and that nothing is on its way to remove it. mayBeNamed is false only if it has not.
	named, mayBeNamed bool
	// writes counts those that rely on named, and are not yet in the draft.
	writes int
	// finished says that a close or a sync has come since the last of them.
	finished bool
}

// beginMaking must come before a write is accepted, and endMaking after, even if this fails.
func (d *draft) beginMaking(ctx context.Context) error {
	f := d.file
	f.mu.Lock()
	d.making.writes++
	named, err := d.making.named, d.failure()
	f.mu.Unlock()
	if named || err != nil {
		return err
	}
	ctx, cancel := f.client.patiently(ctx)
	defer cancel()
	f.client.awaitClosings(ctx, f.inode) // which may be an earlier draft's
	return d.setMaker(ctx, true)
}

func (d *draft) endMaking() {
	d.file.mu.Lock()
	defer d.file.mu.Unlock()
	d.making.writes--
	d.making.finished = false
}

// setMaker takes its turn among the publications, since each of those sets or removes the name too.
func (d *draft) setMaker(ctx context.Context, is bool) error {
	select {
	case d.publishing <- struct{}{}:
		defer func() { <-d.publishing }()
	case <-ctx.Done():
		return gaveUp(ctx)
	}
	f := d.file
	f.mu.Lock()
	if !is && !d.mayStopMaking(0) {
		f.mu.Unlock()
		return nil
	}
	d.making.named, d.making.mayBeNamed = false, true
	f.mu.Unlock()
	_, err := changeUnder(ctx, f.client, d.life, Caller{}, f.inode.Partition(), api.SetUnclosed, &api.SetUnclosedRequest{Inode: f.inode, Unclosed: is})
	if err == nil {
		d.noteMaker(is)
	}
	return err
}

func (d *draft) noteMaker(is bool) {
	d.file.mu.Lock()
	defer d.file.mu.Unlock()
	d.making.named, d.making.mayBeNamed = is, is
}

func (d *draft) isMaker() bool {
	d.file.mu.Lock()
	defer d.file.mu.Unlock()
	return d.making.mayBeNamed
}

// mayStopMaking reports whether a commit of that many pieces may remove the name. It needs file.mu.
func (d *draft) mayStopMaking(pieces int) bool {
	return d.making.mayBeNamed && (d.making.finished || d.handles == 0) && d.making.writes == 0 && pieces == len(d.pieces) && d.loss == nil
}

// finish is flush for a close or a sync.
func (d *draft) finish(ctx context.Context) error {
	d.file.mu.Lock()
	d.making.finished = true
	d.file.mu.Unlock()
	err := d.flush(ctx)
	if err == nil && d.stopMaking() {
		ctx, cancel := context.WithTimeout(ctx, closedPatience)
		defer cancel()
		d.file.client.awaitClosings(ctx, d.file.inode)
	}
	return err
}

// stopMaking removes the name in the background, if that is due and no publication has done it.
func (d *draft) stopMaking() (sending bool) {
	f, c := d.file, d.file.client
	f.mu.Lock()
	if !d.mayStopMaking(0) {
		f.mu.Unlock()
		return false
	}
	sent := make(chan struct{})
	c.closings.Store(sent, f.inode)
	f.mu.Unlock()
	c.spawn(func() {
		defer c.closings.Delete(sent)
		defer close(sent)
		for ctx := d.life.lease.Context(); paddock.Transient(d.setMaker(ctx, false)) && wait.For(ctx, closedPatience); {
		}
	})
	return true
}

// awaitClosings waits for what stopMaking has begun for the file, or for every file if that is 0.
func (c *Client) awaitClosings(ctx context.Context, inode paddock.Inode) {
	for sent, its := range c.closings.Range {
		if inode != 0 && its != inode {
			continue
		}
		select {
		case <-sent.(chan struct{}):
		case <-ctx.Done():
		case <-c.ctx.Done():
		}
	}
}
