package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/paddockfs/paddock/internal/mount"
	"github.com/paddockfs/paddock/internal/mount/fusedev"
)

func newSlowCommand() *cobra.Command {
	var output output
	command := &cobra.Command{
		Use:   "slow MOUNTPOINT",
		Short: "Show a mount's slowest recent calls, and what each waited for",
		Long: fmt.Sprintf(`Slow lists the requests that the mount has yet to answer, and then the %d slowest of the last %d minutes,
each with its process, its path and what it waited for. It asks no server. Only root sees other users' calls.`, fusedev.SlowKept, fusedev.SlowMinutes),
		Example: "  paddock slow /mnt/farm",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			var report fusedev.SlowReport
			if err := askMount(command.Context(), args[0]+" has not answered", func() (err error) {
				report, err = mount.Slow(args[0])
				return err
			}); err != nil {
				return err
			}
			return output.print(report, func(w io.Writer) { describeSlow(w, report) })
		},
	}
	output.addFlags(command)
	return command
}

// askMount gives up when ctx ends, and says so with those words. Only the end of the process ends a call that waits for a mount.
func askMount(ctx context.Context, givenUp string, ask func() error) error {
	result := make(chan error, 1)
	go func() { result <- ask() }()
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return fmt.Errorf("%s: %w", givenUp, context.Cause(ctx))
	}
}

func describeSlow(w io.Writer, report fusedev.SlowReport) {
	if len(report.Waiting)+len(report.Slowest) == 0 {
		fmt.Fprintf(w, "No call has taken %v in the last %d minutes.\n", fusedev.SlowFloor, fusedev.SlowMinutes)
		return
	}
	table := newTable(w, "BEGAN\tMS\tREQUEST\tPROCESS\tPATH\tWAITED FOR (MS)")
	row := func(c fusedev.SlowCall, waits ...string) {
		for _, wait := range c.Waits {
			if wait.Took >= c.Took/20 {
				waits = append(waits, fmt.Sprintf("%s %.1f", wait.For, wait.Took))
			}
		}
		process := "kernel"
		if c.PID != 0 {
			process = fmt.Sprintf("%s[%d]", printable(c.Program), c.PID)
		}
		fmt.Fprintf(table, "%s\t%.1f\t%s\t%s\t%s\t%s\n", c.Began.Local().Format(time.TimeOnly), c.Took, strings.TrimSpace(c.Operation+" "+c.Error),
			process, cmp.Or(printable(c.Path), fmt.Sprint("inode ", c.Inode)), strings.Join(waits, ", "))
	}
	for _, c := range report.Waiting {
		row(c, "still waiting")
	}
	for _, c := range report.Slowest {
		row(c)
	}
	table.Flush()
}
