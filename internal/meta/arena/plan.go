package arena

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/wait"
)

// maxCounted bounds the rows that a pass reads only to count the arenas at risk. It is more than a server of 20 TB has.
const maxCounted = 1 << 17

// A plan is what a pass found in the indexes.
type plan struct {
	// tasks has the next step of each arena.
	tasks []task
	// seen has every arena whose record was read, and whether it is at risk.
	seen map[paddock.ArenaID]bool
	// placed has the servers on which some arena has a copy, in any state.
	placed map[string]bool
	// doubted has the servers that are to be shown as catching up, and unproved those that are not known to hold all of some arena.
	doubted, unproved map[string]bool
	// salvaged says that, as the plan began, fsck had yet to look for what a salvage forgot. So placed may lack some arenas.
	// unsure says why that is not known.
	salvaged bool
	unsure   error
	// missing says that some arena is not known to be whole on any disk that is up. It is sure only while a disk waits to be accepted.
	missing bool
	// damaged names an arena whose record does not decode, if there is one.
	damaged error
	took    time.Duration

	// The rest follows the work, and is guarded by the term's lock once that has begun.

	// lagging has each server's copies that are Behind or Suspect, and the server that it is best caught up from, or noServer.
	lagging map[string]map[paddock.ArenaID]string
	// awaited counts, for each server, the tasks that it waits for before it is concluded.
	awaited   map[string]int
	concluded map[string]bool
	// changedLanes may have a task that can be begun.
	changedLanes map[lane]bool
	isTidying    bool
	// settled rings once no task waits and no job runs.
	settled wait.Bell
}

// makePlan finds the arenas that need work: those in schema.Unhealed, those on departing servers, and some that have too few copies.
func (p *pass) makePlan() error {
	began := time.Now()
	p.plan = &plan{
		seen: map[paddock.ArenaID]bool{}, placed: map[string]bool{}, doubted: map[string]bool{}, unproved: map[string]bool{},
		lagging: map[string]map[paddock.ArenaID]string{}, awaited: map[string]int{}, concluded: map[string]bool{}, changedLanes: map[lane]bool{}, settled: wait.NewBell(),
	}
	defer func() { p.took = time.Since(began) }()
	err := p.view(p.ctx, func(tx kv.Tx) error {
		p.salvaged = schema.Salvaged.Read(tx, paddock.Control) != 0
		for _, m := range p.began {
			p.placed[m.name] = len(kv.ScanKeys(tx, schema.PlacementsOn(m.name), 1)) > 0
		}
		return nil
	})
	if err != nil {
		return err
	}
	// Only the last step of a drain depends on the other partitions, so no other pass waits for them.
	if !p.salvaged && slices.ContainsFunc(p.began, func(m member) bool { return m.draining() && !p.placed[m.name] }) {
		asking, cancel := context.WithTimeout(p.ctx, answerTimeout)
		p.salvaged, p.unsure = AnyWentBack(asking, p.Store)
		cancel()
	}
	servers := rollOf(p.began)
	if err := p.planUnhealed(servers); err != nil {
		return err
	}
	for _, m := range p.began {
		if !p.mustRead(m) {
			continue
		}
		if err := p.eachBatchOn(m.name, func(arenas []stored) error { return p.planAll(arenas, servers) }); err != nil {
			return err
		}
	}
	if err := p.planShort(servers); err != nil {
		return err
	}
	arenas, err := p.audit()
	if err == nil {
		err = p.planAll(arenas, servers)
	}
	if err != nil {
		return err
	}
	atRisk, err := p.countAtRisk()
	if err == nil {
		p.publishPlan(atRisk)
	}
	return err
}

func rollOf(fleet []member) roll {
	byName := map[string]member{}
	for _, m := range fleet {
		byName[m.name] = m
	}
	return func(name string) member {
		if m, known := byName[name]; known {
			return m
		}
		return stranger(name)
	}
}

// mustRead reports whether the plan needs the record of every arena on the server.
func (p *pass) mustRead(m member) bool {
	return m.departing() && slices.ContainsFunc(p.began, member.available) || !m.whole() && slices.ContainsFunc(p.began, member.awaitsAcceptance)
}

// planUnhealed also takes those that are healed out of the table.
func (p *pass) planUnhealed(servers roll) error {
	var ids, stale []paddock.ArenaID
	if err := p.scan(p.ctx, schema.Unhealed, func(k kv.Key, _ []byte) { ids = append(ids, schema.Number[paddock.ArenaID](k, 0)) }); err != nil {
		return err
	}
	for batch := range slices.Chunk(ids, batchArenas) {
		arenas, err := p.readBatch(p.ctx, batch)
		if err != nil {
			return err
		}
		for _, a := range arenas {
			if p.planArena(a, servers); !p.isUnhealed(a) {
				stale = append(stale, a.id)
			}
		}
	}
	return p.requeue(stale)
}

