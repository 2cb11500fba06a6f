package delegation

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/boottime"
)

// A cutOff client answers from its cache until the grant ends, and then never.
type cutOff struct {
	Client
	granted  time.Time
	recalled atomic.Bool
}

func (c *cutOff) GetAttr(ctx context.Context, _ paddock.Inode) (api.Attr, time.Time, error) {
	if boottime.Until(c.granted) <= 0 {
		<-ctx.Done()
	}
	return api.Attr{}, c.granted, ctx.Err()
}

func (c *cutOff) Recall(paddock.Inode, bool) { c.recalled.Store(true) }
func (c *cutOff) Spawn(work func())          { go work() }

func TestAHeldMountsDelegationEndsWithItsGrant(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const window = 3800 * time.Millisecond
		epoch, fence := context.WithCancel(t.Context())
		c := &cutOff{granted: boottime.Now().Add(window)}
		h := NewHolder(epoch, c, 10*time.Second, time.Minute)
		fence()
		h.End()
		defer h.Close()
		if err := h.Acquire(t.Context(), 7, Shared); err != nil {
			t.Fatal(err)
		}
		if time.Sleep(window - time.Millisecond); h.Lent(7) != Shared || !h.UnleasedUntil(7).Equal(c.granted) {
			t.Errorf("before the grant ends it has %v, until %v", h.Lent(7), h.UnleasedUntil(7))
		}
		if time.Sleep(time.Millisecond); h.Lent(7) != None {
			t.Error("it has outlasted the grant")
		}
		if time.Sleep(unleasedPause); !c.recalled.Load() {
			t.Error("it has not been recalled")
		}
	})
}
