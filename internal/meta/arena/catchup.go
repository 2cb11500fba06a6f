package arena

import (
	"errors"
	"fmt"
	"slices"
	"syscall"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/block"
	"github.com/paddockfs/paddock/internal/fs/schema"
)

// catchUp merges the restarted servers' copies from the others, and proves them. That ends their being Behind or Suspect even if it
// leaves them Unproved, which keeps the servers shown as catching up, and yet lets readers and the scrubber name a loss.
func (p *pass) catchUp(id paddock.ArenaID, record *schema.Arena, restarted []string) error {
	var errs []error
	for _, name := range restarted {
		err := p.mergeFromOthers(p.member(name), id, record)
		if errs = append(errs, err); errors.Is(err, syscall.ENOSPC) {
			return p.leaveFullServer(name, id, record, err)
		}
	}
	if err := errors.Join(errs...); err != nil {
		return err
	}
	proof := Proof{ByStoredSums: len(record.In(schema.Suspect, schema.Unproved)) == 0}
	if err := p.prove(id, record, proof, restarted...); err != nil && !proof.leavesUnproved(err) {
		return err
	}
	return nil
}

// leaveFullServer moves a copy that its server has no room to complete. It also has that server's strays dismissed,
// since an old disk may be full of arenas that have since been deleted or moved.
func (p *pass) leaveFullServer(name string, id paddock.ArenaID, record *schema.Arena, full error) error {
	p.mu.Lock()
	if now := p.healer.current; now != nil {
		now.concludeOnce(name, (*pass).dismissStrays)
	}
	p.mu.Unlock()
	if isMoving(record) {
		return full
	}
	if err := p.beginAnyMove(id, record, []string{name}); err != nil {
		return fmt.Errorf("%w, and %w", full, err)
	}
	record, err := p.readArena(p.ctx, id)
	if err != nil || record == nil || !isMoving(record) {
		return err
	}
	p.involve(record)
	return p.finishMove(p.member(record.In(schema.Filling)[0]), id, record)
}

// noteCaughtUp is given a record that was read after the plan, or nil if the arena is gone.
func (p *pass) noteCaughtUp(id paddock.ArenaID, record *schema.Arena) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for name, arenas := range p.lagging {
		if _, lags := arenas[id]; lags && (record == nil || !slices.Contains(record.In(schema.Behind, schema.Suspect), name)) {
			delete(arenas, id)
			p.concludeIfDue(name)
		}
	}
}

// mergeFromOthers takes what it can from those that are up, and fails unless all of them are.
// It may take kept room, since that was counted beside this copy.
func (p *pass) mergeFromOthers(m member, id paddock.ArenaID, record *schema.Arena) error {
	var sources []string
	var unfinished error
	for _, name := range without(record.Listed(), m.name) {
		if source := p.member(name); source.up {
			sources = append(sources, source.record.Addr)
		} else if !source.abandoned() {
			unfinished = fmt.Errorf("%s cannot catch up while %w", m.name, serverDown(name))
		}
	}
	if unfinished != nil && len(sources) == 0 {
		return unfinished
	}
	if err := p.merge(m, &block.MergeRequest{Arena: id, Version: record.Version, Token: record.Token, Sources: sources, InKeptRoom: true}); err != nil {
		return err
	}
	return unfinished
}
