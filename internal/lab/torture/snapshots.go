package torture

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/paddockfs/paddock/internal/lab/history"
	"github.com/paddockfs/paddock/internal/wait"
)

// The torture takes and deletes snapshots through its storms, while the load's process keeps a history.Timeline.
// At the end of each round, that process reads those that are left on every mount.

const (
	featureSnapshots = "snapshots"
	snapshotsKept    = 4
	snapshotPause    = 2 * time.Second
	timelinePause    = 10 * time.Millisecond
)

// hasSnapshots is drawn apart from the other features, so that a seed keeps those.
func (t *torture) hasSnapshots() bool { return rand.New(rand.NewPCG(t.Seed, 3)).IntN(3) > 0 }

// A Taking is a snapshot that was asked for.
type Taking struct {
	Name string
	// Confirmed is zero if the outcome was unknown.
	Asked, Confirmed time.Time
}

// listSnapshots returns the names of this run's, and whether there are others.
func (t *torture) listSnapshots(ctx context.Context) (own []string, hasOthers bool, _ error) {
	var listing struct{ Snapshots []struct{ Name string } }
	_, err := t.tool(ctx, healTimeout, &listing, "snapshot", "list")
	for _, s := range listing.Snapshots {
		if strings.HasPrefix(s.Name, t.dir) {
			own = append(own, s.Name)
		}
	}
	return own, len(own) < len(listing.Snapshots), err
}

// keepTakingSnapshots goes on until judge, which is for when the load has finished.
func (t *torture) keepTakingSnapshots(ctx context.Context, load *loadProcess, random *rand.Rand) (judge func()) {
	if !t.uses(featureSnapshots) {
		return func() {}
	}
	going, end := context.WithCancel(ctx)
	var taking sync.WaitGroup
	var taken []Taking
	doomed, round := map[string]bool{}, t.report.Rounds
	taking.Go(func() {
		for wait.For(going, time.Duration(random.Int64N(int64(snapshotPause)))) {
			if own, _, _ := t.listSnapshots(ctx); len(own) >= snapshotsKept {
				name := pick(random, own)
				doomed[name] = true
				t.tool(ctx, healTimeout, nil, "snapshot", "delete", name) // a fault may cut this or the next short
			}
			s := Taking{Name: fmt.Sprint(t.dir, "-", round, "-", len(taken)), Asked: time.Now()}
			if _, err := t.tool(ctx, healTimeout, nil, "snapshot", "create", s.Name); err == nil {
				s.Confirmed = time.Now()
			}
			taken = append(taken, s)
		}
	})
	return func() {
		end()
		taking.Wait()
		t.judgeSnapshots(ctx, load, slices.DeleteFunc(taken, func(s Taking) bool { return doomed[s.Name] }))
	}
}

func (t *torture) judgeSnapshots(ctx context.Context, load *loadProcess, taken []Taking) {
	var own []string
	err := await(ctx, func() (err error) {
		own, _, err = t.listSnapshots(ctx)
		return err
	})
	if err != nil {
		t.blameLoad(ctx, err)
		return
	}
	taken = slices.DeleteFunc(taken, func(s Taking) bool { return s.Confirmed.IsZero() && !slices.Contains(own, s.Name) })
	if err := load.watched(ctx, "JudgeSnapshots", taken, nil); err != nil && ctx.Err() == nil {
		t.broke(ruleFeatures, "%v", err)
	} else if err == nil {
		t.say("each of %d snapshots shows one instant", len(taken))
	}
}

// deleteSnapshots reports whether none is left.
func (t *torture) deleteSnapshots(ctx context.Context) (isNone bool, _ error) {
	own, hasOthers, err := t.listSnapshots(ctx)
	for _, name := range own {
		_, failure := t.tool(ctx, healTimeout, nil, "snapshot", "delete", name)
		err = errors.Join(err, failure)
	}
	return !hasOthers, err
}

// keepTimeline goes on until ctx ends. Errors are the recorded load's to judge.
func (p *Player) keepTimeline(ctx context.Context) {
	random, tops := rand.New(rand.NewPCG(p.order.Seed, 2)), p.order.top()
	for wait.For(ctx, timelinePause) {
		if p.timeline.Step(history.Directory(pick(random, tops)), random) != nil {
			wait.For(ctx, time.Second)
		}
	}
}

// JudgeSnapshots reads each on every mount.
func (p *Player) JudgeSnapshots(taken []Taking, _ *struct{}) error {
	for _, s := range taken {
		for _, top := range p.order.top() {
			dir := filepath.Join(filepath.Dir(top), ".snapshots", s.Name, p.order.Dir)
			if _, err := os.Stat(dir); err != nil {
				return err
			}
			if err := p.timeline.Judge(history.Directory(dir), s.Asked, s.Confirmed); err != nil {
				return fmt.Errorf("%s: %w", dir, err)
			}
		}
	}
	return nil
}
