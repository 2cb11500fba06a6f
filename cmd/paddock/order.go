package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/paddockfs/paddock/internal/cluster"
	"github.com/paddockfs/paddock/internal/net/credential"
	"github.com/paddockfs/paddock/internal/wait"
)

// An order is what format and restore have in common: each tells servers that have just started what their disks are.
type order struct {
	target
	wait time.Duration
	// extend begins the wait anew.
	extend func()
}

// withPatience returns a context that ends once extend has not been called for the limit.
func withPatience(ctx context.Context, limit time.Duration) (_ context.Context, extend, cancel func()) {
	ctx, end := context.WithCancel(ctx)
	timer := time.AfterFunc(limit, end)
	return ctx, func() { timer.Reset(limit) }, func() { timer.Stop(); end() }
}

func (o *order) addFlags(command *cobra.Command) {
	o.target.addFlags(command)
	command.Flags().DurationVar(&o.wait, "wait", upTimeout, "how long the servers may take to start and to obey")
	command.Long += "\nIf all servers belong on this machine and none runs, it starts them on DIR/data, and stops them again."
}

func (o *order) give(ctx context.Context, work func(context.Context, *console) error) (err error) {
	if o.wait <= 0 {
		return usagef("--wait must be more than 0")
	}
	c, err := o.open()
	if err != nil {
		return err
	}
	defer c.close()
	if c.config.CheckServersAreHere() == nil && !c.hearsAnyServer(ctx) {
		stop, failure := startServers(ctx, *c.config)
		if failure != nil {
			return failure
		}
		defer func() { err = errors.Join(err, stop()) }()
	}
	ctx, extend, cancel := withPatience(ctx, o.wait)
	defer cancel()
	hint := time.AfterFunc(10*time.Second, func() { fmt.Fprintln(os.Stderr, `Still waiting for the servers; "paddock status" says for which.`) })
	defer hint.Stop()
	o.extend = func() { hint.Stop(); extend() }
	return work(ctx, c)
}

// hearsAnyServer allows for servers that were started a moment ago.
func (c *console) hearsAnyServer(ctx context.Context) bool {
	for began := time.Now(); time.Since(began) < reachTimeout; {
		running := cluster.WithRole(c.config.Residents(), cluster.RoleMeta)
		if _, err := reach(ctx, c.config, c.pool); err == nil || refusal(err) || errors.Is(err, credential.ErrIncomplete) || len(cluster.Stopped(running)) < len(running) || !wait.For(ctx, 100*time.Millisecond) {
			return true
		}
	}
	return false
}

// startServers starts those that are not running, as "paddock up" would.
func startServers(ctx context.Context, config cluster.Config) (stop func() error, _ error) {
	program, err := os.Executable()
	if err != nil {
		return nil, err
	}
	if err := config.Plan(program, 0); err != nil {
		return nil, err
	}
	missing := cluster.Stopped(config.Nodes)
	stop = func() error { return cluster.StopAll(missing) }
	if err := cluster.StartAll(ctx, missing); err != nil {
		return nil, errors.Join(err, stop())
	}
	return stop, nil
}
