package delegation

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/wait"
)

const (
	// keepPlace is how long a claim waits for its claimant's next call. One that has died holds up the queue for no longer.
	keepPlace = 2 * time.Second
	// These bound a partition's memory. Claims count by credential, so that one cannot crowd out another.
	maxClaims, maxRecalls = 1 << 16, 1 << 20
	maxRecallsPerReply    = 1 << 16
)

var errTooManyClaims = fmt.Errorf("too many claims on files: %w", paddock.ErrBusy)

// queues are the claims and recalls of one partition, in one term. Only files that somebody waits for are here.
type queues struct {
	mu      sync.Mutex
	byFile  map[paddock.Inode]*queue
	inboxes map[paddock.Epoch]*inbox
	claims  map[string]int // by credential
	recalls int
}

type queue struct {
	file     paddock.Inode
	claims   []*claim // the oldest first, and one for each epoch at most
	recalled map[paddock.Epoch]recall
}

type recall struct {
	grant int64 // see namespace.GrantOf
	since time.Time
}

type claim struct {
	api.ClaimRequest
	credential string
	expires    time.Time
	// ready stops further calls from putting off its expiry, or a claimant could hold the head of the queue for ever.
	ready bool
	moved wait.Bell
}

// An inbox has what is recalled from one epoch.
type inbox struct {
	files map[paddock.Inode]struct{}
	polls int
	news  wait.Bell
}

func newQueues() *queues {
	return &queues{byFile: map[paddock.Inode]*queue{}, inboxes: map[paddock.Epoch]*inbox{}, claims: map[string]int{}}
}

// join returns the epoch's claim, which goes last if it is new.
func (qs *queues) join(r api.ClaimRequest, credential string, now time.Time) (*claim, error) {
	qs.mu.Lock()
	defer qs.mu.Unlock()
	q := qs.byFile[r.Inode]
	if q == nil {
		q = &queue{file: r.Inode, recalled: map[paddock.Epoch]recall{}}
	}
	c := q.claimOf(r.Epoch)
	if c == nil {
		if qs.claims[credential] >= maxClaims {
			return nil, errTooManyClaims
		}
		qs.claims[credential]++
		c = &claim{ClaimRequest: r, credential: credential, moved: wait.NewBell()}
		qs.byFile[r.Inode], q.claims = q, append(q.claims, c)
	}
	c.Mode = r.Mode
	if !c.ready {
		c.expires = now.Add(claimHold + keepPlace)
	}
	return c, nil
}

func (q *queue) claimOf(epoch paddock.Epoch) *claim {
	if i := slices.IndexFunc(q.claims, func(c *claim) bool { return c.Epoch == epoch }); i >= 0 {
		return q.claims[i]
	}
	return nil
}

// isTurnOf takes an epoch that has no claim for the last.
func (qs *queues) isTurnOf(file paddock.Inode, epoch paddock.Epoch, mode api.Delegation) bool {
	qs.mu.Lock()
	defer qs.mu.Unlock()
	q := qs.byFile[file]
	if q == nil {
		return true
	}
	for _, earlier := range q.claims {
		if earlier.Epoch == epoch {
			break
		}
		if mode != api.Shared || earlier.Mode != api.Shared {
			return false
		}
	}
	return true
}

// wake rings the claims whose turn it is.
func (q *queue) wake() {
	for _, c := range q.claims {
		c.moved.Ring()
		if c.Mode != api.Shared {
			return
		}
	}
}

func (qs *queues) changed(file paddock.Inode, epoch paddock.Epoch, mode api.Delegation) {
	qs.mu.Lock()
	defer qs.mu.Unlock()
	q := qs.byFile[file]
	if q == nil {
		return
	}
	// A holder that asks again for what it has must not start its time again.
	if mode == api.NoDelegation {
		qs.endRecall(q, epoch)
		q.wake()
	} else {
		qs.remove(q, func(c *claim) bool { return c.Epoch == epoch })
	}
}

