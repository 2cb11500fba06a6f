package torture

import (
	"context"
	"fmt"
	"strings"
	"syscall"
	"time"

	"github.com/paddockfs/paddock/internal/lab/bench"
	"github.com/paddockfs/paddock/internal/lab/history"
)

// renderBeside runs the main job through clients that no fault touches. The recorded load is
// all contention and little bulk, so this is what keeps the servers' logs and disks turning
// over. Whatever is done to the others, these clients must get no wrong answer,
// and no error but ENOSPC in a round in which disks were full.
func (t *torture) renderBeside(ctx context.Context, length time.Duration) {
	if t.Rate == 0 {
		return
	}
	var result bench.Result
	began := time.Now()
	_, err := t.tool(ctx, length+hungAfter, &result, "bench", "render", "--clients", "8", "--textures", "1MB", "--rate", fmt.Sprint(t.Rate),
		"--seed", fmt.Sprint(t.renderSeed()), "--warmup", "0s", "--duration", length.String(), "--keep", "10s", "--check-every", "4", "--audit")
	filled := t.fullDisks.since(began)
	switch {
	case ctx.Err() != nil:
	case err != nil && filled && strings.Contains(err.Error(), syscall.ENOSPC.Error()):
		t.say("the main job found no room for its inputs")
	case err != nil:
		t.broke(history.Unexcused, "the main job: %v", err)
	case result.Wrong > 0:
		t.broke(history.Whole, "the main job: %v: %q", result.Err(), result.Complaints)
	case result.Errors > result.NoRoom || result.Errors > 0 && !filled:
		t.broke(history.Unexcused, "the main job: %v: %q", result.Err(), result.Complaints)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.report.Files += result.Done
}

// renderSeed is never 0, which would ask for a random one.
func (t *torture) renderSeed() uint64 { return max(t.Seed, 1) }
