package arena

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/schema"
	"github.com/paddockfs/paddock/internal/store"
)

// A rebuild cannot wait for a lost server, and a merge cannot tell whether its source is
// rotten or has been put back in time. So before a copy is filled without a server, the
// arena's record names that server as missed. While it does, the arena counts as at risk,
// and the server is not forgotten, so readers wait for it. The name is struck out when:
//
//   - the server has returned, and offered its copy to the listed ones; or
//   - the listed copies are proved, by the checksums in files, not to need it; or
//   - the operator has abandoned it.

// makeUpAll comes after the work that restores copies, because it reads much and needs every partition.
// It gives up once something does not answer, or each arena in turn would wait for that.
func (p *pass) makeUpAll(tasks []task) error {
	var silence atomic.Pointer[error]
	return p.work(tasks, func(id paddock.ArenaID) error {
		if err := silence.Load(); err != nil {
			return *err
		}
		err := p.makeUp(id)
		if errors.Is(err, paddock.ErrUnavailable) {
			silence.Store(&err)
		}
		return err
	})
}

// makeUp strikes out the servers that the arena has missed, once its move is over.
func (p *pass) makeUp(id paddock.ArenaID) error {
	record, err := p.readArena(p.ctx, id)
	if err != nil || record == nil || record.Leaving != "" {
		return err
	}
	for _, name := range record.Missed {
		if err := p.makeUpFor(p.member(name), id, record); err != nil {
			return err
		}
		if err := p.changeMissed(id, record.Version, func(names []string) []string { return without(names, name) }); err != nil {
			return err
		}
	}
	return nil
}

func (p *pass) makeUpFor(missed member, id paddock.ArenaID, record *schema.Arena) error {
	switch {
	case missed.up:
		return p.offer(missed, id, record)
	case missed.record.State == schema.Abandoned || p.Pieces == nil:
		return nil
	case !missed.lost():
		return fmt.Errorf("%s is down", missed.name)
	}
	var addrs []string
	for _, name := range slices.Backward(record.Copies) { // the newest is the likeliest to be in memory
		if m := p.member(name); m.up {
			addrs = append(addrs, m.record.Addr)
		}
	}
	if err := p.check(record, func() error { return p.Pieces.Prove(p.ctx, id, record, addrs) }); err != nil {
		return fmt.Errorf("%s is lost, and may have the only sound copy: %w", missed.name, err)
	}
	return nil
}

// check runs one of the checks of Pieces. If that needs a seal, it asks for one: an idle writer would take a minute.
// Once a partition has been silent, the pass's other checks fail at once, or rebuilds would queue behind their waits.
func (p *pass) check(record *schema.Arena, run func() error) error {
	if err := p.silentPartition.Load(); err != nil {
		return *err
	}
	err := run()
	switch {
	case errors.Is(err, ErrUnsealed):
		p.AskToSeal(record.Owner, record.Token)
	case errors.Is(err, ErrSilentPartition):
		p.silentPartition.Store(&err)
	}
	return err
}

// changeMissed does so only if the arena's copies are still those of the given version.
func (p *pass) changeMissed(id paddock.ArenaID, version uint64, change func([]string) []string) error {
	return p.update(p.ctx, func(tx store.Tx) error {
		record := getArena(tx, id)
		if record == nil {
			return nil
		}
		if record.Version != version {
			return errStale
		}
		// A sweep that is under way will not drop a record that has changed, and an offer may have brought orphans.
		if record.Missed = change(record.Missed); record.Owner == 0 {
			tx.Add(schema.SweepKey(id), 1)
		}
		schema.Put(tx, schema.ArenaKey(id), record)
		return nil
	})
}
