package store

import (
	"context"
	"slices"

	"github.com/paddockfs/paddock/internal/store/host"
)

// canAllTakeReplicas reports whether every server that could be given a replica is fit for one.
func canAllTakeReplicas(status *Status) bool {
	return !slices.ContainsFunc(status.Members, func(m MemberStatus) bool { return !m.Draining && !m.Lost && (!m.Up || m.Full) })
}

// replicasOwed returns how many more each partition is about to be given.
func (s *Store) replicasOwed(r *host.Roster, status *Status) int {
	isUnheard := func(server host.Server) bool {
		return !server.Removed && !slices.ContainsFunc(status.Members, func(m MemberStatus) bool { return m.Name == server.Name })
	}
	if !s.config.ReplicasGrow || !canAllTakeReplicas(status) || slices.ContainsFunc(r.Servers, isUnheard) {
		return 0
	}
	return r.Grown().Replicas() - r.Replicas()
}

// growReplicas runs at each roll call, and not when a server is added, since that may never answer. If it fails, the next roll call tries again.
func (s *Store) growReplicas(ctx context.Context, status *Status) {
	if present, err := s.host.Roster(ctx); err != nil || s.replicasOwed(present, status) == 0 {
		return
	}
	err := s.changeRoster(ctx, func(r *host.Roster) (*host.Roster, error) {
		if s.replicasOwed(r, status) == 0 {
			return r, nil
		}
		return s.separated(r.Grown()), nil
	})
	if err == nil {
		s.config.Log.Info("each partition will be given more replicas, so that any minority of the metadata servers may be lost")
	}
}

// status counts the replicas that are owed among those that have yet to move.
func (s *Store) status(ctx context.Context) (*Status, error) {
	roster, err := s.host.Roster(ctx) // first, or both could miss a growth that came between them
	if err != nil {
		return nil, err
	}
	status, err := s.host.Status(ctx)
	if err == nil {
		status.Moves += s.replicasOwed(roster, status) * len(status.Partitions)
	}
	return status, err
}
