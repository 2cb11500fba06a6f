package store

import (
	"context"
	"fmt"
	"slices"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/net/wire"
	"github.com/paddockfs/paddock/internal/net/witness"
	"github.com/paddockfs/paddock/internal/store/host"
	"github.com/paddockfs/paddock/internal/store/host/roster"
)

// What operators ask of metadata servers.
var (
	// GetStatus asks any server how the store stands. It needs no majority, and waits for nobody.
	GetStatus = wire.Method[wire.Empty, Status]{ID: 100, Name: "store.GetStatus", Roles: paddock.AnyRole}
	// ChangeServers asks the control partition's leader to change the list of metadata servers.
	ChangeServers = wire.Method[ServerChange, wire.Empty]{ID: 101, Name: "store.ChangeServers", Roles: paddock.RoleAdmin}
	// Vouch tells a server that is waiting for witnesses to trust its disk.
	Vouch = wire.Method[wire.Empty, wire.Empty]{ID: 102, Name: "store.Vouch", Roles: paddock.RoleAdmin}
	// Salvage tells a server to take over, alone, the partitions that have lost their majority for good.
	Salvage = wire.Method[wire.Empty, Salvaged]{ID: 103, Name: "store.Salvage", Roles: paddock.RoleAdmin}
)

// The parts of a server's view of the store.
type (
	Status          = host.Status
	MemberStatus    = host.MemberStatus
	PartitionStatus = host.PartitionStatus
)

// A HighWater says how far a server has got.
type HighWater = host.HighWater

// Found makes this server a founder of a new filesystem. It is one server's part in host.Format, and needs Run.
func (s *Store) Found(ctx context.Context, founding witness.Founding) error {
	return s.host.Found(ctx, founding)
}

var rosterKey = ownKey(paddock.Control, rosterTable)

func (s *Store) serveOperators() {
	server := s.config.Server
	GetStatus.Handle(server, func(ctx context.Context, _ *wire.Empty) (*Status, error) { return s.status(ctx) })
	Vouch.Handle(server, func(ctx context.Context, _ *wire.Empty) (*wire.Empty, error) { return nil, s.host.Vouch(ctx) })
	Salvage.Handle(server, func(ctx context.Context, _ *wire.Empty) (*Salvaged, error) {
		partitions, err := s.host.Salvage(ctx)
		return &Salvaged{partitions}, err
	})
	offer(s, ChangeServers, (*leader).serveChangeServers, func(*ServerChange) paddock.Partition { return paddock.Control })
	// The leader that committed the last roster may have died before it told anyone.
	s.WhileLeading(func(ctx context.Context, p paddock.Partition) {
		if p == paddock.Control {
			s.changeRoster(ctx, func(r *roster.Roster) (*roster.Roster, error) { return r, nil })
		}
	})
}

// changeRoster stores what change makes of the roster, and has the host spread it. Only the control partition's leader may call it.
//
// The stored roster goes back in time with its partition, and those of the servers do not. So it starts from the host's if
// that is newer, and the first change after a salvage leaps over whatever a server that is down may have.
func (s *Store) changeRoster(ctx context.Context, change func(*roster.Roster) (*roster.Roster, error)) error {
	l := s.homeLeader(ctx, paddock.Control)
	if l == nil {
		return paddock.ErrNotLeader
	}
	heard, err := s.host.Roster(ctx)
	if err != nil {
		return err
	}
	var next *roster.Roster
	err = s.Update(context.WithValue(ctx, leaderKey{}, l), paddock.Control, func(tx kv.Tx) error {
		stored, err := s.storedRoster(tx)
		if err != nil {
			return err
		}
		newest := stored
		// Founders' addresses change with no new version.
		if heard.Version > stored.Version || heard.Version == stored.Version && !slices.Equal(heard.Servers, stored.Servers) {
			newest = heard
		}
		base := newest.Leaped(roster.Generation(l.term.Number))
		if next, err = change(base); next == base {
			next = newest
		}
		if err == nil && next != stored {
			tx.Put(rosterKey, encode(next))
		}
		return err
	})
	if err == nil {
		s.host.Adopt(next)
	}
	return err
}

func (s *Store) storedRoster(tx kv.Tx) (*roster.Roster, error) {
	value := tx.Get(rosterKey)
	if value == nil {
		return s.founding, nil
	}
	r := new(roster.Roster)
	if _, err := r.UnmarshalMsg(value); err != nil {
		return nil, fmt.Errorf("the roster: %w: %v", paddock.ErrCorrupt, err)
	}
	return r, nil
}

