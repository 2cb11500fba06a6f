package host

import (
	"context"
	"slices"
	"time"

	"github.com/paddockfs/paddock/internal/net/route"
	"github.com/paddockfs/paddock/internal/net/wire"
	"github.com/paddockfs/paddock/internal/wait"
)

const (
	// A server with a damaged store asks the others what they hold every copyPause, and gives each copyTimeout.
	copyPause   = 200 * time.Millisecond
	copyTimeout = 2 * time.Second
)

// awaitOtherCopies reports true once other servers have shown a copy of every partition, or false if ctx ends first.
// Until then a damaged store may be the last of its partitions, and most of it is likely to be sound.
func (h *Host) awaitOtherCopies(ctx context.Context, damage error, addrs []string) bool {
	held := make([]bool, len(h.Founding.Placement))
	for began, warned := time.Now(), false; ; {
		for _, addr := range addrs {
			addrs = slices.Concat(addrs, h.noteCopies(ctx, addr, held))
			if !slices.Contains(held, false) {
				return true
			}
		}
		addrs = slices.Compact(slices.Sorted(slices.Values(addrs)))
		if !warned && time.Since(began) > complaintDelay {
			warned = true
			h.Log.Error("the store is damaged, and stays as it is until a running server has another copy of every partition",
				"damage", damage, "partition", slices.Index(held, false))
		}
		if !wait.For(ctx, copyPause) {
			return false
		}
	}
}

// noteCopies marks the partitions of which the server at addr has a copy, and returns the servers that it knows of.
func (h *Host) noteCopies(ctx context.Context, addr string, held []bool) (others []string) {
	ctx, cancel := context.WithTimeout(ctx, copyTimeout)
	defer cancel()
	theirs, err := askEndings.Call(ctx, h.Pool.To(addr), &wire.Empty{})
	if err != nil {
		return nil
	}
	for p, last := range theirs.Last[:min(len(theirs.Last), len(held))] {
		held[p] = held[p] || last.Index > 1
	}
	routes, err := route.GetMap.Call(ctx, h.Pool.To(addr), &wire.Empty{})
	if err != nil {
		return nil
	}
	return routes.Servers
}
