package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"syscall"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/meta/backup"
	"github.com/paddockfs/paddock/internal/net/route"
	"github.com/paddockfs/paddock/internal/net/wire"
)

// backupLeaderTimeout outlasts an election on slow disks.
const backupLeaderTimeout = 30 * time.Second

// A backupStatus describes an open backup. Scripts rely on these fields.
type backupStatus struct {
	ID    uint64    `json:"id"`
	Began time.Time `json:"began"`
	// Servers are those whose data is to be copied. Missing are those of them that are down or have lost their disks.
	Servers []string `json:"servers"`
	Missing []string `json:"missing"`
	// PinnedBytes is the file data that only the backup keeps, and MetadataBytes what it takes on the metadata servers.
	PinnedBytes   uint64 `json:"pinned_bytes"`
	MetadataBytes uint64 `json:"metadata_bytes"`
	// MayLackFiles says that more are missing than the backup can do without.
	MayLackFiles bool `json:"may_lack_files"`
}

func newBackupCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "backup",
		Short: "Let the servers' disks be copied while they run",
		Long: `Between "backup begin" and "backup end", copy every server's data with any tool, in any order. The copies then hold
the filesystem as it was at the beginning. To go back to it, put them in place and run "paddock restore".`,
		Example: `  paddock backup begin --dir /tmp/farm
  rsync -a --sparse /tmp/farm/data/ /backups/today
  paddock backup end --dir /tmp/farm`,
	}
	command.AddCommand(
		newBackupStep("begin", "Keep the present moment on the disks, and return once they may be copied", (*console).beginBackup),
		newBackupStep("end", "Give back the space that the open backup keeps", (*console).endBackup),
	)
	return command
}

func newBackupStep(name, short string, step func(*console, context.Context, output) error) *cobra.Command {
	var (
		target target
		output output
	)
	command := &cobra.Command{
		Use:     name + " --dir DIR",
		Short:   short,
		Example: "  paddock backup " + name + " --dir /etc/paddock",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			console, err := target.connect(command.Context())
			if err != nil {
				return err
			}
			defer console.close()
			return step(console, command.Context(), output)
		},
	}
	target.addFlags(command)
	output.addFlags(command)
	return command
}

// openBackup returns nil if there is none.
func (c *console) openBackup(ctx context.Context, timeout time.Duration) (*backupStatus, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return backupStatusOf(route.Call(ctx, c.router, paddock.Control, backup.GetStatus, &wire.Empty{}))
}

func backupStatusOf(s *backup.Status, err error) (*backupStatus, error) {
	if err != nil || s.Backup == 0 {
		return nil, err
	}
	return &backupStatus{s.Backup, time.Unix(0, s.Time), s.Servers, append([]string{}, s.Missing...), s.PinnedBytes, s.MetadataBytes, s.MayLackFiles}, nil
}

func (c *console) beginBackup(ctx context.Context, output output) error {
	// Saving large partitions takes as long as it takes, so only this first call has a limit.
	if _, err := c.openBackup(ctx, backupLeaderTimeout); err != nil {
		return err
	}
	begun, err := backupStatusOf(route.Call(ctx, c.router, paddock.Control, backup.Begin, &backup.BeginRequest{Nonce: rand.Int64()}))
	if errors.Is(err, syscall.EEXIST) {
		return errors.New(`a backup is open already; once nothing is copying it, run "paddock backup end"`)
	} else if err != nil {
		return err
	}
	return output.print(begun, func(w io.Writer) {
		fmt.Fprintf(w, "The backup has begun. Copy the data of %s, and then run \"paddock backup end\".\n", english.OxfordWordSeries(begun.Servers, "and"))
	})
}

func (c *console) endBackup(ctx context.Context, output output) error {
	open, err := c.openBackup(ctx, backupLeaderTimeout)
	if err != nil {
		return err
	} else if open == nil {
		return errors.New("no backup is open; if one was ended while you copied it, those copies cannot be trusted")
	}
	if _, err := route.Call(ctx, c.router, paddock.Control, backup.End, &backup.EndRequest{Backup: open.ID}); err != nil {
		return err
	}
	err = output.print(open, func(w io.Writer) {
		fmt.Fprintln(w, strings.TrimSpace("The backup has ended. "+open.warning()))
	})
	if err == nil && open.MayLackFiles {
		return errors.New("too many servers have gone missing since the backup began, so its copies may lack files; keep the last one, and take another")
	}
	return err
}

func (b *backupStatus) warning() string {
	if len(b.Missing) == 0 {
		return ""
	}
	return fmt.Sprintf("Down, or on another disk than when it began, so the copy may lack their parts: %s.", someOf(b.Missing))
}

func (b *backupStatus) String() string {
	return strings.TrimSpace(fmt.Sprintf("open since %s, and pins %s of data and %s of metadata. %s",
		b.Began.Format(time.DateTime), humanize.IBytes(b.PinnedBytes), humanize.IBytes(b.MetadataBytes), b.warning()))
}
