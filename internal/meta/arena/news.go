package arena

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/block"
	"github.com/paddockfs/paddock/internal/fs/schema"
)

// What has happened to a server is first stored in the states of the copies that it concerns. That is all the memory that healing needs.

// newsAtOnce is how many servers have their arenas read together.
const newsAtOnce = 8

// storeNews goes on past a failure, and returns the first.
func (p *pass) storeNews() error {
	var servers errgroup.Group
	servers.SetLimit(newsAtOnce)
	for _, m := range p.fleet() {
		servers.Go(func() error {
			if err := errors.Join(p.storeLoss(m), p.judgeDomain(m), p.judgeRestart(m), p.storeDamage(m)); err != nil {
				return fmt.Errorf("%s: %w", m.name, err)
			}
			return nil
		})
	}
	return servers.Wait()
}

// storeLoss has a lost server catch up even if it comes back without a restart, since it may have copies that it should not.
func (p *pass) storeLoss(m member) error {
	if !m.lost() || m.record.Boot == 0 && m.record.Judged == 0 && m.record.Owed {
		return nil
	}
	return p.changeServer(m.name, func(s *schema.BlockServer) { s.Boot, s.Judged, s.Owed = 0, 0, true })
}

// judgeDomain finds the arenas that a server's new failure domain leaves with two copies in one.
func (p *pass) judgeDomain(m member) error {
	if m.record.JudgedDomain == m.record.Domain {
		return nil
	}
	err := p.eachBatchOn(m.name, func(arenas []stored) error {
		return p.requeue(idsOf(slices.DeleteFunc(arenas, func(a stored) bool { return !p.isUnhealed(a) })))
	})
	if err != nil {
		return err
	}
	return p.changeServer(m.name, func(s *schema.BlockServer) { s.JudgedDomain = m.record.Domain })
}

func idsOf(arenas []stored) (ids []paddock.ArenaID) {
	for _, a := range arenas {
		ids = append(ids, a.id)
	}
	return ids
}

// judgeRestart makes every copy on the server Suspect, unless its disk is as it left it. Then it makes Behind only those that may have changed.
func (p *pass) judgeRestart(m member) error {
	if !m.up || m.judged() {
		return nil
	}
	suspect := m.isSuspect()
	if suspect && !m.record.Suspect { // so that no later run is trusted before this one has caught up
		if err := p.changeServer(m.name, func(s *schema.BlockServer) { s.Suspect = true }); err != nil {
			return err
		}
	}
	err := p.eachBatchOn(m.name, func(arenas []stored) (err error) {
		arenas = slices.DeleteFunc(arenas, func(a stored) bool { return a.record == nil || !a.record.Lists(m.name) })
		if !suspect {
			if arenas, err = p.mayHaveChanged(m, arenas); err != nil {
				return err
			}
		}
		return p.changeAll(idsOf(arenas), func(record *schema.Arena) bool { return afterRestart(record.CopyOn(m.name), m.said.Boot, suspect) })
	})
	if err != nil {
		return err
	}
	return p.changeServer(m.name, func(s *schema.BlockServer) {
		if s.Suspect == suspect { // or there has been a salvage meanwhile
			s.Judged = m.said.Boot
		}
	})
}

// afterRestart gives a copy its state in a new run of its server, and reports whether it changed anything.
// One that is Filling or Missed has a merge and a reading ahead of it anyway.
func afterRestart(c *schema.Copy, boot uint64, suspect bool) bool {
	if c == nil || c.State == schema.Filling || c.State == schema.Missed {
		return false
	}
	before := *c
	if c.State, c.Boot = schema.Behind, boot; suspect || before.State == schema.Suspect || before.State == schema.Unproved {
		c.State = schema.Suspect
	}
	return *c != before
}

// mayHaveChanged leaves out an arena only on two pieces of evidence: nobody can have written to it since the server's
// tally was stored, and every other copy holds exactly the same ranges. Either would show a disk that lacks something.
func (p *pass) mayHaveChanged(m member, arenas []stored) ([]stored, error) {
	isQuiet := func(record *schema.Arena) bool {
		return record.Owner == 0 && record.Token < m.record.ChangedFrom && record.IsWhole() && len(distinct(record.Listed())) > 1
	}
	shares := map[string][]paddock.ArenaID{}
	for _, a := range arenas {
		if isQuiet(a.record) {
			for _, name := range a.record.Listed() {
				shares[name] = append(shares[name], a.id)
			}
		}
	}
	names := slices.Sorted(maps.Keys(shares))
	digests := make([]map[paddock.ArenaID]uint64, len(names))
	errs := inParallel(names, func(i int, name string) (err error) {
		digests[i], err = p.digests(p.member(name), shares[name])
		return err
	})
	own, asked := slices.BinarySearch(names, m.name)
	if asked && errs[own] != nil {
		return nil, errs[own]
	}
	return slices.DeleteFunc(arenas, func(a stored) bool {
		return isQuiet(a.record) && !slices.ContainsFunc(a.record.Listed(), func(name string) bool {
			i, _ := slices.BinarySearch(names, name)
			return digests[i][a.id] == 0 || digests[i][a.id] != digests[own][a.id]
		})
	}), p.ctx.Err()
}

func (p *pass) digests(m member, ids []paddock.ArenaID) (map[paddock.ArenaID]uint64, error) {
	if !m.up {
		return nil, serverDown(m.name)
	}
	reply, err := ask(p.ctx, p.client(m), block.Digest, &block.Arenas{IDs: ids})
	if err != nil {
		return nil, err
	}
	digests := map[paddock.ArenaID]uint64{}
	for i := range min(len(ids), len(reply.Digests)) {
		digests[ids[i]] = reply.Digests[i]
	}
	return digests, nil
}

// storeDamage has the copies read in which the server has found a bad piece.
func (p *pass) storeDamage(m member) error {
	// A proof that is under way may have passed the piece, and would then call the copy whole. So its server keeps that news for now.
	damaged := slices.DeleteFunc(slices.Clone(m.said.Damaged), p.isBeingHealed)
	if !m.up || len(damaged) == 0 {
		return nil
	}
	err := p.changeAll(damaged, func(record *schema.Arena) bool {
		c := record.CopyOn(m.name)
		return c != nil && toBeRead(c)
	})
	if err == nil {
		_, err = ask(p.ctx, p.client(m), block.ClearDamage, &block.Arenas{IDs: damaged})
	}
	if err == nil {
		p.change(m.name, func(m *member) {
			m.said.Damaged = slices.DeleteFunc(slices.Clone(m.said.Damaged), func(id paddock.ArenaID) bool { return slices.Contains(damaged, id) })
		})
	}
	return err
}

// toBeRead sees that the copy is read before it counts as whole, and reports whether it changed anything.
func toBeRead(c *schema.Copy) bool {
	switch c.State {
	case schema.Whole:
		c.State = schema.Unproved
	case schema.Behind:
		c.State = schema.Suspect
	default:
		return false
	}
	return true
}
