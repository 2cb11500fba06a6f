package speed

import (
	"context"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/paddockfs/paddock/internal/net/wire"
	"github.com/paddockfs/paddock/internal/wait"
)

func TestOnlyAServerThatKeepsStandingOutIsSlow(t *testing.T) {
	const ms = time.Millisecond
	stalls := func(means ...time.Duration) Reading { return Reading{Stall: delayOf([seconds]time.Duration(means))} }
	syncs := func(mean time.Duration) Reading { return Reading{Sync: Delay{mean, mean}} }
	steady, starved := stalls(0, 0, 0, 0, 0), stalls(0, 0, 90*ms, 120*ms, 100*ms)
	busy := func(r Reading, share float64) Reading { r.Busy = share; return r }
	on := func(machine uint64, r Reading) Reading { r.Machine = machine; return r }
	limited := func(r Reading, used, quota float64) Reading { r.Used, r.Quota = used, quota; return r }
	for name, c := range map[string]struct {
		own    Reading
		others []Reading
		isSlow bool
	}{
		"starved for three seconds":       {starved, []Reading{steady, steady}, true},
		"paused briefly and often":        {stalls(4*ms, 0, 6*ms, 3*ms, 5*ms), []Reading{steady, steady}, true},
		"one of two slow, of five":        {starved, []Reading{starved, steady, steady, steady}, true},
		"paused twice":                    {stalls(0, 9000*ms, 0, 500*ms, 0), []Reading{steady, steady}, false},
		"one of two slow, of three":       {starved, []Reading{starved, steady}, false},
		"on a host that all share":        {stalls(9*ms, 9*ms, 9*ms, 9*ms, 9*ms), []Reading{stalls(0, 0, 0, 0, 3*ms), stalls(0, 4*ms, 0, 0, 0)}, false},
		"the busiest on a shared host":    {busy(starved, 0.3), []Reading{busy(steady, 0.2), busy(steady, 0.2)}, false},
		"starved beside busier ones":      {busy(starved, 0.15), []Reading{busy(steady, 0.3), busy(steady, 0.3)}, true},
		"just the busiest of one machine": {on(1, busy(starved, 0.3)), []Reading{on(1, busy(steady, 0.25)), on(1, busy(steady, 0.25))}, false},
		"as busy on a machine of its own": {on(1, busy(starved, 0.3)), []Reading{on(2, busy(steady, 0.25)), on(3, busy(steady, 0.25))}, true},
		"at a quota that all have":        {limited(starved, 2, 2), []Reading{limited(steady, 1, 2), limited(steady, 1, 2)}, false},
		"at a quota of its own":           {limited(starved, 2, 2), []Reading{limited(steady, 1, 8), limited(steady, 1, 0)}, true},
		"starved far below its quota":     {limited(starved, 0.5, 2), []Reading{limited(steady, 1, 2), limited(steady, 1, 2)}, true},
		"alone":                           {starved, nil, false},
		"on a slow disk":                  {syncs(50 * ms), []Reading{syncs(ms), syncs(2 * ms)}, true},
		"on a disk that is no worse":      {syncs(50 * ms), []Reading{syncs(20 * ms), syncs(20 * ms)}, false},
		"on a disk that will do":          {syncs(5 * ms), []Reading{syncs(ms / 10), syncs(ms / 10)}, false},
		"beside idle disks":               {syncs(50 * ms), []Reading{syncs(0), syncs(0)}, false},
	} {
		if why := c.own.WhySlow(c.others); (why != "") != c.isSlow {
			t.Errorf("%s: %q", name, why)
		}
	}
}

// It is on real time, since virtual time has no queue for a processor.
func TestAServerWithTooMuchToDoDoesNotBlameItsDisk(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	ctx, cancel := context.WithCancel(t.Context())
	var work sync.WaitGroup
	defer work.Wait()
	defer cancel()
	for range 300 {
		work.Go(func() {
			for ; ctx.Err() == nil; runtime.Gosched() {
				for began := time.Now(); time.Since(began) < 100*time.Microsecond; {
				}
			}
		})
	}
	syncs := prometheus.NewHistogram(prometheus.HistogramOpts{Name: "syncs"})
	work.Go(func() {
		for ctx.Err() == nil {
			syncs.Observe(wait.Yield().Seconds()) // a disk that takes no time
		}
	})
	readings, others := 0, []Reading{{Sync: Delay{time.Millisecond, time.Millisecond}}}
	NewMeter(wire.NewServer(nil), syncs).Run(ctx, func(r Reading) {
		if readings++; readings == 3 {
			if why := (Reading{Sync: r.Sync}).WhySlow(others); why != "" {
				t.Error(why)
			}
			cancel()
		}
	})
}
