package main

import (
	"context"
	"fmt"
	"io"
	"slices"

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

func (s *trashStatus) size() string {
	text := fmt.Sprintf("%s in %s", humanize.IBytes(s.Bytes), english.Plural(int(s.Entries), "entry", "entries"))
	if s.Partial {
		text += ", at least"
	}
	return text
}

func (s *trashStatus) describe(w io.Writer) {
	if s == nil || s.Entries == 0 {
		return
	}
	fmt.Fprintf(w, "Trash:  %s. \"paddock trash purge PATH\" frees it early.\n", s.size())
}

// adviseOnTrash names the trash where room is short, because deleting files under a policy then frees nothing.
func (s *status) adviseOnTrash() {
	isShort := s.UsedBytes > s.CapacityBytes/10*9 || slices.ContainsFunc(s.Servers, func(server serverStatus) bool { return server.Full })
	if isShort && s.Trash.Entries > 0 {
		s.Problems = append(s.Problems, fmt.Sprintf(`The trash holds %s, and keeps that until it expires. "paddock trash list PATH" shows it, and "paddock trash purge PATH" frees it now.`, s.Trash.size()))
	}
}
