package store

import (
	"errors"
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
