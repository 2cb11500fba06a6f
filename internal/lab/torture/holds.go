package torture

import (
	"context"
	"sync"

	"github.com/paddockfs/paddock/internal/wait"
)

// releaseHeldMounts plays a scheduler until stop. Each mount has its own command, so that one which is paused holds up no other.
// Faults may make a release fail, and the next tries again. A mount that stays held gives errors that no fault excuses.
func (t *torture) releaseHeldMounts(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var releasing sync.WaitGroup
	for _, n := range t.mounts() {
		releasing.Go(func() {
			for wait.For(ctx, upkeepPause) {
				var result struct{ Released []string }
				t.tool(ctx, healTimeout, &result, "release", n.Name, "--timeout", (recovery / 2).String())
				t.mu.Lock()
				t.report.Releases += len(result.Released)
				t.mu.Unlock()
			}
		})
	}
	return func() { cancel(); releasing.Wait() }
}
