package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"strconv"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/paddockfs/paddock/internal/client"
	"github.com/paddockfs/paddock/internal/lab/bench"
)

func newBenchCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "bench",
		Short: "Put a render farm's load on any filesystem",
		Long: `Put a render farm's load on any filesystem, through its mount points.

A load exits with 1 after a wrong answer, or an error on a mount that is no victim.

For several machines, run one copy on each with the same --seed, --start and --copies,
its own --copy, and --json. Then give the files to "paddock bench merge".`,
		Example: "  paddock bench render --mounts /mnt/a,/mnt/b --rate 500 --duration 1m",
	}
	command.AddCommand(
		newRenderCommand(),
		newHotDirCommand(),
		newJobStartCommand(),
		newTreesCommand(),
		newFramesCommand(),
		newAloneCommand(),
		newCallsCommand(),
		newPopulateCommand(),
		newMergeCommand(),
		newCompareCommand(),
	)
	return command
}

func newRenderCommand() *cobra.Command {
	var l load
	command := l.command("render", "The main job: read shared inputs, publish files, delete old ones", bench.Render)
	l.addPaceFlags(command, 5*time.Second)
	l.addOutputFlags(command)
	command.Flags().DurationVar(&l.Keep, "keep", 5*time.Second, "the age at which output is deleted; warm up for as long")
	command.Flags().Var((*byteCount)(&l.TextureBytes), "textures", "the `SIZE` of all the textures (default 1GiB, or less if the run is short or has little room)")
	command.Flags().StringVar(&l.Listen, "listen", "", "check the files of the copy that calls this `HOST:PORT`; it has no authentication")
	command.Flags().StringVar(&l.Checker, "checker", "", "have the copy that listens at this `HOST:PORT` do half of the reading back")
	l.Shape = new(bench.MainShape)
	command.Flags().IntVar(&l.Shape.BusiestPercent, "busiest", l.Shape.BusiestPercent, "the `PERCENT` of tasks that write to the busiest directory")
	command.Flags().IntVar(&l.Shape.ListPercent, "list", l.Shape.ListPercent, "the `PERCENT` of tasks that list their directory")
	command.Flags().IntVar(&l.Shape.Inputs, "inputs", l.Shape.Inputs, "make `N` calls on shared inputs for each file")
	command.Flags().Int64Var(&l.Shape.MostBytes, "most-bytes", 0, "cut larger files down to `N` bytes")
	command.Flags().StringVar(&l.Tail, "tail", "", "say in this `FILE` where the waits of each length went")
	return command
}

func newHotDirCommand() *cobra.Command {
	var l load
	var directories int
	var fileBytes int64
	command := l.command("hotdir", "Create small files in one directory from every mount",
		func(ctx context.Context, c bench.Config) (*bench.Result, error) {
			return bench.HotDir(ctx, c, directories, fileBytes)
		})
	l.addPaceFlags(command, time.Second)
	l.addOutputFlags(command)
	command.Flags().IntVar(&directories, "directories", 1, "spread the same work over so many directories, to compare")
	command.Flags().Int64Var(&fileBytes, "bytes", 4<<10, "the size of each file")
	return command
}

func newJobStartCommand() *cobra.Command {
	var l load
	command := l.command("jobstart", "Start tasks that open 60 inputs and miss 120, while inputs are replaced", bench.JobStart)
	l.addPaceFlags(command, 0)
	return command
}

func newTreesCommand() *cobra.Command {
	var l load
	command := l.command("trees", "Publish small trees by a rename and a swap of symbolic links", bench.Trees)
	l.addRateFlag(command)
	l.addWarmupFlag(command, time.Second)
	l.addCrewFlags(command)
	command.Flags().IntVar(&l.CheckEvery, "check-every", l.CheckEvery, "read one tree in `N` back at once through another mount")
	return command
}

func newFramesCommand() *cobra.Command {
	var l load
	var megabytes int64
	command := l.command("frames", "Write files of many megabytes, then read each through another mount",
		func(ctx context.Context, c bench.Config) (*bench.Result, error) {
			c.FrameBytes = megabytes * 1e6
			return bench.Frames(ctx, c)
		})
	l.addRateFlag(command)
	command.Flags().Int64Var(&megabytes, "megabytes", 4000, "stop writing after so much, even before --duration is over")
	command.Flags().BoolVar(&l.DropCaches, "drop-caches", false, "empty this machine's page cache before reading (needs root)")
	return command
}

func newAloneCommand() *cobra.Command {
	var l load
	var files int
	command := l.command("alone", "Time one process: create, untar, ls -l and rm -r",
		func(ctx context.Context, c bench.Config) (*bench.Result, error) { return bench.Alone(ctx, c, files) })
	command.Flags().IntVar(&files, "files", 2000, "how many files each step handles")
	return command
}

// A load is the flags that the loads share.
type load struct {
	bench.Config
	output
	mounts, victims []string
	start           string
	user, access    string
	// clients, if set, replace the mounts. They join the filesystem that target names.
	clients int
	target  target
}

type loadFunc func(context.Context, bench.Config) (*bench.Result, error)

func (l *load) command(name, summary string, run loadFunc) *cobra.Command {
	command := &cobra.Command{Use: name + " --mounts A,B,C", Short: summary, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return l.run(command.Context(), run) }}
	l.CheckEvery, l.Progress = 20, os.Stderr
	l.output.addFlags(command)
	flags := command.Flags()
	flags.StringSliceVar(&l.mounts, "mounts", nil, "the mount `POINTS`, all of one filesystem")
	flags.IntVar(&l.Writers, "writers", 4, "threads on each mount")
	flags.DurationVar(&l.Duration, "duration", 10*time.Second, "how long to measure")
	flags.Uint64Var(&l.Seed, "seed", 0, "decides names, sizes and order (default a new one)")
	flags.BoolVar(&l.Leave, "leave", false, "do not remove the files at the end")
	flags.StringVar(&l.start, "start", "", "begin at this `TIME`, in Unix seconds or RFC 3339; copy 0 makes the inputs before then")
	flags.IntVar(&l.Copies, "copies", 1, "how many copies of this command take part")
	flags.IntVar(&l.Copy, "copy", 0, "which of them this is, from 0")
	return command
}

