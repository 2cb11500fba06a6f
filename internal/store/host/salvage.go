package host

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/wire"
)

// A salvaged replica leaps this far ahead in term and index, beyond anything that a
// lost one can have reached. Whoever comes back must then follow it, and take a snapshot.
const salvageLeap = 1 << 32

// Salvage makes this server's copy the only one of every partition that has lost
// its majority, and returns those partitions. Whatever that copy lacks is gone.
// So it leaves alone a partition of which a running server has a later copy, and then ends in an error.
func (h *Host) Salvage(ctx context.Context) (salvaged []paddock.Partition, _ error) {
	n := h.node.Load()
	if err := n.endStandBy(ctx); err != nil {
		return nil, err
	}
	latest, err := n.latestHolders(ctx)
	if err != nil {
		return nil, err
	}
	var left []string
	for i := range n.slots {
		p, found := paddock.Partition(i), false
		done, err := ask(ctx, n, func() <-chan struct{} {
			if !n.started || n.slots[p].group == nil || n.mayRecover(p) {
				return nil
			}
			if latest[p] != h.Name {
				left = append(left, fmt.Sprintf("%s has a later copy of partition %d", latest[p], p))
				return nil
			}
			self, replica := n.self, n.self.newReplica(n.random)
			return n.reopen(p, func() (err error) { found, err = n.salvage(p, self, replica); return err })
		})
		if done != nil {
			_, err = await(ctx, n, done)
		}
		if err != nil {
			return salvaged, err
		}
		if found {
			h.Log.Warn("salvaged a partition from this server alone", "partition", p)
			salvaged = append(salvaged, p)
		}
	}
	if len(left) > 0 {
		return salvaged, fmt.Errorf("salvaged %d partitions and left %d: %s; salvage there", len(salvaged), len(left), strings.Join(left, ", "))
	}
	if len(salvaged) == 0 {
		return nil, errors.New(h.Name + " holds no partition that has lost its majority")
	}
	return salvaged, nil
}

// latestHolders names, for each partition, the running server whose copy goes furthest. This one wins a tie.
func (n *node) latestHolders(ctx context.Context) ([]string, error) {
	furthest, err := n.endings(ctx)
	if err != nil {
		return nil, err
	}
	status, err := ask(ctx, n, n.status)
	if err != nil {
		return nil, err
	}
	holders := slices.Repeat([]string{n.Name}, len(n.slots))
	for _, other := range status.Members {
		if !other.Up || other.Name == n.Name {
			continue
		}
		theirs, err := askEndings.Call(ctx, n.Pool.To(other.Addr), &wire.Empty{})
		if err != nil {
			return nil, fmt.Errorf("asking %s what it holds: %w", other.Name, err)
		}
		for p := range min(len(holders), len(theirs.Last)) {
			if theirs.Last[p].isAfter(furthest.Last[p]) {
				holders[p], furthest.Last[p] = other.Name, theirs.Last[p]
			}
		}
	}
	return holders, nil
}

// endings reads the disk and not the groups, since a retired replica has none.
func (n *node) endings(ctx context.Context) (*endings, error) {
	self, err := ask(ctx, n, func() ServerID { return n.self })
	if err == nil {
		err = n.disk.Hold()
	}
	if err != nil {
		return nil, err
	}
	defer n.disk.Release()
	all := new(endings)
	for p := range paddock.Partition(len(n.slots)) {
		_, last, err := n.loadCopy(p, self)
		if err != nil {
			return nil, err
		}
		all.Last = append(all.Last, last)
	}
	return all, nil
}

// loadCopy returns the progress of p's state, and the last entry that its log can bring it to.
func (n *node) loadCopy(p paddock.Partition, self ServerID) (state progress, last position, err error) {
	state, err = n.loadProgress(p, self)
	log := raftLog{disk: n.disk, keys: logKeysOf(p, state.Replica)}
	err = errors.Join(err, load(n.disk.Log, log.keys.truncation(), &log.start), log.loadLast())
	// If destroy was cut short, it left a log without its state.
	if last = state.Applied; last.Index >= log.start.Index && log.end().isAfter(last) {
		last = log.end()
	}
	return state, last, err
}

// mayRecover reports whether p has a leader, or the voters to elect one.
func (n *node) mayRecover(p paddock.Partition) bool {
	voters, alive := n.lastKnown(p).Members.Voters, 0
	for _, id := range voters {
		if n.isAlive(p, id) {
			alive++
		}
	}
	return n.leaderOf(p) != nil || 2*alive > len(voters)
}

// salvage applies the whole log, committed or not, of whichever replica the state
// belongs to, retired or not, and hands the result to a new replica that is its own majority.
func (n *node) salvage(p paddock.Partition, self ServerID, replica uint64) (found bool, _ error) {
	state, last, err := n.loadCopy(p, self)
	if err != nil || last.Index <= 1 {
		return false, err
	}
	log, err := openLog(n.disk, p, state, 0)
	if err != nil {
		return false, err
	}
	for state.Applied.Index < log.last() {
		entries, err := log.read(state.Applied.Index+1, log.last()+1, lazyBytes)
		if err != nil {
			return false, err
		}
		var gathered writeSet
		if err := gathered.add(entries); err != nil {
			return false, err
		}
		if err := n.disk.State.Commit(gathered.drain(n.disk.State.NewBatch()), pebble.NoSync); err != nil {
			return false, err
		}
		state.Applied.Index += uint64(len(entries))
	}
	at := position{state.Applied.Index + salvageLeap, log.hard.term + salvageLeap}
	batch := n.disk.State.NewBatch()
	batch.Set(progressKey(p), encode(&progress{replica, at, membership{Index: at.Index, Voters: []uint64{replica}}, true}), nil)
	return true, errors.Join(n.disk.State.Commit(batch, pebble.NoSync), n.disk.State.Flush(), n.assign(p, replica), n.dropOtherLogs(p, replica))
}
