package host

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/net/wire"
	"github.com/paddockfs/paddock/internal/store/disk"
	"github.com/paddockfs/paddock/internal/store/host/raftlog"
	"github.com/paddockfs/paddock/internal/store/host/roster"
	"github.com/paddockfs/paddock/internal/wait"
)

// A salvage makes one server's copy of a partition the only one. That takes the partition back in
// time, and whatever lies outside it still remembers the history that is lost. So no number
// of that history may be used again.
//
// The salvaged replica's term and index both leap to
//
//	generation (34 bits) | server (8 bits) | zero (22 bits)
//
// The generation is above every one that a running server has stored, and no less than the time in seconds,
// which is all that orders two leaps of which nothing stored knows both. Whoever comes back
// must then follow this replica, and take a snapshot. Two salvages leap to different places, even if they
// start from one backup or cannot see each other, and the later one's history replaces the other's whole.
const (
	leaperShift = 22
	// leastGenerations keeps a leap above 1<<32, whatever the clock says.
	leastGenerations = 5
	// latestGeneration leaves room for further leaps after a clock that is wildly wrong.
	latestGeneration = 1 << 32

	// rivalPatience is how long a salvage waits for another server's to give way.
	rivalPatience = 2 * time.Second
)

// ErrOnlyABackup ends a salvage that has no store to go by. A restore can use what is left.
const ErrOnlyABackup = syscall.ENODATA

func (e *endings) holdsAnyCopy() bool {
	return slices.ContainsFunc(e.Last, func(last raftlog.Position) bool { return last.Index > 1 })
}

