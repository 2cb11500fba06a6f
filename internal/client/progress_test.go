package client

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/paddockfs/paddock/internal/wait"
)

func TestAReadIsGivenUpOnlyIfItStandsStillOrKeepsStartingOver(t *testing.T) {
	const patience, pause, never = 10 * time.Second, 3 * time.Second, 100
	for name, test := range map[string]struct {
		step  func(*progress)
		steps int
	}{
		"standing still": {func(*progress) {}, 3},
		"fetching":       {(*progress).fetched, never},
		"mapping":        {(*progress).mapped, never},
		"overtaken":      {func(p *progress) { p.fetched(); p.restart() }, 5},
		"mapping again":  {func(p *progress) { p.restart(); p.mapped() }, 3},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := (&Client{config: Config{Patience: patience}}).whileMoving(t.Context())
			defer cancel()
			steps := 0
			for ; steps < never && wait.For(ctx, pause); steps++ {
				test.step(progressOf(ctx))
			}
			if steps != test.steps {
				t.Errorf("%s took %d steps, want %d", name, steps, test.steps)
			}
		})
	}
}
