package grant

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"
	"unsafe"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/wait"
)

// deposed is the store of a leader whose peers have elected another.
type deposed struct{ kv.DB }

func (deposed) View(context.Context, paddock.Partition, func(kv.Tx) error) error {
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
	if reply, err := l.poll(t.Context(), &PollRequest{}, nil); !errors.Is(err, paddock.ErrNotLeader) {
		t.Errorf("it answered %+v, %v", reply, err)
	}
}

// leading is the store of a leader that nobody has replaced.
type leading struct{ kv.DB }

func (leading) View(context.Context, paddock.Partition, func(kv.Tx) error) error { return nil }

func TestAHolderMustConfirmAllItsRecallsWithinAWindow(t *testing.T) {
	const window = 4 * time.Second
	for pause, wantLapse := range map[time.Duration]bool{window / 20: false, window * 3 / 4: true} {
		synctest.Test(t, func(t *testing.T) {
			l, w := newLedger(t.Context(), leading{}, 0, window), newWatch(1, "", time.Now().Add(window))
			l.watches[w.id] = w
			for range 8 * maxRecallsPerReply {
				w.recall("key")
			}
			request := &PollRequest{Watch: w.id, Stage: Continue}
			for began := time.Now(); time.Since(began) < 2*window; time.Sleep(pause) {
				reply, err := l.poll(t.Context(), request, nil)
				if err != nil {
					t.Fatal(err)
				}
				request.Done = reply.Position
			}
			if lapsed := !l.stands(w, time.Now()); lapsed != wantLapse {
				t.Errorf("with a reply confirmed every %v, %d recalls are left, and lapsed is %v", pause, len(w.pending), lapsed)
			}
		})
	}
}

func TestAChangeWaitsUntilItsRecallIsConfirmedOrTheWatchLapses(t *testing.T) {
	const window = 4 * time.Second
	for delay, want := range map[time.Duration]time.Duration{0: 0, time.Second: time.Second, time.Hour: window} {
		synctest.Test(t, func(t *testing.T) {
			l, w := newLedger(t.Context(), leading{}, 0, window), newWatch(1, "", time.Now().Add(window))
			l.watches[w.id], l.loans["key"] = w, &loan{holders: map[*watch]uint64{w: 0}}
			go func() {
				synctest.Wait() // a poll that came before the recall would not be told of it
				reply, _ := l.poll(t.Context(), &PollRequest{Watch: w.id}, nil)
				if wait.For(t.Context(), delay) {
					l.acknowledge(t.Context(), &PollRequest{Watch: w.id, Done: reply.Position})
				}
			}()
			began := time.Now()
			_, err := l.enter(t.Context(), []kv.Key{"key"}, Unseen)
			if took := time.Since(began); err != nil || took != want {
				t.Errorf("with a holder that takes %v, the change took %v: %v", delay, took, err)
			}
		})
	}
}

// An rmdir changes a record that its mount has both as a key and in a holding.
func TestAChangeRecallsItsKeysAndTheirHoldingsInOneTrip(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, w := newLedger(t.Context(), leading{}, 0, maxWindow), newWatch(1, "", time.Now().Add(maxWindow))
		record, held := schema.InodeKey(paddock.Root), HoldingKey(paddock.Root)
		l.watches[w.id] = w
		l.hold(w, record, lending{})
		l.hold(w, held, lending{})
		l.dirs.add(&holding{dir: paddock.Root, holder: w})
		entered := make(chan error, 1)
		go func() { _, err := l.enter(t.Context(), []kv.Key{record}, 0); entered <- err }()
		synctest.Wait()
		reply, _ := l.poll(t.Context(), &PollRequest{Watch: w.id}, nil)
		if len(entered) > 0 {
			t.Fatal("the change did not wait")
		}
		l.acknowledge(t.Context(), &PollRequest{Watch: w.id, Done: reply.Position})
		if synctest.Wait(); len(entered) == 0 || len(reply.Recalled) != 2 {
			t.Errorf("the first trip recalled only %q", reply.Recalled)
		}
	})
}
