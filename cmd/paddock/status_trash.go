package main

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"

	"github.com/paddockfs/paddock/internal/meta/reclaim"
)

// evictionShownFor is how long status tells of the last time that the trash gave way.
const evictionShownFor = 7 * 24 * time.Hour

type trashStatus struct {
	Entries uint64 `json:"entries"`
	Bytes   uint64 `json:"bytes"`
	// At EvictedAt, for want of room, it gave up what had been deleted by EvictedThrough.
	EvictedAt      time.Time `json:"evicted_at,omitzero"`
	EvictedThrough time.Time `json:"evicted_through,omitzero"`
	// Partial says that some partition is not counted.
	Partial bool `json:"partial,omitempty"`
}

func (c *console) trash(ctx context.Context) *trashStatus {
	ctx, cancel := context.WithTimeout(ctx, memberTimeout)
	defer cancel()
	sum, err := reclaim.SumTrash(ctx, c.router, c.config.Partitions)
	s := &trashStatus{Entries: sum.Entries, Bytes: sum.Bytes, Partial: err != nil}
	if at := time.Unix(0, sum.EvictedAt); time.Since(at) < evictionShownFor {
		s.EvictedAt, s.EvictedThrough = at, time.Unix(0, sum.EvictedThrough)
	}
	return s
}

func (s *trashStatus) describe(w io.Writer) {
	if s == nil || s.Entries == 0 && s.EvictedAt.IsZero() {
		return
	}
	fmt.Fprintf(w, "Trash:  %s in %s", humanize.IBytes(s.Bytes), english.Plural(int(s.Entries), "entry", "entries"))
	if s.Partial {
		fmt.Fprint(w, ", at least")
	}
	if !s.EvictedAt.IsZero() {
		fmt.Fprintf(w, "; for want of room, it gave up what was deleted by %s (%s)", s.EvictedThrough.Format(time.RFC3339), humanize.Time(s.EvictedAt))
	}
	fmt.Fprintln(w)
}
