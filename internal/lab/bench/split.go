package bench

import (
	"fmt"
	"io"
	"time"
)

// lateAfter is the main job's limit for a small file.
const lateAfter = 50 * time.Millisecond

// A step is one part of a file's wait.
type step int

const (
	queueing step = iota
	consulting
	checkingDir
	creating
	writing
	closing
	renaming
	steps
)

var stepNames = [steps]string{"queue", "inputs", "directory", "create", "write", "close", "rename"}

// A stopwatch divides one file's wait among its steps.
type stopwatch struct {
	last time.Time
	laps [steps]time.Duration
}

// lap gives the step all the time since the last one ended.
func (s *stopwatch) lap(ended step) {
	now := time.Now()
	s.laps[ended] += now.Sub(s.last)
	s.last = now
}

// A Split says where the waits of some small files went.
type Split struct {
	Files int64 `json:"files"`
	// Total has the milliseconds that all of them spent in each step.
	Total map[string]float64 `json:"total_ms,omitempty"`
}

func (s *Split) observe(watch *stopwatch) {
	s.Files++
	for step, took := range watch.laps {
		s.count(stepNames[step], milliseconds(took))
	}
}

func (s *Split) count(step string, ms float64) {
	if s.Total == nil {
		s.Total = map[string]float64{}
	}
	s.Total[step] += ms
}

func (s *Split) add(other Split) {
	s.Files += other.Files
	for step, ms := range other.Total {
		s.count(step, ms)
	}
}

func (s *Split) print(w io.Writer, name string) {
	if s.Files == 0 {
		return
	}
	fmt.Fprintf(w, "  %-8s %d small files; mean ms:", name, s.Files)
	for _, step := range stepNames {
		fmt.Fprintf(w, " %s %.1f", step, s.Total[step]/float64(s.Files))
	}
	fmt.Fprintln(w)
}