// Salvage makes this server's copy the only one of every partition that has lost
// its majority, and returns those partitions. Whatever that copy lacks is gone.
// So it leaves alone a partition of which a running server has a later copy, and then ends in an error.
// It may be cut short at any step, and run again.
func (h *Host) Salvage(ctx context.Context) (salvaged []paddock.Partition, _ error) {
	if !h.salvaging.CompareAndSwap(false, true) {
		return nil, fmt.Errorf("%s is salvaging already; try again when it has finished", h.Name)
	}
	defer h.salvaging.Store(false)
	n, survivors, err := h.prepareSalvage(ctx)
	if err != nil {
		return nil, err
	}
	var left []string
	generation := nextGeneration(survivors)
	for p := range paddock.Partition(len(n.slots)) {
		latest := latestHolder(survivors, p)
		lost, found, err := n.salvageIfLost(ctx, p, generation, latest == h.Name, true)
		switch {
		case err != nil:
			return salvaged, err
		case found:
			h.Log.Warn("salvaged a partition from this server alone", "partition", p)
			salvaged = append(salvaged, p)
		case lost && latest != h.Name:
			left = append(left, fmt.Sprintf("%s has a later copy of partition %d", latest, p))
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

// prepareSalvage returns the node that has this server's copies, and the running servers, this one first.
func (h *Host) prepareSalvage(ctx context.Context) (*node, []survivor, error) {
	n := h.node.Load()
	own, err := n.endings(ctx)
	if err != nil {
		return nil, nil, err
	}
	// A disk without a mark has no copy that counts, since the loading of a backup stores that last.
	if own.Backup != nil && (own.Mark == 0 || !own.holdsAnyCopy()) {
		return h.loadLostPartitions(ctx, n, own.Backup)
	}
	if err := n.endStandBy(ctx); err != nil {
		return nil, nil, err
	}
	survivors, err := n.surveyAlone(ctx)
	return n, survivors, err
}

// loadLostPartitions is prepareSalvage for a server that has only its part of a backup. It takes from that the partitions that
// no running server holds. The new node has yet to hear from the others, so it would take any other partition for lost too.
func (h *Host) loadLostPartitions(ctx context.Context, n *node, backup *Manifest) (*node, []survivor, error) {
	survivors, err := n.surveyAlone(ctx)
	if err != nil {
		return nil, nil, err
	}
	others := survivors[1:]
	if !slices.ContainsFunc(others, survivor.holdsAnyCopy) {
		return nil, nil, fmt.Errorf("%s has only its part of a backup: %w", h.Name, ErrOnlyABackup)
	}
	lost := slices.DeleteFunc(backup.heldBy(h.Name), func(p paddock.Partition) bool {
		return slices.ContainsFunc(others, func(s survivor) bool { return s.Last[p].Index > 1 })
	})
	if len(lost) == 0 {
		return nil, nil, fmt.Errorf("%s has only its part of a backup, and other servers have copies of all those partitions; salvage there", h.Name)
	}
	if err := h.checkPart(backup.Backup); err != nil {
		return nil, nil, err
	}
	if err := h.obey(ctx, &order{load: &loadRequest{backup.Backup, lost}}); err != nil {
		return nil, nil, err
	}
	n = h.node.Load()
	if err := n.awaitReplicas(ctx, lost); err != nil {
		return nil, nil, err
	}
	if err := n.endStandBy(ctx); err != nil {
		return nil, nil, err
	}
	survivors[0].endings, err = n.endings(ctx)
	return n, survivors, err
}

// awaitReplicas returns once the node has opened its replicas of the partitions.
func (n *node) awaitReplicas(ctx context.Context, partitions []paddock.Partition) error {
	for {
		areOpen, err := ask(ctx, n, func() bool {
			return !slices.ContainsFunc(partitions, func(p paddock.Partition) bool { return n.slots[p].group == nil })
		})
		if areOpen || err != nil {
			return err
		}
		if !wait.For(ctx, tickInterval) {
			return paddock.Interrupted(ctx)
		}
	}
}

// salvageIfLost reports whether p is here without a majority, and whether it was salvaged.
// Once it has begun it outlasts ctx, so that no step is under way when this server says that it is not salvaging.
func (n *node) salvageIfLost(ctx context.Context, p paddock.Partition, generation uint64, isLatest, uneven bool) (lost, found bool, _ error) {
	if ctx.Err() != nil {
		return false, false, paddock.Interrupted(ctx)
	}
	ctx = context.WithoutCancel(ctx)
	var isLost, isFound bool
	done, err := ask(ctx, n, func() <-chan struct{} {
		isLost = n.started && n.slots[p].group != nil && !n.mayRecover(p)
		if !isLost || !isLatest {
			return nil
		}
		self, replica := n.self, n.self.NewReplica(n.random)
		leap := generation<<roster.GenerationShift | uint64(uint8(self))<<leaperShift
		return n.reopen(p, func() (err error) { isFound, err = n.salvage(p, self, replica, leap, uneven); return err })
	})
	if done != nil {
		_, err = await(ctx, n, done)
	}
	if err != nil {
		return false, false, err
	}
	return isLost, isFound, nil
}

// surveyAlone returns the running servers, this one first, as they were while no other was salvaging.
//
// A server says that it is salvaging before it asks the others, so of two that begin together at least one
// sees the other. The one with the greater name then gives way at once, and the other waits a little for that.
func (n *node) surveyAlone(ctx context.Context) ([]survivor, error) {
	for began := time.Now(); ; {
		survivors, err := n.survey(ctx)
		if err != nil {
			return nil, err
		}
		at := slices.IndexFunc(survivors, func(s survivor) bool { return s.Salvaging && s.Name != n.Name })
		if at < 0 {
			return survivors, nil
		}
		rival := survivors[at].Name
		if rival < n.Name || time.Since(began) > rivalPatience || !wait.For(ctx, tickInterval) {
			return nil, fmt.Errorf("%s is salvaging; try again when it has finished", rival)
		}
	}
}

func (n *node) survey(ctx context.Context) ([]survivor, error) {
	own, err := n.endings(ctx)
	if err != nil {
		return nil, err
	}
	status, err := ask(ctx, n, n.status)
	if err != nil {
		return nil, err
	}
	survivors := []survivor{{endings: own}}
	for _, other := range status.Members {
		if !other.Up || other.Name == n.Name {
			continue
		}
		theirs, err := askEndings.Call(ctx, n.Pool.To(other.Addr), &wire.Empty{})
		if err != nil {
			return nil, fmt.Errorf("asking %s what it holds: %w", other.Name, err)
		}
		if len(theirs.Last) == len(n.slots) && len(theirs.Runs) == len(n.slots) {
			survivors = append(survivors, survivor{other.Addr, theirs})
		}
	}
	return survivors, nil
}

func nextGeneration(survivors []survivor) uint64 {
	generation := uint64(min(max(time.Now().Unix(), 0), latestGeneration))
	for _, s := range survivors {
		generation = max(generation, max(s.LatestIncarnation, s.Incarnation, s.HighWater.Incarnation)+1)
		for _, last := range s.Last {
			generation = max(generation, roster.Generation(max(last.Term, last.Index))+leastGenerations)
		}
	}
	return generation
}

// latestHolder names the survivor whose copy of p goes furthest, of those that have every entry
// which any of them knows to be committed. The first wins a tie.
//
// The last entries alone do not tell. A later term's entry that was never committed can stand, in
// one log, where a still later leader has committed an earlier term's entry in the others.
func latestHolder(survivors []survivor, p paddock.Partition) string {
	var committed raftlog.Position
	for _, s := range survivors {
		if runs := s.Runs[p]; runs[0].Index > committed.Index {
			committed = runs[0]
		}
	}
	latest := survivors[0]
	for _, s := range survivors[1:] {
		if s.has(p, committed) && (!latest.has(p, committed) || s.Last[p].IsAfter(latest.Last[p])) {
			latest = s
		}
	}
	return latest.Name
}

// has reports whether the copy has an entry that is at least as late as any it knows to be committed.
func (e *endings) has(p paddock.Partition, entry raftlog.Position) bool {
	at := slices.IndexFunc(e.Runs[p], func(end raftlog.Position) bool { return end.Index >= entry.Index })
	return at >= 0 && e.Runs[p][at].Term == entry.Term
}

// loadCopy returns the progress of p's state, and the last entry that its log can bring it to.
func (n *node) loadCopy(p paddock.Partition, self roster.ServerID) (state raftlog.Progress, last raftlog.Position, err error) {
	state, err = n.loadProgress(p, self)
	log := raftlog.Of(n.disk, p, state.Replica)
	err = errors.Join(err, disk.Load(n.disk.Log, log.Keys.Truncation(), &log.Start), log.LoadLast())
	// If destroy was cut short, it left a log without its state.
	if last = state.Applied; last.Index >= log.Start.Index && log.End().IsAfter(last) {
		last = log.End()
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
//
// The new replica takes the slot first, and the state then changes in one batch. A crash between
// the two leaves a retired replica with all its data, which the next salvage takes up.
func (n *node) salvage(p paddock.Partition, self roster.ServerID, replica, leap uint64, uneven bool) (found bool, _ error) {
	state, last, err := n.loadCopy(p, self)
	if err != nil || last.Index <= 1 {
		return false, err
	}
	batch, err := n.replay(p, state)
	if err != nil {
		return false, err
	}
	at := raftlog.Position{Index: leap, Term: leap}
	batch.Set(raftlog.ProgressKey(p), disk.Encode(&raftlog.Progress{Replica: replica, Applied: at, Members: roster.Membership{Index: at.Index, Voters: []uint64{replica}}, Transplanted: true}), nil)
	if err = n.Salvaged(p, batch, leap, uneven); err == nil {
		err = n.assign(p, replica)
	}
	if err != nil {
		batch.Close()
		return false, err
	}
	if err := errors.Join(n.disk.State.Commit(batch, pebble.NoSync), n.disk.State.Flush()); err != nil {
		return false, err
	}
	return true, n.dropOtherLogs(p, replica)
}

// replay returns a batch, which can be read, with the writes of every entry that the state lacks.
func (n *node) replay(p paddock.Partition, state raftlog.Progress) (*pebble.Batch, error) {
	log, err := raftlog.Open(n.disk, p, state, 0)
	if err != nil {
		return nil, err
	}
	return n.replayBetween(log, state.Applied.Index, log.Last())
}

func (n *node) replayBetween(log *raftlog.Log, applied, last uint64) (*pebble.Batch, error) {
	var gathered raftlog.WriteSet
	for next := applied + 1; next <= last; {
		entries, err := log.Read(next, last+1, replayedBytes)
		if err == nil {
			err = gathered.Add(entries)
		}
		if err != nil {
			return nil, err
		}
		next += uint64(len(entries))
	}
	gathered.Condense()
	return gathered.Drain(n.disk.State.NewIndexedBatch()), nil
}
