package host

import (
	"context"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/paddockfs/paddock/internal/net/vouch"
)

// A follower tells a mount of an entry exactly when it tells the leader. See package vouch.

// MayPromise reports whether enough followers keep up to commit without witnesses.
func (t *Term) MayPromise() bool { return t.mayPromise.Load() }

// Listen names the caller of the next Write.
func (t *Term) Listen(address vouch.Address) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.nextListeners = append(t.nextListeners, address)
}

// Promise returns once the entry is in this server's log, and the followers will tell the mount. It reports false if the entry's commit must be waited for.
func (t *Term) Promise(ctx context.Context, e *Entry, r *vouch.Request) bool {
	t.mu.Lock()
	isOpen := slices.Contains(e.listeners, r.Address)
	voters := t.quorum.voters
	t.mu.Unlock()
	if !isOpen {
		return false
	}
	select {
	case <-e.logged:
	case <-e.done:
		return false
	case <-ctx.Done():
		return false
	}
	r.Promise = vouch.Promise{Term: t.Number}
	for _, v := range voters {
		r.Followers = append(r.Followers, v.id)
	}
	t.group.node.metrics.promises.Inc()
	return true
}

// number gives the entries that have just been proposed their indexes.
func (t *Term) number(count int, last uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for i := 0; i < count && i < t.proposed; i++ {
		t.backlog[t.proposed-1-i].index = last - uint64(i)
	}
}

// noteLogged is given the last index that the leader has synced.
func (t *Term) noteLogged(through uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, e := range t.backlog[:t.proposed] {
		if !e.isLogged && e.index != 0 && e.index <= through {
			e.isLogged = true
			close(e.logged)
		}
	}
}

// addListeners names, in an append, those who wait for its entries.
func (t *Term) addListeners(m *message) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, e := range t.backlog[:t.proposed] {
		if m.Type == pb.MsgApp && m.Term == t.Number && m.Index < e.index && e.index <= m.Index+uint64(len(m.Entries)) {
			for _, address := range e.listeners {
				m.Listeners = append(m.Listeners, listener{m.Term, e.index, address})
			}
		}
	}
}

func (g *group) tellListeners(ack *pb.Message) {
	g.listeners = slices.DeleteFunc(g.listeners, func(l listener) bool {
		isHeld := !ack.GetReject() && l.Term == ack.GetTerm() && l.Index <= ack.GetIndex()
		if isHeld {
			g.node.listeners.Tell(l.Address, g.id, l.Term)
		}
		return isHeld || ack.GetReject() || l.Term < ack.GetTerm()
	})
}
