package host

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/store/disk"
)

const (
	// A server raises its mark with each write to its log. It tells the witnesses at once, but only once
	// in markInterval, unless a commit depends on it: see attest.go.
	markInterval = time.Second
	// A start raises the mark by at least startLeap, past any that another copy of the disk reached and did not tell.
	// As nanoseconds it is less than a restart takes, or a crash loop would use up marks that a start after a restore will take.
	startLeap = 1 << 26
	// An idle server repeats the marks that it knows every reminderInterval, for witnesses that lost theirs.
	reminderInterval = 10 * time.Second
	// witnessSeats bounds how many other metadata servers are witnesses, and so how many syncs a mark costs.
	witnessSeats = 6
	// complaintDelay is how long a start waits for witnesses before it says so.
	complaintDelay = 5 * time.Second
)

// keepMark finds out from the witnesses whether the disk can be believed, starts
// the replicas, and then keeps the witnesses up to date.
func (n *node) keepMark() error {
	if err := n.takeOath(); err != nil {
		return err
	}
	for remind := time.After(reminderInterval); ; {
		raised := false
		select {
		case <-n.written:
			raised = true
		case <-remind:
		case <-n.ctx.Done():
			return nil
		}
		round, cancel := context.WithTimeout(n.ctx, markInterval)
		n.panel.Peers, remind = n.witnessesWithout(nil), time.After(reminderInterval)
		if n.panel.Record(round, n.mark.Load()) != nil {
			remind = time.After(0)
		} else {
			n.waived.Store(false)
			if raised {
				<-round.Done()
			}
		}
		cancel()
	}
}

// takeOath starts replicas that have forgotten nothing. It returns once
// the witnesses could tell this start from any before it.
func (n *node) takeOath() error {
	ctx, cancel := n.untilVouched()
	defer cancel()
	mark, err := loadNumber(n.disk.Log, markKey)
	if err != nil {
		return err
	}
	heard, err := n.keepHeard()
	if err != nil {
		return err
	}
	if n.excusedBefore, err = n.loadExcused(); err != nil {
		return err
	}
	batch := n.disk.Log.NewBatch()
	batch.Delete(heardKey, nil)
	batch.Delete(excusedKey(0), nil)
	batch.Delete(excusedKey(1), nil)
	kind := n.judgeDisk(ctx, mark, heard)
	n.excusedBefore, n.panel.OtherPeers = nil, nil
	if n.ctx.Err() != nil {
		return n.ctx.Err()
	}
	switch kind {
	case foundingDisk:
		n.foundReplicas(batch)
	case abandonedDisk:
		if err := n.forgetRoster(); err != nil {
			return err
		}
		kind = replacementDisk
		fallthrough
	case replacementDisk:
		if err := n.standBy(mark); err != nil {
			return err
		}
		n.learnFounding(ctx) // the witnesses may all have been empty when they were first asked
	}
	found := mark
	if mark, err = n.raiseMark(batch, max(mark, n.panel.Highest())); err != nil {
		return err
	}
	if kind == currentDisk {
		n.panel.Skip(n.ctx, found, mark, ctx.Err() != nil)
	}
	n.mark.Store(mark)
	// This fails only if the operator has vouched, or the node has stopped.
	n.consult(ctx, func(ctx context.Context) error { return n.panel.Record(ctx, mark) })
	if n.ctx.Err() != nil {
		return n.ctx.Err()
	}
	if n.Joined != nil {
		n.Joined()
	}
	if kind != replacementDisk {
		err = n.startReplicas(false)
	}
	n.post(func() { n.standingBy, n.announce = false, true })
	close(n.marked)
	return err
}

// keepHeard returns what this server had heard of the others when it last took part. The others overwrite
// its ledger as soon as it starts, so a copy is kept until a start has judged the disk by it.
func (n *node) keepHeard() ([]byte, error) {
	kept, err := disk.Get(n.disk.Log, heardKey)
	if err != nil || len(kept) > 0 || len(n.heard) == 0 {
		return kept, err
	}
	return n.heard, n.disk.Log.Set(heardKey, n.heard, pebble.Sync)
}

