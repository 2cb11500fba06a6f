package job

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/net/route"
	"github.com/paddockfs/paddock/internal/net/wire"
)

var errUnfinished = fmt.Errorf("an attempt has yet to end: %w", paddock.ErrBusy)

// A Board knows the jobs of one metadata server. A nil one reports nothing.
type Board struct {
	log  *slog.Logger
	jobs sync.Map // its keys are reporters
}

type reporter interface {
	stuck() Stuck
	tryAgain(paddock.Partition)
}

// NewBoard registers this package's methods. Metrics may be nil.
func NewBoard(server *wire.Server, log *slog.Logger, metrics prometheus.Registerer) *Board {
	b := &Board{log: log}
	GetStuck.Handle(server, func(context.Context, *wire.Empty) (*StuckReply, error) { return &StuckReply{Jobs: b.Stuck()}, nil })
	tryAgain.Handle(server, func(_ context.Context, r *againRequest) (*wire.Empty, error) {
		for j := range b.jobs.Range {
			j.(reporter).tryAgain(r.Partition)
		}
		return &wire.Empty{}, nil
	})
	promauto.With(metrics).NewGaugeFunc(prometheus.GaugeOpts{Name: "paddock_jobs_stuck", Help: "Background jobs of this server that have an item which is stuck."},
		func() float64 { return float64(len(b.Stuck())) })
	return b
}

// TryAgain tells the leaders that damage has been repaired. One that misses it tries its items a little later.
func TryAgain(ctx context.Context, router *route.Router, partitions int) {
	ctx, cancel := context.WithTimeout(ctx, leastLastingRest)
	defer cancel()
	var calls sync.WaitGroup
	for p := range paddock.Partition(partitions) {
		calls.Go(func() {
			router.Do(ctx, p, func(ctx context.Context, leader *wire.Client) error {
				tryAgain.Call(ctx, leader, &againRequest{Partition: p})
				return nil
			})
		})
	}
	calls.Wait()
}

// Stuck has an entry for each job that has such an item.
func (b *Board) Stuck() (all []Stuck) {
	for j := range b.jobs.Range {
		if s := j.(reporter).stuck(); s.Items > 0 {
			all = append(all, s)
		}
	}
	slices.SortFunc(all, func(a, b Stuck) int {
		return cmp.Or(cmp.Compare(a.Doing, b.Doing), cmp.Compare(a.Partition, b.Partition))
	})
	return all
}

func (b *Board) add(j reporter) {
	if b != nil {
		b.jobs.Store(j, nil)
	}
}

func (b *Board) remove(j reporter) {
	if b != nil {
		b.jobs.Delete(j)
	}
}

func (b *Board) logger() *slog.Logger {
	if b == nil {
		return slog.New(slog.DiscardHandler)
	}
	return b.log
}
