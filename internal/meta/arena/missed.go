package arena

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
)

// A rebuild cannot wait for a lost server, and a merge cannot tell whether its source is
// rotten or has been put back in time. So before a copy is filled without a server, the
// arena's record names that server as missed. So it does any server that it takes off its list. While it does,
// the arena counts as at risk,
// and the server is not forgotten, so readers wait for it. The name is struck out when:
//
//   - the server has offered its copy to the listed ones, and they are proved; or
//   - the listed copies are proved, by the checksums in files, not to need it, and are not all on stand-ins (standin.go); or
//   - the operator has abandoned it.

// makeUpAll comes after the work that restores copies, because it reads much and needs every partition.
func (p *pass) makeUpAll(tasks []task) error { return p.work(tasks, untilSilence(p.makeUp)) }

// untilSilence gives up once something does not answer, or each arena in turn would wait for that.
func untilSilence(do func(paddock.ArenaID) error) func(paddock.ArenaID) error {
	var silence atomic.Pointer[error]
	return func(id paddock.ArenaID) error {
		if err := silence.Load(); err != nil {
			return *err
		}
		err := do(id)
		if errors.Is(err, paddock.ErrUnavailable) {
			silence.Store(&err)
		}
		return err
	}
}

// makeUp strikes out the servers that the arena has missed, and proves its copies, once its move is over.
func (p *pass) makeUp(id paddock.ArenaID) error {
	record, err := p.readArena(p.ctx, id)
	if err != nil || record == nil || record.Leaving != "" {
		return err
	}
	for _, name := range record.Missed {
		if err := p.makeUpFor(p.member(name), id, record); err != nil {
			return err
		}
	}
	if len(record.Unproved) == 0 {
		return nil
	}
	return p.prove(id, record, Proof{Retry: true})
}

// makeUpFor strikes out one missed server.
func (p *pass) makeUpFor(missed member, id paddock.ArenaID, record *schema.Arena) (err error) {
	switch {
	case missed.record.State == schema.Abandoned:
	case missed.up:
		// If a piece is then sound nowhere the name stays, since the server may be running on the wrong disk.
		err = p.offer(missed, id, record, Proof{Retry: true})
		if err == nil && !slices.Contains(record.Copies, missed.name) {
			err = p.drop(missed, id, record)
		}
	case !missed.lost():
		err = fmt.Errorf("%s is down", missed.name)
	case p.awaitsSureCopy(missed, record):
		if len(record.Unproved) > 0 { // no disk is accepted until then
			err = p.prove(id, record, Proof{Away: true, Retry: true})
		}
		err = errors.Join(err, fmt.Errorf("%s is lost, and is still needed, since the other copies are on new disks that have yet to be accepted", missed.name))
	default:
		if err = p.prove(id, record, Proof{Away: true, Retry: true}); err != nil {
			err = fmt.Errorf("%s is lost, and may have the only sound copy: %w", missed.name, err)
		}
	}
	if err != nil {
		return err
	}
	return p.amend(id, record.Version, func(stored *schema.Arena) { stored.Missed = without(stored.Missed, missed.name) })
}

// amend changes the arena's record, only if its copies are still those of the given version.
func (p *pass) amend(id paddock.ArenaID, version uint64, change func(*schema.Arena)) error {
	return p.update(p.ctx, func(tx kv.Tx) error {
		record := getArena(tx, id)
		if record == nil {
			return nil
		}
		if record.Version != version {
			return errStale
		}
		change(record)
		// A sweep that is under way will not drop a record that has changed, and an offer may have brought orphans.
		if record.Owner == 0 {
			tx.Add(schema.SweepKey(id), 1)
		}
		schema.Put(tx, schema.ArenaKey(id), record)
		return nil
	})
}