// consult begins again whenever the roster changes. An old or empty disk may name
// only servers that are long gone, and learns of the others when they report to it.
func (n *node) consult(ctx context.Context, call func(context.Context) error) error {
	for {
		round, cancel := context.WithCancel(ctx)
		n.panel.Peers, n.panel.OtherPeers = n.witnessesWithout(nil), nil
		for _, excused := range n.excusedBefore {
			n.panel.OtherPeers = append(n.panel.OtherPeers, n.witnessesWithout(excused))
		}
		watched := make(chan struct{})
		go func() {
			defer close(watched)
			select {
			case <-n.rosterChanged:
				cancel()
			case <-round.Done():
			}
		}()
		err := call(round)
		cancel()
		if <-watched; err == nil || ctx.Err() != nil {
			return err
		}
	}
}

// untilVouched returns a context that ends if an operator answers for the disk.
func (n *node) untilVouched() (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(n.ctx)
	n.workers.Go(func() {
		for complaint := time.After(complaintDelay); ctx.Err() == nil; {
			select {
			case <-complaint:
				n.post(n.complainOfWitnesses)
			case <-n.vouched:
				cancel()
			case <-ctx.Done():
			}
		}
	})
	return ctx, cancel
}

func (n *node) complainOfWitnesses() {
	if !n.started {
		n.Log.Warn("waiting for other servers to say whether this disk is up to date; if too many are gone for good, run: paddock meta vouch " + n.Name)
	}
}

// raiseMark commits the batch with a new mark. Taking the time into account
// makes two copies of one disk differ even if each is started just once.
func (n *node) raiseMark(batch *pebble.Batch, above uint64) (uint64, error) {
	mark := startingMark(above, n.panel.MarkBase(), time.Now())
	batch.Set(markKey, encode(numbers{mark}), nil)
	return mark, n.disk.Log.Commit(batch, pebble.Sync)
}

func startingMark(above, base uint64, now time.Time) uint64 {
	return max(above+startLeap, base+uint64(now.UnixNano()))
}

func (n *node) foundReplicas(batch *pebble.Batch) {
	self := n.Founding.idOf(n.Name)
	for i := range n.slots {
		if p := paddock.Partition(i); n.Founding.places(p, self) {
			batch.Set(slotKey(p), encode(numbers{self.foundingReplica()}), nil)
		}
	}
}

// retireReplicas gives each replica's slot to a new, empty one. The old replica's
// votes and acknowledgements are then simply those of a member that has died.
// Its data stays until a snapshot replaces it, in case there is nothing better left.
func (n *node) retireReplicas(batch *pebble.Batch, seed uint64) error {
	random := rand.New(rand.NewPCG(seed, uint64(time.Now().UnixNano())))
	for i := range n.slots {
		key := slotKey(paddock.Partition(i))
		old, err := loadNumber(n.disk.Log, key)
		if err != nil {
			return err
		}
		if old != 0 {
			batch.Set(key, encode(numbers{serverOf(old).newReplica(random)}), nil)
		}
	}
	return nil
}

// startReplicas has the loop open the replicas that the disk names.
func (n *node) startReplicas(standingBy bool) (err error) {
	replicas := make([]uint64, len(n.slots))
	for p := range replicas {
		if replicas[p], err = loadNumber(n.disk.Log, slotKey(paddock.Partition(p))); err != nil {
			return err
		}
	}
	n.post(func() {
		n.started, n.startedAt, n.standingBy, n.announce = true, n.now, standingBy, true
		for p, replica := range replicas {
			if n.slots[p].replica = replica; replica != 0 {
				n.reopen(paddock.Partition(p), func() error { return nil })
			}
		}
	})
	return nil
}

// Vouch ends this server's wait for witnesses, on an operator's word that its disk is the one that
// it last ran on. Any witness that says otherwise still counts. The server then attests without them until they answer.
func (h *Host) Vouch(ctx context.Context) error {
	n := h.node.Load()
	started, err := ask(ctx, n, func() bool { return n.started && !n.standingBy })
	if err != nil {
		return err
	}
	if started && n.awaited.Load() == nil {
		return errors.New(h.Name + " is not waiting for witnesses")
	}
	n.waived.Store(true)
	n.vouched.Ring()
	return nil
}
