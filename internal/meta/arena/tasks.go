package arena

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sort"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/schema"
)

// workPerServer is how many arenas of one lane are seen to at once. Servers keep to their rates, so more would only leave more half moved.
const workPerServer = 4

// A task is an arena's steps in one stage.
type task struct {
	arena paddock.ArenaID
	stage stage
	// sound counts the arena's copies that are whole, and can be read.
	sound  int
	atRisk bool
	lane   lane
	// awaitedBy has the servers that are tidied only after it, since it may take their copies away.
	awaitedBy []string
	// failure is that of its steps in earlier stages.
	failure error
}

// A lane has the tasks that share one server's rate. They are begun in the order of their urgency, and wait for no other lane.
type lane struct {
	server string
	// stage is that of catching up, which takes the rate of the server that has restarted. All other steps share that of their source.
	stage stage
	// Tasks that have failed are set aside, in a lane for each urgency, where they take turns.
	isRetry bool
	urgency int
}

// A setback is the last in a run of an arena's failures.
type setback struct {
	err       error
	since, at time.Time
}

// urgency is least for the task that should come first.
func (t task) urgency() int { return t.sound*int(healed) + int(t.stage) }

// taskFor returns nil if the step is none. It reads nothing but its arguments.
func taskFor(id paddock.ArenaID, record *schema.Arena, next step, servers roll) *task {
	if next.stage == healed {
		return nil
	}
	sound := slices.DeleteFunc(record.In(schema.Whole), func(name string) bool { m := servers(name); return !m.up || !m.judged() })
	t := &task{arena: id, stage: next.stage, sound: len(sound)}
	sources := slices.Concat(sound, filled(record))
	switch next.action {
	case catchUp:
		t.lane.stage, sources = next.stage, next.servers
	case beginMove:
		sources = append([]string{next.servers[0]}, sources...)
	case finishMove:
		sources = append([]string{record.CopyOn(next.servers[0]).Replaces}, sources...)
	}
	if i := slices.IndexFunc(sources, func(name string) bool { return servers(name).up }); i >= 0 {
		t.lane.server = sources[i]
	}
	for _, c := range record.Copies {
		if m := servers(c.Server); next.stage < proving && m.up && (c.State == schema.Missed || m.departing()) {
			t.awaitedBy = append(t.awaitedBy, m.name)
		}
	}
	return t
}

// queueTasks puts the plan's tasks in the place of those that were waiting.
func (p *pass) queueTasks() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.ctx.Err() != nil {
		return
	}
	h, failed := &p.healer, map[paddock.ArenaID]setback{}
	for _, t := range p.tasks {
		if last, has := h.failed[t.arena]; has {
			failed[t.arena] = last
		}
	}
	h.current, h.waiting, h.failed = p, map[lane][]task{}, failed
	slices.SortStableFunc(p.tasks, func(a, b task) int {
		return cmp.Or(failed[a.arena].at.Compare(failed[b.arena].at), a.urgency()-b.urgency())
	})
	for _, t := range p.tasks {
		p.queue(t)
	}
	for _, m := range p.began {
		p.concludeIfDue(m.name)
	}
	p.proceed(nil)
}

// queue needs the lock, as does all down to advance.
func (p *pass) queue(t task) {
	h := &p.healer
	if _, t.lane.isRetry = h.failed[t.arena]; t.lane.isRetry {
		t.lane.urgency, t.awaitedBy = t.urgency(), nil
	}
	for _, name := range t.awaitedBy {
		p.awaited[name]++
	}
	if !p.followsJob(t) {
		p.line(t)
	}
}

func (p *pass) line(t task) {
	tasks := p.healer.waiting[t.lane]
	p.healer.waiting[t.lane] = slices.Insert(tasks, sort.Search(len(tasks), func(i int) bool { return tasks[i].urgency() > t.urgency() }), t)
	p.changedLanes[t.lane] = true
}

// followsJob reports whether a job has the arena. If that fails, so has the task. Otherwise the task sees what is left.
func (p *pass) followsJob(t task) bool {
	j := p.healer.running[jobID{arena: t.arena}]
	if j == nil {
		return false
	}
	j.follow = func(o outcome) {
		if o.err != nil {
			p.handOn(t, o)
		} else if p.isCurrent() {
			p.line(t)
		}
	}
	return true
}