func (l *load) addRateFlag(command *cobra.Command) {
	command.Flags().Float64Var(&l.Rate, "rate", 0, "what this copy offers a second, on a fixed schedule (default flat out)")
}

func (l *load) addWarmupFlag(command *cobra.Command, warmup time.Duration) {
	command.Flags().DurationVar(&l.Warmup, "warmup", warmup, "how long to run before measuring")
}

func (l *load) addCrewFlags(command *cobra.Command) {
	command.Flags().StringVar(&l.user, "user", "", "make the measured calls as this `UID:GID`, on a tree that root makes")
	command.Flags().StringVar(&l.access, "access", string(bench.Group), "`HOW` the tree lets --user in: public (mode 2775), group (2770) or acl (a default ACL)")
}

func (l *load) addPaceFlags(command *cobra.Command, warmup time.Duration) {
	l.addRateFlag(command)
	l.addWarmupFlag(command, warmup)
	l.addCrewFlags(command)
	flags := command.Flags()
	flags.DurationVar(&l.FaultEvery, "fault-every", 0, "so often, pause a mount's process for up to 30s, or kill it and start it again")
	flags.StringSliceVar(&l.victims, "victims", nil, "the mount `POINTS` that will be killed or paused, to report apart (default one for each fault, up to a quarter)")
	flags.IntVar(&l.clients, "clients", 0, "in place of --mounts, use `N` clients inside this process, with no FUSE; needs --dir")
	l.target.addFlags(command)
}

func (l *load) addOutputFlags(command *cobra.Command) {
	command.Flags().IntVar(&l.CheckEvery, "check-every", l.CheckEvery, "read one file in `N` back at once through another mount")
	command.Flags().StringVar(&l.BusiestDir, "busiest-dir", "", "use this `DIRECTORY`, below the mount points, as the busiest")
	command.Flags().BoolVar(&l.Audit, "audit", false, "at the end, read back every file that was not deleted")
}

func (l *load) run(ctx context.Context, run loadFunc) error {
	if err := l.resolve(); err != nil {
		return err
	}
	mounts, release, err := l.open(ctx)
	if err != nil {
		return err
	}
	defer release()
	l.Mounts = mounts
	debug.SetGCPercent(400)
	return l.report(run(ctx, l.Config))
}

func (l *load) open(ctx context.Context) (mounts []bench.Mount, release func(), err error) {
	if l.clients <= 0 {
		// A thread that blocks in a call keeps its processor until the runtime notices, so have enough for all.
		threads := len(l.mounts) * max(l.Writers, 1)
		runtime.GOMAXPROCS(max(runtime.NumCPU(), min(threads+4, 256)))
		debug.SetMaxThreads(threads + 10000)
		return bench.OpenMounts(l.mounts)
	}
	if len(l.mounts) > 0 {
		return nil, nil, usagef("give --mounts or --clients, not both")
	}
	console, err := l.target.connect(ctx)
	if err != nil {
		return nil, nil, err
	}
	defer console.close()
	config := client.Config{Name: fmt.Sprintf("bench%d.%d", l.Seed, l.Copy), Meta: console.config.MetaAddrs(), Network: console.network, Resume: true, Log: newLogger()}
	return bench.StartClients(ctx, config, l.clients)
}

// report prints the result if there is one, even if cleaning up failed.
func (l *load) report(result *bench.Result, err error) error {
	if result == nil {
		return err
	}
	if err := l.print(result, result.Print); err != nil {
		return err
	}
	if err != nil {
		return err
	}
	return result.Err()
}

// resolve fills in the parts of the Config that no flag sets directly.
func (l *load) resolve() (err error) {
	if l.Seed == 0 {
		if l.Copies > 1 {
			return usagef("several copies need the same --seed")
		}
		l.Seed = 1 + rand.Uint64N(1e6)
	}
	if seconds, err := strconv.ParseInt(l.start, 10, 64); err == nil {
		l.Start = time.Unix(seconds, 0)
	} else if l.Start, err = time.Parse(time.RFC3339, l.start); err != nil && l.start != "" {
		return usagef("--start must be Unix seconds or like 2030-01-02T15:04:05Z")
	}
	if l.user != "" {
		l.Crew = &bench.Crew{Access: bench.Access(l.access)}
		if _, err := fmt.Sscanf(l.user+"\n", "%d:%d\n", &l.Crew.UID, &l.Crew.GID); err != nil || l.Crew.UID < 0 || l.Crew.GID < 0 {
			return usagef("--user must be two numbers, as in 1000:1000")
		}
		if l.clients > 0 {
			return usagef("--user needs --mounts")
		}
		syscall.Umask(l.Crew.Umask())
	}
	for _, victim := range l.victims {
		i := slices.Index(l.mounts, victim)
		if i < 0 {
			return usagef("the victim %s is not among --mounts", victim)
		}
		l.Victims = append(l.Victims, i)
	}
	if l.FaultEvery > 0 && len(l.Victims) == 0 && len(l.mounts) > 1 {
		faults := int((l.Duration + l.FaultEvery/2) / l.FaultEvery)
		l.Victims = rand.New(rand.NewPCG(l.Seed, 0)).Perm(len(l.mounts))[:max(1, min(faults, len(l.mounts)/4))]
	}
	return nil
}
