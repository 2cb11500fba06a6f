package client

import (
	"context"
	"errors"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/schema"
)

var errTorn = errors.New("a process was killed in the middle of a long write")

// tear fails the draft for its open call, which will never be whole. The calls before that had finished, so they are published first.
// Until then the draft takes no parts. It needs file.mu.
func (d *draft) tear() {
	call, failed := d.call, make(chan struct{})
	d.torn, d.callBytes = failed, int(min(uint64(d.callBytes), d.callOffset-call.Begins))
	if d.length <= uint64(d.callBytes) {
		d.fail(errTorn)
		close(failed)
		return
	}
	d.foretellLoss()
	d.file.client.spawn(func() {
		defer close(failed)
		d.writing <- struct{}{}
		cut := d.cutBefore(call, true)
		<-d.writing
		if cut {
			_ = d.publishCut() // if that fails, they are lost with the rest
		}
		_ = d.abandon(errTorn)
	})
}

// foretellLoss makes the file incomplete at once, since a killed task may be reaped long before its earlier calls are published. It needs file.mu.
func (d *draft) foretellLoss() {
	d.foretold = d.file.client.losses.number()
	loss := &schema.Intent{Number: d.foretold, Version: d.file.attr.Version, Lasting: true, Missing: d.missing()}
	d.reportLost(func(ctx context.Context) error {
		return d.sendIntent(ctx, api.SetIntentRequest{Loss: loss, Writing: true})
	})
}

// awaitTornEnd keeps a refused writer until the draft has failed, so that its next open begins a new one.
func (d *draft) awaitTornEnd(ctx context.Context) error {
	d.file.mu.Lock()
	failed := d.torn
	d.file.mu.Unlock()
	if failed == nil {
		return nil
	}
	select {
	case <-failed:
		return nil
	case <-ctx.Done():
		return gaveUp(ctx)
	}
}

// outlastTornDraft keeps a new writer from joining a draft that is about to fail.
func (c *Client) outlastTornDraft(ctx context.Context, inode paddock.Inode) error {
	f := c.files.find(inode)
	if f == nil {
		return nil
	}
	f.mu.Lock()
	d := f.draft
	f.mu.Unlock()
	if d == nil {
		return nil
	}
	return d.awaitTornEnd(ctx)
}
