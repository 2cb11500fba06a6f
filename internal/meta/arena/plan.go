package arena

import (
	"fmt"
	"slices"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
)

// A task is an arena that a pass has to see to.
type task struct {
	arena  paddock.ArenaID
	atRisk bool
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
	err := p.view(p.ctx, func(tx kv.Tx) error {
		p.salvaged = schema.Salvaged.Read(tx, paddock.Control) != 0
		return nil
	})
	if err != nil {
		return err
	}
	scanBegan, atRisk := time.Now(), 0
	err = p.scan(p.ctx, schema.Arenas, func(k kv.Key, value []byte) {
		id, record := schema.Number[paddock.ArenaID](k, 0), schema.Decoded[schema.Arena](value)
		if record == nil && p.planDamaged(id) || record != nil && p.planArena(id, record, fleet) {
			atRisk++
		}
	})
	if p.scanTime = time.Since(scanBegan); err == nil {
		p.publishPlan(atRisk)
	}
	return err
}

func (p *pass) planArena(id paddock.ArenaID, record *schema.Arena, fleet map[string]member) (atRisk bool) {
	doubted := slices.Concat(record.Missed, record.Unproved)
	short := p.isShort(record)
	if short {
		doubted = append(doubted, record.Copies...)
	}
	for _, name := range doubted {
		p.doubted[name] = true
	}
	for _, name := range record.Unproved {
		p.unproved[name] = true
	}
	for _, name := range slices.Concat(record.Copies, record.Missed) {
		p.listed[name]++
	}
	anyCopy := func(test func(member) bool) bool {
		return slices.ContainsFunc(record.Copies, func(name string) bool { return test(fleet[name]) })
	}
	if !anyCopy(func(m member) bool {
		return m.up && !m.standsIn() || m.whole() && !slices.Contains(record.Unproved, m.name)
	}) {
		p.missing = true
	}
	restarted := anyCopy(func(m member) bool { return m.up && m.behind() })
	// A name that is no server's is replaced like a lost one, if there is a copy to fill another from.
	misnamed := anyCopy(func(m member) bool { return m.name == "" }) && anyCopy(member.whole)
	crowded := p.crowdedCopy(record.Copies, func(name string) string { return fleet[name].record.Domain }) != ""
	var stages []*[]task
	if record.Leaving != "" || short || crowded || misnamed || restarted || anyCopy(member.departing) {
		stages = append(stages, &p.tasks)
	}
	if restarted {
		stages = append(stages, &p.checks)
	}
	if len(record.Missed)+len(record.Unproved) > 0 && record.Leaving == "" {
		if slices.ContainsFunc(record.Missed, func(name string) bool { return fleet[name].up }) {
			stages = append(stages, &p.offers)
		} else {
			stages = append(stages, &p.proofs)
		}
	}
	atRisk = short || crowded || len(doubted) > 0 || anyCopy(func(m member) bool { return !m.whole() })
	for i, stage := range stages {
		*stage = append(*stage, task{id, atRisk && i == len(stages)-1}) // its risk ends only once
	}
	return atRisk
}

// planDamaged leaves a record that does not decode for fsck. It might list any server, so none
// can be called caught up or empty. The other arenas are healed all the same.
func (p *pass) planDamaged(id paddock.ArenaID) (atRisk bool) {
	p.damaged = fmt.Errorf(`arena %d has a record that needs "paddock fsck --repair": %w`, id, paddock.ErrCorrupt)
	for _, m := range p.began {
		p.listed[m.name]++
		p.unmerged[m.name], atRisk = true, atRisk || !m.whole()
	}
	return atRisk
}

func (p *pass) planned() int { return len(p.tasks) + len(p.checks) + len(p.offers) + len(p.proofs) }

func (p *pass) publishPlan(atRisk int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.healer.atRisk, p.healer.healed, p.healer.pending = atRisk, 0, p.planned()
	p.healer.unsound = 0
	if p.damaged != nil {
		p.healer.pending++
	}
	for _, then := range p.began {
		if m := p.members[then.name]; m != nil && m.passedOverSince(then) {
			m.empty = p.listed[m.name] == 0 && p.keepForRepair(then) == nil
		}
	}
	for name, m := range p.members {
		m.doubted = p.doubted[name]
	}
	select {
	case <-p.healer.scanned:
	default:
		close(p.healer.scanned)
	}
}
