package store

import (
	"context"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/store/host"
	"github.com/paddockfs/paddock/internal/store/host/raftlog"
)

// An admission is one part's step under the mutex. That is all that a partition must do for one transaction at a time.
type admission struct {
	leader *leader
	part   *part
	// own is writes of the store's own, which go in the same entry.
	own      raftlog.Writes
	place    ticket
	deadline time.Time
	// finishes is set if the part was prepared, and so has been checked already.
	finishes *holder

	// cold has the counters that the window lacked at the entry lackedAt.
	cold     []kv.Pair
	lackedAt host.Seq

	entry    *host.Entry
	obstacle obstacle
	err      error
}

// admit puts the part's changes in the log, along with some of the store's own, if its compares hold.
func (l *leader) admit(ctx context.Context, p *part, place ticket, own raftlog.Writes) (*host.Entry, obstacle, error) {
	if l.term.Throttle(ctx); ctx.Err() != nil {
		return nil, obstacle{}, paddock.Interrupted(ctx)
	}
	a := &admission{leader: l, part: p, own: own, place: place, deadline: deadlineOf(ctx)}
	a.run(ctx)
	return a.entry, a.obstacle, a.err
}

// run takes the step at a moment when the window has every counter that the changes need.
func (a *admission) run(ctx context.Context) {
	for {
		if a.leader.steps.do(ctx, a.step); a.cold == nil {
			return
		}
		for i := range a.cold {
			if a.cold[i].Value, a.err = a.leader.load(a.cold[i].Key); a.err != nil {
				return
			}
		}
	}
}

func (a *admission) step() {
	l := a.leader
	for _, counter := range a.cold {
		hash := hashOf(counter.Key)
		s := l.window.shardOf(hash)
		s.mu.Lock()
		l.window.fill(counter.Key, hash, counter.Value, a.lackedAt)
		s.mu.Unlock()
	}
	l.resolved, a.cold = l.resolve(l.resolved[:0], a.part.Changes)
	defer clear(l.resolved)
	switch h := a.finishes; {
	case a.cold != nil:
		a.lackedAt = l.term.Committed()
	case h == nil:
		a.err = a.checkAndWrite()
	case h.finishing == nil:
		h.finishing, a.err = l.write(a.own)
		a.entry = h.finishing
	default:
		a.entry = h.finishing
	}
}

func (a *admission) checkAndWrite() (err error) {
	l, blocked := a.leader, false
	if l.expect(a.deadline); hasPassed(a.deadline) {
		return ErrExpired
	}
	if a.obstacle, blocked = l.obstacleTo(a.part, l.window.latest, a.place, false); blocked {
		return errConflict
	}
	if a.entry, err = l.write(a.own); err == nil {
		l.noteDue(a.entry.Seq, a.deadline)
	}
	return err
}

// write gives the changes that have been resolved to the log and the window.
func (l *leader) write(own raftlog.Writes) (*host.Entry, error) {
	l.writes = append(l.writes[:0], own...)
	for _, p := range l.resolved {
		l.writes = l.writes.Append(string(p.Key), p.Value)
	}
	l.noteSparse(l.resolved)
	l.entering.store(max(l.term.Committed()+1, l.window.latest))
	entry, err := l.term.Write(l.writes)
	for i := 0; i < len(l.resolved) && err == nil; i++ {
		l.window.write(l.resolved[i].Key, l.resolved[i].Value, entry.Seq)
	}
	l.entering.store(0)
	l.ageWindow()
	return entry, err
}

// resolve turns changes into the values that they leave, so that followers have nothing to read.
// That is right only if it returns no cold counters, which are those that the window lacks.
func (l *leader) resolve(resolved []kv.Pair, changes []change) (_, cold []kv.Pair) {
	var index map[kv.Key]int // of each key's last value, plus one, if there are too many to search
	if len(changes) > searchedChanges {
		index = map[kv.Key]int{}
	}
	for i := range changes {
		c, at := &changes[i], len(resolved)
		if c.Op == opPut {
			resolved = append(resolved, kv.Pair{Key: c.Key, Value: c.newValue()})
		} else {
			if at = lastIndex(resolved, index, c.Key); at < 0 {
				at, resolved = len(resolved), append(resolved, kv.Pair{Key: c.Key})
				if v := l.window.peek(c.Key); v != nil {
					resolved[at].Value = v.value()
				} else {
					cold = append(cold, kv.Pair{Key: c.Key})
				}
			}
			resolved[at].Value = c.applyTo(resolved[at].Value)
		}
		if index != nil {
			index[c.Key] = at + 1
		}
	}
	return resolved, cold
}

func lastIndex(pairs []kv.Pair, index map[kv.Key]int, k kv.Key) int {
	if index != nil {
		return index[k] - 1
	}
	at := len(pairs) - 1
	for at >= 0 && pairs[at].Key != k {
		at--
	}
	return at
}

// newValue returns nil for a delete, which has an empty value once it has been through a message.
func (c *change) newValue() []byte {
	if len(c.Value) == 0 {
		return nil
	}
	return c.Value
}

// ageWindow keeps the writes that are not yet applied, and those that a ticket's reads will be checked against.
func (l *leader) ageWindow() {
	if !l.window.isFull() {
		return
	}
	keep := l.term.Applied()
	for _, h := range l.claims {
		keep = min(keep, h.since)
	}
	l.window.age(keep)
}
