package block

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/net/wire"
)

// A pin is a snapshot of the volume, for a backup. It is one record of the journal, and until a later
// record lifts it, nothing that the journal says up to there changes on the disk: the journal is not
// rewritten, and the chunks that were in use are neither trimmed nor used again. So a copy
// of the disk has all of that, in whatever order and however slowly it is made.
//
// Discards and drops go on in the index as usual. Only their room comes back later.
type pin struct {
	backup uint64 // zero if there is none
	chunks chunkSet
	// deadBytes were held in those chunks, and have since been discarded or dropped.
	deadBytes uint64
	// idle has those of the chunks that only the pin keeps from the pool.
	idle []chunk
	// index is the volume's when it was pinned. It is nil until a restore asks about that.
	index *index
}

func pinRecord(backup uint64) record { return record{kind: recordPin, arena: paddock.ArenaID(backup)} }

func (p *pin) has(k chunk) bool { return p.chunks.has(k) }

// findIdle is given the chunks that are in use after a replay.
func (p *pin) findIdle(used chunkSet) []chunk {
	for k := range chunk(len(p.chunks)) {
		if p.has(k) && !used.has(k) {
			p.idle = append(p.idle, k)
		}
	}
	return p.idle
}

// noteDeath counts the pinned bytes of r, which are about to be held no longer.
func (p *pin) noteDeath(h *holding, r Range) {
	if p.backup == 0 {
		return
	}
	for c, part := range r.cells() {
		if p.has(h.chunkOf(c)) {
			p.deadBytes += TotalLength(h.held.within(part))
		}
	}
}

func (x *index) setPin(backup uint64) {
	if x.pin = (pin{backup: backup}); backup == 0 {
		return
	}
	for _, h := range x.holdings {
		x.pin.chunks.add(h.placed()...)
	}
}

// free gives up chunks, once the records that say so are durable and no pin has them.
func (v *volume) free(chunks ...chunk) {
	for _, k := range chunks {
		if v.pin.has(k) {
			v.pin.idle = append(v.pin.idle, k)
		} else {
			v.open.freed = append(v.open.freed, k)
		}
	}
}

// repin replaces one pin by another, and returns once that is durable.
func (v *volume) repin(request *PinRequest) error {
	v.pinning <- struct{}{}
	defer func() { <-v.pinning }()
	switch present := v.pinned().Backup; {
	case present == request.To:
	case present != request.From:
		return fmt.Errorf("the disk is pinned for another backup: %w", paddock.ErrBadToken)
	default:
		v.mu.Lock()
		v.logPin(request.To)
		v.mu.Unlock()
	}
	return v.syncLog()
}

func (v *volume) logPin(backup uint64) {
	old := v.pin
	v.log(pinRecord(backup))
	v.free(old.idle...)
	if old.backup != 0 {
		for arena, h := range v.holdings {
			v.tidyAll(arena, h) // the pin kept them from being trimmed
		}
	}
}

// unlessPinned runs a step that a pin forbids. No pin is set meanwhile.
func (v *volume) unlessPinned(step func() error) error {
	v.pinning <- struct{}{}
	defer func() { <-v.pinning }()
	if v.pinned().Backup != 0 {
		return nil
	}
	return step()
}

func (v *volume) pinned() *Pinned {
	v.mu.Lock()
	defer v.mu.Unlock()
	return &Pinned{Backup: v.pin.backup, Bytes: v.pin.deadBytes}
}

func (s *server) setPin(_ context.Context, request *PinRequest) (*wire.Empty, error) {
	if err := s.checkBoot(request.Boot); err != nil {
		return nil, err
	}
	return nil, s.volume.repin(request)
}

func (s *server) getPin(context.Context, *wire.Empty) (*Pinned, error) { return s.volume.pinned(), nil }

func (s *server) revert(ctx context.Context, request *Pinned) (*wire.Empty, error) {
	s.volume.pinning <- struct{}{}
	defer func() { <-s.volume.pinning }()
	if request.Backup == 0 || request.Backup != s.volume.pinned().Backup {
		return nil, s.volume.syncLog()
	}
	then, err := s.volume.indexAtPin(request.Backup)
	if err == nil {
		err = s.witness.DropEvidence(ctx)
	}
	if err != nil {
		return nil, err
	}
	for _, arena := range s.volume.arenas() {
		s.gate.forget(arena)
	}
	s.log.Warn("the filesystem has been restored, so this disk goes back to the beginning of its backup")
	return nil, s.volume.revert(then)
}

func (v *volume) indexAtPin(backup uint64) (*index, error) {
	then := &index{holdings: map[paddock.ArenaID]*holding{}}
	_, _, err := replay(v.disk, v.head.Start, func(r record) {
		if then.pin.backup != backup {
			then.apply(r)
		}
	})
	if err == nil && then.pin.backup != backup {
		err = fmt.Errorf("the journal no longer reaches the pin: %w", paddock.ErrCorrupt)
	}
	return then, err
}

// revert replaces every copy by the pinned one, and lifts the pin last. So if it is cut short, it can be repeated.
func (v *volume) revert(then *index) error {
	v.mu.Lock()
	for len(v.holdings) > 0 { // a claim gives up the lock
		for _, arena := range slices.Collect(maps.Keys(v.holdings)) {
			v.release(arena, v.claim(arena, wholeArena), wholeArena)
			v.log(record{kind: recordDrop, arena: arena})
		}
	}
	for arena := range then.holdings {
		for _, r := range then.restate(arena) {
			v.log(r)
		}
	}
	v.withheld, v.pin.idle = slices.DeleteFunc(v.withheld, v.pin.has), nil
	v.logPin(0)
	v.mu.Unlock()
	return v.syncLog()
}
