package main

import (
	"context"
	"fmt"
	"os"
	"time"

	"github.com/paddockfs/paddock/internal/net/credential"
	"github.com/paddockfs/paddock/internal/net/wire"
	"github.com/paddockfs/paddock/internal/wait"
)

// Servers that may have forgotten a revocation admit no mount (credential/complete.go). Every command that runs beside the authority ends that.

const completionPause = 20 * time.Millisecond

// spreadNotedRevocations returns the best state in which it leaves a metadata server's list.
// It is content with one whose list is complete, which tells the rest. A failure is left to the next command.
func (c *console) spreadNotedRevocations(ctx context.Context) (best credential.Completeness) {
	ctx, cancel := context.WithTimeout(ctx, serverComparePeriod)
	defer cancel()
	outcomes := make(chan credential.Completeness, len(c.config.Meta))
	for _, addr := range c.config.MetaAddrs() {
		go func() {
			outcome, _ := c.completeRevocations(ctx, addr, false)
			outcomes <- outcome
		}()
	}
	for range c.config.Meta {
		if outcome := <-outcomes; outcome.Complete {
			return outcome
		} else if outcome.Known {
			best = outcome
		}
	}
	return best
}

// completeRevocations gives a metadata server the revocations that are noted here, and returns how its list then stands.
// Only the authority's machine is sure to have a note of each. Elsewhere the list becomes complete only if the operator accepts that.
func (c *console) completeRevocations(ctx context.Context, addr string, mayForget bool) (credential.Completeness, error) {
	server := c.pool.To(addr)
	state, err := credential.AskCompleteness.Call(ctx, server, &wire.Empty{})
	if err != nil {
		return credential.Completeness{}, err
	}
	authority, absence := loadAuthority(c.config)
	if !state.BarsMounts() || absence != nil && !mayForget {
		return *state, c.passOnNotedRevocations(ctx, addr)
	}
	if absence == nil {
		err = c.replaceDamagedNotes(authority)
	}
	if err == nil {
		err = c.passOnNotedRevocations(ctx, addr)
	}
	if err != nil && !mayForget {
		return *state, err
	}
	if _, err := credential.DeclareComplete.Call(ctx, server, state); err != nil {
		return *state, err
	}
	for !state.Complete && wait.For(ctx, completionPause) { // the server stores that first
		now, err := credential.AskCompleteness.Call(ctx, server, &wire.Empty{})
		if err != nil || now.Incarnation != state.Incarnation {
			return *state, err
		}
		state = now
	}
	return *state, ctx.Err()
}

// replaceDamagedNotes fails closed, as a server does. A damaged note may have revoked any credential that its name has had until now.
func (c *console) replaceDamagedNotes(authority *credential.Authority) error {
	paths, err := notedRevocationPaths(c.config)
	for _, path := range paths {
		if _, damage := verifiedRevocation(c.network, path); damage == nil {
			continue
		}
		name := revokedName(path)
		last, _ := lastDate(c.config, name)
		revocation, err := authority.Revoke(name, credential.Holder{Issued: last}.Cutoff(time.Now()))
		if err == nil {
			err = noteRevocation(c.config, revocation)
		}
		if err != nil {
			return fmt.Errorf("%s is damaged, and could not be replaced: %w", path, err)
		}
		fmt.Fprintf(os.Stderr, "The note %s was damaged, so every credential of %q is now revoked.\n", path, name)
	}
	return err
}

func warnOfIncompleteRevocations() { fmt.Fprintf(os.Stderr, "Warning: %s.\n", credential.Incomplete) }
