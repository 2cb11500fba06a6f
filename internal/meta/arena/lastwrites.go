package arena

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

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
	// endsAtOnce share one call to each partition, and have compareTimeout for all their calls.
	endsAtOnce     = 32
	compareTimeout = 10 * answerTimeout
)

var errLacksEnd = errors.New("the copy lacks the last piece that was published")

// isUnchecked reports whether the ends of the server's arenas have yet to be compared since it restarted.
func (m member) isUnchecked() bool {
	return m.uncheckedBoot == m.said.Boot && m.said.Boot != 0 && m.said.Boot != m.record.TallyBoot
}

// An endCheck is the comparison for one run of a server. All who probe that run share it.
type endCheck struct {
	// member has the run's description.
	member
	// left has the arenas that are yet to be compared.
	left []paddock.ArenaID
	// tried is closed when the first attempt has ended.
	tried chan struct{}
	// isJudged is guarded by the term's lock.
	isJudged bool
}

// checkLastWrites is given each description of a server before the member takes it up. It returns nil if the run needs no check.
func (t *term) checkLastWrites(ctx context.Context, m member, said *block.Description) (*endCheck, error) {
	isNewRun := said.Boot != m.said.Boot && said.Boot != m.record.TallyBoot
	if m.said = *said; !isNewRun || !m.sameDisk() || m.record.StandIn || m.wentBack() {
		return nil, nil
	}
	check, err := t.endCheckOf(ctx, m)
	if err != nil {
		return nil, err
	}
	select {
	case <-check.tried:
	case <-time.After(lastWritesTimeout):
	case <-ctx.Done():
	}
	return check, nil
}

// endCheckOf begins the check of the run that m describes, unless that is under way.
func (t *term) endCheckOf(ctx context.Context, m member) (*endCheck, error) {
	t.mu.Lock()
	check := t.endChecks[m.said.Boot]
	t.mu.Unlock()
	if check != nil {
		return check, nil
	}
	ids, err := t.arenasInUse(ctx)
	if err != nil {
		return nil, err
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if check = t.endChecks[m.said.Boot]; check == nil {
		check = &endCheck{member: m, left: ids, tried: make(chan struct{})}
		t.endChecks[m.said.Boot] = check
		t.spawn(func() { t.runEndCheck(check) })
	}
	return check, nil
}

// runEndCheck returns once it has a verdict, or the run has ended.
func (t *term) runEndCheck(c *endCheck) {
	tried := sync.OnceFunc(func() { close(c.tried) })
	defer tried()
	err := t.judgeEnds(c)
	if err != nil && t.ctx.Err() == nil {
		t.Log.Warn("a block server has restarted, and its last writes cannot yet be compared with what was published", "server", c.name, "err", err)
	}
	for ; err != nil; err = t.judgeEnds(c) {
		if tried(); !wait.For(t.ctx, probePause) || t.hasEnded(c.member) {
			break
		}
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	delete(t.endChecks, c.said.Boot)
	c.isJudged = err == nil
	if m := t.members[c.name]; c.isJudged && m != nil && m.uncheckedBoot == c.said.Boot {
		m.uncheckedBoot = 0
		t.healer.wanted.Ring()
	}
}

// hasEnded reports whether the run that m describes is known to be over, or its server is forgotten.
func (t *term) hasEnded(m member) bool {
	now := t.member(m.name)
	if now.stranger {
		return true
	}
	said, err := t.describe(t.ctx, m.name, now.record.Addr)
	return err == nil && said.Boot != m.said.Boot
}

// judgeEnds raises the server's stored tally beyond that of the disk on which it has started, if that is an older copy. It fails if it cannot tell.
func (t *term) judgeEnds(c *endCheck) error {
	if err := t.compareLeft(c); !errors.Is(err, errLacksEnd) {
		return err
	}
	t.Log.Warn("a block server has started on an older copy of its disk, so all that it holds will be read", "server", c.name)
	return t.changeServer(c.name, func(s *schema.BlockServer) {
		if s.Disk == c.said.Disk && s.TallyBoot != c.said.Boot {
			s.Tally, s.Judged, s.Suspect = max(s.Tally, c.said.FirstTally+1), 0, true
		}
	})
}

// compareLeft keeps its progress, so that a check ends however many arenas it has, and however slowly it goes.
func (t *term) compareLeft(c *endCheck) error {
	records, err := t.readArenas(t.ctx, c.left...)
	if err != nil {
		return err
	}
	var arenas []stored
	for i, record := range records {
		if record != nil && shouldBeWhole(record, c.name) {
			arenas = append(arenas, stored{id: c.left[i], record: record})
		}
	}
	for c.left = idsOf(arenas); len(c.left) > 0; {
		count := min(len(arenas), endsAtOnce)
		if err := t.compareEnds(c.member, arenas[:count]); err != nil {
			return err
		}
		arenas, c.left = arenas[count:], c.left[count:]
	}
	return nil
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

// compareEnds surveys twice, since an earlier leader may have lent an arena on this run.
func (t *term) compareEnds(m member, arenas []stored) error {
	ctx, cancel := context.WithTimeout(t.ctx, compareTimeout)
	defer cancel()
	doubted := make([][]End, len(arenas))
	errs := inParallel(arenas, func(i int, a stored) error {
		end, err := t.endOfCopy(ctx, m, a.id)
		isVouchedForBy := func(name string) bool {
			return shouldBeWhole(a.record, name) && t.isSureAndNoLonger(ctx, t.member(name), a.id, end)
		}
		if err == nil && !slices.ContainsFunc(without(a.record.Listed(), m.name), isVouchedForBy) {
			doubted[i] = []End{{a.id, end}}
		}
		return err
	})
	passed, err := t.claimedBeyond(ctx, slices.Concat(doubted...)...)
	for _, before := range passed {
		after, err := t.endOfCopy(ctx, m, before.Arena)
		if err == nil && after == before.Offset {
			return errLacksEnd
		}
		errs = append(errs, err)
	}
	return cmp.Or(append(errs, err)...)
}

// shouldBeWhole reports whether the named server's copy is meant to have every piece that was published in the arena.
func shouldBeWhole(record *schema.Arena, name string) bool {
	return !isMoving(record) && slices.Contains(record.In(schema.Whole, schema.Behind), name)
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
