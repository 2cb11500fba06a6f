package main

import (
	"context"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"github.com/paddockfs/paddock/internal/meta/backup"
	"github.com/paddockfs/paddock/internal/net/credential"
	"github.com/paddockfs/paddock/internal/store/host"
	"github.com/paddockfs/paddock/internal/wait"
)

// progressPause is how often a restore says how much it has read.
const progressPause = 10 * time.Second

type restoreOptions struct {
	to                                           host.Point
	acceptLoss, keepLaterSets, forgetRevocations bool
	// blocks has the addresses of added block servers that have moved.
	blocks map[string]string
}

func newRestoreCommand() *cobra.Command {
	var (
		order   order
		output  output
		options restoreOptions
	)
	command := &cobra.Command{
		Use:   "restore --dir DIR",
		Short: "Declare that the servers' disks were put back on purpose",
		Long: `Servers that find their disks older than they should be wait for the right ones. Restore has them carry on
from those that they have, and gives up all that came later. Stop every node, put the disks back, start
the servers, and run it. It needs a majority of each partition's servers; the others are refilled when
they start. A mount that was left running refuses every call until it is mounted again.
It first reads every file. If the copies lack anything, it names them and changes nothing.
Run it where the authority is, since the servers must be told what was revoked after the backup.`,
		Example: "  paddock restore --dir /etc/paddock",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if to := options.to; to != "" && to != host.ToBackup && to != host.ToLatest {
				return usagef("--to must be %s or %s", host.ToBackup, host.ToLatest)
			}
			return order.give(command.Context(), func(ctx context.Context, c *console) error {
				restored, err := c.restore(ctx, options, order.extend)
				if err != nil {
					return err
				}
				return output.print(restored, func(w io.Writer) {
					fmt.Fprintf(w, "The filesystem is restored from %s.\n", english.OxfordWordSeries(restored.Servers, "and"))
					if !restored.Backup.IsZero() {
						fmt.Fprintf(w, "It is as it was when the backup began, at %s.\n", restored.Backup.Format(time.DateTime))
					}
					if len(restored.Awaited) > 0 {
						fmt.Fprintf(w, "Some files cannot be read until %s have started, on copies that have not been checked.\n", someOf(restored.Awaited))
					}
					if restored.Lacking {
						fmt.Fprintln(w, `The block servers' copies lack some data, so run "paddock fsck --repair --verify-data" before any mount starts.`)
					} else if restored.Uneven {
						fmt.Fprintln(w, `The disks are not all of one moment, so run "paddock fsck --repair" before any mount starts.`)
					}
				})
			})
		},
	}
	order.addFlags(command)
	output.addFlags(command)
	command.Flags().StringVar((*string)(&options.to), "to", "", "if the servers were stopped during a backup, whether to go back to its beginning or keep all that they have: `backup|latest`")
	command.Flags().BoolVar(&options.acceptLoss, "accept-loss", false, "go back to a backup although the running block servers lack some of its data")
	command.Flags().BoolVar(&options.keepLaterSets, "keep-later-sets", false, "go on although only some of the fixed sets were put back")
	command.Flags().BoolVar(&options.forgetRevocations, "forget-revocations", false, "do without the authority's notes of what was revoked after the backup; servers on other machines need the file "+credential.ForgetFile+" in their data directories")
	command.Flags().StringToStringVar(&options.blocks, "block", nil, "where a block server that is not in cluster.json has moved to: `NAME=HOST:PORT`")
	return command
}

// restore calls extend whenever it has read more.
func (c *console) restore(ctx context.Context, options restoreOptions, extend func()) (*host.Restored, error) {
	if err := c.refuseIfInUse(ctx); err != nil {
		return nil, err
	}
	data, toldAt := &backup.DataCheck{Pool: c.pool, Blocks: map[string]string{}, AcceptLoss: options.acceptLoss}, time.Now()
	maps.Copy(data.Blocks, options.blocks)
	for _, server := range c.config.Block {
		data.Blocks[server.Name] = server.Addr
	}
	data.Progress = func(bytes uint64) {
		if extend(); time.Since(toldAt) > progressPause {
			toldAt = time.Now()
			fmt.Fprintf(os.Stderr, "Checked %s of the files.\n", humanize.IBytes(bytes))
		}
	}
	if options.forgetRevocations {
		if err := c.forgetRevocations(); err != nil {
			return nil, err
		}
	}
	restored, err := host.Restore(ctx, c.pool, c.config.MetaAddrs(), host.RestoreOptions{To: options.to, KeepLaterSets: options.keepLaterSets, CheckData: data.Check, Prepare: c.prepareForRestore})
	if err == nil {
		// The servers store that their lists are complete, and may be stopped as soon as this returns. The restore stands whatever happens here.
		if c.prepareForRestore(ctx, restored.Addrs) != nil {
			warnOfIncompleteRevocations()
		}
	}
	return restored, err
}

// refuseIfInUse keeps a restore that was aimed at the wrong filesystem from ending its mounts.
// Disks that were copied beside running mounts list those as live too, but only for one lease.
func (c *console) refuseIfInUse(ctx context.Context) error {
	for lapsed := time.Now().Add(c.config.Lease.Duration + leaderTimeout); wait.For(ctx, 100*time.Millisecond); {
		asking, cancel := context.WithTimeout(ctx, leaderTimeout)
		mounts, _ := c.mounts(asking) // without a leader, no mount is served
		cancel()
		live := slices.DeleteFunc(mounts, func(m mountStatus) bool { return m.State != stateLive })
		if len(live) == 0 {
			return nil
		}
		if time.Now().After(lapsed) {
			return fmt.Errorf("the filesystem in %s is serving %s; if it is the one to restore, stop its mounts first", c.config.Dir(), someOf(namesOf(live)))
		}
	}
	return ctx.Err()
}
