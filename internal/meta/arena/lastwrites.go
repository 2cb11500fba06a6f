package arena

import (
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/block"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/wait"
)

// The stored tallies are a moment behind. What was written in that moment is at the ends of the arenas that are lent or spare,
// since a tenure ends only once the stored tallies count all that was written in it.
// So a server that has restarted stands in until those ends have been compared with another copy that is sure, or else
// with what every partition has published. That reads no data.

const (
	// lastWritesTimeout keeps a partition that is down from keeping block servers out. They then serve as stand-ins until it answers.
	lastWritesTimeout = 3 * answerTimeout
	endsAtOnce        = 16
)

var errLacksEnd = errors.New("the copy lacks the last piece that was published")

// isUnchecked reports whether the ends of the server's arenas have yet to be compared since it restarted.
func (m member) isUnchecked() bool {
	return m.uncheckedBoot == m.said.Boot && m.said.Boot != 0 && m.said.Boot != m.record.TallyBoot
}

// checkLastWrites is given each description of a server before the member takes it up.
func (t *term) checkLastWrites(ctx context.Context, m member, said *block.Description) error {
	isNewRun := said.Boot != m.said.Boot && said.Boot != m.record.TallyBoot
	if m.said = *said; !isNewRun || !m.sameDisk() || m.record.StandIn || m.wentBack() {
		return nil
	}
	ids, err := t.arenasInUse(ctx)
	if err != nil || t.judgeEnds(ctx, m, ids) == nil {
		return err
	}
	t.change(m.name, func(stored *member) {
		stored.uncheckedBoot = said.Boot
		t.spawn(func() { t.keepJudgingEnds(m, ids) })
	})
	return nil
}

// keepJudgingEnds returns once it has a verdict, or the run that m describes has ended.
func (t *term) keepJudgingEnds(m member, ids []paddock.ArenaID) {
	for wait.For(t.ctx, probePause) && t.member(m.name).said.Boot == m.said.Boot {
		if t.judgeEnds(t.ctx, m, ids) == nil {
			t.change(m.name, func(stored *member) {
				if stored.uncheckedBoot == m.said.Boot {
					stored.uncheckedBoot = 0
				}
			})
			t.healer.wanted.Ring()
			return
		}
	}
}

// judgeEnds raises the server's stored tally beyond that of the disk on which it has started, if that is an older copy. It fails if it cannot tell.
func (t *term) judgeEnds(ctx context.Context, m member, ids []paddock.ArenaID) error {
	if err := t.compareEnds(ctx, m, ids); !errors.Is(err, errLacksEnd) {
		return err
	}
	return t.changeServer(m.name, func(s *schema.BlockServer) {
		if s.Disk == m.said.Disk && s.TallyBoot != m.said.Boot {
			s.Tally, s.Judged, s.Suspect = max(s.Tally, m.said.FirstTally+1), 0, true
		}
	})
}

// arenasInUse returns those that are lent or spare. After a salvage it returns none, since the metadata may name arenas that were rightly dropped.
func (t *term) arenasInUse(ctx context.Context) ([]paddock.ArenaID, error) {
	isSalvaged := false
	err := t.view(ctx, func(tx kv.Tx) error {
		isSalvaged = schema.Salvaged.Read(tx, paddock.Control) != 0
		return nil
	})
	if err != nil || isSalvaged {
		return nil, err
	}
	ids, err := t.spareArenas(ctx)
	if err != nil {
		return nil, err
	}
	err = t.scan(ctx, schema.Tenures, func(_ kv.Key, value []byte) {
		if lent := schema.Decoded[schema.Tenure](value); lent != nil {
			ids = append(ids, lent.Arena)
		}
	})
	return ids, err
}

func (t *term) compareEnds(ctx context.Context, m member, ids []paddock.ArenaID) error {
	ctx, cancel := context.WithTimeout(ctx, lastWritesTimeout)
	defer cancel()
	records, err := t.readArenas(ctx, ids...)
	if err != nil {
		return err
	}
	comparing, ctx := errgroup.WithContext(ctx)
	comparing.SetLimit(endsAtOnce)
	for i, record := range records {
		if record != nil && shouldBeWhole(record, m.name) {
			comparing.Go(func() error { return t.compareEnd(ctx, m, ids[i], record) })
		}
	}
	return comparing.Wait()
}

// shouldBeWhole reports whether the named server's copy is meant to have every piece that was published in the arena.
func shouldBeWhole(record *schema.Arena, name string) bool {
	return !isMoving(record) && slices.Contains(record.In(schema.Whole, schema.Behind), name)
}

// compareEnd surveys twice, since an earlier leader may have lent the arena on this run.
func (t *term) compareEnd(ctx context.Context, m member, id paddock.ArenaID, record *schema.Arena) error {
	before, err := t.endOfCopy(ctx, m, id)
	if err != nil {
		return err
	}
	for _, name := range without(record.Listed(), m.name) {
		if shouldBeWhole(record, name) && t.isSureAndNoLonger(ctx, t.member(name), id, before) {
			return nil
		}
	}
	if claimed, err := t.claimedBeyond(ctx, id, before); !claimed {
		return err
	}
	if after, err := t.endOfCopy(ctx, m, id); err != nil || after != before {
		return err
	}
	return errLacksEnd
}

// isSureAndNoLonger reports whether another server's copy shows that nothing was published beyond end.
// It asks for that server's run after the survey, since it too may have restarted, and not have been probed since.
func (t *term) isSureAndNoLonger(ctx context.Context, other member, id paddock.ArenaID, end uint64) bool {
	if !other.up || other.standsIn() {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, answerTimeout)
	defer cancel()
	if its, err := t.endOfCopy(ctx, other, id); err != nil || its > end {
		return false
	}
	said, err := t.describe(ctx, other.name, other.record.Addr)
	return err == nil && said.Boot == other.said.Boot
}

func (t *term) endOfCopy(ctx context.Context, m member, id paddock.ArenaID) (end uint64, _ error) {
	survey, err := block.FullSurvey.Call(ctx, t.client(m), &block.SurveyRequest{Arena: id})
	if err != nil {
		return 0, err
	}
	for _, r := range slices.Concat(survey.Held, survey.Dead) {
		end = max(end, r.To)
	}
	return end, nil
}
