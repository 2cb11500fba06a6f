package arena

import (
	"errors"
	"fmt"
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
			p.overfull.Store(name, true)
		}
	}
	if err := errors.Join(errs...); err != nil {
		return err
	}
	proof := Proof{ByStoredSums: len(record.In(schema.Suspect, schema.Unproved)) == 0}
	if err := p.prove(id, record, proof, restarted...); err != nil && !proof.leavesUnproved(err) {
		return err
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, name := range restarted {
		p.lagging[name]--
	}
	return nil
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
			unfinished = fmt.Errorf("%s cannot catch up while %s is down", m.name, name)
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
