package store

import (
	"cmp"
	"context"
	"slices"

	"github.com/paddockfs/paddock/internal/store/host/roster"
)

// canAllTakeReplicas reports whether every server that could be given a replica is fit for one.
func canAllTakeReplicas(status *Status) bool { return unfitServer(status) == "" }

// unfitServer names a server that could be given a replica and is not fit for one, if there is any.
func unfitServer(status *Status) string {
	for _, m := range status.Members {
		switch {
		case m.Draining || m.Lost:
		case !m.Up:
			return m.Name + " is down"
		case m.Full:
			return m.Name + " is nearly out of disk"
		}
	}
	return ""
}

// unheardServer names a server of r that the status lacks, if there is any.
func unheardServer(r *roster.Roster, status *Status) string {
	for _, server := range r.Servers {
		if !server.Removed && !slices.ContainsFunc(status.Members, func(m MemberStatus) bool { return m.Name == server.Name }) {
			return server.Name + " has yet to answer"
		}
	}
	return ""
}

// grown returns the next roster if partitions are due more replicas, and otherwise r. More must not fill a disk, nor make a failure domain vital.
// If they are due more than it gives them, it says why.
func (s *Store) grown(r *roster.Roster, status *Status) (_ *roster.Roster, heldUp string) {
	if !s.config.ReplicasGrow || !r.CanGrow() {
		return r, ""
	}
	if why := cmp.Or(unfitServer(status), unheardServer(r, status)); why != "" {
		return r, why
	}
	room := status.Room()
	for next := range r.Growths() {
		next = s.separated(next, room)
		if name := room.OverfilledBy(next); name != "" {
			heldUp = name + " lacks room for twice the metadata that it would be given"
		} else if s.config.DomainOf != nil && next.Endangers(s.separated(r, room), s.config.DomainOf) {
			heldUp = "one failure domain would have a majority of them; add a metadata server in another"
		} else {
			return next, heldUp
		}
	}
	return r, heldUp
}

// sparing is the roster that a drain starts from. Of an even number of replicas one failure domain may have half, and then fewer are safer.
func (s *Store) sparing(r *roster.Roster, name string, room *roster.Room) *roster.Roster {
	spared := r.Sparing(name, s.config.Replicas)
	if spared == r || s.config.DomainOf == nil {
		return spared
	}
	for sized := spared; sized.Replicas() >= max(s.config.Replicas, 3); sized = sized.Thinned() {
		if next, err := s.rosterWith(sized, roster.Server{Name: name, Draining: true}, room); err == nil && !next.Endangers(r, s.config.DomainOf) {
			return sized
		}
	}
	return spared
}

// growReplicas runs at each roll call, and not when a server is added, since that may never answer. If it fails, the next roll call tries again.
func (s *Store) growReplicas(ctx context.Context, status *Status) {
	grow := func(r *roster.Roster) *roster.Roster {
		next, _ := s.grown(r, status)
		return next
	}
	if present, err := s.host.Roster(ctx); err != nil || grow(present) == present {
		return
	}
	err := s.changeRoster(ctx, func(r *roster.Roster) (*roster.Roster, error) { return grow(r), nil })
	if err == nil {
		s.config.Log.Info("each partition will be given more replicas, so that any minority of the metadata servers may be lost")
	}
}

// status counts the replicas that are owed among those that have yet to move.
func (s *Store) status(ctx context.Context) (*Status, error) {
	r, err := s.host.Roster(ctx) // first, or both could miss a growth that came between them
	if err != nil {
		return nil, err
	}
	status, err := s.host.Status(ctx)
	if err == nil {
		if stranded := s.stranded.Load(); stranded != nil {
			status.Stranded = *stranded
		}
		var next *roster.Roster
		next, status.GrowthHeldUp = s.grown(r, status)
		status.Moves += (next.Replicas() - r.Replicas()) * len(status.Partitions)
	}
	return status, err
}
