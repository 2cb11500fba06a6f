package arena

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/wait"
)

const (
	// A pass that leaves work undone is followed by a rest, which doubles while that goes on.
	minHealPause = 100 * time.Millisecond
	maxHealPause = 5 * time.Second
	// Nor do repeated passes spend more than one part in this many of the time planning.
	planRest = 10
	// With nothing to do, the healer looks again after idlePause.
	idlePause = time.Minute
)

// The healer makes a pass when a term begins, when a block server comes, goes or is drained, and once a minute.
// It repeats it until nothing is left to do. All its progress is stored, and a pass reads only the arenas that may need work:
//
//  1. It stores what has happened to servers in the states of their copies (news.go).
//  2. It finds the arenas that have a copy which is not whole, or is on a departing server (plan.go, index.go).
//  3. It takes each of them through its steps, those with the fewest sound copies first (step.go, tasks.go).
//  4. It records which servers have caught up, and forgets those that were removed (conclude.go).
//  5. It looks over a few servers for copies that no record lists (dismiss.go), and gives new ones their share (spread.go).
//
// The work is done by jobs, which outlast the pass that began them (jobs.go). So the next pass waits for none of it.
//
// Its fields are guarded by the term's lock.
type healer struct {
	wanted wait.Bell
	// ctx ends, and the passes and chores with it, when a change to a server makes their plans wrong.
	ctx    context.Context
	cancel context.CancelFunc
	// scanned is closed once this term has made a plan. Until then any copy may be unproved.
	scanned chan struct{}
	// mayLookOver is how many more copies may be looked over before the next routine pass.
	mayLookOver int

	// current is the pass whose tasks are waiting, or nil.
	current *pass
	waiting map[lane][]task
	running map[jobID]*job
	// longProofs has a place for each proof of very many pieces that may read at once.
	longProofs chan struct{}
	// failed has the planned arenas whose last try failed.
	failed map[paddock.ArenaID]setback
	// taskErr and choreErr are the first failures since the last pass ended.
	taskErr, choreErr error
	// rescan says that the records may have changed in a way that the last plan did not count.
	rescan bool
	// silentPartition is the error of a proof that waited for a partition in vain, until all of them have answered.
	silentPartition error

	atRisk, healed, pending int
	// unsound counts those of the pending that wait only for a piece which is sound nowhere.
	unsound int
	heldUp  string
	// fruitless counts the passes in a row that planned, and left, no less than the one before.
	fruitless, lastPlanned, lastLeft int
}

func newHealer() healer {
	return healer{
		wanted: wait.NewBell(), scanned: make(chan struct{}), mayLookOver: lookOverCopies,
		running: map[jobID]*job{}, longProofs: make(chan struct{}, workPerServer), failed: map[paddock.ArenaID]setback{},
	}
}

// restart follows a change to the server. It ends all that was decided by the server's former state, but no step of an arena that has no copy there.
func (h *healer) restart(server string) {
	if h.cancel != nil {
		h.cancel()
	}
	for _, j := range h.running {
		if slices.Contains(j.servers, server) {
			j.cancel()
		}
	}
	h.current, h.waiting, h.unsound = nil, nil, 0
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

// A pass is one round of healing, as the healer's loop or one of the jobs sees it.
type pass struct {
	*term
	ctx context.Context
	job *job // nil in the loop
	*plan
	// routine says that the time has come for what is done once a minute.
	routine bool
	// began has the members as they were before the plan.
	began []member
}

func (t *term) healLoop() {
	for rest, routineAt := minHealPause, time.Now(); t.ctx.Err() == nil; {
		p := t.newPass(time.Since(routineAt) >= idlePause)
		if p.routine {
			routineAt = time.Now()
		}
		isSettled, err := p.run()
		hasMore, err := p.noteOutcome(isSettled, err)
		pause := idlePause
		switch {
		case !isSettled || p.ctx.Err() != nil:
			pause = 0
		case err != nil:
			if rest < maxHealPause && 2*rest >= maxHealPause {
				t.Log.Warn("healing is held up", "err", err)
			}
			pause, rest = restAfter(rest, p.took), min(2*rest, maxHealPause)
		case hasMore:
			pause, rest = 0, minHealPause // to count what is left
		default:
			rest = minHealPause
		}
		select {
		case <-t.healer.wanted:
		case <-time.After(pause):
		case <-t.ctx.Done():
		}
	}
}

// restAfter returns the time until the next plan. One may have taken long because it waited, so that is never longer than an idle healer's rest.
func restAfter(least, planning time.Duration) time.Duration {
	return max(least, min(planRest*planning, idlePause))
}

// noteOutcome reports whether the pass has changed anything, and returns what has failed since the last.
func (p *pass) noteOutcome(isSettled bool, err error) (hasMore bool, _ error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	h := &p.healer
	err = errors.Join(err, h.taskErr, h.choreErr)
	h.taskErr, h.choreErr = nil, nil
	for id := range h.running {
		if last := h.failed[id.arena].err; !p.isOutdated(last) {
			err = cmp.Or(err, last) // a step that takes long to fail is stuck while it is tried again
		}
	}
	if h.heldUp = ""; err != nil && p.ctx.Err() == nil {
		h.heldUp, _, _ = strings.Cut(err.Error(), "\n")
	}
	unfinished := isSettled && p.ctx.Err() == nil && (err != nil || len(p.tasks) > 0 && !h.rescan)
	if unfinished && len(p.tasks) >= h.lastPlanned && h.pending >= h.lastLeft {
		h.fruitless++
	} else {
		h.fruitless = 0
	}
	h.lastPlanned, h.lastLeft = len(p.tasks), h.pending
	return len(p.tasks) > 0 || h.rescan, err
}

// serverDown is the error of a step that needs the named server.
type serverDown string

func (name serverDown) Error() string { return string(name) + " is down" }

// isOutdated reports whether the error blames a server that has since come back. The caller holds the lock.
func (t *term) isOutdated(err error) bool {
	name, blames := errors.AsType[serverDown](err)
	return blames && t.members[string(name)] != nil && t.members[string(name)].up
}

func (t *term) newPass(routine bool) *pass {
	t.mu.Lock()
	defer t.mu.Unlock()
	h := &t.healer
	if h.ctx == nil || h.ctx.Err() != nil {
		h.ctx, h.cancel = context.WithCancel(t.ctx)
	}
	if h.rescan = false; routine {
		h.mayLookOver = lookOverCopies
	}
	return &pass{term: t, ctx: h.ctx, plan: &plan{}, routine: routine}
}

// run reports whether the pass has done all that it could, or has only given way to the next.
func (p *pass) run() (isSettled bool, _ error) {
	p.awaitCancelledJobs()
	if err := p.buildIndexes(); err != nil {
		return true, err
	}
	err := p.storeNews()
	p.began = p.fleet()
	if err := p.makePlan(); err != nil {
		return true, err
	}
	p.queueTasks()
	return p.await(), errors.Join(err, p.damaged)
}

// await lets the jobs work until they have all ended, or it is time to look for other work.
func (p *pass) await() (isSettled bool) {
	heeding, due, overdue := time.After(restAfter(0, p.took)), time.After(restAfter(maxHealPause, p.took)), time.After(idlePause)
	for wanted := wait.Bell(nil); ; {
		select {
		case <-p.settled:
			return true
		case <-heeding:
			wanted = p.healer.wanted
		case <-due:
			if !p.hasRetriesWaiting() { // which may show that waiting is of no use
				return false
			}
			due = time.After(maxHealPause)
		case <-wanted:
			return false
		case <-overdue:
			return false
		case <-p.ctx.Done():
			return false
		}
	}
}
