package arena

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/block"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
)

// mergeTimeout frees the healer from a server that hangs. A merge that is cut short keeps what it has copied.
const mergeTimeout = 5 * time.Minute

var errNoRoom = errors.New("no block server in another failure domain has room for a copy")

// A copy moves in three stored steps, whether its server is lost, draining or only too full:
//
//  1. The new server is listed, last, and the old is marked as leaving. From here on
//     discards reach the new copy too, so none falls between it and its source.
//  2. The new server merges from the others, which ends any tenure.
//  3. The old server is taken off the list and noted as missed, and the new as unproved.
//     Only after a proof is the old one told to drop its copy (missed.go, dismiss.go).
//
// An arena that has too few copies is given one more by a move from schema.NoServer.
//
// The methods below each make one step, and return the record as it then is.

// relocate moves the arena's copies off every departing server, and sees that it has enough, in different failure domains.
func (p *pass) relocate(id paddock.ArenaID) error {
	record, err := p.readArena(p.ctx, id)
	for record != nil && err == nil {
		if record.Leaving != "" && len(record.Copies) > 0 { // a damaged record may list none
			record, err = p.finishMove(id, record)
			continue
		}
		leavers := p.leavers(record)
		if len(leavers) == 0 {
			break
		}
		record, err = p.beginAnyMove(id, record, leavers)
	}
	return err
}

// leavers returns the servers that the arena's copies should move from, the most urgent first.
func (p *pass) leavers(record *schema.Arena) []string {
	leavers := slices.DeleteFunc(slices.Clone(record.Copies), func(name string) bool { return !p.member(name).departing() })
	if crowded := p.crowdedCopy(record.Copies, func(name string) string { return p.member(name).record.Domain }); crowded != "" {
		leavers = append(leavers, crowded)
	}
	if p.isShort(record) {
		leavers = append(leavers, schema.NoServer)
	}
	return leavers
}

// beginAnyMove passes over the copies that have nowhere to go, since each may go to other failure domains than the rest.
func (p *pass) beginAnyMove(id paddock.ArenaID, record *schema.Arena, leavers []string) (*schema.Arena, error) {
	for _, leaving := range leavers {
		if moving, err := p.beginMove(id, record, leaving, func(member) bool { return true }); !errors.Is(err, errNoRoom) {
			return moving, err
		}
	}
	return nil, errNoRoom
}

// isShort reports whether the arena lists fewer servers than it should have copies.
func (m *Manager) isShort(record *schema.Arena) bool { return len(distinct(record.Copies)) < m.Copies }

// distinct returns the names in the same order, each once. Only a damaged record repeats one.
func distinct(names []string) (once []string) {
	for _, name := range names {
		if !slices.Contains(once, name) {
			once = append(once, name)
		}
	}
	return once
}

// beginMove picks a server that passes the test to take over from leaving.
func (p *pass) beginMove(id paddock.ArenaID, record *schema.Arena, leaving string, test func(member) bool) (*schema.Arena, error) {
	if _, _, err := p.sources(record.Copies, leaving); err != nil {
		return nil, err
	}
	var domains []string
	old := p.member(leaving)
	isOldSure, othersStandIn, hasEstablished := old.up && !old.standsIn(), true, false
	for _, name := range without(record.Copies, leaving) {
		m := p.member(name)
		domains, othersStandIn = append(domains, m.record.Domain), othersStandIn && m.standsIn()
		hasEstablished = hasEstablished || m.established()
	}
	p.mu.Lock()
	chosen := p.rank(nil, func(m member) bool {
		return m.takes(block.ForCopies) && !(isOldSure && othersStandIn && m.standsIn()) &&
			!slices.Contains(record.Copies, m.name) && !slices.Contains(domains, m.record.Domain) && test(m)
	})
	if othersStandIn {
		chosen = chosen[max(0, slices.IndexFunc(chosen, func(m *member) bool { return !m.standsIn() })):]
	}
	if !hasEstablished {
		chosen = chosen[max(0, slices.IndexFunc(chosen, (*member).established)):]
	}
	p.mu.Unlock()
	if len(chosen) == 0 {
		return nil, errNoRoom
	}
	return p.relist(id, record.Version, func(tx kv.Tx, record *schema.Arena) error {
		if !allActive(tx, chosen[0].name) {
			return errStale
		}
		record.Copies, record.Leaving = append(distinct(record.Copies), chosen[0].name), leaving
		return nil
	})
}

