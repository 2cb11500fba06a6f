package store

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/store/host/roster"
	"github.com/paddockfs/paddock/internal/wait"
)

const rollCallPause = time.Second

// replaceLostServers runs on the control partition's leader. It gives the replicas of a server that has
// been down or hung for the grace to others, if enough are fit and have room, and gives it a share again once it has been up, and had room, as long.
//
// It changes only where replicas belong. Each partition's leader makes the moves, and only
// while that is safe, so a leader that is mistaken about who is down wastes work and no more.
func (s *Store) replaceLostServers(ctx context.Context, p paddock.Partition) {
	// misjudgedFor is how long each server has been down though not marked lost, or up though marked.
	// It counts roll calls, and not time, so that a leader that was paused blames nobody else.
	misjudgedFor := map[string]time.Duration{}
	if p != paddock.Control {
		return
	}
	defer s.stranded.Store(nil)
	for wait.For(ctx, rollCallPause) {
		status, err := s.host.Status(ctx)
		if err != nil {
			continue
		}
		s.growReplicas(ctx, status)
		s.separateReplicas(ctx, status)
		var stranded []string
		for _, m := range status.Members {
			if m.Works() != m.Lost || m.Draining || m.Lost && m.Full || !m.Lost && s.isInStoppedSet(m.Name, status) {
				delete(misjudgedFor, m.Name)
			} else if misjudgedFor[m.Name] += rollCallPause; misjudgedFor[m.Name] > s.config.Grace {
				if err := s.setLost(ctx, m.Name, !m.Works(), status); errors.Is(err, roster.ErrNoRoom) {
					stranded = append(stranded, m.Name)
				}
			}
		}
		s.stranded.Store(&stranded)
	}
}

// isInStoppedSet reports whether the server's fixed set has a partition without a leader. Nothing of that can be rebuilt, and its
// size is not known. If the set's places were given away all the same, it would join another set once it was back.
func (s *Store) isInStoppedSet(name string, status *Status) bool {
	return len(s.config.Sets) > 0 && status.IsInLeaderless(name)
}

// setLost does nothing if it cannot. The next roll call tries again.
func (s *Store) setLost(ctx context.Context, name string, lost bool, status *Status) error {
	if present, err := s.host.Roster(ctx); err != nil || lost && mayDrain(name, present.Replicas(), status) != nil {
		return err
	}
	err := s.changeRoster(ctx, func(r *roster.Roster) (*roster.Roster, error) {
		at := slices.IndexFunc(r.Servers, func(s roster.Server) bool { return s.Name == name })
		if at < 0 {
			return r, nil // a salvage has taken the roster back in time
		}
		server := r.Servers[at]
		server.Lost = lost
		return s.rosterWith(r, server, status.Room())
	})
	if err == nil && lost {
		s.config.Log.Warn("a metadata server is lost, so its replicas will be rebuilt on the others", "server", name, "after", s.config.Grace)
	} else if err == nil {
		s.config.Log.Info("a lost metadata server is back, and will be given its share", "server", name)
	}
	return err
}
