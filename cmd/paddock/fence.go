package main

import (
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/lease"
	"github.com/paddockfs/paddock/internal/net/route"
	"github.com/paddockfs/paddock/internal/net/wire"
	"github.com/paddockfs/paddock/internal/wait"
)

func newFenceCommand() *cobra.Command {
	var (
		target  target
		output  output
		timeout time.Duration
	)
	command := &cobra.Command{
		Use:   "fence --dir DIR NAME",
		Short: "Cut a mount off, without waiting for its lease to end",
		Long: `Fence ends the named mount's present epoch, and returns once the fence is recorded. From then on
nothing that the mount had under way can take effect. A mount that is still alive loses what it
had not published, and refuses every change until "paddock rejoin" or "paddock release", unless it
runs with --on-fence resume. To keep out a node that you do not trust, revoke its credential.
A mount that was given no name is called HOST:MOUNTPOINT, and HOST alone names all of those.`,
		Example: "  paddock fence --dir /etc/paddock render042",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			ctx, cancel := context.WithTimeout(command.Context(), timeout)
			defer cancel()
			console, err := target.connect(ctx)
			if err != nil {
				return err
			}
			defer console.close()
			fenced, err := console.fence(ctx, args[0])
			if paddock.Transient(err) {
				return fmt.Errorf("the fence is not known to be recorded (%w); see \"paddock status\", and try again", err)
			}
			if err != nil {
				return err
			}
			return output.print(fenced, func(w io.Writer) { fmt.Fprintf(w, "Epoch %d of %s is fenced.\n", fenced.Epoch, fenced.Name) })
		},
	}
	target.addFlags(command)
	output.addFlags(command)
	command.Flags().DurationVar(&timeout, "timeout", 30*time.Second, "how long to wait for the fence to be recorded")
	return command
}

// fence returns the mount's latest epoch, once that and every earlier one is fenced.
func (c *console) fence(ctx context.Context, name string) (latest mountStatus, err error) {
	mounts, err := c.epochsOf(ctx, name)
	if err != nil {
		return latest, err
	}
	var roundTrip time.Duration
	fenceEpoch := func(e paddock.Epoch) error {
		reply, err := route.Call(ctx, c.router, paddock.Control, api.Fence, &api.FenceRequest{Epoch: e})
		if err == nil {
			roundTrip = max(roundTrip, reply.RoundTrip)
		}
		return err
	}
	// A mount that is fenced already may be rejoining. Either another fence stops that, or it is then listed with its new epoch.
	last := map[string]mountStatus{}
	for _, m := range mounts {
		last[m.Name] = m
	}
	maps.DeleteFunc(last, func(_ string, m mountStatus) bool { return m.State == stateLive })
	for _, name := range slices.Sorted(maps.Keys(last)) {
		if err := fenceEpoch(last[name].Epoch); err != nil {
			return latest, err
		}
	}
	if len(last) > 0 {
		if mounts, err = c.epochsOf(ctx, name); err != nil {
			return latest, err
		}
	}
	// A restart that came between the listing and the fence has replaced the epoch, and was let in. Any later one is held.
	for replaced := true; replaced; {
		fenced := map[paddock.Epoch]bool{}
		for _, latest = range mounts {
			if latest.State != stateFenced {
				if err := fenceEpoch(latest.Epoch); err != nil {
					return latest, err
				}
				latest.State, fenced[latest.Epoch] = stateFenced, true
			}
		}
		if len(fenced) == 0 {
			break
		}
		if mounts, err = c.epochsOf(ctx, name); err != nil {
			return latest, err
		}
		replaced = slices.ContainsFunc(mounts, func(m mountStatus) bool { return fenced[m.Epoch] && lease.WasReplaced(m.Reason) })
	}
	wait.For(ctx, roundTrip) // so that the mount can tell that a rejoin which follows this command is the later
	return latest, nil
}

// epochsOf fails if there are none.
func (c *console) epochsOf(ctx context.Context, name string) ([]mountStatus, error) {
	mounts, err := c.mounts(ctx)
	mounts = slices.DeleteFunc(mounts, func(m mountStatus) bool { return !m.isCalled(name) })
	if err == nil && len(mounts) == 0 {
		err = fmt.Errorf("no mount called %q has had an epoch lately; \"paddock status --mounts\" lists the names", name)
	}
	return mounts, err
}

// mounts lists the epochs of mounts, in rising order.
func (c *console) mounts(ctx context.Context) ([]mountStatus, error) {
	mounts, _, err := c.listMounts(ctx)
	return mounts, err
}

// listMounts also returns the reply's HeldKnownIn.
func (c *console) listMounts(ctx context.Context) ([]mountStatus, time.Duration, error) {
	mounts := []mountStatus{}
	reply, err := route.Call(ctx, c.router, paddock.Control, api.Epochs, &wire.Empty{})
	if err != nil {
		return mounts, 0, err
	}
	for _, e := range reply.Epochs {
		if e.Purpose == schema.ForMount {
			mounts = append(mounts, mountStatus{e.Name, e.Epoch, e.State, e.Build, e.Reason, e.Held, e.Stuck, e.MayBeHeld, e.Fence})
		}
	}
	return mounts, reply.HeldKnownIn, nil
}