// planAll follows planUnhealed, and adds to that table what it should have had.
func (p *pass) planAll(arenas []stored, servers roll) error {
	var unqueued []paddock.ArenaID
	for _, a := range arenas {
		if _, seen := p.seen[a.id]; seen {
			continue
		}
		if p.planArena(a, servers); p.isUnhealed(a) {
			unqueued = append(unqueued, a.id)
		}
	}
	return p.requeue(unqueued)
}

func (p *pass) planArena(a stored, servers roll) {
	if a.damaged {
		p.planDamaged(a.id)
	}
	if a.record == nil {
		return
	}
	short, hasGoodCopy, atRisk := isShort(a.record, p.Copies), false, isUnhealed(p.butForMove(a, servers), servers, p.Copies)
	for _, c := range a.record.Copies {
		m := servers(c.Server)
		p.placed[m.name] = true
		if short || c.State != schema.Whole {
			p.doubted[m.name] = true
		}
		switch c.State {
		case schema.Missed:
			continue
		case schema.Behind, schema.Suspect:
			if p.lagging[m.name] == nil {
				p.lagging[m.name] = map[paddock.ArenaID]string{}
			}
			p.lagging[m.name][a.id] = bestSource(a.record, m.name, servers)
			fallthrough
		case schema.Unproved:
			p.unproved[m.name] = true
		}
		hasGoodCopy = hasGoodCopy || m.up && !m.standsIn() || m.whole() && c.State == schema.Whole
		atRisk = atRisk || !m.whole()
	}
	p.seen[a.id], p.missing = atRisk, p.missing || !hasGoodCopy
	if t := taskFor(a.id, a.record, nextStep(a.record, servers, p.Copies, moving), servers); t != nil {
		t.atRisk = atRisk
		p.tasks = append(p.tasks, *t)
	}
}

// butForMove returns the record without the traces of a move that is going well, since the old copy stays until the new one is proved.
func (p *pass) butForMove(a stored, servers roll) *schema.Arena {
	record := *a.record
	record.Copies = slices.DeleteFunc(slices.Clone(record.Copies), func(c schema.Copy) bool { return c.State == schema.Filling })
	old, unproved := record.In(schema.Missed), record.In(schema.Unproved)
	if len(old) == 1 && len(unproved) == 1 && servers(old[0]).whole() && p.isGoingWell(a.id) {
		record.Copies = slices.DeleteFunc(record.Copies, func(c schema.Copy) bool { return c.State == schema.Missed })
		record.CopyOn(unproved[0]).State = schema.Whole
	}
	return &record
}

// planDamaged leaves a record that does not decode for fsck. It might list any server, so none
// can be called caught up or empty. The other arenas are healed all the same.
func (p *pass) planDamaged(id paddock.ArenaID) {
	p.damaged = fmt.Errorf(`arena %d has a record that needs "paddock fsck --repair": %w`, id, paddock.ErrCorrupt)
	p.seen[id] = slices.ContainsFunc(p.began, func(m member) bool { return !m.whole() })
	for _, m := range p.began {
		p.placed[m.name] = true
	}
}

// countAtRisk adds the arenas on servers that are down or behind to those that the plan has seen. It reads no record.
func (p *pass) countAtRisk() (int, error) {
	var ids []paddock.ArenaID
	for _, m := range p.began {
		if m.whole() || m.saidAt.IsZero() || p.mustRead(m) {
			continue
		}
		more, err := p.placedOn(p.ctx, m.name, maxCounted-len(ids))
		if err != nil {
			return 0, err
		}
		ids = append(ids, more...)
	}
	slices.Sort(ids)
	count := len(slices.DeleteFunc(slices.Compact(ids), func(id paddock.ArenaID) bool { return p.seen[id] }))
	for atRisk := range maps.Values(p.seen) {
		if atRisk {
			count++
		}
	}
	return count, nil
}

func (p *pass) publishPlan(atRisk int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.healer.waiting)+len(p.healer.running) == 0 {
		p.healer.healed = 0
	}
	p.healer.current, p.healer.waiting = nil, nil
	p.healer.atRisk, p.healer.pending, p.healer.unsound = atRisk, len(p.tasks), 0
	if p.damaged != nil {
		p.healer.pending++
	}
	for _, then := range p.began {
		if m := p.members[then.name]; m != nil && m.passedOverSince(then) {
			m.empty = !p.placed[m.name] && p.keepForRepair(then) == nil
		}
	}
	for name, m := range p.members {
		m.doubted = p.doubted[name] || m.hasUnstoredNews()
	}
	select {
	case <-p.healer.scanned:
	default:
		close(p.healer.scanned)
	}
}
