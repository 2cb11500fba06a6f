package backup

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/paddockfs/paddock/internal/block"
	"github.com/paddockfs/paddock/internal/meta/arena"
	"github.com/paddockfs/paddock/internal/net/wire"
	"github.com/paddockfs/paddock/internal/store/host"
	"github.com/paddockfs/paddock/internal/store/host/roster"
)

const (
	// A server may take answerTimeout to say what it has, and writeTimeout to change that.
	answerTimeout = time.Second
	writeTimeout  = 10 * time.Second
)

// A survey is what the servers that answered have of backups.
type survey struct {
	roster *roster.Roster
	metas  []metaServer
	fleet  *arena.Fleet
	blocks []blockServer
}

type metaServer struct {
	name   string
	client *wire.Client
	*host.BackupPart
}

type blockServer struct {
	arena.Running
	client *wire.Client
	*block.Pinned
}

func (m metaServer) String() string  { return m.name }
func (b blockServer) String() string { return b.Name }

func (s *survey) isMetaServer(name string) bool {
	return slices.ContainsFunc(s.roster.Servers, func(server roster.Server) bool { return server.Name == name })
}

// each calls fn with every server at once, and returns the first failure.
func each[Server any](servers []Server, fn func(*Server) error) error {
	var calls errgroup.Group
	for i := range servers {
		calls.Go(func() error {
			if err := fn(&servers[i]); err != nil {
				return fmt.Errorf("%v: %w", servers[i], err)
			}
			return nil
		})
	}
	return calls.Wait()
}

func (t *term) survey(ctx context.Context, backup uint64) (s *survey, err error) {
	s = &survey{}
	if s.roster, err = t.Store.Roster(ctx); err != nil {
		return nil, err
	}
	var asking sync.WaitGroup
	defer asking.Wait()
	asking.Go(func() { s.metas = t.askMetaServers(ctx, s.roster, backup) })
	if s.fleet, err = t.Arenas.Fleet(ctx); err == nil {
		s.blocks = t.askBlockServers(ctx, s.fleet)
	}
	return s, err
}

func (t *term) askMetaServers(ctx context.Context, r *roster.Roster, backup uint64) (servers []metaServer) {
	ctx, cancel := context.WithTimeout(ctx, answerTimeout)
	defer cancel()
	for _, server := range r.Servers {
		if !server.Removed {
			servers = append(servers, metaServer{name: server.Name, client: t.Pool.To(server.Addr)})
		}
	}
	each(servers, func(m *metaServer) error {
		part, err := host.DescribeBackup.Call(ctx, m.client, &host.BackupRequest{Backup: backup})
		if err == nil {
			m.BackupPart = part
		}
		return err
	})
	return slices.DeleteFunc(servers, func(m metaServer) bool { return m.BackupPart == nil })
}

func (t *term) askBlockServers(ctx context.Context, fleet *arena.Fleet) (servers []blockServer) {
	ctx, cancel := context.WithTimeout(ctx, answerTimeout)
	defer cancel()
	for _, server := range fleet.Up {
		servers = append(servers, blockServer{Running: server, client: t.Pool.To(server.Addr)})
	}
	each(servers, func(b *blockServer) error {
		pinned, err := block.GetPin.Call(ctx, b.client, &wire.Empty{})
		if err == nil {
			b.Pinned = pinned
		}
		return err
	})
	return slices.DeleteFunc(servers, func(b blockServer) bool { return b.Pinned == nil })
}

func (b *blockServer) pin(ctx context.Context, backup uint64) error {
	_, err := block.SetPin.Call(ctx, b.client, &block.PinRequest{Boot: b.Boot, From: b.Backup, To: backup})
	if err == nil {
		b.Backup = backup
	}
	return err
}

func (s *survey) unpinAllBut(ctx context.Context, kept uint64) error {
	return each(s.blocks, func(b *blockServer) error {
		if b.Backup == 0 || b.Backup == kept {
			return nil
		}
		return b.pin(ctx, 0)
	})
}

func (s *survey) removeAllBut(ctx context.Context, kept uint64) error {
	return each(s.metas, func(m *metaServer) (err error) {
		for _, other := range m.Others {
			if other != kept && err == nil {
				_, err = host.RemoveBackup.Call(ctx, m.client, &host.BackupRequest{Backup: other})
			}
		}
		return err
	})
}
