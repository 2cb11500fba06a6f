package store

import (
	"context"
	"errors"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/net/wire"
	"github.com/paddockfs/paddock/internal/wait"
)

// A service is what a partition's leader does for a request.
type service[Request, Reply any] func(*leader, context.Context, *Request) (*Reply, error)

// ask has p's leader serve a request that is safe to repeat, wherever that leader is or comes to be.
func ask[Request, Reply any](ctx context.Context, s *Store, p paddock.Partition, method wire.Method[Request, Reply], serve service[Request, Reply], request *Request) (reply *Reply, err error) {
	for pause := time.Millisecond; ; pause = min(2*pause, 50*time.Millisecond) {
		if reply, err = askOnce(ctx, s, p, method, serve, request); !paddock.Transient(err) || ctx.Err() != nil {
			return reply, err
		}
		wait.For(ctx, pause)
	}
}

// askOnce is ask for a request that must not be served twice. It tries again only when certain that nothing was done.
func askOnce[Request, Reply any](ctx context.Context, s *Store, p paddock.Partition, method wire.Method[Request, Reply], serve service[Request, Reply], request *Request) (reply *Reply, err error) {
	if l := s.leader(p); l != nil {
		if reply, err = serve(l, ctx, request); !errors.Is(err, paddock.ErrNotLeader) {
			return reply, err
		}
	}
	gaveUp := s.router.Do(ctx, p, func(ctx context.Context, client *wire.Client) error {
		if l := s.leader(p); l != nil {
			reply, err = serve(l, ctx, request)
		} else {
			reply, err = method.Call(ctx, client, request)
		}
		if errors.Is(err, paddock.ErrNotLeader) || errors.Is(err, paddock.ErrBusy) {
			return err
		}
		return nil
	})
	if gaveUp != nil {
		return nil, gaveUp
	}
	return reply, err
}

func (s *Store) serveLeaders() {
	ofPart := func(r *partRequest) paddock.Partition { return r.Part.Partition }
	offer(s, readCall, (*leader).serveRead, func(r *readRequest) paddock.Partition { return r.Partition })
	offer(s, validateCall, (*leader).serveValidate, ofPart)
	offer(s, commitCall, (*leader).serveCommit, func(r *commitRequest) paddock.Partition { return r.Parts[0].Partition })
	offer(s, clearCall, (*leader).serveClear, ofPart)
	offer(s, prepareCall, (*leader).servePrepare, ofPart)
	offer(s, finishCall, (*leader).serveFinish, func(o *outcome) paddock.Partition { return o.Partition })
	offer(s, inquireCall, (*leader).serveInquire, func(id *txID) paddock.Partition { return id.Home })
	offer(s, releaseCall, (*leader).serveRelease, ofPart)
}

func offer[Request, Reply any](s *Store, method wire.Method[Request, Reply], serve service[Request, Reply], partitionOf func(*Request) paddock.Partition) {
	method.Handle(s.config.Server, func(ctx context.Context, request *Request) (*Reply, error) {
		l := s.leader(partitionOf(request))
		if l == nil {
			return nil, paddock.ErrNotLeader
		}
		return serve(l, ctx, request)
	})
}

// judge and judged carry errConflict across the wire, where it is no failure.
func judge(err error) (*verdict, error) {
	if err == nil || err == errConflict {
		return &verdict{Conflict: err != nil}, nil
	}
	return nil, err
}

func judged(v *verdict, err error) error {
	if err == nil && v.Conflict {
		return errConflict
	}
	return err
}
