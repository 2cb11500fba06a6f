package host

import (
	"context"

	"github.com/cockroachdb/pebble/v2"

	"github.com/paddockfs/paddock"
)

// An empty directory may be a new disk, or only the mount point of one that is late. So a start on it
// must do nothing that the real disk's return could not undo, unless the store has shown that it can do without that disk:
//
//   - It founds no filesystem if this server has ever run, or until every other founder has said that it has not.
//   - It records no mark, which would make the real disk count as old, until every partition has a leader.
//
// The second holds for an old copy too, which may have been attached by mistake.

// A diskKind is what a start takes its disk for.
type diskKind int

const (
	// A currentDisk is the one that the server last ran on, or the first of a server that is being added.
	currentDisk diskKind = iota
	// A foundingDisk is the first of a founder.
	foundingDisk
	// A replacementDisk is empty or old, and the server has run on another.
	replacementDisk
)

// judgeDisk asks the witnesses about a disk with that mark. If ctx ends, it goes by those that have answered.
func (n *node) judgeDisk(ctx context.Context, mark uint64) diskKind {
	unanswered := n.consult(ctx, n.panel.Ask)
	isNew := mark == 0 && !n.HasJoined && !n.behind && unanswered == nil
	if isNew && n.panel.Highest() == 0 && n.Founding.idOf(n.Name) != 0 {
		// The quorum may all have started on empty directories too.
		n.Log.Info("no filesystem has been made yet, and none is until every metadata server in the description has started")
		n.consult(ctx, n.panel.AskEveryPeer) // an operator may vouch for going ahead without some
	}
	switch {
	case n.panel.Highest() > mark || n.behind || mark == 0 && !isNew:
		return replacementDisk
	case isNew:
		return foundingDisk
	}
	return currentDisk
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

// considerReplacing runs at each tick. A partition that has a leader has a majority without this server's last disk.
func (n *node) considerReplacing() {
	if !n.standingBy {
		return
	}
	for p := range n.slots {
		if n.leaderOf(paddock.Partition(p)) == nil {
			return
		}
	}
	n.replace.Ring()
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
