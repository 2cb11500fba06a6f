package client

import (
	"context"
	"errors"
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

// awaitTornEnd keeps a refused writer until the draft has failed, so that its next open begins a new one.
func (d *draft) awaitTornEnd(ctx context.Context) {
	d.file.mu.Lock()
	failed := d.torn
	d.file.mu.Unlock()
	if failed == nil {
		return
	}
	select {
	case <-failed:
	case <-ctx.Done():
	}
}
