package arena

import (
	"errors"
	"slices"
	"strings"

	"github.com/paddockfs/paddock/internal/block"
	"github.com/paddockfs/paddock/internal/fs/schema"
)

// spread moves copies to the servers that are owed their share: new ones, and
// those that were emptied while they were away. Otherwise stored data is left where
// it is, and only the placing of new arenas keeps the servers even.
func (p *pass) spread() error {
	unfit := func(m member) bool { return !m.available() || !m.whole() }
	owed := slices.DeleteFunc(p.fleet(), func(m member) bool { return unfit(m) || !m.record.Owed })
	if len(owed) == 0 {
		return nil
	}
	p.probeAll(p.ctx)
	fleet := slices.DeleteFunc(p.fleet(), unfit)
	excess := excessBytes(fleet)
	donors := slices.DeleteFunc(fleet, func(m member) bool { return excess[m.name] <= p.leastExcess(m) })
	if err := errors.Join(inParallel(donors, func(_ int, m member) error { return p.donate(m, owed, excess) })...); err != nil {
		return err
	}
	return errors.Join(inParallel(owed, func(_ int, m member) error {
		return p.changeServer(m.name, func(s *schema.BlockServer) { s.Owed = false })
	})...)
}

// excessBytes returns how much more each server holds than it would if all were equally full.
func excessBytes(fleet []member) map[string]int64 {
	var used, capacity float64
	for _, m := range fleet {
		used, capacity = used+float64(m.said.UsedBytes), capacity+float64(m.capacity())
	}
	excess := map[string]int64{}
	for _, m := range fleet {
		excess[m.name] = int64(float64(m.said.UsedBytes) - used*float64(m.capacity())/max(capacity, 1))
	}
	return excess
}

// leastExcess is how far a server gives up copies. Among many, only those that share a partner with a new server can give it any, so they must give more.
func (p *pass) leastExcess(donor member) int64 {
	const extraShare = 16
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.hasFewServers() {
		return 0
	}
	return -int64(donor.said.UsedBytes / extraShare)
}

// donate moves the donor's copies for as long as that makes it and their new server more even. The term's lock guards excess.
func (p *pass) donate(donor member, owed []member, excess map[string]int64) error {
	var moveErr error
	least, partnersOf := p.leastExcess(donor), map[string][]string{}
	takers := func(staying []string) []string {
		p.mu.Lock()
		defer p.mu.Unlock()
		set := strings.Join(staying, "\x00")
		if _, known := partnersOf[set]; !known {
			partnersOf[set] = nil
			for _, m := range owed {
				if p.arePartners(staying, m.name) {
					partnersOf[set] = append(partnersOf[set], m.name)
				}
			}
		}
		return partnersOf[set]
	}
	err := p.eachCopy(donor, func(listed block.Listed, record *schema.Arena) bool {
		size := int64(listed.LiveBytes)
		if size == 0 || record == nil || isMoving(record) || !record.Lists(donor.name) {
			return true
		}
		partners := takers(without(record.Listed(), donor.name))
		if len(partners) == 0 {
			return true
		}
		// Evenness is no reason to leave an arena on disks that may all be mount points: see standin.go.
		isSafe := !donor.established() || slices.ContainsFunc(without(record.Listed(), donor.name), func(name string) bool { return p.member(name).established() })
		err := p.workOn(listed.Arena, record, donor.name, func(p *pass) error {
			record, err := p.beginMove(listed.Arena, record, donor.name, func(m member) bool {
				return (isSafe || m.established()) && slices.Contains(partners, m.name) && excess[m.name] < 0 && size < excess[donor.name]-excess[m.name]
			})
			if err != nil || record == nil {
				return err
			}
			p.involve(record)
			joining := p.member(record.In(schema.Filling)[0])
			p.mu.Lock()
			excess[donor.name] -= size
			excess[joining.name] += size
			p.mu.Unlock()
			return p.finishMove(joining, listed.Arena, record)
		})
		if !errors.Is(err, errNoRoom) && !errors.Is(err, errBeingHealed) {
			moveErr = err
		}
		p.mu.Lock()
		defer p.mu.Unlock()
		return moveErr == nil && excess[donor.name] > least && slices.ContainsFunc(owed, func(m member) bool { return excess[m.name] < 0 })
	})
	return errors.Join(err, moveErr)
}
