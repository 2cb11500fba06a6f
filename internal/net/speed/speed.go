// Package speed measures how promptly a server's machine works, and judges whether that is slow beside its peers'.
package speed

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"

	"github.com/paddockfs/paddock/internal/net/wire"
	"github.com/paddockfs/paddock/internal/wait"
)

const (
	// A reading covers this many seconds, so a delay shows in its median after three.
	seconds = 5
	// Stalls are sampled by timers of about samplePause. One that is less than leastStall late is on time.
	samplePause, leastStall = 40 * time.Millisecond, 5 * time.Millisecond
	// The timing of a sync spans up to this many waits in the runtime's queue.
	turnsInSync = 4
	// A server is slow if its median is slowFactor times what most others had in their worst second, and is long enough to matter.
	slowFactor          = 4
	slowStall, slowSync = 2 * time.Millisecond, 20 * time.Millisecond
)

// WhySlow returns "" unless the reading stands out from the others. If most are slow, none is.
func (r Reading) WhySlow(others []Reading) string {
	var stalls, syncs []time.Duration
	for _, other := range others {
		if stalls = append(stalls, other.Stall.Worst); other.Sync.Worst > 0 {
			syncs = append(syncs, other.Sync.Worst)
		}
	}
	switch {
	case r.Stall.standsOut(slowStall, stalls) && !r.isBusiest(others) && !r.isAtCommonQuota(others):
		return fmt.Sprintf("its process waits %v on average for its machine to run it", r.Stall.Median.Round(time.Millisecond))
	case r.Sync.standsOut(slowSync, syncs):
		return fmt.Sprintf("its disk takes %v to sync", r.Sync.Median.Round(time.Millisecond))
	}
	return ""
}

func (d Delay) standsOut(least time.Duration, others []time.Duration) bool {
	return len(others) > 0 && d.Median >= max(least, slowFactor*median(others))
}

// isBusiest reports whether the server's own work could explain its stalls, since a scheduler makes the greediest
// process wait. That work would follow its leads to any other server. One that is starved gets less done than the others.
// Among servers that compete for one machine's processors the slightest lead counts, since the scheduler keeps their shares close.
func (r Reading) isBusiest(others []Reading) bool {
	var bars []float64
	for _, other := range others {
		if r.Machine == 0 || r.Machine != other.Machine {
			other.Busy *= 1.25
		}
		bars = append(bars, other.Busy)
	}
	return r.Busy > 0.5 || r.Busy > max(0.1, median(bars))
}

// isAtCommonQuota reports whether the server uses up a quota that is much like most others'. Those would be throttled as it is, if they had its work.
func (r Reading) isAtCommonQuota(others []Reading) bool {
	var quotas []float64
	for _, other := range others {
		quotas = append(quotas, cmp.Or(other.Quota, math.Inf(1)))
	}
	return r.Quota > 0 && r.Used > r.Quota/2 && median(quotas) < 2*r.Quota
}

var machine = sync.OnceValue(func() uint64 {
	boot, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return 0
	}
	return xxhash.Sum64(boot)
})

func median[T cmp.Ordered](values []T) T { return slices.Sorted(slices.Values(values))[len(values)/2] }

// A Meter takes a server's readings.
type Meter struct {
	syncSeconds prometheus.Histogram
	reading     atomic.Pointer[Reading]
}

// NewMeter returns a meter that answers Get, and times the disk by the server's histogram of syncs.
func NewMeter(server *wire.Server, syncSeconds prometheus.Histogram) *Meter {
	m := &Meter{syncSeconds: syncSeconds}
	m.reading.Store(&Reading{})
	Get.Handle(server, func(context.Context, *wire.Empty) (*Reading, error) { return m.reading.Load(), nil })
	return m
}

// Run takes a reading about once a second until ctx ends, and passes each to then, if that is not nil.
func (m *Meter) Run(ctx context.Context, then func(Reading)) {
	var stalls, syncs [seconds]time.Duration
	var busy [seconds]float64
	var quota float64
	for i := 0; ; i = (i + 1) % seconds {
		timeBefore, countBefore := m.syncs()
		var queued time.Duration
		if stalls[i], queued, busy[i] = sample(ctx); ctx.Err() != nil {
			return
		}
		took, count := m.syncs()
		syncs[i] = atDisk((took-timeBefore)/time.Duration(max(count-countBefore, 1)), queued)
		reading := Reading{Stall: delayOf(stalls), Sync: delayOf(syncs), Busy: slices.Max(busy[:]), Machine: machine()}
		if i == 0 { // it may be changed while the process runs
			quota = quotaIn(os.DirFS("/"))
		}
		reading.Quota, reading.Used = quota, reading.Busy*float64(runtime.NumCPU())
		if m.reading.Store(&reading); then != nil {
			then(reading)
		}
	}
}

// atDisk takes from the time of a sync what its goroutines may have spent in the runtime's queue, which is long on a server that has too much
// to do. That work would follow its leads. It never hides a slow disk for long, since a server that waits for its disk has an empty queue.
func atDisk(sync, queued time.Duration) time.Duration {
	return max(sync-turnsInSync*queued, min(sync, time.Nanosecond)) // zero would say that there was no sync
}

func delayOf(means [seconds]time.Duration) Delay {
	slices.Sort(means[:])
	return Delay{means[seconds/2], means[seconds-1]}
}

func (m *Meter) syncs() (took time.Duration, count uint64) {
	var metric dto.Metric
	_ = m.syncSeconds.Write(&metric) // a histogram's never fails
	return time.Duration(metric.GetHistogram().GetSampleSum() * float64(time.Second)), metric.GetHistogram().GetSampleCount()
}

// sample returns, on average for a second, how late timers are, how long the runtime's queue is, and how busy the process is.
// Timers go ahead of that queue. They fire at random, so that no regular pause falls between them.
func sample(ctx context.Context) (stall, queued time.Duration, busy float64) {
	var stalled, samples time.Duration
	began, spent := time.Now(), cpuTime()
	for ; time.Since(began) < time.Second && ctx.Err() == nil; samples++ {
		due := time.Now().Add(samplePause/2 + rand.N(samplePause))
		if wait.Until(ctx, due); time.Since(due) >= leastStall {
			stalled += time.Since(due)
		}
		queued += wait.Yield()
	}
	return stalled / max(samples, 1), queued / max(samples, 1), (cpuTime() - spent).Seconds() / max(time.Since(began), time.Second).Seconds() / float64(runtime.NumCPU())
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
