package arena

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/schema"
)

// errPutOff says that an arena is left for the next pass, which is no failure.
var errPutOff = errors.New("it is put off")

// A jobID names an arena, or else a chore. No two jobs with the same run at once.
type jobID struct {
	arena paddock.ArenaID
	chore chore
}

// A chore is work that concerns no single arena.
type chore struct{ what, server string }

// A job takes an arena's steps in one stage, or does a chore. The term's lock guards it.
type job struct {
	ctx    context.Context
	cancel context.CancelFunc
	// servers are those that have a copy of its arena, and calling those of them that were up as its present step began.
	servers, calling []string
	// task is the one that it was begun for, if any.
	task *task
	// isLong says that it has a proof of very many pieces to make, and so holds up nothing. becameLong is closed then.
	isLong           bool
	becameLong, done chan struct{}
	// mayReadLong says that it has one of the places in longProofs.
	mayReadLong bool
	outcome
	// follow, if set, is how a later pass that wants the same work done goes on after it.
	follow func(outcome)
}

// An outcome is how a job ended.
type outcome struct {
	err error
	// next is the arena's next step, if that is in a later stage.
	next *task
}

// start runs the job until it ends or ctx does, and then calls end under the lock. The caller holds the lock.
func (p *pass) start(ctx context.Context, id jobID, work func(*pass) outcome, end func(outcome)) *job {
	h, j, own := &p.healer, &job{becameLong: make(chan struct{}), done: make(chan struct{})}, *p
	j.ctx, j.cancel = context.WithCancel(ctx)
	own.ctx, own.job, h.running[id] = j.ctx, j, j
	p.spawn(func() {
		defer j.cancel()
		defer close(j.done)
		result := work(&own)
		if j.mayReadLong {
			<-h.longProofs
		}
		p.mu.Lock()
		defer p.mu.Unlock()
		delete(h.running, id)
		j.outcome, h.rescan = result, h.rescan || id.arena != 0 && !p.isCurrent()
		if j.ctx.Err() == nil {
			end(result)
		} else {
			result = outcome{}
		}
		if j.follow != nil {
			j.follow(result)
		}
		p.proceed(j.task)
	})
	if p.over {
		close(j.done)
	}
	return j
}

// startChore begins the chore, or has it done again once an earlier pass's has ended. The caller holds the lock.
func (p *pass) startChore(c chore, work func(*pass) error) {
	if earlier := p.healer.running[jobID{chore: c}]; earlier != nil {
		earlier.follow = func(o outcome) {
			if o.err == nil && p.isCurrent() {
				p.startChore(c, work)
			}
		}
		return
	}
	p.start(p.healer.ctx, jobID{chore: c}, func(own *pass) outcome { return outcome{err: work(own)} }, p.healer.noteChore)
}

func (h *healer) noteChore(o outcome) { h.choreErr = cmp.Or(h.choreErr, o.err) }

// isCurrent needs the lock.
func (p *pass) isCurrent() bool { return p.healer.current != nil && p.healer.current.plan == p.plan }

// errBeingHealed says that another job has an arena, or that its own goes on alone.
var errBeingHealed = errors.New("it is still being moved or proved")

// workOn lets a chore work on an arena, unless a job has it. It does not wait for a long proof.
func (p *pass) workOn(id paddock.ArenaID, record *schema.Arena, server string, work func(*pass) error) error {
	p.mu.Lock()
	var j *job
	if p.healer.running[jobID{arena: id}] == nil {
		j = p.start(p.term.ctx, jobID{arena: id}, func(own *pass) outcome { return outcome{err: work(own)} }, func(o outcome) {
			if j.isLong {
				p.healer.noteChore(o)
			}
		})
		j.servers = append(record.Servers(), server)
	}
	p.mu.Unlock()
	if j != nil {
		select {
		case <-j.done:
			return j.err
		case <-j.becameLong:
		case <-p.ctx.Done():
			j.cancel()
			return p.ctx.Err()
		}
	}
	return fmt.Errorf("arena %d: %w", id, errBeingHealed)
}

// involve notes the servers that the job may call for its arena.
func (p *pass) involve(record *schema.Arena) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.job.servers = distinct(slices.Concat(p.job.servers, record.Servers()))
	p.job.calling = slices.DeleteFunc(record.Servers(), func(name string) bool { m := p.members[name]; return m == nil || !m.up })
}

// awaitLongTurn gives the job's place in its lane to the next arena, and waits for one among the long proofs.
func (p *pass) awaitLongTurn() error {
	j := p.job
	p.mu.Lock()
	if !j.isLong {
		j.isLong = true
		close(j.becameLong)
		p.proceed(j.task)
	}
	p.mu.Unlock()
	if !j.mayReadLong {
		select {
		case p.healer.longProofs <- struct{}{}:
			j.mayReadLong = true
		case <-p.ctx.Done():
		}
	}
	return p.ctx.Err()
}

// awaitCancelledJobs keeps a step that began before a server's restart from being stored after the news of that.
func (t *term) awaitCancelledJobs() {
	var cancelled []*job
	t.mu.Lock()
	for _, j := range t.healer.running {
		if j.ctx.Err() != nil {
			cancelled = append(cancelled, j)
		}
	}
	t.mu.Unlock()
	for _, j := range cancelled {
		<-j.done
	}
}

// isBeingHealed reports whether a job has the arena.
func (t *term) isBeingHealed(id paddock.ArenaID) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.healer.running[jobID{arena: id}] != nil
}

// isGoingWell reports whether a job has the arena, and the last did not fail.
func (t *term) isGoingWell(id paddock.ArenaID) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.healer.running[jobID{arena: id}] != nil && t.healer.failed[id].err == nil
}
