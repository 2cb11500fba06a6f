package arena

import (
	"errors"
	"fmt"
	"slices"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/block"
	"github.com/paddockfs/paddock/internal/schema"
	"github.com/paddockfs/paddock/internal/store"
)

// A mergedCopy is an arena on which one run of a server has caught up.
type mergedCopy struct {
	boot  uint64
	arena paddock.ArenaID
}

// catchUp has each of the arena's servers that is behind merge from all the others.
func (p *pass) catchUp(id paddock.ArenaID) error {
	record, readErr := p.readArena(p.ctx, id)
	var errs []error
	for _, m := range p.began {
		err := readErr
		if err == nil && m.up && m.behind() && record != nil && slices.Contains(record.Copies, m.name) {
			err = p.catchUpCopy(m, id, record)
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
	if err := p.merge(m, &block.MergeRequest{Arena: id, Version: record.Version, Token: record.Token, Sources: sources}); err != nil {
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
