package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/cluster"
	"github.com/paddockfs/paddock/internal/net/wire"
	"github.com/paddockfs/paddock/internal/wait"
)

// newCallsCommand finds the floor: what a call costs when it only reads the server's clock.
func newCallsCommand() *cobra.Command {
	var l load
	var name string
	var connections int
	command := l.command("calls", "Make calls that do nothing, over many connections to one metadata server", nil)
	command.Use = "calls --dir DIR --server NAME"
	l.addRateFlag(command)
	l.addWarmupFlag(command, time.Second)
	l.target.addFlags(command)
	command.Flags().StringVar(&name, "server", "", "the metadata server's `NAME`")
	command.Flags().IntVar(&connections, "connections", 64, "use `N` connections, each with one call at a time")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if err := l.resolve(); err != nil {
			return err
		}
		console, err := l.target.connect(command.Context())
		if err != nil {
			return err
		}
		defer console.close()
		at := slices.IndexFunc(console.config.Meta, func(s cluster.Server) bool { return s.Name == name })
		if at < 0 {
			return usagef("there is no metadata server %q", name)
		}
		if l.Start.IsZero() {
			l.Start = time.Now()
		}
		from := l.Start.Add(l.Warmup)
		var waits []time.Duration
		var mu sync.Mutex
		var next atomic.Int64
		ctx, cancel := context.WithDeadline(command.Context(), from.Add(l.Duration))
		defer cancel()
		var callers errgroup.Group
		for range connections {
			callers.Go(func() error {
				server := wire.NewClient(console.network, console.config.Meta[at].Addr)
				defer server.Close()
				for l.Rate == 0 || wait.Until(ctx, l.Start.Add(time.Duration(float64(next.Add(1))/l.Rate*1e9))) {
					began := time.Now()
					if _, err := api.Clock.Call(ctx, server, &wire.Empty{}); ctx.Err() != nil {
						break
					} else if err != nil {
						return err
					}
					if took := time.Since(began); began.After(from) {
						mu.Lock()
						waits = append(waits, took)
						mu.Unlock()
					}
				}
				return nil
			})
		}
		if err := callers.Wait(); err != nil || len(waits) == 0 {
			return errors.Join(err, errors.New("the calls failed"))
		}
		slices.Sort(waits)
		fmt.Printf("%.0f calls/s; median %v, slowest 1%% %v\n", float64(len(waits))/l.Duration.Seconds(), waits[len(waits)/2], waits[len(waits)*99/100])
		return nil
	}
	return command
}
