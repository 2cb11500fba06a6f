package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/meta/arena"
	"github.com/paddockfs/paddock/internal/net/credential"
	"github.com/paddockfs/paddock/internal/net/route"
	"github.com/paddockfs/paddock/internal/net/wire"
)

// survivorTimeout outlasts the first election after a salvage.
const survivorTimeout = 15 * time.Second

// openBlockServers follows a salvage. If only one metadata server runs, block servers that have restarted are waiting for a second.
// The salvage stands whatever happens here, so a failure is only told.
func (c *console) openBlockServers(ctx context.Context) {
	if c.spreadNotedRevocations(ctx).awaitAuthority() { // the salvage may have taken an old disk
		warnOfIncompleteRevocations()
	}
	views := c.memberViews(ctx)
	if len(views) != 1 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, survivorTimeout)
	defer cancel()
	for addr, view := range views {
		if err := c.nameSurvivor(ctx, view.MemberAt(addr).Name, addr); err != nil {
			fmt.Fprintf(os.Stderr, "Block servers that start may admit nobody until a second metadata server runs, if only on an empty directory: %v\n", err)
		}
	}
}

func (c *console) nameSurvivor(ctx context.Context, name, addr string) error {
	fleet, err := route.Call(ctx, c.router, paddock.Control, arena.GetStatus, &wire.Empty{})
	if err != nil {
		return err
	}
	shut := slices.DeleteFunc(fleet.Servers, func(s arena.ServerStatus) bool { return s.Up })
	if len(shut) == 0 {
		return nil
	}
	authority, err := loadAuthority(c.config)
	if err == nil {
		err = c.passOnNotedRevocations(ctx, addr)
	}
	if err != nil {
		return err
	}
	failures := make([]error, len(shut))
	var calls sync.WaitGroup
	for i, server := range shut {
		calls.Go(func() {
			if err := c.network.NameSurvivor(ctx, authority, server.Addr, name, addr); err != nil {
				failures[i] = fmt.Errorf("%s: %w", server.Name, err)
			}
		})
	}
	calls.Wait()
	return errors.Join(failures...)
}

// passOnNotedRevocations sees that a server which may have been down at a revocation knows of all that the authority has noted.
func (c *console) passOnNotedRevocations(ctx context.Context, addr string) error {
	damage := c.readNotedRevocations()
	if len(c.network.Revocations().List) == 0 {
		return damage
	}
	return errors.Join(c.network.Compare(ctx, c.pool.To(addr)), damage)
}

func (c *console) readNotedRevocations() error {
	paths, damage := notedRevocationPaths(c.config)
	for _, path := range paths {
		noted, err := readRevocation(path)
		if err == nil {
			err = c.network.Learn([]credential.Revocation{noted})
		}
		if err != nil {
			damage = fmt.Errorf("%s: %w", path, err)
		}
	}
	return damage
}
