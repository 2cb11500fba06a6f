package store

import (
	"testing"

	"github.com/paddockfs/paddock/internal/lab/simnet"
)

func TestALeaderThatComesBackForgetsWhatItWroteInItsLastTerm(t *testing.T) {
	t.Parallel()
	simulate(t, 3, 1, func(t *testing.T, c *cluster) {
		c.boot()
		k, first := key(0, "k"), c.leader(0)
		lookUp := func() string {
			term := first.store().leader(0).term
			c.must(term.CatchUp(t.Context()))
			value, err := term.Lookup([]byte(k))
			c.must(err)
			return string(value)
		}
		if c.put(k, "old"); lookUp() != "old" {
			t.Fatalf("the first term found %q", lookUp())
		}
		heal := c.net.Cut(first.name, simnet.Everyone)
		c.eventually("another server leads", func() bool { return first.store().leader(0) == nil && c.leader(0) != first })
		c.must(c.leader(0).store().Update(t.Context(), 0, put(k, "new")))
		heal()
		c.eventually("the lead comes back", func() bool { return first.store().leader(0) != nil })
		if value := lookUp(); value != "new" {
			t.Errorf("the second term found %q", value)
		}
	})
}
