package reclaim

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/block"
	"github.com/paddockfs/paddock/internal/meta/arena"
	"github.com/paddockfs/paddock/internal/net/wire"
)

const (
	// A block server that fails to answer within blockPatience is not asked again for absentFor.
	blockPatience = 5 * time.Second
	absentFor     = 3 * time.Second
)

func (r *reclaimer) readLayout(ctx context.Context, ids ...paddock.ArenaID) (arena.Layout, error) {
	// A snapshot, because arenas change hands so often that a transaction over hundreds of them might never hold.
	snapshot, err := r.store.SnapshotOf(ctx, paddock.Control, arena.LayoutKeys()...)
	if err != nil {
		return arena.Layout{}, err
	}
	defer snapshot.Close()
	view := snapshot.Tx(paddock.Control)
	l := arena.ReadLayout(view, ids...)
	return l, view.Err()
}

// An outcome is what became of one arena's discards.
type outcome struct {
	// confirmed counts the copies that have them on disk.
	confirmed int
	// left describes the fullest of those copies afterwards, and of equals the one that wastes most.
	left block.Listed
	// freed is the most that any of their servers freed, in all the arenas of the call.
	freed uint64
}

// discard sends each block server its share of the ranges, all at once. A copy that is no longer listed
// gets them too, since it may have to stay until deletes have made room for a rebuild. Only listed ones count in the outcome.
func (r *reclaimer) discard(ctx context.Context, l arena.Layout, arenas []block.ArenaRanges, freed prometheus.Counter) map[paddock.ArenaID]outcome {
	shares := map[string][]block.ArenaRanges{}
	for _, ranges := range arenas {
		if record := l.Arenas[ranges.Arena]; record != nil {
			for _, server := range record.Servers() {
				shares[server] = append(shares[server], ranges)
			}
		}
	}
	replies := askEach(maps.Keys(shares), func(server string) (*block.DiscardReply, error) {
		reply, err := ask(ctx, r, l, server, block.Discard, &block.DiscardRequest{Arenas: shares[server]})
		if err == nil && reply.Backup != 0 && reply.Backup == l.Restored {
			err = fmt.Errorf("%s is about to go back to the restored backup: %w", server, paddock.ErrUnavailable)
		}
		if err != nil {
			r.trouble(ctx, "discard", err)
		}
		return reply, err
	})
	// A server that has restarted since may be on an older disk, and have caught up from a copy that had yet to hear.
	since := askEach(maps.Keys(replies), func(server string) (*block.Description, error) {
		return ask(ctx, r, l, server, block.Describe, &wire.Empty{})
	})
	outcomes := map[paddock.ArenaID]outcome{}
	for server, reply := range replies {
		if freed.Add(float64(reply.FreedBytes)); since[server] != nil && since[server].Boot == reply.Boot {
			isUnlisted := func(ranges block.ArenaRanges) bool { return !l.Arenas[ranges.Arena].Lists(server) }
			recordDiscards(outcomes, slices.DeleteFunc(shares[server], isUnlisted), reply)
		}
	}
	for id, outcome := range outcomes {
		cramped := slices.ContainsFunc(l.Arenas[id].Listed(), func(server string) bool { return since[server] != nil && isCramped(since[server]) })
		r.candidates.consider(id, l.Arenas[id], outcome.left, cramped)
	}
	return outcomes
}

// askEach calls the servers all at once, and returns the answers of those that gave one.
func askEach[Reply any](servers iter.Seq[string], call func(server string) (*Reply, error)) map[string]*Reply {
	var mu sync.Mutex
	var calls sync.WaitGroup
	replies := map[string]*Reply{}
	for server := range servers {
		calls.Go(func() {
			if reply, err := call(server); err == nil {
				mu.Lock()
				defer mu.Unlock()
				replies[server] = reply
			}
		})
	}
	calls.Wait()
	return replies
}

func recordDiscards(outcomes map[paddock.ArenaID]outcome, share []block.ArenaRanges, reply *block.DiscardReply) {
	counted := map[paddock.ArenaID]bool{}
	for _, ranges := range share {
		o := outcomes[ranges.Arena]
		o.confirmed, o.freed = o.confirmed+1, max(o.freed, reply.FreedBytes)
		outcomes[ranges.Arena], counted[ranges.Arena] = o, true
	}
	for _, left := range reply.Copies {
		if o := outcomes[left.Arena]; counted[left.Arena] && cmp.Or(cmp.Compare(left.LiveBytes, o.left.LiveBytes), cmp.Compare(left.AllocatedBytes, o.left.AllocatedBytes)) >= 0 {
			o.left = left
			outcomes[left.Arena] = o
		}
	}
}

// ask calls a block server once, unless it has lately been silent.
func ask[Request, Reply any](ctx context.Context, r *reclaimer, l arena.Layout, server string, method wire.Caller[Request, Reply], request *Request) (*Reply, error) {
	addr, known := l.Addrs[server]
	if !known {
		return nil, fmt.Errorf("%s: %w", server, paddock.ErrUnavailable)
	}
	reply, err := askAt(ctx, r, addr, method, request)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", server, err)
	}
	return reply, nil
}

// askAt is ask by address.
func askAt[Request, Reply any](ctx context.Context, r *reclaimer, addr string, method wire.Caller[Request, Reply], request *Request) (*Reply, error) {
	if !r.absent.mayAsk(addr) {
		return nil, paddock.ErrUnavailable
	}
	ctx, cancel := context.WithTimeout(ctx, blockPatience)
	defer cancel()
	reply, err := method.Call(ctx, r.pool.To(addr), request)
	r.absent.note(addr, paddock.Transient(err))
	return reply, err
}

// absentees keeps a silent block server from slowing the work on the others. One call at a time finds out whether it is back.
type absentees struct {
	mu    sync.Mutex
	until map[string]time.Time
}

func (a *absentees) mayAsk(server string) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	until, absent := a.until[server]
	if absent && time.Now().Before(until) {
		return false
	}
	if absent {
		a.until[server] = time.Now().Add(blockPatience)
	}
	return true
}

func (a *absentees) note(server string, silent bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if silent {
		a.until[server] = time.Now().Add(absentFor)
	} else {
		delete(a.until, server)
	}
}
