package arena

import (
	"context"
	"testing"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/lab/storetest"
	"github.com/paddockfs/paddock/internal/store"
)

// A silentHome keeps partition 1 from telling the outcome of the transaction that changes key, until back is closed.
type silentHome struct {
	key        kv.Key
	gone, back chan struct{}
}

func (h silentHome) Enter(_ context.Context, _ <-chan struct{}, _ paddock.Partition, keys []kv.Key, _ uint64) (func(), error) {
	if keys[0] != h.key {
		return func() {}, nil
	}
	return func() { close(h.gone); <-h.back }, nil
}

// The rest after a pass is a multiple of the time that its plan took, so such a wait would stop healing for long after it ended.
func TestAPlanDoesNotWaitForAnotherPartitionsTransaction(t *testing.T) {
	storetest.Bubble(t, func(t *testing.T) {
		home := silentHome{schema.StandingKey(1, 1), make(chan struct{}), make(chan struct{})}
		s := storetest.Start(t, 2, func(c *store.Config) { c.Gate = home })
		defer close(home.back)
		go s.Update(t.Context(), 1, func(tx kv.Tx) error {
			schema.Put(tx, home.key, &schema.Standing{})
			schema.Put(tx, schema.StandingKey(paddock.Control, 1), &schema.Standing{})
			return nil
		})
		<-home.gone

		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		leader := &term{Manager: &Manager{Config: Config{Store: s, Copies: 2}}, healer: healer{scanned: make(chan struct{})}}
		p := &pass{term: leader, ctx: ctx}
		if err := p.makePlan(); err != nil || p.took > time.Second {
			t.Errorf("the plan took %v, and gave %v", p.took, err)
		}
	})
}

func TestAFailedPassRestsNoLongerThanAnIdleHealer(t *testing.T) {
	for planning, want := range map[time.Duration]time.Duration{0: minHealPause, time.Second: planRest * time.Second, time.Hour: idlePause} {
		if got := restAfter(minHealPause, planning); got != want {
			t.Errorf("after planning for %v it rests for %v, not %v", planning, got, want)
		}
	}
}
