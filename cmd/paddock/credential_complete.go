package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/paddockfs/paddock/internal/net/credential"
	"github.com/paddockfs/paddock/internal/net/route"
	"github.com/paddockfs/paddock/internal/net/wire"
	"github.com/paddockfs/paddock/internal/wait"
)

// Servers that may have forgotten a revocation refuse callers (credential/complete.go). Every command that runs beside the authority ends that.

const (
	completionPause = 20 * time.Millisecond
	// stragglerWait is how long the other servers are waited for once one has a complete list.
	stragglerWait = 250 * time.Millisecond
	// meetingTime is left to servers that have just begun to admit each other. They have yet to judge their disks, and to hear of those that have moved.
	meetingTime = time.Second
)

// standings say how the lists of the metadata servers that answered stand.
type standings []credential.Completeness

func (s standings) count(is func(credential.Completeness) bool) (n int) {
	for _, c := range s {
		if is(c) {
			n++
		}
	}
	return n
}

func (s standings) isAnyComplete() bool {
	return s.count(func(c credential.Completeness) bool { return c.Complete }) > 0
}

// awaitAuthority reports whether some server refuses callers, and the others cannot end that.
func (s standings) awaitAuthority() bool {
	return s.isStuck() || s.count(credential.Completeness.BarsMounts) > 0 && !s.isAnyComplete()
}

func (s standings) isStuck() bool {
	mayVouch := func(c credential.Completeness) bool { return c.Vouches() || c.Footing == credential.Unread }
	return s.count(credential.Completeness.BarsAll) > 0 && s.count(mayVouch) < 2
}

// spreadNotedRevocations goes on to the added servers that the founders name. It leaves a failure to the next command.
func (c *console) spreadNotedRevocations(ctx context.Context) (all standings) {
	ctx, cancel := context.WithTimeout(ctx, serverComparePeriod)
	defer cancel()
	var (
		mu    sync.Mutex
		calls sync.WaitGroup
		begun sync.Map
		visit func(addr string)
	)
	visit = func(addr string) {
		if _, again := begun.LoadOrStore(addr, true); again {
			return
		}
		calls.Go(func() {
			state, _ := c.completeRevocations(ctx, addr, false)
			if state == nil {
				return
			}
			if view, err := route.GetMap.Call(ctx, c.pool.To(addr), &wire.Empty{}); err == nil && !state.Complete {
				for _, other := range view.Servers {
					visit(other)
				}
			}
			mu.Lock()
			defer mu.Unlock()
			if all = append(all, *state); state.Complete {
				time.AfterFunc(stragglerWait, cancel)
			}
		})
	}
	for _, addr := range c.config.MetaAddrs() {
		visit(addr)
	}
	calls.Wait()
	return all
}

// completeRevocations gives a metadata server the revocations that are noted here, and returns how its list then stands, if it answers.
// Only the authority's machine is sure to have a note of each, and there they are signed as the whole list if the server lacks that, or is to be restored.
func (c *console) completeRevocations(ctx context.Context, addr string, isForRestore bool) (*credential.Completeness, error) {
	server := c.pool.To(addr)
	state, err := credential.AskCompleteness.Call(ctx, server, &wire.Empty{})
	if err != nil {
		return nil, err
	}
	authority, absence := loadAuthority(c.config)
	if absence != nil || !isForRestore && !state.BarsMounts() {
		c.passOnNotedRevocations(ctx, addr)
	} else if err := c.giveList(ctx, authority, server, state.Challenge); err != nil {
		return state, err
	} else {
		if state.BarsAll() {
			wait.For(ctx, meetingTime)
		}
		state.Signed, state.Cleared = true, true
	}
	for state.Signed && state.Known && !state.Complete && wait.For(ctx, completionPause) { // the server stores that first
		now, err := credential.AskCompleteness.Call(ctx, server, &wire.Empty{})
		if err != nil {
			return state, err
		}
		state = now
	}
	return state, nil
}

func (c *console) giveList(ctx context.Context, authority *credential.Authority, server *wire.Client, challenge string) error {
	if err := c.replaceDamagedNotes(authority); err != nil {
		return err
	}
	if err := c.readNotedRevocations(); err != nil {
		return err
	}
	return c.network.GiveList(ctx, authority, server, challenge)
}

// prepareForRestore sees that each server that answers has the authority's list, or its operator's leave to do without.
func (c *console) prepareForRestore(ctx context.Context, addrs []string) error {
	ctx, cancel := context.WithTimeout(ctx, serverComparePeriod)
	defer cancel()
	failures := make([]error, len(addrs))
	var calls sync.WaitGroup
	for i, addr := range addrs {
		calls.Go(func() {
			if state, err := c.completeRevocations(ctx, addr, true); state != nil && !state.Signed {
				failures[i] = fmt.Errorf("the server at %s cannot be told what has been revoked: %w", addr, cmp.Or(err, errNoAuthority))
			}
		})
	}
	calls.Wait()
	return cmp.Or(failures...)
}

var errNoAuthority = errors.New("run the restore where the authority is or, if that is lost, give --forget-revocations; " +
	"on other machines than this one, also make the file " + credential.ForgetFile + " in each metadata server's data directory")

// forgetRevocations speaks for the operator of this machine, to the metadata servers that have their usual directories on it.
func (c *console) forgetRevocations() error {
	for _, server := range c.config.Meta {
		if err := os.WriteFile(filepath.Join(c.config.DataPath(server.Name), credential.ForgetFile), nil, 0o600); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// replaceDamagedNotes fails closed, as a server does. A damaged note may have revoked any credential that its name has had until now.
func (c *console) replaceDamagedNotes(authority *credential.Authority) error {
	c.replacing.Lock()
	defer c.replacing.Unlock()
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
