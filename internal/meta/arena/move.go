package arena

import (
	"cmp"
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
//  1. The new server is listed, as Filling. From here on discards reach the new copy too, so none falls between it and its source.
//  2. The new server merges from the others, which ends any tenure.
//  3. The old copy becomes Missed, and the new one Unproved. Only after a proof is the old one dropped (missed.go, dismiss.go).
//
// An arena that has too few copies is given one more by a move from noServer. One that has a copy to spare needs only the last step.

// beginAnyMove passes over the copies that have nowhere to go, since each may go to other failure domains than the rest.
func (p *pass) beginAnyMove(id paddock.ArenaID, record *schema.Arena, leavers []string) error {
	for _, leaving := range leavers {
		if isSurplus(record, leaving, p.member, p.Copies) {
			return p.unlistSurplus(p.member(leaving), id, record)
		}
		for _, test := range []func(member) bool{hasNoCopyIn(record), func(member) bool { return true }} { // one that is missed may have failed to fill
			if _, err := p.beginMove(id, record, leaving, test); !errors.Is(err, errNoRoom) {
				return err
			}
		}
	}
	return errNoRoom
}

// beginMove picks a server that passes the test to take over from leaving, and returns the record as it then is.
func (p *pass) beginMove(id paddock.ArenaID, record *schema.Arena, leaving string, test func(member) bool) (*schema.Arena, error) {
	if _, err := p.sources(record.Listed(), leaving); err != nil {
		return nil, err
	}
	chosen := p.successors(record, leaving, test)
	if len(chosen) == 0 {
		return nil, errNoRoom
	}
	return p.relist(id, record.Version, func(tx kv.Tx, record *schema.Arena) error {
		if !allActive(tx, chosen[0].name) {
			return errStale
		}
		var copies []schema.Copy
		for _, name := range without(distinct(record.Servers()), chosen[0].name) {
			copies = append(copies, *record.CopyOn(name))
		}
		record.Copies = append(copies, schema.Copy{Server: chosen[0].name, State: schema.Filling, Replaces: leaving})
		return nil
	})
}

// successors returns the servers that pass the test and could take over from leaving, the best first.
func (p *pass) successors(record *schema.Arena, leaving string, test func(member) bool) []*member {
	var domains []string
	old := p.member(leaving)
	isOldSure, othersStandIn, hasEstablished := old.up && !old.standsIn(), true, false
	for _, name := range without(record.Listed(), leaving) {
		m := p.member(name)
		domains, othersStandIn = append(domains, m.record.Domain), othersStandIn && m.standsIn()
		hasEstablished = hasEstablished || m.established()
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	chosen := p.rank(nil, func(m member) bool {
		return m.takes(block.ForCopies) && !(isOldSure && othersStandIn && m.standsIn()) &&
			!record.Lists(m.name) && !slices.Contains(domains, m.record.Domain) && test(m)
	})
	chosen = p.partnersFirst(without(record.Listed(), leaving), chosen, nil)
	if othersStandIn {
		chosen = chosen[max(0, slices.IndexFunc(chosen, func(m *member) bool { return !m.standsIn() })):]
	}
	if !hasEstablished {
		chosen = chosen[max(0, slices.IndexFunc(chosen, (*member).established)):]
	}
	return chosen
}

func hasNoCopyIn(record *schema.Arena) func(member) bool {
	return func(m member) bool { return record.CopyOn(m.name) == nil }
}

// isUnfit reports whether a move should try another server. One that has not got the copy for as long as a dead one is waited for is
// no better than that, as when it cannot reach the source. But the source may be at fault, so only one such copy is left behind at a time.
func (p *pass) isUnfit(joining member, id paddock.ArenaID, record *schema.Arena, failure error) bool {
	p.mu.Lock()
	last, hasFailed := p.healer.failed[id]
	p.mu.Unlock()
	if !hasFailed || time.Since(last.since) < p.Grace || !errors.Is(failure, paddock.ErrUnavailable) || p.ctx.Err() != nil ||
		slices.ContainsFunc(record.In(schema.Missed), func(name string) bool { return p.member(name).up }) {
		return false
	}
	before := *record
	before.Copies = slices.DeleteFunc(slices.Clone(record.Copies), func(c schema.Copy) bool { return c.Server == joining.name })
	return len(p.successors(&before, record.CopyOn(joining.name).Replaces, hasNoCopyIn(record))) > 0
}

// finishMove fills the new copy and unlists the old one. If the new server turns out to be unfit, it unlists that instead.
func (p *pass) finishMove(joining member, id paddock.ArenaID, record *schema.Arena) error {
	leaving := record.CopyOn(joining.name).Replaces
	p.doubt(joining.name)
	old := p.member(leaving)
	var unfit error
	if joining.departing() {
		old = joining
	} else if err := p.fill(joining, leaving, id, record); errors.Is(err, syscall.ENOSPC) || p.isUnfit(joining, id, record, err) {
		old, unfit = joining, err
	} else if err != nil {
		return err
	}
	return errors.Join(p.unlist(old, id, record), unfit)
}

// unlistSurplus first ends any tenure, as a merge would, since its writer would go on writing to the copy.
func (p *pass) unlistSurplus(old member, id paddock.ArenaID, record *schema.Arena) error {
	if record.Owner != 0 {
		lent := tenure{tenureID: tenureID{record.Owner, record.Token}, Tenure: schema.Tenure{Arena: id}}
		for _, name := range record.Listed() {
			if m := p.member(name); !m.lost() {
				lent.addrs = append(lent.addrs, m.record.Addr)
			}
		}
		if _, err := p.closeTenure(p.ctx, lent); err != nil {
			return err
		}
	}
	return p.unlist(old, id, record)
}

// unlist is the last step of a move.
func (p *pass) unlist(old member, id paddock.ArenaID, record *schema.Arena) error {
	record, err := p.relist(id, record.Version, func(_ kv.Tx, record *schema.Arena) error {
		record.Copies = slices.DeleteFunc(record.Copies, func(c schema.Copy) bool { return c.Server == old.name })
		for i, c := range record.Copies {
			if c.State == schema.Filling {
				record.Copies[i] = schema.Copy{Server: c.Server, State: schema.Unproved}
			}
		}
		if !old.abandoned() {
			record.Copies = append(record.Copies, schema.Copy{Server: old.name, State: schema.Missed})
		}
		return nil
	})
	if err == nil && record != nil && old.up && !old.abandoned() { // now, so that its room comes back as a drain goes on
		err = p.takeOffer(old, id, record)
	}
	return err
}

func (p *pass) fill(joining member, leaving string, id paddock.ArenaID, record *schema.Arena) error {
	if !joining.up {
		return serverDown(joining.name)
	}
	sources, err := p.sources(without(record.Listed(), joining.name), leaving)
	if err != nil {
		return err
	}
	p.change(joining.name, func(m *member) { m.filling++ })
	defer p.change(joining.name, func(m *member) { m.filling-- })
	return p.merge(joining, &block.MergeRequest{Arena: id, Version: record.Version, Token: record.Token, Sources: sources})
}

// sources returns the addresses from which to fill a new copy.
// The leaving copy is first, so that a move makes no arena depend on fewer originals.
// A lost server is left out only if another still has the disk that it last caught up with. That disk may be
// rotten, or have been put back in time. So the lost server stays in the record until the new copy has been proved.
func (p *pass) sources(copies []string, leaving string) (addrs []string, err error) {
	vouched := false
	for _, name := range append([]string{leaving}, without(copies, leaving)...) {
		switch m := p.member(name); {
		case m.up:
			addrs, vouched = append(addrs, m.record.Addr), vouched || m.sameDisk()
		case !m.lost():
			return nil, serverDown(name)
		case !m.abandoned():
			err = cmp.Or(err, fmt.Errorf("%s is lost, and no other server is known to have the arena", name))
		}
	}
	if err != nil && !vouched {
		return nil, err
	}
	return addrs, nil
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
		schema.PutArena(tx, id, record)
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