// finishMove fills the new copy and unlists the old one. If the new server turns out to be unfit, it unlists that instead.
func (p *pass) finishMove(id paddock.ArenaID, record *schema.Arena) (*schema.Arena, error) {
	last := len(record.Copies) - 1
	joining, unlisted := p.member(record.Copies[last]), record.Leaving
	p.doubt(joining.name)
	var full error
	if joining.departing() {
		unlisted = joining.name
	} else if err := p.fill(joining, id, record); errors.Is(err, syscall.ENOSPC) {
		unlisted, full = joining.name, err
	} else if err != nil {
		return nil, err
	}
	old := p.member(unlisted)
	record, err := p.relist(id, record.Version, func(_ kv.Tx, record *schema.Arena) error {
		record.Copies, record.Leaving = without(record.Copies, unlisted), ""
		record.Unproved = without(withAll(record.Unproved, []string{joining.name}), unlisted)
		if old.record.State != schema.Abandoned {
			record.Missed = withAll(record.Missed, []string{unlisted})
		}
		return nil
	})
	if err == nil && record != nil && old.up && slices.Contains(record.Missed, unlisted) {
		err = p.makeUpFor(old, id, record)
	}
	return record, errors.Join(err, full)
}

func (p *pass) fill(joining member, id paddock.ArenaID, record *schema.Arena) error {
	sources, missed, err := p.sources(without(record.Copies, joining.name), record.Leaving)
	if err == nil && len(missed) > 0 {
		err = p.amend(id, record.Version, func(stored *schema.Arena) { stored.Missed = withAll(stored.Missed, missed) })
	}
	if err != nil {
		return err
	}
	p.change(joining.name, func(m *member) { m.filling++ })
	defer p.change(joining.name, func(m *member) { m.filling-- })
	return p.merge(joining, &block.MergeRequest{Arena: id, Version: record.Version, Token: record.Token, Sources: sources})
}

// sources returns the addresses from which to fill a new copy, and the lost servers that it must do without.
// The leaving copy is first, so that a move makes no arena depend on fewer originals.
// A lost server is left out only if another still has the disk that it last caught up
// with. That disk may be rotten, or have been put back in time: see makeUp.
func (p *pass) sources(copies []string, leaving string) (addrs, missed []string, err error) {
	vouched := false
	for _, name := range append([]string{leaving}, without(copies, leaving)...) {
		switch m := p.member(name); {
		case m.up:
			addrs, vouched = append(addrs, m.record.Addr), vouched || m.sameDisk()
		case !m.lost():
			return nil, nil, fmt.Errorf("%s is down", name)
		case m.record.State != schema.Abandoned:
			missed = append(missed, name)
		}
	}
	if len(missed) > 0 && !vouched {
		return nil, nil, fmt.Errorf("%s is lost, and no other server is known to have the arena", missed[0])
	}
	return addrs, missed, nil
}

// relist changes the arena's copies, if they are still those of the given version. It returns nil if the arena is gone.
func (p *pass) relist(id paddock.ArenaID, version uint64, change func(kv.Tx, *schema.Arena) error) (record *schema.Arena, err error) {
	// The end of the pass must not hide the outcome, or a copy could be unlisted and never dismissed.
	err = p.update(p.term.ctx, func(tx kv.Tx) error {
		if record = getArena(tx, id); record == nil {
			return nil
		}
		if record.Version != version {
			return errStale
		}
		if err := change(tx, record); err != nil {
			return err
		}
		if record.Version++; record.Owner == 0 {
			Retire(tx, id, record)
		}
		schema.Put(tx, schema.ArenaKey(id), record)
		return nil
	})
	return record, err
}

// merge takes no copy's word for what is dead. That is left to a sweep, which asks the files.
func (p *pass) merge(into member, request *block.MergeRequest) error {
	ctx, cancel := context.WithTimeout(p.ctx, mergeTimeout)
	defer cancel()
	reply, err := block.Merge.Call(ctx, p.client(into), request)
	if err == nil && reply.Unburied || errors.Is(err, syscall.ENOSPC) || errors.Is(err, paddock.ErrCorrupt) {
		err = errors.Join(err, p.requestSweep(request.Arena))
	} else if err != nil || reply.CopiedBytes > 0 {
		err = errors.Join(err, p.sweepIfGone(request.Arena))
	}
	if err != nil {
		return fmt.Errorf("%s: %w", into.name, err)
	}
	return nil
}

func (p *pass) requestSweep(id paddock.ArenaID) error {
	return p.update(p.term.ctx, func(tx kv.Tx) error {
		tx.Add(schema.SweepKey(id), 1)
		return nil
	})
}

// sweepIfGone follows a merge, which may have brought back a copy of an arena that was dropped meanwhile.
// If the arena has yet to be made, the copy is from a history that was lost, and its number is skipped.
func (p *pass) sweepIfGone(id paddock.ArenaID) error {
	return p.update(p.term.ctx, func(tx kv.Tx) error {
		if getArena(tx, id) == nil {
			skipThrough(tx, int64(min(id, schema.MaxNumber)))
			tx.Add(schema.SweepKey(id), 1)
		}
		return nil
	})
}
