package sim

import (
	"context"
	"sync"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/net/route"
	"github.com/paddockfs/paddock/internal/net/wire"
	"github.com/paddockfs/paddock/internal/wait"
)

// releaseHeldMounts plays a scheduler until stop: it releases each mount that is listed as held, a moment later.
// A mount that is held and not listed so stays read-only, which the judge sees. One that comes back unreleased fails the test here.
func (c *Cluster) releaseHeldMounts() (stop func()) {
	var released sync.Map // of epochs
	stopWatching := c.Watch(func(a Answer) {
		if join, ok := a.Request.(*api.JoinRequest); ok && join.Follows != 0 && a.Err == nil {
			if _, allowed := released.Load(join.Follows); !allowed {
				c.Errorf("fenced: %s rejoined after epoch %d, which nobody had released", join.Name, join.Follows)
			}
		}
	})
	ctx, cancel := context.WithCancel(c.ctx)
	var releasing sync.WaitGroup
	releasing.Go(func() {
		for random := c.fork(); ctx.Err() == nil; {
			request := c.releaseOfAllHeld(ctx)
			wait.For(ctx, rollPause+time.Duration(random.Int64N(int64(time.Second))))
			for _, e := range request.Epochs {
				released.Store(e, true)
			}
			route.Call(ctx, c.router, paddock.Control, api.Release, request)
		}
	})
	return all(cancel, releasing.Wait, stopWatching)
}

func (c *Cluster) releaseOfAllHeld(ctx context.Context) *api.ReleaseRequest {
	request := &api.ReleaseRequest{}
	if list, err := route.Call(ctx, c.router, paddock.Control, api.Epochs, &wire.Empty{}); err == nil {
		for _, e := range list.Epochs {
			if e.Held {
				request.Epochs, request.Fences = append(request.Epochs, e.Epoch), append(request.Fences, e.Fence)
			}
		}
	}
	return request
}
