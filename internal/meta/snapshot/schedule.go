package snapshot

import (
	"context"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/history"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/meta/job"
	"github.com/paddockfs/paddock/internal/net/wire"
)

// The schedule expires by count and not by age. So neither an outage nor a jump of the clock costs more than one of its snapshots.

const (
	// MaxKept leaves room in the list for snapshots that are taken by hand.
	MaxKept = 900
	// MinPeriod is what a scheduled snapshot's name can tell apart.
	MinPeriod = time.Second
	maxPeriod = 366 * 24 * time.Hour
	// nameLayout has no colon, which Windows clients cannot show.
	nameLayout = "auto-2006-01-02-150405Z"
	// lookEvery bounds a sleep, which does not follow a clock that is set.
	lookEvery = time.Minute
)

func scheduleIn(tx kv.Tx) schema.SnapshotSchedule {
	if schedule := schema.Decoded[schema.SnapshotSchedule](tx.Get(schema.SnapshotScheduleKey())); schedule != nil {
		return *schedule
	}
	return schema.SnapshotSchedule{}
}

// Pause stops the schedule in a control partition that has gone back in time.
func Pause(tx kv.Tx) {
	if schedule := scheduleIn(tx); schedule.Every != 0 {
		schedule.Paused = true
		schema.Put(tx, schema.SnapshotScheduleKey(), &schedule)
	}
}

// CheckSchedule fails unless a schedule can be followed.
func CheckSchedule(s schema.SnapshotSchedule) error {
	if s.Every < MinPeriod || s.Every > maxPeriod || s.Keep < 1 || s.Keep > MaxKept {
		return fmt.Errorf("a schedule needs a period from %v to a year, and keeps 1 to %d: %w", MinPeriod, MaxKept, syscall.EINVAL)
	}
	return nil
}

func (k *keeper) setSchedule(ctx context.Context, r *schema.SnapshotSchedule) (*wire.Empty, error) {
	if err := CheckSchedule(*r); err != nil && *r != (schema.SnapshotSchedule{}) {
		return nil, err
	}
	defer k.rescheduled.Ring()
	return &wire.Empty{}, k.Store.Update(ctx, paddock.Control, func(tx kv.Tx) error {
		schema.Put(tx, schema.SnapshotScheduleKey(), r)
		return nil
	})
}

// A chore is what the schedule is to do next. If it is to do nothing, it rests.
type chore struct {
	expire history.Number
	take   string
	rest   time.Duration
}

// choreFor is given the list from the newest.
func choreFor(schedule schema.SnapshotSchedule, listed []Listed, now time.Time) chore {
	if schedule.Every < MinPeriod || schedule.Paused {
		return chore{rest: lookEvery}
	}
	own := slices.DeleteFunc(slices.Clone(listed), func(s Listed) bool { return !s.Scheduled })
	if len(own) > max(schedule.Keep, 1) {
		return chore{expire: own[len(own)-1].Number}
	}
	name, began := now.UTC().Format(nameLayout), now.Truncate(schedule.Every)
	if len(own) > 0 {
		// One that is far in the future was taken by a clock that has since been put right.
		if last := time.Unix(0, own[0].Taken); !last.Before(began) && last.Before(began.Add(2*schedule.Every)) {
			return chore{rest: min(began.Add(schedule.Every).Sub(now), lookEvery)}
		}
	}
	if slices.ContainsFunc(listed, func(s Listed) bool { return s.Name == name }) {
		return chore{rest: MinPeriod}
	}
	return chore{take: name}
}

func choreIn(tx kv.Tx) chore {
	return choreFor(scheduleIn(tx), listedIn(tx, paddock.Control), time.Now())
}

func (k *keeper) followSchedule(term context.Context) {
	defer k.overdue.Set(0)
	j := job.Begin(term, k.Lookout.Jobs, job.Config[string]{Doing: "follow the schedule of snapshots", Name: func(item string) string { return item }})
	defer j.End()
	for term.Err() == nil {
		var next chore
		var isPaused bool
		err := k.Store.View(term, paddock.Control, func(tx kv.Tx) error {
			next, isPaused = choreIn(tx), scheduleIn(tx).Paused
			return nil
		})
		if err == nil && next.rest == 0 {
			err = k.changeList(term, k.doChore)
		}
		if k.overdue.Set(0); err != nil || isPaused {
			k.overdue.Set(1)
		}
		if j.Note(err, "the next one"); paddock.Transient(err) {
			next.rest = troubleRest
		} else if err != nil {
			next.rest = 10 * troubleRest
		}
		select {
		case <-time.After(next.rest):
		case <-k.rescheduled:
		case <-term.Done():
		}
	}
}

// doChore decides again, in the transaction that acts.
func (k *keeper) doChore(tx kv.Tx, floor history.Number, isSalvaged bool) error {
	switch next := choreIn(tx); {
	case next.expire != 0:
		history.Delete(tx, k.Store.Partitions(), floor, next.expire)
	case next.take != "":
		return k.take(tx, floor, isSalvaged, schema.Snapshot{Name: next.take, Scheduled: true})
	}
	return nil
}
