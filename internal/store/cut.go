package store

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/net/wire"
	"github.com/paddockfs/paddock/internal/store/host"
	"github.com/paddockfs/paddock/internal/store/host/roster"
)

//go:generate go tool msgp -io=false -tests=false -unexported
//msgp:vartuple cutRequest
//msgp:replace paddock.Partition with:uint16

var (
	cutCall    = wire.Method[cutRequest, wire.Empty]{ID: 155, Name: "store.Cut", Roles: paddock.RoleServer}
	resumeCall = wire.Method[cutRequest, wire.Empty]{ID: 156, Name: "store.Resume", Roles: paddock.RoleServer}
)

type cutRequest struct {
	Partition paddock.Partition
	Backup    uint64
	Limit     time.Duration
}

// Cut stops all partitions' commits, for no longer than limit, and has every replica begin to save its state
// as part of the backup. It returns nil only if they all stood still throughout meanwhile.
// A backup's number must not be used again, even after a failure.
func (s *Store) Cut(ctx context.Context, backup uint64, limit time.Duration, meanwhile func(context.Context) error) error {
	requests := make([]cutRequest, s.Partitions())
	for p := range requests {
		requests[p] = cutRequest{paddock.Partition(p), backup, limit}
	}
	askAll := func(ctx context.Context, method wire.Method[cutRequest, wire.Empty], serve service[cutRequest, wire.Empty]) error {
		return eachPart(requests, func(r *cutRequest) error {
			if _, err := askOnce(ctx, s, r.Partition, method, serve, r); err != nil {
				return fmt.Errorf("partition %d: %w", r.Partition, err)
			}
			return nil
		})
	}
	paused, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	err := askAll(paused, cutCall, (*leader).serveCut)
	if err == nil {
		err = meanwhile(paused)
	}
	resuming, cancel := context.WithTimeout(context.WithoutCancel(ctx), limit)
	defer cancel()
	return cmp.Or(err, askAll(resuming, resumeCall, (*leader).serveResume))
}

// RestoredKey is what RestoredBackup reads.
var RestoredKey = kv.Key(host.RestoredKey)

// RestoredBackup returns the number of the last backup that the store was reverted to, or zero. It reads the control partition.
func RestoredBackup(tx kv.Tx) (backup uint64) {
	binary.Decode(tx.Get(RestoredKey), binary.BigEndian, &backup) // no row leaves zero
	return backup
}

// Roster returns the newest list of the metadata servers that this one has heard of.
func (s *Store) Roster(ctx context.Context) (*roster.Roster, error) { return s.host.Roster(ctx) }

func (s *Store) serveCuts() {
	partitionOf := func(r *cutRequest) paddock.Partition { return r.Partition }
	offer(s, cutCall, (*leader).serveCut, partitionOf)
	offer(s, resumeCall, (*leader).serveResume, partitionOf)
}

func (l *leader) serveCut(ctx context.Context, r *cutRequest) (*wire.Empty, error) {
	return nil, l.term.Cut(ctx, r.Backup, r.Limit)
}

func (l *leader) serveResume(ctx context.Context, r *cutRequest) (*wire.Empty, error) {
	return nil, l.term.Resume(ctx, r.Backup)
}

// IsLed reports whether every partition has a leader, as far as this server has heard. Until then a restore may have to be run again.
func (s *Store) IsLed(ctx context.Context) bool {
	status, err := s.host.Status(ctx)
	return err == nil && !slices.ContainsFunc(status.Partitions, func(p PartitionStatus) bool { return p.Leader == "" })
}
