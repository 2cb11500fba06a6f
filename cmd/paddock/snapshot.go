package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/meta/snapshot"
	"github.com/paddockfs/paddock/internal/mount/snapdir"
	"github.com/paddockfs/paddock/internal/net/route"
	"github.com/paddockfs/paddock/internal/net/wire"
)

// snapshotTimeout outlasts an election on slow disks.
const snapshotTimeout = 30 * time.Second

func newSnapshotCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "snapshot",
		Short: "Keep the filesystem as it was at one instant",
		Long: `Every mount shows each snapshot, read-only, at MOUNTPOINT/.snapshots/NAME. To restore a file, copy it from there.
A snapshot shares its disks with the live files, so it is no backup.`,
		Example: `  paddock snapshot schedule --dir /tmp/farm --every 1h --keep 48
  paddock snapshot create --dir /tmp/farm before-conform
  cp -a /mnt/farm/.snapshots/before-conform/shows/lantern/edit.otio /mnt/farm/shows/lantern/`,
	}
	command.AddCommand(newSnapshotCreateCommand(), newSnapshotListCommand(), newSnapshotDeleteCommand(), newSnapshotScheduleCommand(),
		newSnapshotExcludeCommand(), newSnapshotDiffCommand())
	return command
}

// onSnapshots gives a command the flags of a cluster, and work to do on its control partition.
func onSnapshots(command *cobra.Command, work func(ctx context.Context, router *route.Router, args []string) error) *cobra.Command {
	var target target
	target.addFlags(command)
	command.RunE = func(command *cobra.Command, args []string) error {
		console, err := target.connect(command.Context())
		if err != nil {
			return err
		}
		defer console.close()
		ctx, cancel := context.WithTimeout(command.Context(), snapshotTimeout)
		defer cancel()
		if err = work(ctx, console.router, args); paddock.Transient(err) {
			return fmt.Errorf(`snapshots need every partition; once all are up, "paddock snapshot list" shows what has come of this: %w`, err)
		}
		return err
	}
	return command
}

func newSnapshotCreateCommand() *cobra.Command {
	return onSnapshots(&cobra.Command{
		Use:     "create --dir DIR NAME",
		Short:   "Take a snapshot",
		Long:    "It has every change that had returned before the command began, and of open files what had been synced. It stays until it is deleted.",
		Example: "  paddock snapshot create --dir /etc/paddock before-conform",
		Args:    cobra.MatchAll(cobra.ExactArgs(1), func(_ *cobra.Command, args []string) error { return snapshot.CheckName(args[0]) }),
	}, func(ctx context.Context, router *route.Router, args []string) error {
		_, err := route.Call(ctx, router, paddock.Control, snapshot.Take, &snapshot.TakeRequest{Name: args[0], Nonce: rand.Uint64()})
		return err
	})
}

func newSnapshotDeleteCommand() *cobra.Command {
	return onSnapshots(&cobra.Command{
		Use:     "delete --dir DIR NAME",
		Short:   "Delete a snapshot for good",
		Long:    "It works on full disks. The room that only this snapshot held comes back in the background.",
		Example: "  paddock snapshot delete --dir /etc/paddock before-conform",
		Args:    cobra.ExactArgs(1),
	}, func(ctx context.Context, router *route.Router, args []string) error {
		listing, err := route.Call(ctx, router, paddock.Control, snapshot.List, &wire.Empty{})
		if err != nil {
			return err
		}
		at := slices.IndexFunc(listing.Snapshots, func(s snapshot.Listed) bool { return s.Name == args[0] })
		if at < 0 {
			return fmt.Errorf("there is no snapshot called %q", args[0])
		}
		_, err = route.Call(ctx, router, paddock.Control, snapshot.Delete, &snapshot.DeleteRequest{Number: listing.Snapshots[at].Number})
		return err
	})
}

func newSnapshotScheduleCommand() *cobra.Command {
	var schedule schema.SnapshotSchedule
	var off bool
	command := onSnapshots(&cobra.Command{
		Use:   "schedule --dir DIR --every PERIOD --keep N",
		Short: "Take a snapshot in each period, and delete the oldest",
		Long: `The schedule deletes only snapshots that it took, and only while it has more than N, so a lower N deletes some at once.
With --off it takes and deletes no more. A restore pauses it, until it is set again.`,
		Example: `  paddock snapshot schedule --dir /etc/paddock --every 1h --keep 48
  paddock snapshot schedule --dir /etc/paddock --off`,
		Args: cobra.MatchAll(cobra.NoArgs, func(*cobra.Command, []string) error {
			if off {
				return nil
			}
			return snapshot.CheckSchedule(schedule)
		}),
	}, func(ctx context.Context, router *route.Router, _ []string) error {
		_, err := route.Call(ctx, router, paddock.Control, snapshot.SetSchedule, &schedule)
		return err
	})
	command.Flags().DurationVar(&schedule.Every, "every", 0, "the `PERIOD`, such as 1h")
	command.Flags().IntVar(&schedule.Keep, "keep", 0, "how many to keep")
	command.Flags().BoolVar(&off, "off", false, "end the schedule, and keep what it has taken")
	command.MarkFlagsMutuallyExclusive("off", "every")
	command.MarkFlagsMutuallyExclusive("off", "keep")
	return command
}

// A snapshotListing has them from the oldest. Scripts rely on these fields.
type snapshotListing struct {
	Snapshots []listedSnapshot `json:"snapshots"`
	// Schedule is nil if there is none.
	Schedule *listedSchedule `json:"schedule"`
	Pruning  bool            `json:"pruning"`
}

