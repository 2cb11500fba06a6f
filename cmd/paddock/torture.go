package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/cluster"
	"github.com/paddockfs/paddock/internal/lab/torture"
	"github.com/paddockfs/paddock/internal/mount"
	"github.com/paddockfs/paddock/internal/net/route"
	"github.com/paddockfs/paddock/internal/net/wire"
)

func newTortureCommand() *cobra.Command {
	var (
		target target
		output output
		fenced = resume
		config = torture.Config{Progress: os.Stderr}
	)
	command := &cobra.Command{
		Use:   "torture --dir DIR",
		Short: "Hurt a cluster on this machine under load, and judge every answer",
		Long: `Torture kills, pauses and cuts off the nodes of a cluster, and empties and rolls back their disks,
while it records every call on the mounts. It checks the record against the filesystem's promises,
runs fsck, and checks that deleting every file empties the disks. It exits with 1 if it found anything.

If DIR is new it makes a cluster there. One that "paddock up" made has all its nodes restarted.
Do not use one whose files you need.`,
		Example: "  paddock torture --dir /tmp/rack --duration 10m",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if !command.Flags().Changed("seed") {
				config.Seed = rand.Uint64N(1e9)
			}
			config.Hold = fenced == hold
			report, err := runTorture(command.Context(), &target, config)
			if err != nil {
				return err
			}
			if err := output.print(report, func(w io.Writer) { describeTorture(w, report) }); err != nil || report.Passed {
				return err
			}
			return fmt.Errorf("seed %d broke a promise; the evidence is in %s", report.Seed, report.Evidence)
		},
	}
	target.addPlaceFlags(command)
	output.addFlags(command)
	flags := command.Flags()
	flags.Uint64Var(&config.Seed, "seed", 0, "decides the faults and the load (default a new one)")
	flags.DurationVar(&config.Duration, "duration", time.Minute, "for about how long to inject faults")
	flags.IntVar(&config.Rate, "rate", 200, "files a second for the main job that runs beside the recorded load")
	flags.Var(&fenced, "on-fence", "whether a fenced mount rejoins at once, or waits for the torture to run \"paddock release\"")
	flags.BoolVar(&config.Features, "features", false, "let the seed turn on some of the trash, \"paddock rm\", ACLs, quotas, snapshots and a backup, which is restored at the end")
	flags.IntVar(&config.Backlog, "backlog", 0, "in each round, delete an archive of so many `FILES` with a trash, quotas and a snapshot, and require that work to end")
	flags.StringSliceVar(&config.Faults, "faults", nil, "draw only from these `KINDS`: "+strings.Join(torture.Kinds(), ", "))
	return command
}

func runTorture(ctx context.Context, target *target, config torture.Config) (_ *torture.Report, err error) {
	if config.Duration <= 0 || config.Rate < 0 {
		return nil, usagef("--duration must be positive, and --rate not negative")
	}
	for _, name := range config.Faults {
		if !slices.Contains(torture.Kinds(), name) {
			return nil, usagef("there is no fault called %q", name)
		}
	}
	if err := mount.CheckMachine(true); err != nil {
		return nil, err
	}
	if config.Program, err = os.Executable(); err != nil {
		return nil, err
	}
	path, err := target.path()
	if err != nil {
		return nil, err
	}
	if config.Cluster, err = cluster.Load(path); errors.Is(err, fs.ErrNotExist) {
		config.Cluster, err = newTortureCluster(ctx, path, config.Program)
	}
	if err != nil {
		return nil, err
	}
	if err := config.Cluster.CheckNodesAreHere(); err != nil {
		return nil, fmt.Errorf("%w; if this is a copy, make it its own with \"paddock up\" first", err)
	}
	unlock, err := cluster.LockDir(config.Cluster.Dir())
	if err != nil {
		return nil, err
	}
	defer unlock()
	return torture.Run(ctx, config)
}

func describeTorture(w io.Writer, r *torture.Report) {
	var faults []string
	for _, kind := range slices.Sorted(maps.Keys(r.Faults)) {
		faults = append(faults, fmt.Sprint(r.Faults[kind], " ", kind))
	}
	fmt.Fprintf(w, "Seed %d ran for %.0f s, with these faults: %s.\n", r.Seed, r.Seconds, strings.Join(faults, ", "))
	fmt.Fprintf(w, "It judged %d calls, of which %d had unknown outcomes, beside %d files of the main job.\n", r.Calls, r.Unknown, r.Files)
	fmt.Fprintf(w, "Meanwhile the scrubber made %d passes by itself and %d on request, and compaction rewrote %d MB.\n",
		r.Upkeep.ScrubberPasses, r.Scrubs, r.Upkeep.CompactedBytes/1e6)
	if len(r.Features) > 0 {
		fmt.Fprintf(w, "It judged %d shots, with these features: %s.\n", r.Shots, strings.Join(r.Features, ", "))
	}
	if r.Releases > 0 {
		fmt.Fprintf(w, "It released a held mount %d times.\n", r.Releases)
	}
	for _, omitted := range r.Omitted {
		fmt.Fprintf(w, "Omitted: %s.\n", omitted)
	}
	for _, v := range r.Violations[:min(len(r.Violations), 20)] {
		fmt.Fprintf(w, "! %s: %s\n", v.Rule, v.Text)
	}
	if r.Passed {
		fmt.Fprintln(w, "Every promise held.")
	}
}

// newTortureLoadCommand is the process in which the torture runs its load.
func newTortureLoadCommand() *cobra.Command {
	var target target
	command := &cobra.Command{
		Use:    torture.LoadCommand,
		Hidden: true,
		RunE: func(*cobra.Command, []string) error {
			console, err := target.open()
			if err != nil {
				return err
			}
			defer console.close()
			return torture.ServeLoad(func(ctx context.Context) (*api.EpochsReply, error) {
				return route.Call(ctx, console.router, paddock.Control, api.Epochs, &wire.Empty{})
			})
		},
	}
	target.addFlags(command)
	return command
}

func newTortureCluster(ctx context.Context, path, program string) (*cluster.Config, error) {
	config, err := torture.NewCluster(path, program)
	if err != nil {
		return nil, err
	}
	console, err := (&target{config: path}).open()
	if err != nil {
		return nil, err
	}
	defer console.close()
	ctx, cancel := context.WithTimeout(ctx, upTimeout)
	defer cancel()
	stop, err := startServers(ctx, *config)
	if err != nil {
		return nil, err
	}
	return config, errors.Join(format(ctx, console), stop())
}
