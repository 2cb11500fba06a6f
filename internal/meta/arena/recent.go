package arena

import (
	"cmp"
	"context"
	"slices"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/net/route"
)

// A mount publishes in most partitions during one tenure, so most servers need to know most tenures, and a close waits while one asks.
// So a server that asks is told of all that have been lent since it last did. The leader answers from memory: a tenure that was stored never changes.

// recentTenures outlast the time between two questions of a busy server, even when all mounts start at once.
const recentTenures = 1024

// noteLent must be given stored tenures, in the order of their tokens.
func (t *term) noteLent(o *order) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.recent = append(t.recent[max(len(t.recent)+1-recentTenures, 0):], Lent{o.epoch, o.token, o.tenure.Arena, o.tenure.Start})
}

func (t *term) listRecent(_ context.Context, request *RecentRequest) (*Recent, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	first, _ := slices.BinarySearchFunc(t.recent, request.After+1, func(l Lent, token paddock.Token) int { return cmp.Compare(l.Token, token) })
	return &Recent{slices.Clone(t.recent[first:])}, nil
}

// learnRecent asks the leader for its latest tenures, if the token is newer than all that it has told of.
func (m *Manager) learnRecent(ctx context.Context, token paddock.Token) error {
	after := paddock.Token(m.toldThrough.Load())
	if token <= after {
		return nil
	}
	recent, err := route.Call(ctx, m.Store.Router(), paddock.Control, listRecent, &RecentRequest{after})
	if err != nil || len(recent.Tenures) == 0 {
		return err
	}
	for _, l := range recent.Tenures {
		m.tenures.Add(tenureID{l.Epoch, l.Token}, schema.Tenure{Arena: l.Arena, Start: l.Start})
	}
	m.toldThrough.Store(uint64(recent.Tenures[len(recent.Tenures)-1].Token)) // to go back only repeats some
	return nil
}
