package arena

import (
	"errors"
	"fmt"
	"slices"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
)

// A rebuild cannot wait for a lost server, and a merge cannot tell whether its source is rotten or has been put back in
// time. So a copy that is taken off the list stays in the arena's record, as Missed. Meanwhile the arena counts as at risk,
// and the server is not forgotten, so readers wait for it. The copy is struck out when:
//
//   - the server has offered it to the listed ones, and they are proved; or
//   - the listed copies are proved, by the checksums in files, not to need it, and are not all on stand-ins (standin.go); or
//   - the operator has abandoned the server.

// takeOffer keeps the copy if a piece is sound nowhere, since the server may be running on the wrong disk.
func (p *pass) takeOffer(missed member, id paddock.ArenaID, record *schema.Arena) error {
	if err := p.offer(missed, id, record, Proof{Retry: true}); err != nil {
		return err
	}
	if err := p.drop(missed, id, record); err != nil {
		return err
	}
	return p.strikeOut(missed, id, record)
}

func (p *pass) doWithout(lost member, id paddock.ArenaID, record *schema.Arena) error {
	if err := p.prove(id, record, Proof{Away: true, Retry: true}); err != nil {
		return fmt.Errorf("%s is lost, and may have the only sound copy: %w", lost.name, err)
	}
	return p.strikeOut(lost, id, record)
}

// awaitDisks proves the listed copies meanwhile, since no disk is accepted until then.
func (p *pass) awaitDisks(lost member, id paddock.ArenaID, record *schema.Arena) (err error) {
	if len(record.In(schema.Unproved)) > 0 {
		err = p.prove(id, record, Proof{Away: true, Retry: true})
	}
	return errors.Join(err, fmt.Errorf("%s is lost, and is still needed, since the other copies are on new disks that have yet to be accepted", lost.name))
}

func (p *pass) strikeOut(missed member, id paddock.ArenaID, record *schema.Arena) error {
	return p.amend(id, record.Version, func(tx kv.Tx, stored *schema.Arena) {
		stored.Copies = slices.DeleteFunc(stored.Copies, func(c schema.Copy) bool { return c.Server == missed.name && c.State == schema.Missed })
		if stored.Owner == 0 { // an offer may have brought orphans
			tx.Add(schema.SweepKey(id), 1)
		}
	})
}

// amend changes the arena's record, only if it still lists the servers of the given version.
func (p *pass) amend(id paddock.ArenaID, version uint64, change func(kv.Tx, *schema.Arena)) error {
	return p.update(p.ctx, func(tx kv.Tx) error {
		record := getArena(tx, id)
		if record == nil {
			return nil
		}
		if record.Version != version {
			return errStale
		}
		change(tx, record)
		putAmended(tx, id, record)
		return nil
	})
}
