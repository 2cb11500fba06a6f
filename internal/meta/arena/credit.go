package arena

import (
	"context"
	"fmt"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
)

// recallPause spares each of a farm's waiting writers a scan of the tenures.
const recallPause = time.Second

var errSetAside = fmt.Errorf("the room that is left is set aside for other writers, which are asked for it: %w", paddock.ErrBusy)

// recallCredit asks for every tenure back, and so for the room that is set aside for it. A dead writer's returns with its fence.
func (t *term) recallCredit(ctx context.Context) error {
	if last := t.recalledAt.Load(); t.AskToSeal == nil || last != nil && time.Since(*last) < recallPause || !t.recalledAt.CompareAndSwap(last, new(time.Now())) {
		return nil
	}
	return t.scan(ctx, schema.Tenures, func(k kv.Key, _ []byte) {
		t.AskToSeal(schema.Number[paddock.Epoch](k, 0), schema.Number[paddock.Token](k, 1))
	})
}
