package arena

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/paddockfs/paddock/internal/block"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
)

// concludeIfDue concludes a server as soon as its own arenas have been seen to, whatever others still need. The caller holds the lock.
func (p *pass) concludeIfDue(name string) {
	if p.isCurrent() && len(p.lagging[name]) == 0 && p.awaited[name] == 0 {
		p.concludeOnce(name, (*pass).conclude)
	}
}

func (p *pass) concludeOnce(name string, work func(*pass, member) error) {
	if i, found := slices.BinarySearchFunc(p.began, name, func(m member, name string) int { return cmp.Compare(m.name, name) }); found && !p.concluded[name] {
		p.concluded[name] = true
		p.startChore(chore{"conclude", name}, func(own *pass) error { return work(own, p.began[i]) })
	}
}

// conclude records what the pass has done for one server.
func (p *pass) conclude(m member) error {
	if p.ctx.Err() != nil || p.damaged != nil || m.up && (!m.judged() || m.isUnchecked()) {
		return p.ctx.Err()
	}
	if err := p.acceptDisk(m); err != nil {
		return err
	}
	if m.up && (m.behind() || m.record.State != schema.Active || !m.tidied) {
		if err := p.tidy(m); err != nil {
			return errors.Join(p.keepForRepair(m), fmt.Errorf("%s: %w", m.name, err))
		}
	}
	if err := p.keepForRepair(m); err != nil || m.record.State < schema.Removing || p.placed[m.name] {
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
			p.wantRescan()
		}
		err = p.changeServer(m.name, func(s *schema.BlockServer) {
			if now := p.member(m.name); now.said.Boot == m.said.Boot && s.Judged == m.said.Boot {
				if now.noteDisk(s); !s.StandIn {
					s.File = now.said.File
				}
				s.Boot, s.Suspect = now.said.Boot, false
			}
		})
	}
	if p.placed[m.name] {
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
	case m.draining() && p.unsure != nil:
		return fmt.Errorf("%s is kept until every partition has said that it needs no repair: %w", m.name, p.unsure)
	case !p.salvaged || !m.draining():
		return nil
	case m.up:
		return fmt.Errorf(`%s may hold data that the salvage forgot, and is kept until "paddock fsck --repair" has run`, m.name)
	}
	return fmt.Errorf(`%s is down, and copies may have moved to it in the time that the salvage lost; start it, or use "paddock block remove --force"`, m.name)
}

func (p *pass) forget(m member) error {
	err := p.update(p.ctx, func(tx kv.Tx) error {
		// The plan proves nothing if the server has been active at any time since.
		if record := getServer(tx, m.name); record != nil && record.Orders == m.record.Orders {
			tx.Delete(schema.BlockServerKey(m.name))
		}
		return nil
	})
	return errors.Join(err, p.reload(p.ctx))
}
