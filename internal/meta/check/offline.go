package check

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"syscall"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/lease"
	"github.com/paddockfs/paddock/internal/meta/arena"
	"github.com/paddockfs/paddock/internal/net/route"
	"github.com/paddockfs/paddock/internal/net/wire"
	"github.com/paddockfs/paddock/internal/store"
	"github.com/paddockfs/paddock/internal/wait"
)

// A check often follows hard on a crash. It waits this long for what is sure to happen by itself.
const (
	// fencePatience is for the fences of mounts that were killed. It outlasts the default lease.
	fencePatience = 15 * time.Second
	// serverPatience is for servers that are starting, and is renewed while their catching up moves on.
	serverPatience  = 15 * time.Second
	catchUpPatience = 5 * time.Minute
	// Healing is stuck once stuckPasses in a row, with every server up, have got no further in stuckPatience.
	stuckPasses   = 2
	stuckPatience = 5 * time.Second
	leavePatience = 5 * time.Second
	pollPause     = 100 * time.Millisecond
)

// takeOffline takes the checker's epoch. An earlier checker with the same credential is fenced by it.
func takeOffline(ctx context.Context, router *route.Router, log *slog.Logger) (*lease.Lease, error) {
	joining, cancel := context.WithTimeout(ctx, fencePatience+serverPatience)
	defer cancel()
	for began, told := time.Now(), false; ; told = true {
		held, err := lease.Take(joining, router, lease.Request{Name: "fsck", Purpose: schema.ForCheck, Log: log})
		switch {
		case paddock.Transient(err):
			return nil, fmt.Errorf("the metadata servers do not answer (%w); start a majority of them", err)
		case !errors.Is(err, syscall.EBUSY) && !errors.Is(err, paddock.ErrOffline):
			return held, err
		case time.Since(began) > fencePatience || !wait.For(ctx, pollPause):
			return nil, fmt.Errorf("%w; stop or fence every mount, or use \"paddock scrub --once\" beside them", err)
		case !told:
			log.Info("waiting for leases to run out", "because", err)
		}
	}
}

// awaitBlockServers keeps a server that is still catching up from looking damaged. One that is stuck is checked as it is.
func awaitBlockServers(ctx context.Context, router *route.Router, log *slog.Logger) error {
	var healed int
	var watch stuckWatch
	for began, moved, told := time.Now(), time.Now(), false; ; {
		asking, cancel := context.WithTimeout(ctx, serverPatience)
		status, err := route.Call(asking, router, paddock.Control, arena.GetStatus, &wire.Empty{})
		cancel()
		if err != nil {
			return err
		}
		var down []string
		for _, server := range status.Servers {
			if !server.Up {
				down = append(down, server.Name)
			}
		}
		if status.HealedArenas != healed {
			healed, moved = status.HealedArenas, time.Now()
		}
		switch behind := status.CatchingUp(); {
		case len(down) > 0 && time.Since(began) > serverPatience:
			return fmt.Errorf("block server %s is down; start it, or remove it", strings.Join(down, " and "))
		case len(down)+len(behind) == 0, len(down) == 0 && time.Since(moved) > catchUpPatience:
			return nil
		case len(down) == 0 && status.UnsoundArenas > 0 && status.UnsoundArenas == status.PendingArenas:
			return nil // all that healing has left is losses, which are for this check to name
		case watch.isStuck(status.FruitlessPasses, len(down) > 0):
			log.Warn("the block servers cannot catch up, and are checked as they are", "because", status.HeldUp)
			return nil
		case !told && time.Since(began) > time.Second:
			told = true
			log.Info("waiting for block servers", "down", down, "catching_up", behind)
		}
		if !wait.For(ctx, pollPause) {
			return ctx.Err()
		}
	}
}

// A stuckWatch tells healing that goes in circles, as it does over damage that only a repair can mend.
type stuckWatch struct {
	since       time.Time
	first, last int
}

func (w *stuckWatch) isStuck(fruitlessPasses int, anyDown bool) bool {
	if w.since.IsZero() || anyDown || fruitlessPasses == 0 || fruitlessPasses < w.last {
		w.since, w.first = time.Now(), fruitlessPasses
	}
	w.last = fruitlessPasses
	return w.last-w.first >= stuckPasses && time.Since(w.since) > stuckPatience
}

// awaitDecisions gives the store time to finish what it has prepared. A scan would only wait on the
// same keys, and a damaged decision may be dropped only when no part is left to ask for it.
func (c *checker) awaitDecisions(ctx context.Context) error {
	deadline := time.Now().Add(serverPatience)
	for p := 0; p < c.partitions; {
		status, err := route.Call(ctx, c.router, paddock.Partition(p), store.GetStatus, &wire.Empty{})
		switch {
		case err != nil:
			return err
		case p >= len(status.Partitions) || status.Partitions[p].Undecided == 0:
			p++
		case time.Now().After(deadline) || !wait.For(ctx, pollPause):
			return fmt.Errorf("partition %d cannot learn the outcome of a transaction; see that the metadata servers reach one another", p)
		}
	}
	return nil
}
