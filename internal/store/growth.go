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

// grown returns the next roster if partitions are due more replicas, and otherwise r. More must not fill a disk, nor make a failure domain vital.
func (s *Store) grown(r *host.Roster, status *Status) *host.Roster {
	isUnheard := func(server host.Server) bool {
		return !server.Removed && !slices.ContainsFunc(status.Members, func(m MemberStatus) bool { return m.Name == server.Name })
	}
	if !s.config.ReplicasGrow || !canAllTakeReplicas(status) || slices.ContainsFunc(r.Servers, isUnheard) {
		return r
	}
	for _, next := range r.Growths() {
		next = s.separated(next)
		if next.Fits(status) && (s.config.DomainOf == nil || !next.Endangers(s.separated(r), s.config.DomainOf)) {
			return next
		}
	}
	return r
}

// sparing is the roster that a drain starts from. Of an even number of replicas one failure domain may have half, and then fewer are safer.
func (s *Store) sparing(r *host.Roster, name string) *host.Roster {
	spared := r.Sparing(name, s.config.Replicas)
	if spared == r || s.config.DomainOf == nil {
		return spared
	}
	for sized := spared; sized.Replicas() >= max(s.config.Replicas, 3); sized = sized.Thinned() {
		if next, err := s.rosterWith(sized, host.Server{Name: name, Draining: true}); err == nil && !next.Endangers(r, s.config.DomainOf) {
			return sized
		}
	}
	return spared
}

// growReplicas runs at each roll call, and not when a server is added, since that may never answer. If it fails, the next roll call tries again.
func (s *Store) growReplicas(ctx context.Context, status *Status) {
	if present, err := s.host.Roster(ctx); err != nil || s.grown(present, status) == present {
		return
	}
	err := s.changeRoster(ctx, func(r *host.Roster) (*host.Roster, error) { return s.grown(r, status), nil })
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
		status.Moves += (s.grown(roster, status).Replicas() - roster.Replicas()) * len(status.Partitions)
	}
	return status, err
}
