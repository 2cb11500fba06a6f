package store

import (
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/paddockfs/paddock/internal/kv"
)

func TestAnUpdateThatMissesItsDeadlineAtTheGateDoesNothingAndKeepsItsPlace(t *testing.T) {
	t.Parallel()
	for name, k := range map[string]kv.Key{"at home": key(0, "k"), "in another": key(1, "k")} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 3, 2, func(t *testing.T, c *cluster) {
				c.config.Gate = &busyGate{key: k}
				c.boot()
				s := c.leader(0).store()
				try := func() error {
					return s.Update(WithDeadline(t.Context(), time.Now().Add(time.Second)), 0, put(k, "new"))
				}
				if err := try(); !errors.Is(err, ErrExpired) {
					t.Fatalf("the late update gave %v", err)
				}
				c.expect(k, "")
				c.must(try())
				c.expect(k, "new")
			})
		})
	}
}

func TestNoReadPassesAnUncommittedUpdateOnceItsDeadlineHasPassed(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 1, func(t *testing.T, c *cluster) {
		c.boot()
		k := key(0, "k")
		c.put(k, "old")
		c.slowSyncs(300 * time.Millisecond)
		go c.leader(0).store().Update(WithDeadline(t.Context(), time.Now().Add(50*time.Millisecond)), 0, put(k, "new"))
		time.Sleep(100 * time.Millisecond)
		c.expect(k, "new")
	})
}

// Whoever asked for the update moves on at its deadline, and the view may see what they do next in another partition.
func TestAViewOfTwoPartitionsThatOutlastsADeadlineSeesTheUpdate(t *testing.T) {
	t.Parallel()
	simulate(t, 5, 2, func(t *testing.T, c *cluster) {
		c.boot()
		cause, effect, s := key(0, "cause"), key(1, "effect"), c.leader(0).store()
		slowLogs(700*time.Millisecond, c.leader(0))
		go s.Update(WithDeadline(t.Context(), time.Now().Add(50*time.Millisecond)), 0, put(cause, "new"))
		time.Sleep(10 * time.Millisecond)
		moveOn := sync.OnceFunc(func() {
			time.Sleep(50 * time.Millisecond)
			c.must(c.leader(1).store().Update(t.Context(), 1, put(effect, "new")))
		})
		var causeSeen, effectSeen []byte
		c.must(s.View(t.Context(), 0, func(tx kv.Tx) error {
			causeSeen = tx.Get(cause)
			moveOn()
			effectSeen = tx.Get(effect)
			return nil
		}))
		if string(causeSeen) != "new" || string(effectSeen) != "new" {
			t.Errorf("the view saw the cause as %q, and the effect as %q", causeSeen, effectSeen)
		}
	})
}
