package job

import (
	"context"
	"fmt"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/wait"
)

// absentAfter is how long a partition may leave a read unanswered before it counts as away. It is also the pause between two looks for whoever is.
const absentAfter = time.Second

// mostAwayRest bounds how long an item goes on waiting for a server that it no longer needs, if its job has had no news of that.
const mostAwayRest = 5 * time.Minute

// Away is the error of an item that needs a server, or a partition, which does not answer. It counts as paddock.ErrUnavailable.
type Away struct {
	// Who is the same in all the errors about one server.
	Who string
	// IsBack asks once, and cheaply. A job calls that of one error for all the items that wait for Who.
	IsBack func(context.Context) bool
}

func (a *Away) Error() string { return a.Who + " does not answer" }

func (a *Away) Unwrap() error { return paddock.ErrUnavailable }

func (a *Away) await(ctx context.Context) (isBack bool) {
	for began := time.Now(); !isBack && time.Since(began) < mostAwayRest && wait.For(ctx, absentAfter); {
		isBack = a.IsBack(ctx)
	}
	return isBack
}

// PartitionAway is the error for a partition.
func PartitionAway(db kv.DB, p paddock.Partition) *Away {
	return &Away{Who: fmt.Sprintf("partition %d", p), IsBack: func(ctx context.Context) bool {
		ctx, cancel := context.WithTimeout(ctx, absentAfter)
		defer cancel()
		return db.View(ctx, p, func(tx kv.Tx) error {
			tx.Get(schema.Level.Key(p))
			return nil
		}) == nil
	}}
}

// Needs returns an Away if p does not answer. That takes no time if other items wait for p already, so they hold up none that need it not.
func (j *Job[Item]) Needs(db kv.DB, p paddock.Partition) error {
	if away := PartitionAway(db, p); j.WaitsFor(away.Who) || !away.IsBack(j.ctx) {
		return away
	}
	return nil
}

// WaitsFor reports whether items have been set aside for an absent server, which has yet to be seen again.
func (j *Job[Item]) WaitsFor(who string) bool {
	j.mu.Lock()
	defer j.mu.Unlock()
	return j.holds[who] != nil
}
