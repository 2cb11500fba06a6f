package main

import (
	"context"
	"fmt"
	"io"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"

	"github.com/paddockfs/paddock/internal/meta/reclaim"
)

type trashStatus struct {
	Entries uint64 `json:"entries"`
	Bytes   uint64 `json:"bytes"`
	// Partial says that some partition is not counted.
	Partial bool `json:"partial,omitempty"`
}

func (c *console) trash(ctx context.Context) *trashStatus {
	ctx, cancel := context.WithTimeout(ctx, memberTimeout)
	defer cancel()
	sum, err := reclaim.SumTrash(ctx, c.router, c.config.Partitions)
	return &trashStatus{Entries: sum.Entries, Bytes: sum.Bytes, Partial: err != nil}
}

func (s *trashStatus) describe(w io.Writer) {
	if s == nil || s.Entries == 0 {
		return
	}
	fmt.Fprintf(w, "Trash:  %s in %s", humanize.IBytes(s.Bytes), english.Plural(int(s.Entries), "entry", "entries"))
	if s.Partial {
		fmt.Fprint(w, ", at least")
	}
	fmt.Fprintln(w)
}
