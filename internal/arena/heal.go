package arena

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/block"
	"github.com/paddockfs/paddock/internal/schema"
	"github.com/paddockfs/paddock/internal/store"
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
//  1. moves copies off servers that are lost or not active (move.go);
//  2. has each server that restarted merge every arena that lists it from the other
//     copies. Nobody asks whether its disk is its own, old or empty: the merge finds out;
//  3. takes from such servers the copies that no record lists any more, those that were missed first;
//  4. records which servers have caught up, and forgets those that were removed;
//  5. proves the copies that were filled without a server that is still away (missed.go);
//  6. gives new servers their share of the data (spread.go).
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

type mergedCopy struct {
	boot  uint64
	arena paddock.ArenaID
}

// restart keeps a long rebuild from delaying what has just become more urgent.
func (h *healer) restart() {
	if h.cancel != nil {
		h.cancel()
	}
	h.wanted.Ring()
}

// whole reports whether the server is known to hold all that it should.
func (m member) whole() bool { return m.up && !m.behind() }

// departing reports whether the server's copies should be elsewhere.
func (m member) departing() bool { return m.lost() || m.record.State != schema.Active }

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
	// unmerged has the servers that failed to catch up on some arena. It is guarded by the term's lock.
	unmerged map[string]bool
	// silentPartition is the error of a check that waited for a partition in vain.
	silentPartition atomic.Pointer[error]
}

type task struct {
	arena  paddock.ArenaID
	atRisk bool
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
	errs := []error{p.work(p.tasks, p.restore), p.makeUpAll(p.offers)}
	errs = append(errs, inParallel(p.began, func(_ int, m member) error { return p.conclude(m) })...)
	err := errors.Join(errs...)
	if err == nil {
		p.mu.Lock()
		p.healer.merged = nil
		p.mu.Unlock()
	}
	return errors.Join(err, p.makeUpAll(p.proofs), p.spread())
}

// plan finds the arenas that need work.
func (p *pass) plan() error {
	fleet := map[string]member{}
	for _, m := range p.began {
		fleet[m.name] = m
		// A lost server may come back without a restart, with copies that it should no longer have.
		if m.lost() && (m.record.Boot != 0 || !m.record.Owed) {
			if err := p.changeServer(m.name, func(s *schema.BlockServer) { s.Boot, s.Owed = 0, true }); err != nil {
				return err
			}
		}
	}
	scanBegan, atRisk := time.Now(), 0
	var damaged error
	err := p.scan(p.ctx, schema.Arenas, func(k store.Key, value []byte) {
		var record schema.Arena
		if err := schema.Decode(value, &record); err != nil {
			damaged = err
		} else if p.planArena(schema.Number[paddock.ArenaID](k, 0), &record, fleet) {
			atRisk++
		}
	})
	if p.scanTime, err = time.Since(scanBegan), cmp.Or(damaged, err); err == nil {
		p.publishPlan(atRisk)
	}
	return err
}

func (p *pass) planArena(id paddock.ArenaID, record *schema.Arena, fleet map[string]member) (atRisk bool) {
	needed := record.Leaving != ""
	for i, name := range append(record.Copies, record.Missed...) {
		p.listed[name]++
		if m, known := fleet[name]; known {
			atRisk = atRisk || !m.whole()
			needed = needed || i < len(record.Copies) && (m.departing() || m.up && m.behind())
		}
	}
	missing := len(record.Missed) > 0 && record.Leaving == ""
	if needed {
		p.tasks = append(p.tasks, task{id, atRisk && !missing}) // its risk ends only once
	}
	if missing && slices.ContainsFunc(record.Missed, func(name string) bool { return fleet[name].up }) {
		p.offers = append(p.offers, task{id, atRisk})
	} else if missing {
		p.proofs = append(p.proofs, task{id, atRisk})
	}
	return atRisk
}

func (p *pass) planned() int { return len(p.tasks) + len(p.offers) + len(p.proofs) }

func (p *pass) publishPlan(atRisk int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.healer.atRisk, p.healer.healed, p.healer.pending = atRisk, 0, p.planned()
	for _, then := range p.began {
		if m := p.members[then.name]; m != nil && m.passedOverSince(then) {
			m.empty = p.listed[m.name] == 0
		}
	}
}

// passedOverSince reports whether the server has been unfit for new copies all the time since then.
func (m member) passedOverSince(then member) bool {
	stillDown := !then.up && m.turns == then.turns
	return stillDown || then.record.State != schema.Active && m.record.Orders == then.record.Orders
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

// catchUp has each of the arena's servers that is behind merge from all the others.
func (p *pass) catchUp(id paddock.ArenaID) error {
	records, readErr := p.readArenas(p.ctx, id)
	var errs []error
	for _, m := range p.began {
		err := readErr
		if err == nil && m.up && m.behind() && records[0] != nil && slices.Contains(records[0].Copies, m.name) {
			err = p.catchUpCopy(m, id, records[0])
		}
		if err != nil {
			errs = append(errs, err)
			p.mu.Lock()
			p.unmerged[m.name] = true
			p.mu.Unlock()
		}
	}
	return errors.Join(errs...)
}

func (p *pass) catchUpCopy(m member, id paddock.ArenaID, record *schema.Arena) error {
	key := mergedCopy{m.said.Boot, id}
	p.mu.Lock()
	done := p.healer.merged[key]
	p.mu.Unlock()
	if done {
		return nil
	}
	var sources []string
	for _, name := range without(record.Copies, m.name) {
		if source := p.member(name); source.up {
			sources = append(sources, source.record.Addr)
		} else if source.record.State != schema.Abandoned {
			return fmt.Errorf("%s cannot catch up while %s is down", m.name, name)
		}
	}
	if _, err := p.merge(m, &block.MergeRequest{Arena: id, Version: record.Version, Token: record.Token, Sources: sources}); err != nil {
		return err
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.healer.merged == nil {
		p.healer.merged = map[mergedCopy]bool{}
	}
	p.healer.merged[key] = true
	return nil
}

// conclude records what the pass has done for one server.
func (p *pass) conclude(m member) error {
	if p.ctx.Err() != nil || p.unmerged[m.name] {
		return p.ctx.Err()
	}
	if m.up && (m.behind() || m.record.State != schema.Active || !m.tidied) {
		err := p.dismissStrays(m)
		p.change(m.name, func(m *member) { m.tidied = err == nil })
		if err == nil && m.behind() {
			err = p.changeServer(m.name, func(s *schema.BlockServer) { s.Boot, s.Disk = m.said.Boot, m.said.Disk })
		}
		if err != nil {
			return fmt.Errorf("%s: %w", m.name, err)
		}
	}
	if m.record.State >= schema.Removing && p.listed[m.name] == 0 {
		return p.forget(m)
	}
	return nil
}

func (p *pass) forget(m member) error {
	err := p.update(p.ctx, func(tx store.Tx) error {
		// The scan proves nothing if the server has been active at any time since.
		if record := getServer(tx, m.name); record != nil && record.Orders == m.record.Orders {
			tx.Delete(schema.BlockServerKey(m.name))
		}
		return nil
	})
	return errors.Join(err, p.reload(p.ctx))
}
