package main

import (
	"fmt"
	"io"
	"log/slog"
	"os"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/paddockfs/paddock/internal/meta/populate"
)

func newPopulateCommand() *cobra.Command {
	var (
		target    target
		output    output
		files     int64
		realistic bool
		strand    bool
	)
	command := &cobra.Command{
		Use:   "populate --dir DIR --files N",
		Short: "Bulk-load a Paddock filesystem with files, under /archive",
		Long: `Populate fills a running filesystem with files of a few bytes each, on all partitions at once.
It needs no mount. If it is cut short, run it again with the same number to finish.

With --realistic the files have a studio's sizes, 5 MB on average. Their bytes are holes in the block servers'
sparse files, so they take no room until a rebuild, a drain or a repack copies them. Use it only for benchmarks.
With --strand such files are stored and never published, as by writers that die. 200,000 of them make a terabyte of orphans.`,
		Example: "  paddock bench populate --dir /tmp/farm --files 3000000",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if files < 1 {
				return usagef("say how many files to make, with --files N")
			}
			console, err := target.connect(command.Context())
			if err != nil {
				return err
			}
			defer console.close()
			form := populate.Tiny
			if strand {
				form = populate.Stranded
			} else if realistic {
				form = populate.Realistic
			}
			var made atomic.Int64
			began, done := time.Now(), make(chan error)
			go func() {
				done <- populate.Run(command.Context(), console.router, console.pool, files, form, &made, newLoggerFrom(slog.LevelWarn))
			}()
			if err := watchPopulate(done, &made, files); err != nil {
				return err
			}
			result := struct {
				Files   int64   `json:"files"`
				Seconds float64 `json:"seconds"`
			}{files, time.Since(began).Seconds()}
			return output.print(result, func(w io.Writer) {
				fmt.Fprintf(w, "Made %s files in %.1f s.\n", humanize.Comma(files), result.Seconds)
			})
		},
	}
	target.addFlags(command)
	output.addFlags(command)
	command.Flags().Int64Var(&files, "files", 0, "how many files to make")
	command.Flags().BoolVar(&realistic, "realistic", false, "give the files a studio's sizes, extents and arenas")
	command.Flags().BoolVar(&strand, "strand", false, "store the bytes of realistic files, and publish none")
	return command
}

func watchPopulate(done <-chan error, made *atomic.Int64, files int64) error {
	for ticks := time.Tick(5 * time.Second); ; {
		select {
		case err := <-done:
			return err
		case <-ticks:
			fmt.Fprintf(os.Stderr, "%s of %s files\n", humanize.Comma(made.Load()), humanize.Comma(files))
		}
	}
}
