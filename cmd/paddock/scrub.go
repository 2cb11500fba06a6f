package main

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/meta/check"
	"github.com/paddockfs/paddock/internal/meta/reclaim"
	"github.com/paddockfs/paddock/internal/net/route"
)

const scrubControlTimeout = 10 * time.Second

func newScrubCommand() *cobra.Command {
	var (
		target                      target
		output                      output
		once, repack, pause, resume bool
		rate                        int64
	)
	command := &cobra.Command{
		Use:   "scrub --dir DIR [--once | --repack | --pause | --resume | --rate N]",
		Short: "Show or steer the scrubber, which checks the filesystem while it is in use",
		Long: `The scrubber runs by itself. It checks what fsck does, and data against its checksums, and mends
what is safe to mend beside live mounts. With no flag, this command shows how far it has come.
Space from deleted files and dead writers comes back whether or not the scrubber is paused.`,
		Example: "  paddock scrub --dir /etc/paddock --once\n  paddock scrub --dir /etc/paddock --rate 80000",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if rate < 0 {
				return usagef("--rate cannot be negative")
			}
			console, err := target.connect(command.Context())
			if err != nil {
				return err
			}
			defer console.close()
			if once {
				return scrubOnce(command.Context(), console, output)
			}
			if repack {
				return repackArenas(command.Context(), console, output)
			}
			var request check.ScrubRequest
			if pause || resume {
				request.Paused = &pause
			}
			if command.Flags().Changed("rate") {
				request.Rate = &rate
			}
			return steerScrubber(command.Context(), console, output, &request)
		},
	}
	target.addFlags(command)
	output.addFlags(command)
	command.Flags().BoolVar(&once, "once", false, "run one whole pass now, at full speed and data included, and wait for it")
	command.Flags().BoolVar(&repack, "repack", false, "compact every arena now, one after another, and wait for it; this rewrites all the data")
	command.Flags().BoolVar(&pause, "pause", false, "stop the scrubber where it is")
	command.Flags().BoolVar(&resume, "resume", false, "let it carry on")
	command.Flags().Int64Var(&rate, "rate", 0, "scrub `N` inodes a second, pass after pass; 0, the default, covers the filesystem once a day at least")
	command.MarkFlagsMutuallyExclusive("once", "repack", "pause", "resume")
	command.MarkFlagsMutuallyExclusive("once", "repack", "rate")
	return command
}

func scrubOnce(ctx context.Context, console *console, output output) error {
	began := time.Now()
	report, err := check.ScrubOnce(ctx, console.router, check.Options{Progress: showProgress(), Found: showFinding, Log: newLogger()})
	if err != nil {
		return err
	}
	return output.print(report, func(w io.Writer) {
		describeReport(w, report, began, `They need "paddock fsck --repair", or damaged files to be replaced.`)
	})
}

func repackArenas(ctx context.Context, console *console, output output) error {
	moved, err := reclaim.Repack(ctx, console.router)
	if err != nil {
		return err
	}
	return output.print(map[string]uint64{"rewritten_bytes": moved}, func(w io.Writer) {
		fmt.Fprintf(w, "Rewrote %s.\n", humanize.IBytes(moved))
	})
}

type scrubStatus struct {
	State string `json:"state"` // running, resting or paused
	Rate  int64  `json:"rate"`
	// Passes counts those that are finished.
	Passes  uint64     `json:"passes"`
	Current *scrubPass `json:"current,omitempty"`
	Last    *scrubPass `json:"last,omitempty"`
}

type scrubPass struct {
	Began           time.Time `json:"began"`
	Ended           time.Time `json:"ended,omitzero"`
	Files           int64     `json:"files"`
	ReclaimedBytes  uint64    `json:"reclaimed_bytes"`
	RepairedExtents int64     `json:"repaired_extents"`
	Mended          int64     `json:"mended"`
	Unmended        int64     `json:"unmended"`
	LostPieces      int64     `json:"lost_pieces"`
}

func steerScrubber(ctx context.Context, console *console, output output, request *check.ScrubRequest) error {
	ctx, cancel := context.WithTimeout(ctx, scrubControlTimeout)
	defer cancel()
	state, err := route.Call(ctx, console.router, paddock.Control, check.Scrub, request)
	if err != nil {
		return err
	}
	status := scrubStatus{State: "resting", Rate: state.Rate, Passes: state.Passes, Current: scrubPassOf(state.Current), Last: scrubPassOf(state.Last)}
	if state.Paused {
		status.State = "paused"
	} else if status.Current != nil {
		status.State = "running"
	}
	return output.print(status, status.describe)
}

func scrubPassOf(p schema.ScrubPass) *scrubPass {
	if p.Began == 0 {
		return nil
	}
	pass := &scrubPass{Began: time.Unix(0, p.Began), Files: p.Files, ReclaimedBytes: p.ReclaimedBytes,
		RepairedExtents: p.RepairedExtents, Mended: p.Mended, Unmended: p.Unmended, LostPieces: p.LostPieces}
	if p.Ended != 0 {
		pass.Ended = time.Unix(0, p.Ended)
	}
	return pass
}

func (s scrubStatus) describe(w io.Writer) {
	pace := "a pass a day at least"
	if s.Rate > 0 {
		pace = humanize.Comma(s.Rate) + " inodes a second"
	}
	fmt.Fprintf(w, "The scrubber is %s. Its pace is %s. Passes finished: %d.\n", s.State, pace, s.Passes)
	if s.Current != nil {
		s.Current.describe(w, "This pass began "+humanize.Time(s.Current.Began))
	}
	if s.Last != nil {
		s.Last.describe(w, "The last pass ended "+humanize.Time(s.Last.Ended))
	}
}

func (p *scrubPass) describe(w io.Writer, when string) {
	fmt.Fprintf(w, "%s: %s files checked, %d problems mended, %s freed.\n", when, humanize.Comma(p.Files), p.Mended, humanize.IBytes(p.ReclaimedBytes))
	if p.Unmended > 0 {
		fmt.Fprintf(w, "  It could not mend %d. \"paddock scrub --once\" lists them.\n", p.Unmended)
	}
}
