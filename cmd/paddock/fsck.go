package main

import (
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"github.com/paddockfs/paddock/internal/meta/check"
)

// The exit statuses of fsck(8), besides 8 for a check that could not run and 16 for bad usage.
const (
	fsckRepaired     exitStatus = 1
	fsckProblemsLeft exitStatus = 4
)

func newFsckCommand() *cobra.Command {
	var (
		target  target
		output  output
		options = check.Options{Progress: showProgress(), Found: showFinding}
	)
	command := &cobra.Command{
		Use:   "fsck --dir DIR [--repair] [--verify-data]",
		Short: "Check the filesystem while nothing is mounted, and repair it",
		Long: `Fsck checks all metadata, and compares it with what the block servers hold. The servers do the
work, and must be up. Every mount must be stopped or fenced; new ones wait until it has finished.

With --repair it keeps all that can be kept. Files without a name go to lost+found. Files whose
data is gone are listed by path, and fail to read until they are replaced. It is safe to kill.

It exits with 0 if all is well, 1 if it repaired something, 4 if problems are left,
8 if it could not run, and 16 for bad usage.`,
		Example:     "  paddock fsck --dir /etc/paddock --repair",
		Args:        cobra.NoArgs,
		Annotations: map[string]string{usageStatus: "16", failureStatus: "8"},
		RunE: func(command *cobra.Command, _ []string) error {
			console, err := target.connect(command.Context())
			if err != nil {
				return err
			}
			defer console.close()
			options.Log = newLogger()
			began := time.Now()
			options.Deliver = func(report *check.Report) error {
				return output.print(report, func(w io.Writer) { describeReport(w, report, began, "Run it again with --repair.") })
			}
			switch report, err := check.Fsck(command.Context(), console.router, console.pool, options); {
			case err != nil:
				return err
			case report.Remaining > 0:
				return fsckProblemsLeft
			case report.Problems > 0, options.Repair && report.DamagedFiles > 0:
				return fsckRepaired
			}
			return nil
		},
	}
	target.addFlags(command)
	output.addFlags(command)
	command.Flags().BoolVar(&options.Repair, "repair", false, "repair what is found; without it, nothing is changed")
	command.Flags().BoolVar(&options.VerifyData, "verify-data", false, "also read every copy of every file against its checksums")
	return command
}

func showFinding(f *check.Finding) { fmt.Fprintln(os.Stderr, f) }

// showProgress returns a function that writes a line every few seconds, with the time that the step has left.
func showProgress() func(check.Progress) {
	const every = 3 * time.Second
	var last check.Progress
	var began, shown time.Time
	var before int64 // what was done when began was set
	return func(p check.Progress) {
		if p.Step != last.Step || p.Done < last.Done {
			began, shown, before = time.Now(), time.Now(), p.Done
		}
		if last = p; time.Since(shown) < every || p.Done <= before || p.Done >= p.Total {
			return
		}
		shown = time.Now()
		left := time.Duration(float64(time.Since(began)) * float64(p.Total-p.Done) / float64(p.Done-before))
		fmt.Fprintf(os.Stderr, "%s: %d%%, about %v left\n", p.Step, 100*p.Done/p.Total, left.Round(time.Second))
	}
}

func describeReport(w io.Writer, report *check.Report, began time.Time, advice string) {
	fmt.Fprintf(w, "Checked %s %s in %v.\n", humanize.Comma(report.Files), english.PluralWord(int(report.Files), "file", ""), time.Since(began).Round(10*time.Millisecond))
	for _, kind := range slices.Sorted(maps.Keys(report.Kinds)) {
		fmt.Fprintf(w, "%10s  %s\n", humanize.Comma(report.Kinds[kind]), kind)
	}
	if report.ReclaimedBytes > 0 {
		fmt.Fprintf(w, "Freed %s.\n", humanize.IBytes(report.ReclaimedBytes))
	}
	if report.AwaitsRepair {
		listPaths(w, "These files seem to have lost data, but it may only have moved, since the metadata has gone back in time. Delete none:", report.DamagedPaths)
		advice = `Stop every mount, and run "paddock fsck --repair".`
	} else {
		listPaths(w, "These files have lost data, and must be made again:", report.DamagedPaths)
	}
	listPaths(w, "These files are still without data that was lost earlier:", report.LostPaths)
	listPaths(w, "These files cannot be read, since no sound copy is within reach:", report.UnreadablePaths)
	for _, server := range report.Unexamined {
		fmt.Fprintf(w, "Block server %s did not answer or is catching up, so its copies were not all checked.\n", server)
	}
	switch {
	case len(report.Unexamined) > 0:
		fmt.Fprintf(w, "The check is incomplete. Problems found: %d, of which left: %d. Run it again once every block server is back.\n", report.Problems, report.Remaining)
	case report.Remaining > 0:
		fmt.Fprintf(w, "Problems left: %d. %s\n", report.Remaining, advice)
	case report.Problems > 0:
		fmt.Fprintf(w, "Problems repaired: %d. None is left.\n", report.Problems)
	default:
		fmt.Fprintln(w, "No problems.")
	}
}

func listPaths(w io.Writer, heading string, paths []string) {
	if len(paths) > 0 {
		fmt.Fprintln(w, heading)
	}
	for _, path := range paths {
		fmt.Fprintf(w, "  %s\n", path)
	}
}
