package arena

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/wait"
)

const (
	// workPerServer is how many arenas are seen to at once, for each block server. The servers limit their own rates.
	workPerServer = 4
	// A pass that leaves work undone is followed by a rest, which doubles while that goes on.
	minHealPause = 100 * time.Millisecond
	maxHealPause = 5 * time.Second
	// Nor do repeated passes spend more than one part in this many of the time planning.
	planRest = 10
	// With nothing to do, the healer looks again after idlePause.
	idlePause = time.Minute
	// Reading a restarted server's copies can take hours, so a pass begins that for only so long, and leaves the rest to the next.
	rereadTime = time.Minute
)

// errPutOff says that an arena is left for the next pass, which is no failure.
var errPutOff = errors.New("it is put off")

// The healer makes a pass when a term begins, when a block server comes, goes or is drained, and once a minute.
// It repeats it until nothing is left to do. All its progress is stored, and a pass reads only the arenas that may need work:
//
//  1. It stores what has happened to servers in the states of their copies (news.go).
//  2. It finds the arenas that have a copy which is not whole, or is on a departing server (plan.go, index.go).
//  3. It takes each of them through the stages (step.go).
//  4. Before the last stage, it records which servers have caught up, and forgets those that were removed (conclude.go).
//  5. It looks over a few servers for copies that no record lists (dismiss.go), and gives new ones their share (spread.go).
//
// Its fields are guarded by the term's lock.
type healer struct {
	wanted wait.Bell
	cancel context.CancelFunc // ends the pass that is under way
	// scanned is closed once this term has made a plan. Until then any copy may be unproved.
	scanned chan struct{}
	// mayLookOver is how many more copies may be looked over before the next routine pass.
	mayLookOver int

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
	// began has the members as they were before the plan.
	began []member
	plan
	// overfull has the names of the servers that lacked room to catch up.
	overfull sync.Map
	// silentPartition is the error of a proof that waited for a partition in vain.
	silentPartition atomic.Pointer[error]
	// rescan says that the pass has made work that its plan did not count.
	rescan atomic.Bool
}

