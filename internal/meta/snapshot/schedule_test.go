package snapshot

import (
	"testing"
	"time"

	"github.com/paddockfs/paddock/internal/fs/schema"
)

func TestTheScheduleTakesOneInEachPeriodAndExpiresOnlyItsOwn(t *testing.T) {
	now := time.Date(2030, 1, 2, 3, 59, 30, 0, time.UTC)
	const name = "auto-2030-01-02-035930Z"
	own := func(n schema.SnapshotNumber, age time.Duration) Listed {
		return Listed{Snapshot: schema.Snapshot{Taken: now.Add(-age).UnixNano(), Scheduled: true}, Number: n}
	}
	hourly := schema.SnapshotSchedule{Every: time.Hour, Keep: 2}
	for what, c := range map[string]struct {
		schedule schema.SnapshotSchedule
		listed   []Listed
		want     chore
	}{
		"the first":            {hourly, nil, chore{take: name}},
		"one in this period":   {hourly, []Listed{own(1, 59*time.Minute)}, chore{rest: 30 * time.Second}},
		"none in this period":  {hourly, []Listed{own(1, time.Hour)}, chore{take: name}},
		"a leader that lags":   {hourly, []Listed{own(1, -time.Minute)}, chore{rest: 30 * time.Second}},
		"a clock put right":    {hourly, []Listed{own(1, -24*time.Hour)}, chore{take: name}},
		"a long outage":        {hourly, []Listed{own(2, 900*time.Hour), own(1, 901*time.Hour)}, chore{take: name}},
		"one too many":         {hourly, []Listed{own(4, 0), own(3, time.Hour), own(2, 2*time.Hour), {Number: 1}}, chore{expire: 2}},
		"a name that is taken": {hourly, []Listed{{Snapshot: schema.Snapshot{Name: name}}}, chore{rest: MinPeriod}},
		"paused":               {schema.SnapshotSchedule{Every: time.Hour, Keep: 1, Paused: true}, []Listed{own(2, time.Hour), own(1, 2*time.Hour)}, chore{rest: lookEvery}},
		"off":                  {schema.SnapshotSchedule{}, []Listed{own(2, time.Hour), own(1, 2*time.Hour)}, chore{rest: lookEvery}},
	} {
		if got := choreFor(c.schedule, c.listed, now); got != c.want {
			t.Errorf("%s: got %+v, want %+v", what, got, c.want)
		}
	}
}
