package meta

import (
	"context"
	"errors"
	"syscall"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/namespace"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/net/route"
	"github.com/paddockfs/paddock/internal/net/wire"
	"github.com/paddockfs/paddock/internal/store"
)

func serveReservations(server *wire.Server, s *store.Store) {
	api.Reserved.Handle(server, func(ctx context.Context, r *api.ReservedRequest) (reply *api.ReservedReply, _ error) {
		err := s.View(ctx, r.Inode.Partition(), func(tx kv.Tx) (err error) {
			reply, err = (&namespace.Call{Tx: tx}).Reserved(r)
			return err
		})
		return reply, err
	})
}

// A roomSeeker has room kept for one call, before that changes its file. Room that no file takes lapses, so a call that ends halfway leaks none.
type roomSeeker struct {
	tries      int
	firstBytes uint64
}

// seek may have to be called again, since other calls in the partition can take the room first.
// Once they have done so twice, it also asks for as much again as they took, so that a stream of small ones starves no large one.
func (s *roomSeeker) seek(ctx context.Context, router *route.Router, p paddock.Partition, wanted namespace.RoomError) error {
	keep := func(bytes uint64) error {
		_, err := route.Call(ctx, router, paddock.Control, api.KeepRoom, &api.KeepRoomRequest{Partition: p, Bytes: bytes})
		return err
	}
	if s.tries++; s.tries == 1 {
		s.firstBytes = wanted.Bytes
	}
	if s.tries > 2 && wanted.Bytes > s.firstBytes {
		if err := keep(2*wanted.Bytes - s.firstBytes); !errors.Is(err, syscall.ENOSPC) {
			return err
		}
	}
	return keep(wanted.Bytes)
}
