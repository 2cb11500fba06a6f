package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/meta/arena"
	"github.com/paddockfs/paddock/internal/net/route"
	"github.com/paddockfs/paddock/internal/net/wire"
)

const (
	// orderTimeout is how long one call about a block server may look for a leader.
	orderTimeout       = 30 * time.Second
	drainProgressPause = time.Second
)

var errUndone = errors.New("was put back in service before it was empty, so its disk is still needed")

func newBlockDrainCommand() *cobra.Command {
	var order blockOrder
	command := order.command(schema.Draining, &cobra.Command{
		Use:   "drain --dir DIR NAME",
		Short: "Move every copy off a block server",
		Long: `Drain gives the block server no more arenas, and moves its copies to the others while mounts carry
on. It returns when the server holds nothing that is needed. Interrupting it does not stop the move.`,
		Example: "  paddock block drain --dir /etc/paddock block3",
	})
	order.addVariant(command, schema.Active, "undo", "put the server back in service, on the disk that it now has, and give it its share again")
	return command
}

func newBlockRemoveCommand() *cobra.Command {
	var order blockOrder
	command := order.command(schema.Removing, &cobra.Command{
		Use:   "remove --dir DIR NAME",
		Short: "Drain a block server, or rebuild a dead one's copies now, and forget it",
		Long: `Remove drains the block server and then forgets it. If it is down, its copies are rebuilt from the
others at once. Afterwards stop the server and take it out of cluster.json, or status will
report it as down. One that is started again joins as a new one.`,
		Example: "  paddock block remove --dir /etc/paddock block3",
	})
	order.addVariant(command, schema.Abandoned, "force", "if the server is down, give up for good the data that only it holds")
	return command
}

// A blockOrder sets the state of a block server, and waits for what follows from it.
type blockOrder struct {
	target target
	output output
	detach bool
	// variant is the state to set if its flag is given.
	variant       schema.ServerState
	variantChosen bool
}

func (o *blockOrder) addVariant(command *cobra.Command, state schema.ServerState, flag, usage string) {
	o.variant = state
	command.Flags().BoolVar(&o.variantChosen, flag, false, usage)
}

func (o *blockOrder) command(state schema.ServerState, command *cobra.Command) *cobra.Command {
	command.Args = cobra.ExactArgs(1)
	command.RunE = func(command *cobra.Command, args []string) error {
		if o.variantChosen {
			state = o.variant
		}
		return o.run(command.Context(), &arena.SetStateRequest{Name: args[0], State: state})
	}
	o.target.addFlags(command)
	o.output.addFlags(command)
	command.Flags().BoolVar(&o.detach, "detach", false, "return once the order is recorded")
	return command
}

func (o *blockOrder) run(ctx context.Context, request *arena.SetStateRequest) error {
	console, err := o.target.connect(ctx)
	if err != nil {
		return err
	}
	defer console.close()
	if _, err := callControl(ctx, console, arena.SetState, request); err != nil {
		return err
	}
	result := struct {
		Name  string `json:"name"`
		State string `json:"state"`
	}{request.Name, request.State.String()}
	if !o.detach && request.State != schema.Active {
		result.State, err = console.awaitDrain(ctx, request)
		if errors.Is(err, errUndone) {
			return fmt.Errorf("%s %w", request.Name, err)
		} else if err != nil {
			return fmt.Errorf("stopped waiting (%w), but the order stands; see \"paddock status\"", err)
		}
	}
	return o.output.print(result, func(w io.Writer) { fmt.Fprintf(w, "%s is %s.\n", result.Name, result.State) })
}

// awaitDrain returns how the order ended.
func (c *console) awaitDrain(ctx context.Context, order *arena.SetStateRequest) (string, error) {
	for said := ""; ; time.Sleep(drainProgressPause) {
		status, err := callControl(ctx, c, arena.GetStatus, &wire.Empty{})
		if err != nil {
			return "", cmp.Or(context.Cause(ctx), err)
		}
		i := slices.IndexFunc(status.Servers, func(s arena.ServerStatus) bool { return s.Name == order.Name })
		switch {
		case i < 0:
			return "removed", nil
		case status.Servers[i].State == schema.Active.String():
			return "", errUndone
		case status.Servers[i].Drained && order.State == schema.Draining:
			return "drained", nil
		}
		progress := fmt.Sprintf("%s has %s; %s to go", order.Name, humanize.IBytes(status.Servers[i].UsedBytes), english.Plural(status.PendingArenas, "arena", ""))
		if status.HeldUp != "" {
			progress += "; held up: " + status.HeldUp
		}
		if progress != said {
			fmt.Fprintln(os.Stderr, progress)
			said = progress
		}
	}
}

func callControl[Request, Reply any](ctx context.Context, c *console, method wire.Method[Request, Reply], request *Request) (*Reply, error) {
	ctx, cancel := context.WithTimeout(ctx, orderTimeout)
	defer cancel()
	return route.Call(ctx, c.router, paddock.Control, method, request)
}