type listedSnapshot struct {
	Name      string    `json:"name"`
	Taken     time.Time `json:"taken"`
	HeldBytes uint64    `json:"held_bytes"`
	Scheduled bool      `json:"scheduled"`
	Damaged   bool      `json:"damaged"`
}

type listedSchedule struct {
	Every  string `json:"every"`
	Keep   int    `json:"keep"`
	Paused bool   `json:"paused"`
}

func newSnapshotListCommand() *cobra.Command {
	var output output
	command := onSnapshots(&cobra.Command{
		Use:     "list --dir DIR",
		Short:   "List the snapshots, and what each holds",
		Long:    "A snapshot holds the bytes that it was the last to have. To delete the oldest frees what it holds; another hands on what the one before it also has.",
		Example: "  paddock snapshot list --dir /etc/paddock",
		Args:    cobra.NoArgs,
	}, func(ctx context.Context, router *route.Router, _ []string) error {
		reply, err := route.Call(ctx, router, paddock.Control, snapshot.List, &wire.Empty{})
		if err != nil {
			return err
		}
		listing := snapshotListing{Snapshots: []listedSnapshot{}, Pruning: reply.Pruning}
		for _, s := range reply.Snapshots {
			listing.Snapshots = append(listing.Snapshots, listedSnapshot{s.Name, time.Unix(0, s.Taken), s.HeldBytes, s.Scheduled, s.Damaged})
		}
		if s := reply.Schedule; s.Every != 0 {
			listing.Schedule = &listedSchedule{s.Every.String(), s.Keep, s.Paused}
		}
		return output.print(listing, listing.describe)
	})
	output.addFlags(command)
	return command
}

func (l snapshotListing) describe(w io.Writer) {
	if len(l.Snapshots) == 0 {
		fmt.Fprintln(w, "There are no snapshots.")
	} else {
		table := newTable(w, "TAKEN\tHOLDS\tSTATE\tNAME")
		for _, s := range l.Snapshots {
			state := "kept"
			if s.Damaged {
				state = "damaged"
			} else if s.Scheduled {
				state = "scheduled"
			}
			fmt.Fprintf(table, "%s\t%s\t%s\t%s\n", s.Taken.Format(time.DateTime), humanize.IBytes(s.HeldBytes), state, printable(s.Name))
		}
		table.Flush()
	}
	if s := l.Schedule; s != nil && s.Paused {
		fmt.Fprintf(w, "A restore or a salvage has paused the schedule. To go on, run \"paddock snapshot schedule --every %s --keep %d\".\n", s.Every, s.Keep)
	} else if s != nil {
		fmt.Fprintf(w, "One is taken every %s, and the last %d of those are kept.\n", s.Every, s.Keep)
	}
	if l.Pruning {
		fmt.Fprintln(w, "What a deleted snapshot held is still being freed.")
	}
}

// onMount runs work that may take long, and that the end of the process cuts short.
func onMount(ctx context.Context, path string, work func() error) error {
	done := make(chan error, 1)
	go func() { done <- work() }()
	select {
	case <-ctx.Done():
		return ctx.Err()
	case err := <-done:
		if errors.Is(err, syscall.EPERM) {
			return errors.New("only root with CAP_SYS_ADMIN may do this, on a mount that does not squash root")
		} else if err != nil {
			return fmt.Errorf("%q: %w", path, err)
		}
		return nil
	}
}

func newSnapshotExcludeCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "exclude PATH",
		Short: "Leave a directory's contents out of all later snapshots",
		Long: `PATH is a directory on a mount of this machine, and only root may mark it. Later snapshots show it as empty, and keep nothing for it.
The mark is for good. A file that is moved out is covered from then on, and a directory can only be copied out, which mv does by itself.
The command goes through all that PATH already holds. If it is cut short, run it again.`,
		Example: "  paddock snapshot exclude /mnt/farm/scratch",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			return onMount(command.Context(), args[0], func() error {
				err := snapdir.Exclude(args[0])
				if errors.Is(err, syscall.EINVAL) {
					return errors.New("the top of the filesystem cannot be left out")
				} else if errors.Is(err, syscall.EAGAIN) {
					return errors.New("it is left out, but directories keep being moved into it, and snapshots may hold their files; run this again")
				}
				return err
			})
		},
	}
}

func newSnapshotDiffCommand() *cobra.Command {
	var null bool
	command := &cobra.Command{
		Use:   "diff OLD NEW PATH",
		Short: "List the paths that differ between two snapshots",
		Long: `PATH is a directory on a mount of this machine, and only root may ask. The paths are relative to it, and sorted. Each has come, gone, or changed
its bytes or attributes. The time that this takes depends on what has changed in the whole filesystem, and not on how much it holds.`,
		Example: "  paddock snapshot diff monday tuesday /mnt/farm/shows/lantern -0",
		Args:    cobra.ExactArgs(3),
		RunE: func(command *cobra.Command, args []string) error {
			return onMount(command.Context(), args[2], func() error {
				paths, err := snapdir.Diff(args[0], args[1], args[2])
				if errors.Is(err, syscall.ENOENT) {
					return errors.New("neither snapshot has it")
				} else if err != nil {
					return err
				}
				end := "\x00"
				if !null {
					if at := slices.IndexFunc(paths, func(path string) bool { return strings.ContainsAny(path, "\n\r") }); at >= 0 {
						return fmt.Errorf("the path %q does not fit on a line; use -0", paths[at])
					}
					end = "\n"
				}
				out := bufio.NewWriter(os.Stdout)
				for _, path := range paths {
					out.WriteString(path + end)
				}
				return out.Flush()
			})
		},
	}
	command.Flags().BoolVarP(&null, "null", "0", false, "end each path with a zero byte, and not a newline")
	return command
}
