package arena

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/block"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
)

// dismiss drops a copy that the record does not list. It first offers it to the listed
// ones, so that no step of healing can destroy the last copy of anything.
func (p *pass) dismiss(stray member, id paddock.ArenaID, record *schema.Arena) error {
	// Even if a piece is sound nowhere, this copy has now been read, and has nothing more to give.
	if err := p.offer(stray, id, record, Proof{}); err != nil && !errors.Is(err, ErrUnmendable) {
		return err
	}
	return p.drop(stray, id, record)
}

// drop may follow only an offer.
func (p *pass) drop(stray member, id paddock.ArenaID, record *schema.Arena) error {
	if err := p.keepSureCopy(stray, id, record); err != nil {
		return err
	}
	// The Drop names the server's boot, which must have been learnt before the record was last read.
	if now, err := p.readArena(p.ctx, id); err != nil || now != nil && now.Version != record.Version {
		return errors.Join(errStale, err)
	}
	_, err := ask(p.ctx, p.client(stray), block.Drop, &block.DropRequest{Arena: id, Boot: stray.said.Boot, Version: record.Version})
	if errors.Is(err, paddock.ErrBadToken) && record.Owner == 0 {
		return errors.Join(err, p.leapVersion(id, record.Version))
	}
	return err
}

// lostVersions is more moves of one arena than a history that was lost can have made.
const lostVersions = 1 << 16

// leapVersion follows a refusal to drop a copy. If the record has gone back in time, the
// server remembers being listed by a later version of it, and would otherwise refuse for good.
func (p *pass) leapVersion(id paddock.ArenaID, version uint64) error {
	_, err := p.relist(id, version, func(_ kv.Tx, record *schema.Arena) error {
		record.Version += lostVersions
		return nil
	})
	return err
}

// offer gives the listed copies whatever only the server has, and proves them.
func (p *pass) offer(from member, id paddock.ArenaID, record *schema.Arena, proof Proof) error {
	err := errors.Join(inParallel(without(record.Listed(), from.name), func(_ int, name string) error {
		m := p.member(name)
		if !m.up {
			return serverDown(name)
		}
		return p.merge(m, &block.MergeRequest{Arena: id, Version: record.Version, Sources: []string{from.record.Addr}})
	})...)
	if err != nil {
		return err
	}
	// A merge copies rot as faithfully as data, and replaces none that it finds in place.
	proof.Stray = from.record.Addr
	return p.prove(id, record, proof)
}

// lookOverCopies is about how many copies are looked over in a minute. A server is always looked over whole.
const lookOverCopies = 1 << 14

// lookOver dismisses the strays of the servers that have waited longest. Only a merge that was held up leaves one that no record knows of.
func (p *pass) lookOver() (first error) {
	due := slices.DeleteFunc(p.fleet(), func(m member) bool { return !m.whole() || time.Since(m.lookedOverAt) < idlePause })
	p.mu.Lock()
	p.random.Shuffle(len(due), func(i, j int) { due[i], due[j] = due[j], due[i] }) // or each leader would begin with the same
	p.mu.Unlock()
	slices.SortStableFunc(due, func(a, b member) int { return a.lookedOverAt.Compare(b.lookedOverAt) })
	for _, m := range due {
		p.mu.Lock()
		spent := p.healer.mayLookOver <= 0
		p.mu.Unlock()
		if spent || p.damaged != nil || p.ctx.Err() != nil {
			break
		}
		first = cmp.Or(first, p.tidy(m))
	}
	return first
}

// dismissStrays leaves alone a copy whose arena has no record at all. That is for a sweep to judge.
func (p *pass) dismissStrays(m member) error {
	var first error
	looked := 0
	defer p.change(m.name, func(m *member) { m.lookedOverAt, p.healer.mayLookOver = time.Now(), p.healer.mayLookOver-looked })
	err := p.eachCopy(m, func(listed block.Listed, record *schema.Arena) bool {
		looked++
		if record == nil {
			first = cmp.Or(first, p.sweepIfGone(listed.Arena))
		} else if !record.Lists(m.name) && isShort(record, p.Copies) {
			first = cmp.Or(first, fmt.Errorf("arena %d has too few copies to give one up", listed.Arena))
		} else if !record.Lists(m.name) {
			first = cmp.Or(first, p.workOn(listed.Arena, record, m.name, func(own *pass) error { return own.countHealed(own.dismiss(m, listed.Arena, record)) }))
		}
		return p.ctx.Err() == nil
	})
	return errors.Join(err, first, p.ctx.Err())
}

// countHealed shows work that no plan has counted as progress, since fsck waits only while there is some.
func (p *pass) countHealed(outcome error) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if outcome == nil {
		p.healer.healed++
	}
	return outcome
}

// eachCopy visits what the server holds, with the arena's record or nil, for as long as visit returns true.
func (p *pass) eachCopy(m member, visit func(block.Listed, *schema.Arena) bool) error {
	return p.eachPage(p.ctx, m, func(page []block.Listed) (bool, error) {
		ids := make([]paddock.ArenaID, len(page))
		for i, listed := range page {
			ids[i] = listed.Arena
		}
		records, err := p.readArenas(p.ctx, ids...)
		for i, record := range records {
			if !visit(page[i], record) {
				return false, nil
			}
		}
		return true, err
	})
}
