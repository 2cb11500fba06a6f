package grant

import (
	"context"
	"errors"
	"testing"
	"time"
	"unsafe"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/store"
)

// deposed is the store of a leader whose peers have elected another.
type deposed struct{ store.DB }

func (deposed) View(context.Context, paddock.Partition, func(store.Tx) error) error {
	return paddock.ErrNotLeader
}

// beforeSuspension returns a time that is long ago by the wall clock, and now by the
// steady one. Package time has no way to move one without the other.
func beforeSuspension(length time.Duration) time.Time {
	t := time.Now().Add(-length)
	(*struct{ wall, steady time.Duration })(unsafe.Pointer(&t)).steady += length
	return t
}

func TestLeaderThatWasSuspendedAsksItsPeersBeforeItExtendsAWindow(t *testing.T) {
	l := newLedger(t.Context(), deposed{}, 0, 4*time.Second)
	l.confirmed = beforeSuspension(time.Minute)
	if reply, err := l.poll(t.Context(), &PollRequest{}); !errors.Is(err, paddock.ErrNotLeader) {
		t.Errorf("it answered %+v, %v", reply, err)
	}
}