func (qs *queues) leave(gone *claim) {
	qs.mu.Lock()
	defer qs.mu.Unlock()
	if q := qs.byFile[gone.Inode]; q != nil {
		qs.remove(q, func(c *claim) bool { return c == gone })
	}
}

func (qs *queues) expire(now time.Time) {
	qs.mu.Lock()
	defer qs.mu.Unlock()
	expired := func(c *claim) bool { return now.After(c.expires) }
	for _, q := range qs.byFile {
		if slices.ContainsFunc(q.claims, expired) {
			qs.remove(q, expired)
		}
	}
}

// remove needs qs.mu.
func (qs *queues) remove(q *queue, chosen func(*claim) bool) {
	for _, c := range q.claims {
		if !chosen(c) {
			continue
		}
		qs.claims[c.credential]--
		if qs.claims[c.credential] == 0 {
			delete(qs.claims, c.credential)
		}
	}
	q.claims = slices.DeleteFunc(q.claims, chosen)
	q.wake()
	if len(q.claims) == 0 {
		for holder := range q.recalled {
			qs.endRecall(q, holder)
		}
		delete(qs.byFile, q.file)
	}
}

// recall takes note of all the holders that are in a claim's way. It returns those that were recalled more than timeout ago.
func (qs *queues) recall(c *claim, holders []paddock.Epoch, grants map[paddock.Epoch]int64, now time.Time, timeout time.Duration) (overdue []paddock.Epoch) {
	qs.mu.Lock()
	defer qs.mu.Unlock()
	q := qs.byFile[c.Inode]
	if q == nil {
		return nil
	}
	if len(holders) == 0 && !c.ready {
		c.expires = now.Add(keepPlace)
	}
	c.ready = len(holders) == 0
	slices.Sort(holders)
	for holder := range q.recalled {
		if _, holds := slices.BinarySearch(holders, holder); !holds {
			qs.endRecall(q, holder)
		}
	}
	for _, holder := range holders {
		if q.recalled[holder].grant != grants[holder] {
			qs.endRecall(q, holder) // its release went unheard here
		}
		switch last, recalled := q.recalled[holder]; {
		case recalled && now.Sub(last.since) > timeout:
			overdue = append(overdue, holder)
		case !recalled && qs.recalls < maxRecalls:
			qs.recalls++
			q.recalled[holder] = recall{grants[holder], now}
			box := qs.inboxOf(holder)
			box.files[q.file] = struct{}{}
			box.news.Ring()
		}
	}
	return overdue
}

// endRecall needs qs.mu.
func (qs *queues) endRecall(q *queue, holder paddock.Epoch) {
	if _, recalled := q.recalled[holder]; recalled {
		qs.recalls--
		delete(q.recalled, holder)
		delete(qs.inboxes[holder].files, q.file)
		qs.dropIdleInbox(holder)
	}
}

// awaitRecalls returns all that is recalled from the epoch, once any of it is new or ctx has ended.
func (qs *queues) awaitRecalls(ctx context.Context, epoch paddock.Epoch) (files []paddock.Inode) {
	qs.mu.Lock()
	box := qs.inboxOf(epoch)
	box.polls++
	qs.mu.Unlock()

	box.news.Await(ctx)

	qs.mu.Lock()
	defer qs.mu.Unlock()
	box.polls--
	qs.dropIdleInbox(epoch)
	for file := range box.files {
		if len(files) == maxRecallsPerReply {
			break
		}
		files = append(files, file)
	}
	return files
}

// inboxOf needs qs.mu.
func (qs *queues) inboxOf(epoch paddock.Epoch) *inbox {
	if qs.inboxes[epoch] == nil {
		qs.inboxes[epoch] = &inbox{files: map[paddock.Inode]struct{}{}, news: wait.NewBell()}
	}
	return qs.inboxes[epoch]
}

// dropIdleInbox needs qs.mu.
func (qs *queues) dropIdleInbox(epoch paddock.Epoch) {
	if box := qs.inboxes[epoch]; box.polls == 0 && len(box.files) == 0 {
		delete(qs.inboxes, epoch)
	}
}
