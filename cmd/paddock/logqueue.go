package main

import (
	"io"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"
)

const (
	// logPatience is well within an election's timeout.
	logPatience    = 100 * time.Millisecond
	maxQueuedLines = 4096
)

// A logQueue keeps a node going while the disk or the pipe behind its log hangs. Lines are logged under locks that leases need.
//
// A line is waited for, so that an exit loses none, but only for logPatience, and not at all behind one that is overdue.
type logQueue struct {
	lines            chan logLine
	pending, dropped atomic.Int64
}

type logLine struct {
	text    []byte
	written chan struct{}
}

func newLogQueue(out io.Writer) *logQueue {
	q := &logQueue{lines: make(chan logLine, maxQueuedLines)}
	go func() {
		for line := range q.lines {
			out.Write(line.text)
			if dropped := q.dropped.Swap(0); dropped > 0 {
				newLoggerTo(out, slog.LevelInfo).Warn("the log's output was stalled, so lines were dropped", "lines", dropped)
			}
			q.pending.Add(-1)
			close(line.written)
		}
	}()
	return q
}

func (q *logQueue) Write(text []byte) (int, error) {
	place := q.pending.Add(1)
	if place > maxQueuedLines {
		q.dropped.Add(1)
		q.pending.Add(-1)
		return len(text), nil
	}
	line := logLine{slices.Clone(text), make(chan struct{})}
	if q.lines <- line; place == 1 {
		select {
		case <-line.written:
		case <-time.After(logPatience):
		}
	}
	return len(text), nil
}
