package block

import (
	"context"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/net/route"
	"github.com/paddockfs/paddock/internal/net/wire"
	"github.com/paddockfs/paddock/internal/wait"
)

const (
	termPause = time.Second
	// Only a salvage raises a term by salvagedTerms at once.
	salvagedTerms = 1 << 20
)

// stayRegistered registers, and does so again after each salvage of the control partition. The copy that was
// salvaged may be older than this server, and fsck would then call the files that are here lost. It fails only as register does.
func (s *server) stayRegistered(ctx context.Context, config Config) error {
	router := route.New(s.peers, config.Meta)
	s.peers.AllowDetours(router.Vias) // a merge needs every one of its sources
	if err := s.register(ctx, config, router); err != nil {
		return err
	}
	// The first term that is seen may be that of a salvage since the registration, so it counts as a rise from zero.
	for seen := uint64(0); wait.For(ctx, termPause); {
		view, err := route.Call(ctx, router, paddock.Control, route.GetMap, &wire.Empty{})
		if err != nil || len(view.Leads) == 0 {
			continue
		}
		if term := view.Leads[paddock.Control].Term; term > seen+salvagedTerms {
			if err := s.register(ctx, config, router); err != nil {
				return err
			}
			seen = term
		}
	}
	return nil
}
