package host

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/net/witness"
	"github.com/paddockfs/paddock/internal/store/disk"
	"github.com/paddockfs/paddock/internal/store/host/raftlog"
	"github.com/paddockfs/paddock/internal/store/host/roster"
)

const (
	// A server raises its mark with each write to its log. It tells the witnesses at once, but only once
	// in markInterval, unless a commit depends on it: see disk_attest.go.
	markInterval = time.Second
	// A start raises the mark by startLeap, past any that another copy of the disk reached and did not tell.
	// It tells the witnesses the disk's mark first, so no disk is ever more than one leap ahead of them.
	startLeap = 1 << 26
	// An idle server repeats the marks that it knows every reminderInterval, for witnesses that lost theirs.
	reminderInterval = 10 * time.Second
	// witnessSeats bounds how many other metadata servers are witnesses, and so how many syncs a mark costs, unless a partition has more replicas.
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
	n.workers.Go(n.keepHighWater)
	n.workers.Go(n.keepOverheard)
	n.workers.Go(func() {
		n.panel.Own.KeepIntroduced(n.ctx, n.Pool, func() []string { return slices.Concat(n.witnessesWithout(nil), n.BlockServers, n.SpreadBlockServers) })
	})
	if _, err := n.raiseMark(); err != nil { // so that even an idle boot has a recorded mark to be known by
		return err
	}
	for remind := time.After(reminderInterval); ; {
		raised := false
		select {
		case <-n.written:
			raised = true
			n.unnoted.Ring()
		case <-remind:
		case <-n.ctx.Done():
			return nil
		}
		if n.isOvertaken() {
			if _, err := n.raiseMark(); err != nil {
				return err
			}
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

// isOvertaken reports whether a witness has come up with a higher mark than the disk's, from a history that this
// server has left. Unless the server passes that mark, its next start takes the disk for an old one.
func (n *node) isOvertaken() bool { return n.panel.Own.Heard()[n.Name] > n.mark.Load() }

// raiseMark has the log's writer store a mark above any that is known.
func (n *node) raiseMark() (uint64, error) {
	raised := make(chan uint64, 1)
	select {
	case n.raises <- raised:
	case <-n.ctx.Done():
		return 0, n.ctx.Err()
	}
	return await(n.ctx, n, raised)
}

// A past is what a disk says of where it has been.
type past struct {
	incarnation, mark   uint64
	lineage             witness.Lineage
	restoring, wentBack bool
}

func (n *node) loadPast() (found past, _ error) {
	stored := make(disk.Numbers, 4)
	log := n.disk.Log
	err := errors.Join(disk.Load(log, incarnationKey, stored[:1]), disk.Load(log, markKey, stored[1:2]), disk.Load(log, restoringKey, stored[2:3]),
		disk.Load(log, wentBackKey, stored[3:]), disk.Load(log, lineageKey, &found.lineage))
	found.incarnation, found.mark, found.restoring, found.wentBack = stored[0], stored[1], stored[2] != 0, stored[3] != 0
	return found, err
}

// takeOath starts replicas that have forgotten nothing. It returns once
// the witnesses could tell this start from any before it.
func (n *node) takeOath() error {
	ctx, cancel := n.untilVouched()
	defer cancel()
	found, err := n.loadPast()
	if err != nil {
		return err
	}
	if found.mark, err = n.finishLastWrite(found); err != nil {
		return err
	}
	if n.excusedBefore, err = n.loadExcused(); err != nil {
		return err
	}
	if err := n.readGap(found); err != nil {
		return err
	}
	kind := n.judgeDisk(ctx, found)
	n.excusedBefore, n.panel.OtherPeers, n.panel.Outsiders = nil, nil, nil
	if n.ctx.Err() != nil {
		return n.ctx.Err()
	}
	if kind == abandonedDisk {
		if err := n.giveUpHistory(found); err != nil {
			return err
		}
	}
	batch := n.disk.Log.NewBatch()
	if err := n.prepareDisk(ctx, kind, batch); err != nil {
		return err
	}
	standsBy := kind == replacementDisk || kind == abandonedDisk
	if standsBy {
		found.lineage = nil // the others will refill the disk, so the server loses nothing that they have
	}
	gap := n.judgeGap(kind, batch)
	if err := n.boot(ctx, found, batch); err != nil {
		return err
	}
	if n.gap.Store(gap); !standsBy {
		err = n.startReplicas(false)
	}
	n.post(func() { n.standingBy, n.announce = false, true })
	close(n.marked)
	n.answerOrder(err)
	return err
}

// boot commits the batch with a new boot and its first mark, and has the witnesses record that.
func (n *node) boot(ctx context.Context, found past, batch *pebble.Batch) error {
	n.panel.Recall(found.incarnation, found.mark)
	mark, lineage := max(found.mark, n.panel.Highest(), n.highWater.Load().Mark)+startLeap, found.lineage.Next(found.mark, ctx.Err() != nil)
	batch.Set(markKey, disk.Encode(disk.Numbers{mark}), nil)
	batch.Set(lineageKey, disk.Encode(lineage), nil)
	batch.Set(incarnationKey, disk.Encode(disk.Numbers{n.incarnation.Load()}), nil)
	batch.Delete(wentBackKey, nil)
	batch.Delete(excusedKey(0), nil)
	batch.Delete(excusedKey(1), nil)
	if err := n.disk.Log.Commit(batch, pebble.Sync); err != nil {
		return err
	}
	n.bootID = lineage[len(lineage)-1].ID
	n.mark.Store(mark)
	// This fails only if the operator has vouched, or the node has stopped.
	n.consult(ctx, func(ctx context.Context) error { return n.panel.Record(ctx, mark) })
	if n.ctx.Err() == nil {
		if err := n.adoptBackup(); err != nil {
			return err
		}
		if err := n.noteStart(mark); err != nil {
			return err
		}
		n.panel.Own.SpeakFor(n.Name, lineage, mark)
	}
	return n.ctx.Err()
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

// retireReplicas gives each replica's slot to a new, empty one. The old replica's
// votes and acknowledgements are then simply those of a member that has died.
// Its data stays until a snapshot replaces it, in case there is nothing better left.
func (n *node) retireReplicas(batch *pebble.Batch) error {
	random := rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))
	for i := range n.slots {
		key := raftlog.SlotKey(paddock.Partition(i))
		old, err := disk.LoadNumber(n.disk.Log, key)
		if err != nil {
			return err
		}
		if old != 0 {
			batch.Set(key, disk.Encode(disk.Numbers{roster.ServerOf(old).NewReplica(random)}), nil)
		}
	}
	return nil
}

// startReplicas has the loop open the replicas that the disk names.
func (n *node) startReplicas(standingBy bool) (err error) {
	replicas := make([]uint64, len(n.slots))
	for p := range replicas {
		if replicas[p], err = disk.LoadNumber(n.disk.Log, raftlog.SlotKey(paddock.Partition(p))); err != nil {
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
