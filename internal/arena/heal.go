package arena

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/wait"
)

const (
	// workPerServer is how many arenas are seen to at once, for each block server. The servers limit their own rates.
	workPerServer = 4
	// A pass that leaves work undone is followed by a rest, which doubles while that goes on.
	minHealPause = 100 * time.Millisecond
	maxHealPause = 5 * time.Second
	// Nor do repeated passes spend more than one part in this many of the time scanning.
	scanRest = 10
)

// The healer makes passes over all arenas. It makes one when a term begins and when a
// block server comes, goes or is drained, and repeats it until nothing is left to do.
// So it needs no index from servers to arenas, and no stored queue. A pass:
//
//  1. finds the arenas that need work (plan.go);
//  2. moves copies off servers that are lost or not active (move.go);
//  3. has each server that restarted merge every arena that lists it from the other
//     copies. Nobody asks whether its disk is its own, old or empty: the merge finds out (catchup.go);
//  4. takes from such servers the copies that no record lists any more, those that were missed first (dismiss.go);
//  5. records which servers have caught up, and forgets those that were removed (catchup.go);
//  6. proves the copies that were filled without a server that is still away (missed.go);
//  7. gives new servers their share of the data (spread.go).
//
// Its fields are guarded by the term's lock.
type healer struct {
	wanted wait.Bell
	cancel context.CancelFunc // ends the pass that is under way
	// merged spares a server that cannot finish catching up from starting again in each pass.
	merged map[mergedCopy]bool

	atRisk, healed, pending int
	heldUp                  string
}

// restart keeps a long rebuild from delaying what has just become more urgent.
func (h *healer) restart() {
	if h.cancel != nil {
		h.cancel()
	}
	h.wanted.Ring()
}

// A pass is one round of healing.
type pass struct {
	*term
	ctx context.Context
	// began has the members as they were before the scan.
	began []member
	// listed counts the arenas that listed or had missed each server in the scan.
	listed map[string]int
	// tasks are the arenas whose copies need work. Those that have missed a server are in offers if it is back, or else in proofs.
	tasks, offers, proofs []task
	scanTime              time.Duration
	// damaged names an arena whose record does not decode, if there is one.
	damaged error
	// unmerged has the servers that failed to catch up on some arena. It is guarded by the term's lock.
	unmerged map[string]bool
	// silentPartition is the error of a check that waited for a partition in vain.
	silentPartition atomic.Pointer[error]
}

func (t *term) healLoop() {
	for rest := minHealPause; t.ctx.Err() == nil; {
		p := t.newPass()
		err := p.run()
		p.noteOutcome(err)
		var again <-chan time.Time
		switch {
		case err != nil && p.ctx.Err() == nil:
			if rest < maxHealPause && 2*rest >= maxHealPause {
				t.Log.Warn("healing is held up", "err", err)
			}
			again, rest = time.After(max(rest, scanRest*p.scanTime)), min(2*rest, maxHealPause)
		case p.planned() > 0:
			again, rest = time.After(0), minHealPause // to count what is left
		default:
			rest = minHealPause
		}
		select {
		case <-t.healer.wanted:
		case <-again:
		case <-t.ctx.Done():
		}
	}
}

func (p *pass) noteOutcome(err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.healer.heldUp = ""; err != nil && p.ctx.Err() == nil {
		p.healer.heldUp, _, _ = strings.Cut(err.Error(), "\n")
	}
}

func (t *term) newPass() *pass {
	p := &pass{term: t, listed: map[string]int{}, unmerged: map[string]bool{}}
	t.mu.Lock()
	if t.healer.cancel != nil {
		t.healer.cancel()
	}
	p.ctx, t.healer.cancel = context.WithCancel(t.ctx)
	t.mu.Unlock()
	p.began = t.fleet()
	return p
}

func (p *pass) run() error {
	if err := p.plan(); err != nil {
		return err
	}
	errs := []error{p.damaged, p.work(p.tasks, p.restore), p.makeUpAll(p.offers)}
	errs = append(errs, inParallel(p.began, func(_ int, m member) error { return p.conclude(m) })...)
	err := errors.Join(errs...)
	if err == nil {
		p.mu.Lock()
		p.healer.merged = nil
		p.mu.Unlock()
	}
	return errors.Join(err, p.makeUpAll(p.proofs), p.spread())
}

// work goes on past a failure, and returns the first.
func (p *pass) work(tasks []task, do func(paddock.ArenaID) error) error {
	var workers errgroup.Group
	workers.SetLimit(workPerServer * max(1, len(p.began)))
	for _, t := range tasks {
		if p.ctx.Err() != nil {
			break
		}
		workers.Go(func() error {
			if err := do(t.arena); err != nil {
				return fmt.Errorf("arena %d: %w", t.arena, err)
			}
			p.mu.Lock()
			defer p.mu.Unlock()
			p.healer.healed++
			if p.healer.pending--; t.atRisk {
				p.healer.atRisk--
			}
			return nil
		})
	}
	return errors.Join(workers.Wait(), p.ctx.Err())
}

func (p *pass) restore(id paddock.ArenaID) error { return errors.Join(p.relocate(id), p.catchUp(id)) }