func (t *term) healLoop() {
	for rest, routine := minHealPause, false; t.ctx.Err() == nil; {
		p := t.newPass(routine)
		routine = false
		err := p.run()
		p.noteOutcome(err)
		var again, idle <-chan time.Time
		switch {
		case err != nil && p.ctx.Err() == nil:
			if rest < maxHealPause && 2*rest >= maxHealPause {
				t.Log.Warn("healing is held up", "err", err)
			}
			again, rest = time.After(restAfter(rest, p.took)), min(2*rest, maxHealPause)
		case p.planned > 0 || p.rescan.Load():
			again, rest = time.After(0), minHealPause // to count what is left
		default:
			idle, rest = time.After(idlePause), minHealPause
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

// restAfter returns the rest that follows a failed pass. A plan may have taken long because it waited, so that is never longer than an idle healer's.
func restAfter(least, planning time.Duration) time.Duration {
	return max(least, min(planRest*planning, idlePause))
}

func (p *pass) noteOutcome(err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.healer.heldUp = ""; err != nil && p.ctx.Err() == nil {
		p.healer.heldUp, _, _ = strings.Cut(err.Error(), "\n")
	}
	h := &p.healer
	unfinished := p.ctx.Err() == nil && (err != nil || p.planned > 0 && !p.rescan.Load())
	if unfinished && p.planned >= h.lastPlanned && h.pending >= h.lastLeft {
		h.fruitless++
	} else {
		h.fruitless = 0
	}
	h.lastPlanned, h.lastLeft = p.planned, h.pending
}

func (t *term) newPass(routine bool) *pass {
	p := &pass{term: t, routine: routine}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.healer.cancel != nil {
		t.healer.cancel()
	}
	if p.ctx, t.healer.cancel = context.WithCancel(t.ctx); routine {
		t.healer.mayLookOver = lookOverCopies
	}
	return p
}

func (p *pass) run() error {
	if err := p.buildIndexes(); err != nil {
		return err
	}
	errs := []error{p.storeNews()}
	p.began = p.fleet()
	if err := p.makePlan(); err != nil {
		return err
	}
	errs = append(errs, p.damaged, p.work(moving), p.work(comparing), p.work(offering), p.work(rereading))
	errs = append(errs, inParallel(p.began, func(_ int, m member) error { return p.conclude(m) })...)
	return errors.Join(append(errs, p.work(proving), p.lookOver(), p.spread())...)
}

// work takes the steps of one stage. It goes on past a failure, and returns the first.
func (p *pass) work(s stage) error {
	// Once something does not answer, the stages that only read are given up, or each arena in turn would wait for that.
	var silence atomic.Pointer[error]
	deadline := time.Now().Add(max(rereadTime, planRest*p.took))
	take := func(t task) error {
		if err := silence.Load(); err != nil {
			return p.handOn(t, healed, *err)
		}
		if s == rereading && time.Now().After(deadline) && p.silentPartition.Load() == nil {
			return p.handOn(t, healed, errPutOff)
		}
		next, err := p.advance(t.arena, s)
		if (s == offering || s == proving) && errors.Is(err, paddock.ErrUnavailable) {
			silence.Store(&err)
		}
		return p.handOn(t, next, err)
	}
	var queues errgroup.Group
	for source, tasks := range bySource(p.tasks[s]) {
		queues.Go(func() error {
			var workers errgroup.Group
			if workers.SetLimit(workPerServer); source == noServer {
				workers.SetLimit(workPerServer * max(1, p.serversAtWork(s)))
			}
			for i := 0; i < len(tasks) && p.ctx.Err() == nil; i++ {
				workers.Go(func() error { return take(tasks[i]) })
			}
			return workers.Wait()
		})
	}
	return errors.Join(queues.Wait(), p.ctx.Err())
}

// bySource gives each server that copies are read from a queue of its own. It keeps to its rate, so
// more moves at once would only leave more arenas half moved, and hold up those of other servers. The arenas with fewest copies come first.
func bySource(tasks []task) map[string][]task {
	queues := map[string][]task{}
	for _, t := range slices.SortedStableFunc(slices.Values(tasks), func(a, b task) int { return a.upCopies - b.upCopies }) {
		queues[t.source] = append(queues[t.source], t)
	}
	return queues
}

// serversAtWork returns how many share the work of a stage.
func (p *pass) serversAtWork(s stage) int {
	if s == rereading {
		return len(slices.DeleteFunc(slices.Clone(p.began), func(m member) bool { return !m.up || p.lagging[m.name] == 0 }))
	}
	return len(p.began)
}

// advance takes the arena's steps in one stage, until one fails. It returns the stage of its next step after those.
func (p *pass) advance(id paddock.ArenaID, s stage) (_ stage, failure error) {
	for from := s; ; {
		record, err := p.readArena(p.ctx, id)
		if err != nil || record == nil {
			return healed, errors.Join(failure, err)
		}
		next := nextStep(record, p.member, p.Copies, from)
		if next.stage != s {
			return next.stage, failure
		}
		if failure = p.perform(id, record, next); failure != nil {
			from++
		}
	}
}

func (p *pass) perform(id paddock.ArenaID, record *schema.Arena, next step) error {
	switch m := p.member(next.servers[0]); next.action {
	case beginMove:
		return p.beginAnyMove(id, record, next.servers)
	case finishMove:
		return p.finishMove(m, id, record)
	case catchUp:
		return p.catchUp(id, record, next.servers)
	case takeOffer:
		return p.takeOffer(m, id, record)
	case awaitReturn:
		return fmt.Errorf("%s is down", m.name)
	case awaitDisks:
		return p.awaitDisks(m, id, record)
	case doWithout:
		return p.doWithout(m, id, record)
	case giveUp:
		return p.strikeOut(m, id, record)
	default:
		return p.prove(id, record, Proof{Retry: true})
	}
}

// handOn gives the task to a later stage, or else counts its outcome. It returns the failure of this stage.
func (p *pass) handOn(t task, next stage, outcome error) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	switch t.failure = errors.Join(t.failure, outcome); {
	case next != healed:
		t.source = noServer
		p.tasks[next] = append(p.tasks[next], t)
	case t.failure == nil:
		p.healer.healed++
		if p.healer.pending--; t.atRisk {
			p.healer.atRisk--
		}
	case errors.Is(t.failure, ErrUnmendable):
		p.healer.unsound++
	}
	if outcome == nil || errors.Is(outcome, errPutOff) {
		return nil
	}
	return fmt.Errorf("arena %d: %w", t.arena, outcome)
}