// proceed begins all that has become due, since the task has left its place, or since anything else has happened if it is nil.
func (t *term) proceed(left *task) {
	h := &t.healer
	p := h.current
	if p == nil || t.over {
		return
	}
	if left != nil {
		p.changedLanes[left.lane] = true
	}
	for l := range p.changedLanes {
		delete(p.changedLanes, l)
		p.fillLane(l)
	}
	if len(h.waiting) > 0 {
		return
	}
	if !p.isTidying && !p.isAnyJobBrief() {
		p.isTidying = true
		p.startChore(tidying, func(own *pass) error { return errors.Join(own.lookOver(), own.spread()) })
	}
	if len(h.running) == 0 {
		p.settled.Ring()
	}
}

// tidying is the one chore that waits for all other work, but for long proofs.
var tidying = chore{what: "tidy"}

func (t *term) isAnyJobBrief() bool {
	for id, j := range t.healer.running {
		if !j.isLong && id.chore != tidying {
			return true
		}
	}
	return false
}

// reviewLanes follows a server's going down, since the jobs that wait for it give up their places.
func (t *term) reviewLanes() {
	if p := t.healer.current; p != nil {
		for l := range t.healer.waiting {
			p.changedLanes[l] = true
		}
		t.proceed(nil)
	}
}

func (p *pass) fillLane(l lane) {
	tasks := p.healer.waiting[l]
	for ; len(tasks) > 0 && p.jobsAhead(tasks[0]) < workPerServer; tasks = tasks[1:] {
		if t := tasks[0]; !p.followsJob(t) {
			p.start(p.term.ctx, jobID{arena: t.arena}, func(own *pass) outcome { return own.advance(t) }, func(o outcome) { p.endTask(t, o) }).task = &t
		}
	}
	if len(tasks) == 0 {
		delete(p.healer.waiting, l)
	} else {
		p.healer.waiting[l] = tasks
	}
}

// jobsAhead counts those that the task must wait for: not the less urgent, nor a long proof, nor one that hangs on a server that is down.
func (p *pass) jobsAhead(t task) (count int) {
	isDown := func(name string) bool { m := p.members[name]; return m != nil && !m.up }
	for _, j := range p.healer.running {
		if j.task != nil && j.task.lane == t.lane && j.task.urgency() <= t.urgency() && !j.isLong && !slices.ContainsFunc(j.calling, isDown) {
			count++
		}
	}
	return count
}

func (p *pass) endTask(t task, o outcome) {
	h := &p.healer
	if o.err != nil && !errors.Is(o.err, errPutOff) {
		err := fmt.Errorf("arena %d: %w", t.arena, o.err)
		h.failed[t.arena], h.taskErr = setback{err, cmp.Or(h.failed[t.arena].since, time.Now()), time.Now()}, cmp.Or(h.taskErr, err)
	} else if t.failure == nil {
		delete(h.failed, t.arena)
	}
	p.handOn(t, o)
}

// handOn queues the arena's next stage, or else counts its outcome.
func (p *pass) handOn(t task, o outcome) {
	if !p.isCurrent() {
		return
	}
	h := &p.healer
	switch failure := errors.Join(t.failure, o.err); {
	case o.next != nil:
		o.next.atRisk, o.next.failure = t.atRisk, failure
		p.queue(*o.next)
	case failure == nil:
		h.healed++
		if h.pending--; t.atRisk {
			h.atRisk--
		}
	case errors.Is(failure, ErrUnmendable):
		h.unsound++
	}
	for _, name := range t.awaitedBy {
		p.awaited[name]--
		p.concludeIfDue(name)
	}
}

func (t *term) hasRetriesWaiting() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.ContainsFunc(slices.Collect(maps.Keys(t.healer.waiting)), func(l lane) bool { return l.isRetry })
}

// advance takes the arena's steps in the task's stage, until one fails.
func (p *pass) advance(t task) (o outcome) {
	for from := t.stage; ; {
		record, err := p.readArena(p.ctx, t.arena)
		if err != nil {
			return outcome{err: errors.Join(o.err, err)}
		}
		if p.noteCaughtUp(t.arena, record); record == nil {
			return o
		}
		next := nextStep(record, p.member, p.Copies, from)
		if next.stage != t.stage {
			return outcome{o.err, taskFor(t.arena, record, next, p.member)}
		}
		p.involve(record)
		if o.err = p.perform(t.arena, record, next); o.err != nil {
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
		return serverDown(m.name)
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
