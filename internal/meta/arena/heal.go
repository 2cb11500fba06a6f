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
	// With nothing to do, the healer looks again after idlePause, or after idleRest times as long as its pass took.
	idlePause    = time.Minute
	maxIdlePause = time.Hour
	idleRest     = 100
	// Reading a restarted server's copies can take hours, so a pass begins that for only so long, and leaves the rest to the next.
	checkTime = time.Minute
)

// The healer makes passes over all arenas. It makes one when a term begins and when a
// block server comes, goes or is drained, and repeats it until nothing is left to do.
// It also makes one now and then, to count each arena's copies, and to look on every server for those that no record lists.
// So it needs no index from servers to arenas, and no stored queue. A pass:
//
//  1. finds the arenas that need work (plan.go);
//  2. moves copies off servers that are lost, not active or in the domain of another copy, and adds those that are lacking (move.go);
//  3. has each server that restarted merge every arena that lists it from the other
//     copies. Nobody asks whether its disk is its own, old or empty: the merge finds out (catchup.go);
//  4. takes from servers the copies that arenas have missed (missed.go);
//  5. proves the arenas of the servers that restarted (catchup.go, proof.go);
//  6. takes from such servers any other copies that no record lists (dismiss.go);
//  7. records which servers have caught up, and forgets those that were removed (catchup.go);
//  8. proves the copies that are unproved, or were filled without a server that is still away (missed.go);
//  9. gives new servers their share of the data (spread.go).
//
// Its fields are guarded by the term's lock.
type healer struct {
	wanted wait.Bell
	cancel context.CancelFunc // ends the pass that is under way
	// progress spares a server that cannot finish catching up from starting again in each pass.
	progress map[runCopy]step
	// scanned is closed once a scan of this term has ended. Until then any copy may be unproved.
	scanned chan struct{}

	atRisk, healed, pending int
	// unsound counts those of the pending that wait only for a piece which is sound nowhere.
	unsound int
	heldUp  string
	// fruitless counts the passes in a row that planned, and left, no less than the one before.
	fruitless, lastPlanned, lastLeft int
}

// restart keeps a long rebuild from delaying what has just become more urgent.
func (h *healer) restart() {
	if h.cancel != nil {
		h.cancel()
	}
	h.unsound = 0
	h.wanted.Ring()
}

// awaitFirstScan reports whether the term's first scan has ended, and needs no lock.
func (h *healer) awaitFirstScan(impatient <-chan time.Time) bool {
	select {
	case <-h.scanned:
	case <-impatient:
	}
	select {
	case <-h.scanned:
		return true
	default:
		return false
	}
}

// A pass is one round of healing.
type pass struct {
	*term
	ctx context.Context
	// routine says that nothing but the time called for it.
	routine bool
	// began has the members as they were before the scan.
	began []member
	// listed counts the arenas that listed or had missed each server in the scan.
	listed map[string]int
	// salvaged says that, as the scan began, fsck had yet to record the arenas that a salvage forgot. So listed may be too low.
	salvaged bool
	// doubted has the servers that the scan found reason to show as catching up.
	doubted map[string]bool
	// unproved has those of them that are not known to hold all of some arena.
	unproved map[string]bool
	// missing says that some arena is not known to be whole on any disk that is up.
	missing bool
	// tasks are the arenas whose copies need work, and checks those that list a server which has restarted.
	// Those that have missed a server are in offers if it is back, or else in proofs, with those that are unproved.
	tasks, checks, offers, proofs []task
	scanTime                      time.Duration
	// damaged names an arena whose record does not decode, if there is one.
	damaged error
	// unmerged has the servers that failed to catch up on some arena. It is guarded by the term's lock.
	unmerged map[string]bool
	// overfull has those of them that lacked room, and is guarded likewise.
	overfull map[string]bool
	// silentPartition is the error of a check that waited for a partition in vain.
	silentPartition atomic.Pointer[error]
	// rescan says that the pass has made work that its plan did not count.
	rescan atomic.Bool
}

func (t *term) healLoop() {
	for rest, routine := minHealPause, false; t.ctx.Err() == nil; {
		p, began := t.newPass(), time.Now()
		p.routine, routine = routine, false
		err := p.run()
		p.noteOutcome(err)
		var again, idle <-chan time.Time
		switch {
		case err != nil && p.ctx.Err() == nil:
			if rest < maxHealPause && 2*rest >= maxHealPause {
				t.Log.Warn("healing is held up", "err", err)
			}
			again, rest = time.After(max(rest, scanRest*p.scanTime)), min(2*rest, maxHealPause)
		case p.planned() > 0 || p.rescan.Load():
			again, rest = time.After(0), minHealPause // to count what is left
		default:
			idle, rest = time.After(min(max(idlePause, idleRest*time.Since(began)), maxIdlePause)), minHealPause
		}
		select {
		case <-t.healer.wanted:
		case <-again:
		case <-idle:
			routine = true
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
	h := &p.healer
	unfinished := p.ctx.Err() == nil && (err != nil || p.planned() > 0 && !p.rescan.Load())
	if unfinished && p.planned() >= h.lastPlanned && h.pending >= h.lastLeft {
		h.fruitless++
	} else {
		h.fruitless = 0
	}
	h.lastPlanned, h.lastLeft = p.planned(), h.pending
}

func (t *term) newPass() *pass {
	p := &pass{term: t, listed: map[string]int{}, doubted: map[string]bool{}, unproved: map[string]bool{}, unmerged: map[string]bool{}, overfull: map[string]bool{}}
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
	errs := []error{p.damaged, p.work(p.tasks, p.restore), p.makeUpAll(p.offers), p.checkAll()}
	errs = append(errs, inParallel(p.began, func(_ int, m member) error { return p.conclude(m) })...)
	err := errors.Join(errs...)
	if err == nil && len(p.unmerged) == 0 {
		p.mu.Lock()
		p.healer.progress = nil
		p.mu.Unlock()
	}
	return errors.Join(err, p.makeUpAll(p.proofs), p.spread())
}

// work goes on past a failure, and returns the first.
func (p *pass) work(tasks []task, do func(paddock.ArenaID) error) error {
	return p.workOn(len(p.began), tasks, do)
}

// workOn is work at the pace that some number of servers can bear.
func (p *pass) workOn(servers int, tasks []task, do func(paddock.ArenaID) error) error {
	var workers errgroup.Group
	workers.SetLimit(workPerServer * max(1, servers))
	for _, t := range tasks {
		if p.ctx.Err() != nil {
			break
		}
		workers.Go(func() error {
			return p.tally(t, do(t.arena))
		})
	}
	return errors.Join(workers.Wait(), p.ctx.Err())
}

// tally counts the outcome of a task, and returns its failure.
func (p *pass) tally(t task, outcome error) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	switch {
	case outcome == nil:
		p.healer.healed++
		if p.healer.pending--; t.atRisk {
			p.healer.atRisk--
		}
		return nil
	case errors.Is(outcome, errPutOff):
		return nil
	case errors.Is(outcome, ErrUnmendable):
		p.healer.unsound++
	}
	return fmt.Errorf("arena %d: %w", t.arena, outcome)
}

func (p *pass) restore(id paddock.ArenaID) error { return errors.Join(p.relocate(id), p.catchUp(id)) }
