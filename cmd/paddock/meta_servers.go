package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/net/wire"
	"github.com/paddockfs/paddock/internal/store"
	"github.com/paddockfs/paddock/internal/store/host"
)

func newMetaAddCommand() *cobra.Command {
	return newMetaOrder(store.AddServer, "added", &cobra.Command{
		Use:   "add --dir DIR NAME ADDRESS",
		Short: "Give a new metadata server its share of the partitions",
		Long: `Add moves replicas to the server while mounts carry on, and returns when they are in place. Start
the server first, with --addr. Adding a server that is draining puts it back in service.`,
		Example: "  paddock meta add --dir /etc/paddock meta4 10.0.0.14:7400",
		Args:    cobra.ExactArgs(2),
	})
}

func newMetaDrainCommand() *cobra.Command {
	return newMetaOrder(store.DrainServer, "drained", &cobra.Command{
		Use:   "drain --dir DIR NAME",
		Short: "Move every replica off a metadata server",
		Long: `Drain moves the server's replicas to the others while mounts carry on, and returns when it holds
none. The server may be dead. Interrupting the command does not stop the move.`,
		Example: "  paddock meta drain --dir /etc/paddock meta2",
		Args:    cobra.ExactArgs(1),
	})
}

func newMetaRemoveCommand() *cobra.Command {
	return newMetaOrder(store.RemoveServer, "removed", &cobra.Command{
		Use:     "remove --dir DIR NAME",
		Short:   "Forget a metadata server that has been drained",
		Long:    "Remove forgets the server. Stop it afterwards. If it was a founder, leave it in the description all the same.",
		Example: "  paddock meta remove --dir /etc/paddock meta2",
		Args:    cobra.ExactArgs(1),
	})
}

// newMetaOrder completes a command that changes the list of metadata servers.
func newMetaOrder(action store.ServerAction, done string, command *cobra.Command) *cobra.Command {
	var detach bool
	command.Flags().BoolVar(&detach, "detach", false, "return once the order is recorded")
	return withMetaConsole(command, func(ctx context.Context, c *console, args []string) (metaResult, error) {
		change := &store.ServerChange{Action: action, Name: args[0]}
		if action == store.AddServer {
			change.Addr = args[1]
		}
		if _, err := callControl(ctx, c, store.ChangeServers, change); err != nil {
			return metaResult{}, err
		}
		if action == store.AddServer && !c.config.ReplicasGrow {
			c.warnOfLossLimit(ctx)
		}
		if action == store.RemoveServer {
			return metaResult{Name: change.Name, State: done}, nil
		} else if detach {
			return metaResult{Name: change.Name, State: "being " + done}, nil
		}
		return metaResult{Name: change.Name, State: done}, c.awaitChange(ctx, change)
	})
}

// warnOfLossLimit says nothing if the leader does not answer, since the order stands either way.
func (c *console) warnOfLossLimit(ctx context.Context) {
	if status, err := callControl(ctx, c, store.GetStatus, &wire.Empty{}); err == nil {
		staying := slices.DeleteFunc(status.Members, func(m store.MemberStatus) bool { return m.Draining })
		if limit := lossLimit(len(staying), c.config.Replicas); limit != "" {
			fmt.Fprintln(os.Stderr, "Warning:", limit)
		}
	}
}

// awaitChange returns nil once the server is as the change asked, and no replica has yet to move.
func (c *console) awaitChange(ctx context.Context, change *store.ServerChange) error {
	for said := ""; ; {
		time.Sleep(drainProgressPause)
		status, err := callControl(ctx, c, store.GetStatus, &wire.Empty{})
		if err != nil {
			return fmt.Errorf("stopped waiting (%w), but the order stands; see \"paddock status\"", err)
		}
		if done, err := outcomeOf(change, status); done || err != nil {
			return err
		}
		progress := fmt.Sprintf("%d replicas to move", status.Moves)
		for _, m := range status.Members {
			if (m.CatchingUp || m.Name == change.Name) && !m.Up {
				progress += "; " + m.Name + " is not up"
			}
		}
		if progress != said {
			fmt.Fprintln(os.Stderr, progress)
			said = progress
		}
	}
}

// outcomeOf fails if the change has been undone, by another operator or because the server never answered.
func outcomeOf(change *store.ServerChange, status *store.Status) (done bool, _ error) {
	at := slices.IndexFunc(status.Members, func(m store.MemberStatus) bool { return m.Name == change.Name })
	switch draining := at < 0 || status.Members[at].Draining; {
	case change.Action == store.DrainServer && !draining:
		return false, fmt.Errorf("%s is not drained: somebody has put it back in service", change.Name)
	case change.Action == store.DrainServer:
		return status.Moves == 0, nil
	case draining:
		return false, fmt.Errorf("%s is not added: somebody has drained it", change.Name)
	case status.Members[at].Lost:
		return false, fmt.Errorf("%s does not answer at %s, and has no replicas; start it, or run \"paddock meta remove %[1]s\"", change.Name, change.Addr)
	}
	return status.Moves == 0 && status.Members[at].Up, nil
}

