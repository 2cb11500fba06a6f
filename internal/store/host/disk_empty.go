package host

import (
	"cmp"
	"context"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/net/wire"
	"github.com/paddockfs/paddock/internal/net/witness"
	"github.com/paddockfs/paddock/internal/store/host/roster"
)

// An empty directory may be a new disk, or only the mount point of one that is late, and an old copy may have been attached
// by mistake. So a start on either does nothing that the right disk's return could not undo. It founds no filesystem, and it records
// no mark, which would make the right disk count as old, until every partition has a leader. Only an operator's order changes that.

// A diskKind is what a start takes its disk for.
type diskKind int

const (
	// A currentDisk is the one that the server last ran on.
	currentDisk diskKind = iota
	// A foundingDisk is the first of a founder, and a restoredDisk was put back on purpose. Only an order makes either.
	foundingDisk
	restoredDisk
	// A replacementDisk is empty or old.
	replacementDisk
	// An abandonedDisk has a history that the others have given up. Without its roster it is a replacementDisk.
	abandonedDisk
)

const wentBack = "the other metadata servers were put back to a backup without this one, and have carried on from there"

// judgeDisk asks the witnesses about the disk, and chooses the node's incarnation. If ctx ends, it goes by those that have answered.
func (n *node) judgeDisk(ctx context.Context, found past) diskKind {
	n.incarnation.Store(found.incarnation)
	n.restoring.Store(found.restoring)
	n.panel.Recall(found.incarnation, found.mark)
	isOld := false
	n.consult(ctx, func(ctx context.Context) (err error) {
		outsiders, otherSets := n.outsiders()
		n.panel.Outsiders, n.panel.Neighbours, n.panel.OtherSets = outsiders, nil, nil
		if !n.isEvidentlyOld(found) && n.order.restore == nil { // only a disk that may be believed needs sure witnesses
			n.panel.Neighbours, n.panel.OtherSets = n.neighbours(), otherSets
		}
		isOld, err = n.panel.Judge(ctx, found.lineage, found.mark)
		return err
	})
	n.incarnation.Store(n.panel.Incarnation())
	if kind, ordered := n.orderedKind(found); ordered {
		return kind
	}
	switch {
	case found.mark != 0 && (n.panel.Incarnation() > found.incarnation || n.panel.IsAbandoned()):
		return abandonedDisk
	case isOld || n.isEvidentlyOld(found):
		return replacementDisk
	}
	return currentDisk
}

// isEvidentlyOld reports whether the disk is known not to be the latest, whatever the witnesses say.
func (n *node) isEvidentlyOld(found past) bool {
	return found.mark == 0 || found.wentBack || n.behind || n.highWater.Load().outdates(found, n.Origin()) || n.isCopy()
}

// giveUpHistory keeps a copy of an abandoned disk, unless a restore was declared. The others may have gone back by mistake.
func (n *node) giveUpHistory(found past) error {
	if n.incarnation.Load() > found.incarnation {
		n.Log.Warn(wentBack + ", so what only this disk has is given up")
		return nil
	}
	path, err := n.disk.KeepAbandoned(found.mark)
	if err == nil {
		n.Log.Error(wentBack+", though no restore was declared; what only this disk has is set aside, so delete that if they were meant to go back", "kept", path)
	}
	return err
}

// orderedKind answers at once an order that cannot, or need not, be carried out.
func (n *node) orderedKind(found past) (kind diskKind, ordered bool) {
	var refusal error
	switch {
	case n.ctx.Err() != nil:
		return 0, false
	case n.order.found != nil:
		// The other founders may have been so quick that they have begun to refill this one.
		if refusal = n.mayFound(found); refusal == nil && found.mark == 0 {
			return foundingDisk, true
		}
	case n.order.restore != nil:
		if refusal = n.mayRestore(found); refusal == nil {
			return restoredDisk, true
		}
	}
	n.answerOrder(refusal)
	return 0, false
}

// prepareDisk returns once a disk of that kind may boot with the batch.
func (n *node) prepareDisk(ctx context.Context, kind diskKind, batch *pebble.Batch) (err error) {
	switch kind {
	case currentDisk:
		return nil
	case foundingDisk:
		return n.foundReplicas(batch)
	case restoredDisk:
		err = n.reincarnate(batch)
	case abandonedDisk:
		if err = n.replaceRoster(n.Founding); err == nil {
			err = n.standBy()
		}
	case replacementDisk:
		err = n.standBy()
	}
	if err == nil {
		err = n.givenRoom(n.ctx, func() error { return n.panel.Forget(n.ctx) })
	}
	if err == nil && kind != restoredDisk {
		n.consult(ctx, n.panel.Ask) // the witnesses may all have been empty when they were first asked
	}
	return cmp.Or(err, n.ctx.Err())
}

