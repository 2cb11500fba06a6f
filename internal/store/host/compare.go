package host

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/store/host/raftlog"
	"github.com/paddockfs/paddock/internal/wait"
)

// Raft keeps logs equal, and takes it on trust that states are. A row that is damaged before
// it is checksummed would go unnoticed on a follower until that leads. So states are compared:
//
//  1. The leader writes a marker to the log. It deletes a key that never exists, and so changes nothing.
//  2. Each replica hashes its state as of that entry, and asks the other voters for their hashes.
//  3. A replica that finds a majority agreed on another hash gives up its place, and is copied afresh.
//  4. If hashes differ and none has a majority, the leader answers no read until one has.

const (
	// The first comparison of a term comes after firstComparison, unless somebody is waiting for it.
	firstComparison = 10 * time.Second
	// The later ones are comparisonRest apart, or restPerWork times as long as the hashing took.
	comparisonRest = time.Minute
	restPerWork    = 100
	// A replica waits digestPatience for another's hashing to begin or go on, beyond the time that its own took.
	digestPatience = 5 * time.Second
	digestTimeout  = time.Second
	digestPause    = 100 * time.Millisecond
)

var errUncompared = fmt.Errorf("%w: too few replicas answered a comparison", paddock.ErrUnavailable)

var errDisputed = fmt.Errorf("%w: the replicas of a partition differ, and no majority says which is right; start every metadata server", paddock.ErrUnavailable)

func markerKey(p paddock.Partition) []byte { return append(raftlog.Numbered(p), 0, '=') }

// A comparison is a term's knowledge of whether its state is the majority's.
type comparison struct {
	wanted wait.Bell
	// awaited is set once somebody has waited for the next verdict.
	awaited atomic.Bool
	// disputed says that the last verdict found states to differ, and no majority.
	disputed atomic.Bool
	// verdicts takes the outcome of the one marker that is under way.
	verdicts chan verdict

	mu     sync.Mutex
	agreed bool
	// next is closed when a verdict comes, and then last has it.
	next chan struct{}
	last error
}

type verdict struct {
	err     error
	hashing time.Duration
}