func newMetaVouchCommand() *cobra.Command {
	return withMetaConsole(&cobra.Command{
		Use:   "vouch --dir DIR NAME",
		Short: "Tell a metadata server that is waiting for witnesses to trust its disk",
		Long: `A metadata server that starts asks other servers whether its disk is up to date, and waits until enough
of them answer. If too many are gone for good, vouch for it, but only if its disk is the very one that
it last ran on. Vouching for an older copy can lose changes that were confirmed.

While a metadata server is down, changes wait for witnesses too. A server that is vouched for goes on
without them until they answer, and a copy of its disk from that time may later pass for the disk itself.`,
		Example: "  paddock meta vouch --dir /etc/paddock meta1",
		Args:    cobra.ExactArgs(1),
	}, func(ctx context.Context, c *console, args []string) (metaResult, error) {
		_, err := callMember(ctx, c, args[0], store.Vouch)
		return metaResult{Name: args[0], State: "vouched for"}, err
	})
}

func newMetaSalvageCommand() *cobra.Command {
	var accepted bool
	command := withMetaConsole(&cobra.Command{
		Use:   "salvage --dir DIR --accept-loss NAME",
		Short: "Restart, from one server's copy, the partitions that have lost their majority for good",
		Long: `Salvage is the last resort. For each partition that has no majority, it makes this server's copy the
only one. Confirmed changes that the copy lacks are lost, so it leaves a partition alone if another
running server has a later copy. Stop every mount first, make sure that the lost servers cannot start
on their old disks, and run "paddock fsck --repair" afterwards.`,
		Example: "  paddock meta salvage --dir /etc/paddock --accept-loss meta3",
		Args:    cobra.ExactArgs(1),
	}, func(ctx context.Context, c *console, args []string) (metaResult, error) {
		if !accepted {
			return metaResult{}, usagef("this can lose changes that were confirmed; give --accept-loss if there is no other way")
		}
		salvaged, err := callMember(ctx, c, args[0], store.Salvage)
		if errors.Is(err, host.ErrOnlyABackup) {
			return c.salvageBackup(ctx, args[0])
		} else if err != nil {
			return metaResult{}, err
		}
		c.openBlockServers(ctx)
		return metaResult{args[0], "the only replica", salvaged.Partitions}, nil
	})
	command.Flags().BoolVar(&accepted, "accept-loss", false, "go ahead, although confirmed changes may be lost")
	return command
}

func (c *console) salvageBackup(ctx context.Context, name string) (metaResult, error) {
	ctx, extend, cancel := withPatience(ctx, upTimeout)
	defer cancel()
	restored, err := c.restore(ctx, restoreOptions{to: host.ToBackup, acceptLoss: true}, extend)
	if err != nil {
		return metaResult{}, fmt.Errorf(`%s has only its part of a backup, so run "paddock restore --accept-loss": %w`, name, err)
	}
	return metaResult{Name: name, State: "restored to the backup of " + restored.Backup.Format(time.DateTime)}, nil
}

type metaResult struct {
	Name       string              `json:"name"`
	State      string              `json:"state"`
	Partitions []paddock.Partition `json:"partitions,omitempty"`
}

func withMetaConsole(command *cobra.Command, run func(context.Context, *console, []string) (metaResult, error)) *cobra.Command {
	var t target
	var o output
	t.addFlags(command)
	o.addFlags(command)
	command.RunE = func(command *cobra.Command, args []string) error {
		c, err := t.connect(command.Context())
		if err != nil {
			return err
		}
		defer c.close()
		result, err := run(command.Context(), c, args)
		if err != nil {
			return err
		}
		return o.print(result, func(w io.Writer) {
			if result.Partitions != nil {
				result.State += fmt.Sprint(" of partitions ", result.Partitions)
			}
			fmt.Fprintf(w, "%s is %s.\n", result.Name, result.State)
		})
	}
	return command
}

// callMember calls one metadata server by name, whether or not any partition has a leader.
func callMember[Reply any](ctx context.Context, c *console, name string, method wire.Method[wire.Empty, Reply]) (*Reply, error) {
	for _, view := range c.memberViews(ctx) {
		if view == nil {
			continue
		}
		if i := slices.IndexFunc(view.Members, func(m store.MemberStatus) bool { return m.Name == name }); i >= 0 {
			return method.Call(ctx, c.pool.To(view.Members[i].Addr), &wire.Empty{})
		}
	}
	return nil, fmt.Errorf("there is no metadata server named %s", name)
}
