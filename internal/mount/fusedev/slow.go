package fusedev

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/paddockfs/paddock/internal/wait"
)

const (
	// SlowFloor is the least that a request must take to be kept.
	SlowFloor = time.Millisecond
	// SlowKept is how many requests a report has at most, of those that have ended and of those that have not.
	SlowKept = 20
	// SlowMinutes is how far back a report goes.
	SlowMinutes = 10
)

// A SlowCall is one request of the kernel.
type SlowCall struct {
	Began time.Time `json:"began"`
	Took  float64   `json:"took_ms"`
	// Operation is FUSE's name for the request, in lower case.
	Operation string `json:"operation"`
	// Path is from the root of the filesystem. It is empty if the mount knows no name of the file.
	Path    string `json:"path"`
	Inode   uint64 `json:"inode"`
	PID     uint32 `json:"pid"`
	UID     uint32 `json:"uid"`
	Program string `json:"program"`
	Error   string `json:"error,omitempty"`
	// Waits add up to Took, and have the longest first. A call that has not ended has none.
	Waits []Wait `json:"waits,omitempty"`
	// PathIsCallers is false if the file may have another name, by which the caller reached it.
	PathIsCallers bool `json:"-"`
}

// A Wait is the time that a call spent on one thing.
type Wait struct {
	For   string  `json:"for"`
	Times int     `json:"times"`
	Took  float64 `json:"took_ms"`
}

// A SlowReport has the longest calls first.
type SlowReport struct {
	Waiting []SlowCall `json:"waiting"`
	Slowest []SlowCall `json:"slowest"`
}

// Milliseconds is the unit of a report.
func Milliseconds(d time.Duration) float64 { return float64(d.Microseconds()) / 1000 }

// Divide returns the waits of a call that took that long. What the ledger lacks was spent in the mount.
func Divide(took time.Duration, ledger []wait.Entry) (waits []Wait) {
	for _, e := range ledger {
		waits, took = append(waits, Wait{e.For, e.Times, Milliseconds(e.Took)}), took-e.Took
	}
	waits = append(waits, Wait{"mount", 1, Milliseconds(max(took, 0))})
	slices.SortStableFunc(waits, func(a, b Wait) int { return cmp.Compare(b.Took, a.Took) })
	return waits
}

// A SlowLog has the slowest calls of each recent minute, for "paddock slow".
type SlowLog struct {
	// A call that ends in barMinute must take longer than bar to be kept.
	barMinute, bar atomic.Int64

	mu      sync.Mutex
	minutes [SlowMinutes]struct {
		number int64
		calls  []SlowCall // the longest first
	}
}

func minuteOf(t time.Time) int64 { return t.Unix() / 60 }

// Wants reports whether a call is worth describing. It takes no lock.
func (l *SlowLog) Wants(began time.Time, took time.Duration) bool {
	return took >= SlowFloor && (int64(took) > l.bar.Load() || minuteOf(began.Add(took)) != l.barMinute.Load())
}

// Add keeps a call that has just ended, if it is among the slowest of its minute.
func (l *SlowLog) Add(now time.Time, call SlowCall) {
	l.mu.Lock()
	defer l.mu.Unlock()
	number := minuteOf(now)
	minute := &l.minutes[number%SlowMinutes]
	if minute.number != number {
		minute.number, minute.calls = number, nil
	}
	minute.calls = Longest(append(minute.calls, call))
	var bar float64
	if len(minute.calls) == SlowKept {
		bar = minute.calls[SlowKept-1].Took
	}
	l.bar.Store(int64(bar * float64(time.Millisecond)))
	l.barMinute.Store(number)
}

// Recent returns the calls that are kept, in no order.
func (l *SlowLog) Recent(now time.Time) (calls []SlowCall) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, minute := range l.minutes {
		if minuteOf(now)-minute.number < SlowMinutes {
			calls = append(calls, minute.calls...)
		}
	}
	return calls
}

// Longest sorts the calls, and returns the first SlowKept. It never returns nil.
func Longest(calls []SlowCall) []SlowCall {
	slices.SortStableFunc(calls, func(a, b SlowCall) int { return cmp.Compare(b.Took, a.Took) })
	return append([]SlowCall{}, calls[:min(len(calls), SlowKept)]...)
}
