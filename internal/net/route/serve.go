package route

import (
	"context"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/paddockfs/paddock/internal/net/wire"
)

// mapHold is the longest that a server sits on AwaitMap.
const mapHold = 10 * time.Second

// Serve answers GetMap and AwaitMap with the server's present map. The router must learn each new one after present has it.
func (r *Router) Serve(server *wire.Server, present func() *Map) {
	GetMap.Handle(server, func(context.Context, *wire.Empty) (*Map, error) { return present(), nil })
	AwaitMap.Handle(server, func(ctx context.Context, request *AwaitRequest) (*Map, error) {
		if published := *r.published.Load(); present().digest() == request.Digest {
			awaitNews(ctx, published, mapHold)
		}
		return present(), nil
	})
}

func (m *Map) digest() uint64 {
	encoded, _ := m.MarshalMsg(nil) // it has no field that could fail
	return xxhash.Sum64(encoded)
}
