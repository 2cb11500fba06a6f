package lease_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/net/wire"
)

func TestAServerWhoseClockIsWrongTakesChangesInTimeAndRefusesLateOnes(t *testing.T) {
	for _, skew := range []time.Duration{-time.Hour, -time.Second, time.Second, time.Hour} {
		onFarm(t, func(f *farm) {
			api.Clock.Handle(f.server, func(context.Context, *wire.Empty) (*api.ClockReply, error) {
				return &api.ClockReply{Time: time.Now().Add(skew).UnixNano()}, nil
			})
			l, id := f.mount("a"), new(api.CallID)
			for _, want := range []int{2, 1} {
				attempts := 0
				err := l.Change(f.Context(), 1, id, func(context.Context, *wire.Client) error {
					if attempts++; id.IsLate(time.Now().Add(skew)) {
						return fmt.Errorf("%w: %w", paddock.ErrBusy, api.ErrLate)
					}
					return nil
				})
				if err != nil || attempts != want || !id.IsLate(time.Now().Add(skew+time.Second)) {
					f.Errorf("with a skew of %v, %+v gave %v after %d attempts", skew, id, err, attempts)
				}
			}
		})
	}
}

func TestAChangeWaitsForTheWithdrawalOfAnEarlierOneInItsPartitionOnly(t *testing.T) {
	onFarm(t, func(f *farm) {
		l, id, reachable := f.mount("a"), new(api.CallID), time.Now().Add(time.Minute)
		ctx, cancel := context.WithTimeout(f.Context(), time.Second)
		defer cancel()
		err := l.Change(ctx, 1, id, func(context.Context, *wire.Client) error {
			if time.Now().Before(reachable) || !id.Withdraw {
				return paddock.ErrUnavailable
			}
			return api.ErrWithdrawn
		})
		if !paddock.Transient(err) {
			f.Fatalf("the change that was given up gave %v", err)
		}
		for _, p := range []paddock.Partition{2, 1} {
			err := l.Change(f.Context(), p, new(api.CallID), func(context.Context, *wire.Client) error { return nil })
			if early := time.Now().Before(reachable); err != nil || early != (p == 2) {
				f.Errorf("a change in partition %d gave %v, %v after the withdrawal could be answered", p, err, time.Since(reachable))
			}
		}
	})
}

func TestAChangeWhoseReplyCannotBeReadAsksOnceForItsReceipt(t *testing.T) {
	onFarm(t, func(f *farm) {
		l, id := f.mount("a"), new(api.CallID)
		for _, ofReceipt := range []error{nil, wire.ErrUnreadReply} {
			attempts := 0
			err := l.Change(f.Context(), 1, id, func(context.Context, *wire.Client) error {
				if attempts++; id.Retry {
					return ofReceipt
				}
				return wire.ErrUnreadReply
			})
			if err != ofReceipt || attempts != 2 {
				f.Errorf("with %v from the receipt, it gave %v after %d attempts", ofReceipt, err, attempts)
			}
		}
	})
}
