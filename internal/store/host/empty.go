package host

import (
	"cmp"
	"context"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/net/wire"
	"github.com/paddockfs/paddock/internal/net/witness"
	"github.com/paddockfs/paddock/internal/wait"
)

// An empty directory may be a new disk, or only the mount point of one that is late. So a start on it
// must do nothing that the real disk's return could not undo, unless the store has shown that it can do without that disk:
//
//   - It founds no filesystem if this server has ever run, or until every other founder has said that it has not.
//   - It records no mark, which would make the real disk count as old, until every partition has a leader.
//
// The second holds for an old copy too, which may have been attached by mistake. And should a second
// filesystem be founded all the same, its servers and the first one's ignore each other: see witness.Founding.

// A diskKind is what a start takes its disk for.
type diskKind int

const (
	// A currentDisk is the one that the server last ran on, or the first of a server that is being added.
	currentDisk diskKind = iota
	// A foundingDisk is the first of a founder.
	foundingDisk
	// A replacementDisk is empty or old, and the server has run on another.
	replacementDisk
	// An abandonedDisk has a history that the others have given up. Without its roster it is a replacementDisk.
	abandonedDisk
)

const wentBack = "the other metadata servers were put back to a time before this disk's, and have carried on from there"

// judgeDisk asks the witnesses about a disk with that mark. If ctx ends, it goes by those that have answered.
func (n *node) judgeDisk(ctx context.Context, mark uint64, heard []byte) diskKind {
	n.panel.Recall(n.ctx, mark)
	unanswered := n.consult(ctx, n.panel.Ask)
	isNew := mark == 0 && !n.HasJoined && !n.behind && unanswered == nil
	if isNew && n.panel.Highest() == 0 {
		n.awaitFounding(ctx)
	}
	switch {
	case n.panel.IsAbandoned(heard):
		n.Log.Error(wentBack + ", so what only this disk has is given up")
		return abandonedDisk
	case n.panel.Highest() > mark || n.behind || mark == 0 && !isNew:
		return replacementDisk
	case isNew:
		return foundingDisk
	}
	return currentDisk
}

// stopIfServing ends a server that has run through a restore of the others, and leaves the evidence for its next start.
// All that the process remembers is of the abandoned history, down to who leads.
func (h *Host) stopIfServing(ctx context.Context, ledger []byte) error {
	n := h.node.Load()
	serving, err := ask(ctx, n, func() bool {
		if n.mark.Load() == 0 {
			return false // this start has yet to judge its disk
		}
		n.disk.Fail(cmp.Or(n.disk.Log.Set(heardKey, ledger, pebble.Sync), errors.New(wentBack+"; start this one again, and it will be refilled")))
		return true
	})
	if serving {
		<-n.stopped
	}
	return err
}

// confront waits until this start has told the witnesses which marks it skipped.
func (h *Host) confront(ctx context.Context, seen *witness.Sighting) (*witness.Verdict, error) {
	n := h.node.Load()
	if _, err := await(ctx, n, n.marked); err != nil {
		return nil, err
	}
	verdict, err := h.panel.Own.Judge(seen, h.Name, n.slots[paddock.Control].term.Load() != nil)
	if err == nil && verdict.WentBack {
		h.confronted.Do(func() {
			h.Log.Error("a mount has seen changes that the servers no longer have: they were put back to older disks; if that was not meant, stop them all and mount the right ones",
				"credential", wire.PeerOf(ctx).Name)
		})
	}
	return verdict, err
}

// forgetRoster goes back to the description, as on an empty disk.
func (n *node) forgetRoster() error {
	saved, err := ask(n.ctx, n, func() error {
		n.useRoster(n.Founding)
		return n.saveRoster(n.Founding, pebble.Sync)
	})
	return cmp.Or(err, saved)
}

// awaitFounding asks every other founder, since a quorum may all have started on empty directories too. If none
// has run, the first draws the founding and the others wait to hear of it. An operator may vouch for going ahead without.
func (n *node) awaitFounding(ctx context.Context) {
	if n.Founding.idOf(n.Name) != 0 {
		n.Log.Info("no filesystem has been made yet, and none is until every metadata server in the description has started")
		if n.consult(ctx, n.panel.AskEveryPeer) != nil {
			return
		}
	}
	// Some of those answers may be old by now. A server that is to be added waits too, since its mark must be of the founding.
	for n.consult(ctx, n.panel.Ask) == nil && !n.panel.IsFounded() {
		if n.Founding.idOf(n.Name) == 1 {
			n.panel.Found(n.ctx)
			return
		}
		wait.For(ctx, tickInterval)
	}
}

// learnFounding waits for a witness that knows the founding, which this start's mark must be of.
func (n *node) learnFounding(ctx context.Context) {
	n.panel.Recall(n.ctx, 0)
	for !n.panel.IsFounded() && wait.For(ctx, tickInterval) {
		n.consult(ctx, n.panel.Ask)
	}
}

// Origin returns the founding that this server's disk belongs to, or zero.
func (h *Host) Origin() witness.Founding { return h.panel.Own.Founding() }

// RollbackPast returns the latest start of a server from before one of the marks, or zero. See package witness.
func (h *Host) RollbackPast(marks witness.Recorded) uint64 { return h.panel.Own.RollbackPast(marks) }

func (h *Host) complainOfFounding(addr string) {
	if _, said := h.foreigners.LoadOrStore(addr, true); !said {
		h.Log.Error("ignoring a server whose disk is from another founding of this filesystem; one of the two started on an empty directory, so stop it and mount its disk", "addr", addr)
	}
}

// standBy starts empty replicas that no leader is told of, and returns once the disk may take the last one's place.
func (n *node) standBy(mark uint64) error {
	n.Log.Warn("this disk is empty or out of date, so its replicas will be copied afresh before they vote, once every partition has a leader; " +
		"if the right disk was not mounted, stop this server and mount it")
	batch := n.disk.Log.NewBatch()
	if err := n.retireReplicas(batch, max(mark, n.panel.Highest())); err != nil {
		return err
	}
	if err := n.disk.Log.Commit(batch, pebble.Sync); err != nil {
		return err
	}
	if err := n.startReplicas(true); err != nil {
		return err
	}
	_, err := await(n.ctx, n, n.replace)
	return err
}

// considerReplacing runs at each tick. A partition whose leader has a majority can do without this server's last disk.
// The claim alone does not show that, since a leader is slow to learn that its followers are gone.
func (n *node) considerReplacing() {
	if !n.standingBy {
		return
	}
	for p := range paddock.Partition(len(n.slots)) {
		if leader := n.leaderOf(p); leader == nil || !n.hearsMajority(p, leader.Members.Voters) {
			return
		}
	}
	n.replace.Ring()
}

// hearsMajority reports whether most of the voters have told this start that their servers still hold them.
func (n *node) hearsMajority(p paddock.Partition, voters []uint64) bool {
	alive := 0
	for _, voter := range voters {
		if n.isAlive(p, voter) {
			alive++
		}
	}
	return 2*alive > len(voters)
}

// endStandBy gives up the server's last disk for this older copy, which a salvage is about to use.
// An empty disk has nothing to salvage, and goes on waiting.
func (n *node) endStandBy(ctx context.Context) error {
	standingBy, err := ask(ctx, n, func() bool { return n.standingBy })
	if !standingBy {
		return err
	}
	copies, err := n.endings(ctx)
	if err != nil {
		return err
	}
	for _, last := range copies.Last {
		if last.Index > 1 {
			n.replace.Ring()
			_, err = await(ctx, n, n.marked)
			break
		}
	}
	return err
}
