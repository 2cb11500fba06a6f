package bench

import (
	"maps"
	"math"
	"slices"
	"time"
)

// bucketRatio is the step between buckets, and so the most by which a percentile is overstated.
const bucketRatio = 1.02

// Waits is a distribution of waits that can be added to another.
type Waits struct {
	P50  float64 `json:"p50_ms"`
	P99  float64 `json:"p99_ms"`
	P999 float64 `json:"p99_9_ms"`
	Max  float64 `json:"max_ms"`
	// Buckets counts waits of up to bucketRatio^key microseconds.
	Buckets map[int]int64 `json:"buckets,omitempty"`
}

func milliseconds(d time.Duration) float64 { return float64(d.Microseconds()) / 1000 }

func (w *Waits) observe(wait time.Duration) {
	bucket := int(math.Ceil(math.Log(max(float64(wait.Microseconds()), 1)) / math.Log(bucketRatio)))
	w.count(bucket, 1)
	w.Max = max(w.Max, milliseconds(wait))
}

func (w *Waits) count(bucket int, n int64) {
	if w.Buckets == nil {
		w.Buckets = map[int]int64{}
	}
	w.Buckets[bucket] += n
}

func (w *Waits) add(other Waits) {
	for bucket, n := range other.Buckets {
		w.count(bucket, n)
	}
	w.Max = max(w.Max, other.Max)
}

// summarize works out the percentiles.
func (w *Waits) summarize() {
	w.P50, w.P99, w.P999 = w.percentile(0.5), w.percentile(0.99), w.percentile(0.999)
}

func (w *Waits) percentile(share float64) float64 {
	var total, seen int64
	for _, n := range w.Buckets {
		total += n
	}
	for _, bucket := range slices.Sorted(maps.Keys(w.Buckets)) {
		if seen += w.Buckets[bucket]; float64(seen) >= share*float64(total) {
			return min(math.Ceil(math.Pow(bucketRatio, float64(bucket)))/1000, w.Max)
		}
	}
	return 0
}
