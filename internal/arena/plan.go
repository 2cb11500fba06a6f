package arena

import (
	"fmt"
	"slices"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/schema"
	"github.com/paddockfs/paddock/internal/store"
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
	scanBegan, atRisk := time.Now(), 0
	err := p.scan(p.ctx, schema.Arenas, func(k store.Key, value []byte) {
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

func (p *pass) planned() int { return len(p.tasks) + len(p.offers) + len(p.proofs) }

func (p *pass) publishPlan(atRisk int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.healer.atRisk, p.healer.healed, p.healer.pending = atRisk, 0, p.planned()
	if p.damaged != nil {
		p.healer.pending++
	}
	for _, then := range p.began {
		if m := p.members[then.name]; m != nil && m.passedOverSince(then) {
			m.empty = p.listed[m.name] == 0
		}
	}
}