// serveChangeServers ignores its caller's going away, so that a roster that commits is always spread.
func (l *leader) serveChangeServers(_ context.Context, c *ServerChange) (*wire.Empty, error) {
	status, err := l.store.host.Status(l.ctx)
	if err != nil {
		return nil, err
	}
	room := status.Room()
	if _, isKnown := room.Spare[c.Name]; c.Action == AddServer && !isKnown {
		l.askForRoom(c, room)
	}
	return nil, l.store.changeRoster(l.ctx, func(r *roster.Roster) (*roster.Roster, error) {
		at := slices.IndexFunc(r.Servers, func(s roster.Server) bool { return s.Name == c.Name })
		if at < 0 && c.Action != AddServer {
			return nil, fmt.Errorf("there is no metadata server named %s", c.Name)
		}
		var was roster.Server
		if at >= 0 {
			was = r.Servers[at]
		}
		sized := r
		if c.Action == DrainServer {
			sized = l.store.sparing(r, c.Name, room)
		}
		server, err := c.apply(was, sized, status)
		if err != nil || server == was {
			return r, err
		}
		// A new server's room goes first to the replicas that wait for it. A share of the others' would keep those out of the same partitions.
		if stranded := l.store.stranded.Load(); c.Action == AddServer && stranded != nil {
			if next, err := l.store.rosterWith(sized.Losing(*stranded), server, room); err == nil {
				return next, nil
			}
		}
		return l.store.rosterWith(sized, server, room)
	})
}

// askForRoom notes what a new server can spare, since it sends no reports yet. One that does not answer is added all the same.
func (l *leader) askForRoom(c *ServerChange, room *roster.Room) {
	ctx, cancel := context.WithTimeout(l.ctx, rollCallPause)
	defer cancel()
	if status, err := GetStatus.Call(ctx, l.store.config.Pool.To(c.Addr), &wire.Empty{}); err == nil && status.Seats != nil {
		room.Spare[c.Name] = status.SpareBytes
	}
}

// apply returns the server's next entry in the roster, or the reason why that would be unsafe.
func (c *ServerChange) apply(server roster.Server, r *roster.Roster, status *Status) (roster.Server, error) {
	switch c.Action {
	case AddServer:
		return roster.Server{Name: c.Name, Addr: c.Addr, Renumbered: server.Renumbered}, mayAdd(c, r, status)
	case DrainServer:
		server.Draining = true
		return server, mayDrain(c.Name, r.Replicas(), status)
	case RemoveServer:
		err := mayRemove(server, status)
		server.Removed = true
		return server, err
	}
	return server, fmt.Errorf("action %d: %w", c.Action, paddock.ErrVersion)
}

func mayAdd(c *ServerChange, r *roster.Roster, status *Status) error {
	for _, m := range status.Members {
		if m.Name == c.Name && m.Up && m.Full && (m.Lost || m.Draining) {
			return fmt.Errorf("the disk of %s is nearly full, and every partition that it held would refuse to grow; make room there first", m.Name)
		}
	}
	for _, s := range r.Servers {
		if !s.Removed && (s.Name == c.Name) != (s.Addr == c.Addr) {
			return fmt.Errorf("%s is already at %s; drain and remove it first, or choose another name and address", s.Name, s.Addr)
		}
	}
	return nil
}

func mayDrain(name string, replicas int, status *Status) error {
	fit := 0
	for _, m := range status.Members {
		if m.Name != name && m.Works() && !m.Draining && !m.Lost && !m.Full {
			fit++
		}
	}
	if fit < replicas {
		return fmt.Errorf("each partition needs %d servers, and besides %s only %d are up, staying and not full; add or start one first", replicas, name, fit)
	}
	return nil
}

func mayRemove(server roster.Server, status *Status) error {
	if !server.Draining && !server.Lost {
		return fmt.Errorf("%s still has its replicas; drain it first", server.Name)
	}
	for p, partition := range status.Partitions {
		if partition.Leader == "" {
			return fmt.Errorf("partition %d has no leader to say whether it still needs %s", p, server.Name)
		}
		if slices.Contains(partition.Replicas, server.Name) || slices.Contains(partition.Learners, server.Name) {
			return fmt.Errorf("%s still holds partition %d; wait for its drain to finish", server.Name, p)
		}
	}
	return nil
}
