package arena

import (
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

// errPutOff says that an arena is left for the next pass, which is no failure.
var errPutOff = errors.New("it is put off")

// A runCopy is the copy of an arena that one run of a server has.
type runCopy struct {
	boot  uint64
	arena paddock.ArenaID
}

// A step says how far a runCopy has caught up.
type step int

const (
	merged step = 1 + iota
	checked
)

func (p *pass) stepOf(m member, id paddock.ArenaID) step {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.healer.progress[runCopy{m.said.Boot, id}]
}

func (p *pass) noteStep(m member, id paddock.ArenaID, reached step) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.healer.progress == nil {
		p.healer.progress = map[runCopy]step{}
	}
	p.healer.progress[runCopy{m.said.Boot, id}] = reached
}

// catchUp has each of the arena's servers that is behind merge from the others that are up. It has caught up only if all of them are.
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
			p.noteUnmerged(m, err)
		}
	}
	return errors.Join(errs...)
}

func (p *pass) catchUpCopy(m member, id paddock.ArenaID, record *schema.Arena) error {
	if p.stepOf(m, id) >= merged {
		return nil
	}
	var sources []string
	var unfinished error
	for _, name := range without(record.Copies, m.name) {
		if source := p.member(name); source.up {
			sources = append(sources, source.record.Addr)
		} else if source.record.State != schema.Abandoned {
			unfinished = fmt.Errorf("%s cannot catch up while %s is down", m.name, name)
		}
	}
	if unfinished != nil && len(sources) == 0 {
		return unfinished
	}
	if err := p.merge(m, &block.MergeRequest{Arena: id, Version: record.Version, Token: record.Token, Sources: sources}); err != nil {
		return err
	}
	if unfinished == nil {
		p.noteStep(m, id, merged)
	}
	return unfinished
}

// checkAll proves the arenas of the servers that have restarted. Nothing else shows that a disk is as its server left it.
func (p *pass) checkAll() error {
	restarted := slices.DeleteFunc(slices.Clone(p.began), func(m member) bool { return !m.up || !m.behind() })
	deadline := time.Now().Add(max(checkTime, scanRest*p.scanTime))
	prove := untilSilence(p.check)
	return p.workOn(len(restarted), p.checks, func(id paddock.ArenaID) error {
		waiting := slices.DeleteFunc(slices.Clone(restarted), func(m member) bool { return p.stepOf(m, id) != merged })
		if len(waiting) == 0 && slices.ContainsFunc(restarted, func(m member) bool { return p.stepOf(m, id) == checked }) {
			return nil
		}
		err := errPutOff
		if len(waiting) > 0 && time.Now().Before(deadline) { // none waits if the merge failed
			err = prove(id)
		}
		for _, m := range waiting {
			if err == nil {
				p.noteStep(m, id, checked)
			} else {
				p.noteUnmerged(m, err)
			}
		}
		return err
	})
}

// check counts an arena as seen to even if it is left unproved. Its record then says so, which
// keeps its servers shown as catching up, and yet lets readers and the scrubber name a loss.
func (p *pass) check(id paddock.ArenaID) error {
	record, err := p.readArena(p.ctx, id)
	if err == nil && record != nil {
		err = p.prove(id, record, Proof{})
	}
	if leavesUnproved(err) {
		return nil
	}
	return err
}

func (p *pass) noteUnmerged(m member, why error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.unmerged[m.name] = true
	if errors.Is(why, syscall.ENOSPC) {
		p.overfull[m.name] = true
	}
}

// conclude records what the pass has done for one server.
func (p *pass) conclude(m member) error {
	if p.ctx.Err() == nil && p.overfull[m.name] {
		// An old disk may be full of arenas that have since been deleted or moved, and cannot catch up until they go.
		return p.dismissStrays(m)
	}
	if p.ctx.Err() != nil || p.unmerged[m.name] {
		return p.ctx.Err()
	}
	if err := p.acceptDisk(m); err != nil {
		return err
	}
	if m.up && (m.behind() || m.record.State != schema.Active || !m.tidied || p.routine) {
		if err := p.tidy(m); err != nil {
			return errors.Join(p.keepForRepair(m), fmt.Errorf("%s: %w", m.name, err))
		}
	}
	if err := p.keepForRepair(m); err != nil || m.record.State < schema.Removing || p.listed[m.name] > 0 {
		return err
	}
	return p.forget(m)
}

// tidy dismisses the server's stray copies, after which it has caught up.
func (p *pass) tidy(m member) error {
	err := p.dismissStrays(m)
	var kept error
	if err == nil && m.draining() {
		kept = p.confirmEmpty(m)
	}
	p.change(m.name, func(m *member) { m.tidied = err == nil && kept == nil })
	if err == nil && m.behind() {
		if m.standsIn() {
			p.rescan.Store(true)
		}
		err = p.changeServer(m.name, func(s *schema.BlockServer) {
			if now := p.member(m.name); now.said.Boot == m.said.Boot {
				s.Boot = now.said.Boot
				now.noteDisk(s)
			}
		})
	}
	if p.listed[m.name] > 0 {
		return err // its moves say for themselves what holds them up
	}
	return errors.Join(err, kept)
}

// confirmEmpty asks the server itself, since files may have pieces in an arena whose record is lost.
func (p *pass) confirmEmpty(m member) error {
	var kept error
	err := p.eachCopy(m, func(listed block.Listed, _ *schema.Arena) bool {
		if listed.LiveBytes > 0 {
			kept = fmt.Errorf(`it still holds arena %d, which no record gave it; if that lasts, run "paddock fsck --repair"`, listed.Arena)
		}
		return kept == nil
	})
	return errors.Join(err, kept)
}

// keepForRepair fails if a server that is on its way out must first be searched by fsck.
func (p *pass) keepForRepair(m member) error {
	switch {
	case !p.salvaged || !m.draining():
		return nil
	case m.up:
		return fmt.Errorf(`%s may hold arenas that the salvage forgot, and is kept until "paddock fsck --repair" has run`, m.name)
	}
	return fmt.Errorf(`%s is down, and copies may have moved to it in the time that the salvage lost; start it, or use "paddock block remove --force"`, m.name)
}

func (p *pass) forget(m member) error {
	err := p.update(p.ctx, func(tx kv.Tx) error {
		// The scan proves nothing if the server has been active at any time since.
		if record := getServer(tx, m.name); record != nil && record.Orders == m.record.Orders {
			tx.Delete(schema.BlockServerKey(m.name))
		}
		return nil
	})
	return errors.Join(err, p.reload(p.ctx))
}
