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
)

// The stored tallies are a moment behind. What was written in that moment is at the ends of the arenas that are lent or spare.
// So a server that has restarted is not used until those ends have been compared with what was published. That reads no data.

const (
	// lastWritesTimeout keeps a partition that is down from keeping block servers out. The tally alone then decides.
	lastWritesTimeout = 3 * answerTimeout
	endsAtOnce        = 16
)

var (
	errLacksEnd        = errors.New("the copy lacks the last piece that was published")
	errMetadataIsOlder = errors.New("the metadata may name arenas that were rightly dropped")
)

// checkLastWrites raises the server's stored tally beyond that of the disk on which it has started, if that is an older copy.
func (t *term) checkLastWrites(ctx context.Context, m member, said *block.Description) error {
	isNewRun := said.Boot != m.said.Boot && said.Boot != m.record.TallyBoot
	if m.said = *said; !isNewRun || !m.sameDisk() || m.record.StandIn || m.wentBack() {
		return nil
	}
	if !errors.Is(t.compareEnds(ctx, m), errLacksEnd) {
		return nil
	}
	return t.changeServer(m.name, func(s *schema.BlockServer) {
		if s.Disk == said.Disk && s.TallyBoot != said.Boot {
			s.Tally = max(s.Tally, said.FirstTally+1)
		}
	})
}

func (t *term) compareEnds(ctx context.Context, m member) error {
	ctx, cancel := context.WithTimeout(ctx, lastWritesTimeout)
	defer cancel()
	err := t.view(ctx, func(tx kv.Tx) error {
		if schema.Salvaged.Read(tx, paddock.Control) != 0 {
			return errMetadataIsOlder
		}
		return nil
	})
	if err != nil {
		return err
	}
	ids, err := t.spareArenas(ctx)
	if err != nil {
		return err
	}
	err = t.scan(ctx, schema.Tenures, func(_ kv.Key, value []byte) {
		if lent := schema.Decoded[schema.Tenure](value); lent != nil {
			ids = append(ids, lent.Arena)
		}
	})
	if err != nil {
		return err
	}
	records, err := t.readArenas(ctx, ids...)
	if err != nil {
		return err
	}
	comparing, ctx := errgroup.WithContext(ctx)
	comparing.SetLimit(endsAtOnce)
	for i, record := range records {
		if record != nil && slices.Contains(record.Copies, m.name) && record.Leaving == "" && !slices.Contains(record.Unproved, m.name) {
			comparing.Go(func() error { return t.compareEnd(ctx, m, ids[i]) })
		}
	}
	return comparing.Wait()
}

// compareEnd surveys twice, since an earlier leader may have lent the arena on this run.
func (t *term) compareEnd(ctx context.Context, m member, id paddock.ArenaID) error {
	before, err := t.endOfCopy(ctx, m, id)
	if err != nil {
		return err
	}
	if claimed, err := t.claimedBeyond(ctx, id, before); !claimed {
		return err
	}
	if after, err := t.endOfCopy(ctx, m, id); err != nil || after != before {
		return err
	}
	return errLacksEnd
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