// heedWitness runs at each tick, for a server that has run through a restore of the others.
func (n *node) heedWitness() {
	switch own := n.panel.Own; {
	case !n.started:
	case own.Incarnation() > n.incarnation.Load():
		n.restarting = true
	case n.standingBy:
	case own.IsAbandoned():
		// Nobody declared that restore, so no number has leapt, and all that this process remembers will be given out again.
		n.disk.Fail(errors.New(wentBack + "; start this one again, and it will be refilled"))
	case n.isOvertaken():
		n.written.Ring()
	}
}

// confront waits until this start has judged its disk.
func (h *Host) confront(ctx context.Context, seen *witness.Sighting) (*witness.Verdict, error) {
	n := h.node.Load()
	if _, err := await(ctx, n, n.marked); err != nil {
		return nil, err
	}
	verdict, err := h.panel.Own.Judge(seen, n.slots[paddock.Control].term.Load() != nil)
	if err == nil && verdict.WentBack {
		h.confronted.Do(func() {
			h.Log.Error("a mount has seen changes that the servers no longer have: they were put back to older disks; if that was not meant, stop them all and mount the right ones",
				"credential", wire.PeerOf(ctx).Name)
		})
	}
	return verdict, err
}

// replaceRoster takes up a roster whatever its version.
func (n *node) replaceRoster(r *roster.Roster) error {
	saved, err := ask(n.ctx, n, func() error {
		n.useRoster(r.WithAddresses(n.ownEntry))
		return n.saveRoster(n.roster, pebble.Sync)
	})
	return cmp.Or(err, saved)
}

// Origin returns the founding that this server's disk belongs to, or zero.
func (h *Host) Origin() witness.Founding { return h.panel.Own.Founding() }

// RollbackPast returns this server's boot if it has lost its mark among those, or else zero.
func (h *Host) RollbackPast(marks witness.Recorded) uint64 { return h.panel.Own.RollbackPast(marks) }

func (h *Host) complainOfFounding(addr string) {
	if _, said := h.foreigners.LoadOrStore(addr, true); !said {
		h.Log.Error("ignoring a server whose disk is from another founding of this filesystem; one of the two started on an empty directory, so stop it and mount its disk", "addr", addr)
	}
}

// standBy starts empty replicas that no leader is told of, and returns once the disk may take the last one's place.
func (n *node) standBy() error {
	if n.panel.Highest() == 0 && n.highWater.Load().Mark == 0 && n.incarnation.Load() == 0 {
		n.Log.Info(`this disk is empty, so the server waits for "paddock format" if the filesystem is new, or for "paddock meta add" if only the server is; ` +
			"if its disk was not mounted, stop it and mount that")
	} else {
		n.Log.Warn("this disk is empty or out of date, so its replicas will be copied afresh before they vote, once every partition has a leader; " +
			`if the right disk was not mounted, stop this server and mount it; if all disks were put back on purpose, run "paddock restore"`)
	}
	batch := n.disk.Log.NewBatch()
	if err := n.retireReplicas(batch); err != nil {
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
	if !n.started || !n.standingBy && !n.restoring.Load() {
		return
	}
	for p := range paddock.Partition(len(n.slots)) {
		if leader := n.leaderOf(p); leader == nil || !n.hasMajority(leader) {
			return
		}
	}
	n.replace.Ring()
	if n.restoring.Load() {
		n.endRestoring()
	}
}

// hasMajority reports whether most of the voters have told this start that their servers still hold them, and hear that leader.
// One that is up may be of another history than the leader, and take nothing from it.
func (n *node) hasMajority(leader *claim) bool {
	leading, following := roster.ServerOf(leader.Leader), 0
	for _, voter := range leader.Members.Voters {
		id := roster.ServerOf(voter)
		if n.isAlive(leader.Partition, voter) && (id == leading || id == n.self || n.peer(id).report.hearsLeader(leading)) {
			following++
		}
	}
	return 2*following > len(leader.Members.Voters)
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
