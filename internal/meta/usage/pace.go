package usage

import (
	"context"
	"maps"
	"math"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/schema"
)

// A quota needs its total soon only if what is pending could fill it. So an amount goes in a quick round only if it is over this share
// of what some quota above has left. Any other waits for a round of the usual pace, and it takes as many directories' amounts to fill that quota.
const urgentShare = 1 << 16

// A slack is how much may be pending for a directory without haste. It counts for parentLife, and only while the partition hears no news of any quota.
type slack struct {
	bytes, inodes uint64
	at            time.Time
	news          uint64
}

// isUrgent needs mu.
func (t *term) isUrgent(dir paddock.Inode, amount schema.Usage) bool {
	s, size := t.slacks[dir], func(n int64) uint64 { return uint64(max(n, -n)) }
	if s.news != t.told.version.Load() || time.Since(s.at) > parentLife {
		s = slack{}
	}
	if time.Since(s.at) > parentLife/2 {
		t.surveys.add(dir)
	}
	return s.at.IsZero() || size(amount.Bytes) > s.bytes || size(amount.Inodes()) > s.inodes
}

// surveyInTurn finds the slack of the directories that are busy. No round waits for that.
func (t *term) surveyInTurn() {
	for t.surveys.stirred.Await(t.ctx) {
		quotas := map[paddock.Inode]slack{}
		for _, dir := range t.surveys.take() {
			if s, ok := t.survey(dir, quotas); ok {
				t.mu.Lock()
				t.slacks[dir] = s
				t.mu.Unlock()
			}
		}
		t.mu.Lock()
		maps.DeleteFunc(t.slacks, func(_ paddock.Inode, s slack) bool { return time.Since(s.at) > parentLife })
		t.mu.Unlock()
	}
}

// survey fails if it cannot see every quota above the directory. It adds those that it reads to known.
func (t *term) survey(dir paddock.Inode, known map[paddock.Inode]slack) (s slack, ok bool) {
	ctx, cancel := context.WithTimeout(t.ctx, climbPatience)
	defer cancel()
	s = slack{math.MaxUint64, math.MaxUint64, time.Now(), t.told.version.Load()}
	line := t.lineage(ctx, dir)
	if len(line) == 0 || line[len(line)-1] != paddock.Root {
		return s, false
	}
	for _, above := range line {
		if t.told.of(above) == 0 {
			continue
		}
		if time.Since(known[above].at) > parentLife/2 {
			at, err := t.weigh(ctx, above)
			if err != nil {
				return s, false
			}
			limits := at.limits()
			known[above] = slack{bytes: slackIn(limits.Bytes), inodes: slackIn(limits.Files), at: time.Now()}
		}
		s.bytes, s.inodes = min(s.bytes, known[above].bytes), min(s.inodes, known[above].inodes)
	}
	return s, true
}

func slackIn(limit api.Limit) uint64 {
	if limit.Max == 0 {
		return math.MaxUint64
	}
	return limit.Left() / urgentShare
}
