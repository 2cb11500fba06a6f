package arena

import (
	"context"
	"errors"
	"fmt"
	"syscall"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
)

const (
	// recallPause spares each of a farm's waiting writers a scan of the tenures.
	recallPause = time.Second
	// recallSlack allows, after a lease has run out, for the fence and for the servers' next reports of their room.
	recallSlack = 2 * time.Second
)

var errSetAside = fmt.Errorf("the room that is left is set aside for other writers, which are asked for it: %w", paddock.ErrBusy)

// whyNoCredit has writers wait for a lease, in which each holder of credit either hears the recall or is fenced.
// What is still out then counts as used, since it is kept for bytes that have been accepted.
func (t *term) whyNoCredit(ctx context.Context) error {
	if last := t.recalledAt.Load(); last != nil && time.Since(*last) > t.Lease+recallSlack {
		t.shortSince.Store(nil) // nobody has waited meanwhile, so what is out now may never have been asked for
	}
	t.shortSince.CompareAndSwap(nil, new(time.Now()))
	err := t.recallCredit(ctx)
	if since := t.shortSince.Load(); err == nil && since != nil && time.Since(*since) > t.Lease+recallSlack {
		return fmt.Errorf("the block servers are full, but for room that writers cannot give back: %w", syscall.ENOSPC)
	}
	return errors.Join(errSetAside, err)
}

// recallCredit asks for every tenure back, and so for the room that is set aside for it. A dead writer's returns with its fence.
func (t *term) recallCredit(ctx context.Context) error {
	if last := t.recalledAt.Load(); last != nil && time.Since(*last) < recallPause || !t.recalledAt.CompareAndSwap(last, new(time.Now())) || t.AskToSeal == nil {
		return nil
	}
	return t.scan(ctx, schema.Tenures, func(k kv.Key, _ []byte) {
		t.AskToSeal(schema.Number[paddock.Epoch](k, 0), schema.Number[paddock.Token](k, 1))
	})
}