// Agreed returns nil if a majority of the voters has been seen, in this term, to have the leader's state.
// If not, it waits for a comparison. ErrCorrupt means that states differ, and no majority says which is right.
func (t *Term) Agreed(ctx context.Context) error {
	c := &t.comparison
	c.mu.Lock()
	agreed, next := c.agreed, c.next
	c.mu.Unlock()
	if agreed {
		return nil
	}
	c.awaited.Store(true)
	c.wanted.Ring()
	select {
	case <-next:
	case <-t.ctx.Done():
		return paddock.ErrNotLeader
	case <-ctx.Done():
		return paddock.Interrupted(ctx)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.last
}

// CheckUndisputed comes before a read, since the leader's state may be the damaged one. If it fails, the states are compared again.
func (t *Term) CheckUndisputed() error {
	if !t.comparison.disputed.Load() {
		return nil
	}
	t.comparison.wanted.Ring()
	return errDisputed
}

func (c *comparison) note(err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !errors.Is(err, errUncompared) {
		c.agreed = err == nil
		c.disputed.Store(errors.Is(err, paddock.ErrCorrupt))
	}
	c.awaited.Store(false)
	close(c.next)
	c.last, c.next = err, make(chan struct{})
}

// beginComparing runs in the loop, before anybody else has the term.
func (t *Term) beginComparing() {
	c := &t.comparison
	c.wanted, c.verdicts, c.next = wait.NewBell(), make(chan verdict, 1), make(chan struct{})
	c.agreed = len(t.group.otherVoters()) == 0
	if !c.agreed || len(t.group.node.roster.Placement[t.Partition]) > 1 {
		t.group.node.workers.Go(t.compareContinually)
	}
}

func (t *Term) compareContinually() {
	c := &t.comparison
	for rest := firstComparison; ; {
		v := t.compareAfter(rest)
		if t.ctx.Err() != nil {
			return
		}
		c.note(v.err)
		rest = max(comparisonRest, restPerWork*v.hashing)
		wait.For(t.ctx, rest/restPerWork+v.hashing) // those who wait ask again at once
	}
}

// compareAfter waits for the rest and then for this server's other routine comparisons, unless somebody wants a verdict.
// A hashing keeps the rows of its moment on the disk, so several slow ones at once would take room for longer.
func (t *Term) compareAfter(rest time.Duration) verdict {
	c, routine := &t.comparison, t.group.node.hashPace.routineComparison
	select {
	case <-time.After(rest):
		select {
		case routine <- struct{}{}:
			defer func() { <-routine }()
		case <-c.wanted:
		case <-t.ctx.Done():
		}
	case <-c.wanted:
	case <-t.ctx.Done():
	}
	if _, err := t.Write(raftlog.Writes{}.Append(string(markerKey(t.Partition)), nil)); err == nil {
		select {
		case v := <-c.verdicts:
			return v
		case <-t.ctx.Done():
		}
	}
	return verdict{err: errUncompared}
}

// noticeMarker begins a comparison if the jobs, which are yet to be applied, have a marker. It belongs to the applier.
func (g *group) noticeMarker(ctx context.Context, jobs []applyJob) error {
	marked, err := g.stateAtMarker(jobs, markerKey(g.partition))
	if marked == nil {
		return err
	}
	if g.stopComparing != nil {
		g.stopComparing()
	}
	ctx, g.stopComparing = context.WithCancel(ctx)
	h := newHashing(g.id, marked.at)
	if marked.term != nil {
		h.awaited = &marked.term.comparison.awaited
	}
	g.slot.hashing.Store(h)
	g.node.workers.Go(func() {
		if v := g.compare(ctx, marked.rows, h); marked.term != nil {
			marked.term.comparison.verdicts <- v
		}
	})
	return nil
}

func (g *group) compare(ctx context.Context, state *markedRows, own *hashing) verdict {
	hashing, err := own.run(ctx, g.node.hashPace, state, raftlog.ProgressKey(g.partition))
	if err != nil {
		return verdict{errUncompared, hashing}
	}
	others, err := ask(ctx, g.node, func() []voter {
		if !g.isVoter() {
			return nil
		}
		return g.otherVoters()
	})
	if err != nil {
		return verdict{errUncompared, hashing}
	}
	votes := g.gatherSums(ctx, own, others, digestPatience+hashing)
	return verdict{g.judge(ctx, own.digest.Load().Sum, votes, len(others)+1), hashing}
}

func (g *group) judge(ctx context.Context, own uint64, votes map[uint64]int, voters int) error {
	for sum, count := range votes {
		if 2*count > voters && sum == own {
			return nil
		} else if 2*count > voters {
			g.node.post(g.giveWay)
			<-ctx.Done() // whoever waits for the verdict is sent to the next leader
			return paddock.ErrNotLeader
		}
	}
	if len(votes) == 1 {
		return errUncompared
	}
	g.node.Log.Error("the replicas of a partition differ, and no majority says which is right; start every metadata server", "partition", g.partition)
	return fmt.Errorf("the replicas of partition %d differ, and no majority says which is right; start every metadata server: %w",
		g.partition, paddock.ErrCorrupt)
}

// gatherSums counts the voters that have each hash, until one has a majority, or all have answered or been given up.
func (g *group) gatherSums(ctx context.Context, own *hashing, others []voter, patience time.Duration) map[uint64]int {
	ctx, cancel := context.WithCancel(ctx)
	var asking sync.WaitGroup
	defer asking.Wait()
	defer cancel()
	answers := make(chan *digest, len(others))
	for _, v := range others {
		asking.Go(func() { answers <- g.awaitDigest(ctx, v, own, patience) })
	}
	votes := map[uint64]int{own.digest.Load().Sum: 1}
	for range others {
		if theirs := <-answers; theirs != nil {
			if votes[theirs.Sum]++; 2*votes[theirs.Sum] > len(others)+1 {
				break
			}
		}
	}
	return votes
}

// awaitDigest returns nil if the voter does not come up with its hash as of that entry, and gets no nearer to it for that long.
func (g *group) awaitDigest(ctx context.Context, v voter, own *hashing, patience time.Duration) *digest {
	for progress, progressAt := uint64(0), time.Now(); v.peer != nil && time.Since(progressAt) < patience; {
		call, cancel := context.WithTimeout(ctx, digestTimeout)
		theirs, err := askDigest.Call(call, v.peer.client, &digestRequest{Partition: g.partition, Awaited: own.awaited.Load()})
		cancel()
		switch {
		case err != nil || theirs.Replica != v.id || theirs.At != own.at:
		case theirs.Unfinished == 0:
			return theirs
		case theirs.Unfinished > progress:
			progress, progressAt = theirs.Unfinished, time.Now()
		}
		if err != nil && !paddock.Transient(err) || !wait.For(ctx, digestPause) {
			break
		}
	}
	return nil
}

func (n *node) lastDigest(request *digestRequest) *digest {
	if int(request.Partition) >= len(n.slots) {
		return &digest{}
	}
	h := n.slots[request.Partition].hashing.Load()
	if h == nil {
		return &digest{}
	}
	if request.Awaited {
		h.awaited.Store(true)
	}
	return h.digest.Load()
}

// giveWay gives the slot to an empty replica, which the leader will fill.
func (g *group) giveWay() {
	if g.stopped {
		return
	}
	n, p := g.node, g.partition
	n.Log.Error("this server's replica of a partition differs from the majority's, and will be copied afresh; check its memory and its disk", "partition", p)
	replica := n.self.NewReplica(n.random)
	n.reopen(p, func() error { return n.assign(p, replica) })
}
