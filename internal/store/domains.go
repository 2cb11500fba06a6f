package store

import (
	"context"

	"github.com/paddockfs/paddock/internal/store/host/roster"
)

// separated keeps each partition's replicas in different failure domains, as far as it can.
func (s *Store) separated(r *roster.Roster, room *roster.Room) *roster.Roster {
	if s.config.DomainOf == nil {
		return r
	}
	if len(s.config.Sets) > 0 {
		next, _ := r.BySets(room, func(sets *roster.Roster, room *roster.Room) (*roster.Roster, error) {
			return sets.Separated(s.config.DomainOf, room), nil
		})
		return next
	}
	return r.Separated(s.config.DomainOf, room)
}

// rosterWith is Roster.With, with regard to failure domains.
func (s *Store) rosterWith(r *roster.Roster, server roster.Server, room *roster.Room) (*roster.Roster, error) {
	if len(s.config.Sets) > 0 {
		return r.BySets(room, func(sets *roster.Roster, room *roster.Room) (*roster.Roster, error) {
			return sets.Refilled(server, s.domainOf, room)
		})
	}
	next, err := r.With(server, room)
	if err != nil {
		return nil, err
	}
	return s.separated(next, room), nil
}

func (s *Store) domainOf(name, addr string) string {
	if s.config.DomainOf == nil {
		return name
	}
	return s.config.DomainOf(name, addr)
}

// separateReplicas runs at each roll call, because the founding roster knows no domains, and any restart may change them.
// It waits until every server that could be given a replica is fit for one. If it fails, the next roll call tries again.
func (s *Store) separateReplicas(ctx context.Context, status *Status) {
	if s.config.DomainOf == nil || !canAllTakeReplicas(status) {
		return
	}
	present, err := s.host.Roster(ctx)
	if err != nil || s.separated(present, status.Room()) == present {
		return
	}
	err = s.changeRoster(ctx, func(r *roster.Roster) (*roster.Roster, error) { return s.separated(r, status.Room()), nil })
	if err == nil {
		s.config.Log.Info("some replicas share a failure domain, and will be moved apart")
	}
}
