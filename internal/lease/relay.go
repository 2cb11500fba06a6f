package lease

import (
	"context"
	"errors"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/net/route"
	"github.com/paddockfs/paddock/internal/net/wire"
	"github.com/paddockfs/paddock/internal/wait"
)

// A bad route may keep mounts from the leader while the other servers still reach it. It then
// leads on, and would fence the whole farm. So a late renewal is also sent by way of the others.
// But not that of a mount which holds locks: unless it finds a detour (see package wire), only a fence would free them.

// renew calls the leader until it answers, directly or through another server.
func (l *Lease) renew(request api.RenewRequest) (*api.RenewReply, error) {
	ctx, cancel := context.WithCancel(l.ctx)
	defer cancel()
	relayed := make(chan *api.RenewReply, 1)
	late := time.AfterFunc(request.Lease/renewalsPerLease, func() {
		if l.request.HoldsLocks != nil && l.request.HoldsLocks() {
			return
		}
		if reply := l.renewThroughOthers(ctx, request); reply != nil {
			relayed <- reply
			cancel()
		}
	})
	defer late.Stop()
	reply, err := route.Call(ctx, l.router, paddock.Control, api.Renew, &request)
	if len(relayed) > 0 {
		return <-relayed, nil
	}
	return reply, err
}

// renewThroughOthers asks each of the other servers in turn. It returns nil if ctx ends, or the lease does.
func (l *Lease) renewThroughOthers(ctx context.Context, request api.RenewRequest) *api.RenewReply {
	request.Relay = true
	patience := request.Lease / renewalsPerLease
	for {
		for _, server := range l.router.Others(paddock.Control) {
			asking, cancel := context.WithTimeout(ctx, patience)
			reply, err := api.Renew.Call(asking, server, &request)
			cancel()
			if err == nil {
				return reply
			} else if errors.Is(l.Notice(err), paddock.ErrFenced) {
				return nil
			}
		}
		if !wait.For(ctx, patience) {
			return nil
		}
	}
}

// renewOrRelay makes one attempt at most, since the mount repeats the call.
func (k *Keeper) renewOrRelay(ctx context.Context, request *api.RenewRequest) (*api.RenewReply, error) {
	renewal := &api.RenewForRequest{Holder: wire.PeerOf(ctx).Name, Request: *request}
	if t := k.term.Load(); t != nil {
		return t.renew(ctx, renewal)
	}
	if request.Relay && k.Router != nil {
		if leader := k.Router.ToLeader(paddock.Control); leader != nil {
			return api.RenewFor.Call(ctx, leader, renewal)
		}
	}
	return nil, paddock.ErrNotLeader
}
