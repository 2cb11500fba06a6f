package torture

import (
	"context"
	"fmt"
	"slices"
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
	done := t.benchBeside(ctx, "the main job", length, "render", "--clients", "8", "--textures", "1MB", "--rate", fmt.Sprint(t.Rate),
		"--seed", fmt.Sprint(t.renderSeed()), "--keep", "10s", "--check-every", "4")
	t.mu.Lock()
	defer t.mu.Unlock()
	t.report.Files += done
}

// benchBeside runs a load as renderBeside says, and returns how many files it made.
func (t *torture) benchBeside(ctx context.Context, what string, length time.Duration, load ...string) int64 {
	var result bench.Result
	began := time.Now()
	_, err := t.tool(ctx, length+hungAfter, &result, slices.Concat([]string{"bench"}, load, []string{"--warmup", "0s", "--duration", length.String(), "--audit"})...)
	filled := t.fullDisks.since(began)
	switch {
	case ctx.Err() != nil:
	case err != nil && filled && strings.Contains(err.Error(), syscall.ENOSPC.Error()):
		t.say("%s found no room for its inputs", what)
	case err != nil:
		t.broke(history.Unexcused, "%s: %v", what, err)
	case result.Wrong > 0:
		t.broke(history.Whole, "%s: %v: %q", what, result.Err(), result.Complaints)
	case result.Errors > result.NoRoom || result.Errors > 0 && !filled:
		t.broke(history.Unexcused, "%s: %v: %q", what, result.Err(), result.Complaints)
	}
	return result.Done
}

// renderSeed is never 0, which would ask for a random one.
func (t *torture) renderSeed() uint64 { return max(t.Seed, 1) }
