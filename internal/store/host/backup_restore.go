package host

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/net/wire"
	"github.com/paddockfs/paddock/internal/net/witness"
	"github.com/paddockfs/paddock/internal/store/disk"
	"github.com/paddockfs/paddock/internal/store/host/roster"
	"github.com/paddockfs/paddock/internal/wait"
)

// Disks that were put back on purpose have the same bytes as disks that were put back by mistake, so only an operator can
// make them count. A restore does that under a new *incarnation*, a number above any that a running server has stored or heard of:
//
//  1. It asks the running servers what they hold. Of each partition it needs copies that meet every majority of its voters.
//  2. Each of those servers retires its replicas, and stores the incarnation. No partition can then commit in an earlier one.
//     If their disks were copied during a backup, they first make new databases from that (backup_revert.go).
//  3. It asks them again, and the latest copy of each partition becomes the only one, as in a salvage.
//
// Servers take nothing from an earlier incarnation. One that hears of a later one gives up its disk and is refilled, whether that
// was put back too or has the history that was abandoned. A restore that is cut short is simply run again.

// These are stored under restoringKey from the second step until every partition has a leader.
const (
	restoringEven = 1 + iota
	restoringUneven
)

// Restored is the outcome of a restore.
type Restored struct {
	Incarnation uint64 `json:"incarnation"`
	// Servers are those whose disks took part.
	Servers []string `json:"servers"`
	// Addrs are where they answer.
	Addrs []string `json:"-"`
	// Uneven says that their disks were copied at different moments, so the partitions may disagree.
	Uneven bool `json:"uneven"`
	// Lacking says that the block servers' copies lack some data. A repair names the files.
	Lacking bool `json:"lacking,omitempty"`
	// Backup is when "paddock backup begin" was run, if the disks were copied after that.
	Backup time.Time `json:"backup,omitzero"`
	// Awaited are block servers that did not answer, and have the only copies of some of the backup's data.
	Awaited []string `json:"awaited,omitempty"`
}

// A Point is what a restore goes back to, on disks that have an open backup. If it is empty, that must be evident.
type Point string

// The points.
const (
	ToBackup Point = "backup"
	ToLatest Point = "latest"
)

// RestoreOptions say what a restore may go back to.
type RestoreOptions struct {
	To Point
	// KeepLaterSets says that only some of the fixed sets were meant to go back.
	KeepLaterSets bool
	// CheckData, if set, asks the block servers for the data that the metadata needs. Its failure refuses the restore.
	CheckData func(context.Context, Source, Point) (DataReport, error)
	// Prepare, if set, is given the addresses of servers before they are asked what they hold. Its failure refuses the restore.
	Prepare func(ctx context.Context, addrs []string) error
}

// A DataReport is what a restore has to do without.
type DataReport struct {
	// These are as in Restored, and the operator has agreed to them.
	Lacking bool
	Awaited []string
	// Unrepaired says that some partition has gone back in time before, and still awaits its repair.
	Unrepaired bool
}

// Restore declares that the disks of the metadata servers were put back on purpose. It finds them through those at
// the given addresses, and waits until ctx ends for enough of them. It changes nothing until it has checked every part.
func Restore(ctx context.Context, pool *wire.Pool, addrs []string, options RestoreOptions) (*Restored, error) {
	var servers []survivor
	var data DataReport
	err := persist(ctx, func() (err error) {
		if servers, err = gather(ctx, pool, addrs, options); err != nil {
			return err
		}
		backup := backupAmong(servers)
		if backup != nil && options.To != ToBackup {
			err = backup.checkCopied(servers)
		}
		if err == nil && options.CheckData != nil {
			data, err = options.CheckData(ctx, Source{backup, pool, servers}, options.To)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	result := &Restored{Incarnation: nextGeneration(servers), Lacking: data.Lacking, Awaited: data.Awaited}
	request := &restoreRequest{Incarnation: result.Incarnation, Roster: newestRoster(servers)}
	if backup := backupAmong(servers); backup != nil {
		request.Backup, result.Backup = backup.Backup, backup.Began()
		if err := orderAll(ctx, pool, servers, checkBackup, func(survivor) *BackupRequest { return &BackupRequest{backup.Backup} }); err != nil {
			return nil, err
		}
	} else {
		request.Uneven = areUneven(servers)
	}
	result.Uneven = request.Uneven || data.Lacking || data.Unrepaired
	for _, s := range servers {
		result.Servers, result.Addrs = append(result.Servers, s.Name), append(result.Addrs, s.addr)
	}
	if err := orderAll(ctx, pool, servers, orderRestore, func(survivor) *restoreRequest { return request }); err != nil {
		return nil, cutShort(err)
	}
	if servers, err = askAll(ctx, pool, result.Addrs); err != nil {
		return nil, cutShort(err)
	}
	if err := checkCopies(servers); err != nil && request.Backup == 0 { // any one copy from a backup is whole
		return nil, cutShort(err)
	}
	return result, cutShort(orderAll(ctx, pool, servers, orderTakeOver, func(s survivor) *takeOverRequest {
		share := &takeOverRequest{Incarnation: result.Incarnation, Uneven: result.Uneven}
		for p := range paddock.Partition(len(s.Last)) {
			if latestHolder(servers, p) == s.Name {
				share.Partitions = append(share.Partitions, p)
			}
		}
		return share
	}))
}

// areUneven reports whether the disks were copied at different moments.
func areUneven(servers []survivor) bool {
	return slices.ContainsFunc(servers, func(s survivor) bool {
		return s.Uneven || slices.ContainsFunc(servers, s.isLaterThan) || slices.ContainsFunc(servers, s.overheardMoreOf)
	})
}

func cutShort(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("the restore was cut short, so run it again: %w", err)
}

// gather returns the servers that answer, if their disks are enough for a restore.
func gather(ctx context.Context, pool *wire.Pool, addrs []string, options RestoreOptions) ([]survivor, error) {
	to := options.To
	var refusal error
	ask := func(addrs []string) ([]survivor, error) {
		if options.Prepare != nil {
			refusal = cmp.Or(refusal, options.Prepare(ctx, addrs))
		}
		servers, err := askAll(ctx, pool, addrs)
		for i := 0; to == ToLatest && i < len(servers); i++ {
			servers[i].Backup = nil
		}
		return servers, err
	}
	servers, err := ask(addrs)
	if len(servers) == 0 || refusal != nil {
		return nil, cmp.Or(refusal, err)
	}
	r := newestRoster(servers)
	for _, s := range servers {
		r = r.WithAddresses(slices.Concat(s.Roster.Servers, s.Renumbered))
	}
	added, _ := ask(slices.DeleteFunc(r.AddrsExcept(""), func(addr string) bool { return slices.Contains(addrs, addr) }))
	if refusal != nil {
		return nil, refusal
	}
	// A trial of a backup names the servers that were added to its original, at the addresses where they still run.
	for _, s := range added {
		if slices.ContainsFunc(s.Site, func(addr string) bool { return slices.Contains(servers[0].Site, addr) }) {
			servers = append(servers, s)
		}
	}
	slices.SortStableFunc(servers, func(a, b survivor) int { return cmp.Compare(a.Name, b.Name) })
	servers = slices.CompactFunc(servers, func(a, b survivor) bool { return a.Name == b.Name })
	if backup := backupAmong(servers); backup != nil {
		return backup.parts(servers)
	}
	if to == ToBackup {
		return nil, fmt.Errorf("%w from any server whose disk was copied during a backup", paddock.ErrUnavailable)
	}
	if err := checkJudged(servers); err != nil {
		return nil, err
	}
	for _, s := range servers {
		if err := s.checkAmong(servers, options.KeepLaterSets); err != nil {
			return nil, err
		}
	}
	return servers, checkCopies(servers)
}

func newestRoster(servers []survivor) *roster.Roster {
	if backup := backupAmong(servers); backup != nil {
		return &backup.Roster
	}
	return slices.MaxFunc(servers, func(a, b survivor) int { return cmp.Compare(a.Roster.Version, b.Roster.Version) }).Roster
}

// checkAmong refuses a server that was not put back with the others. Its copies would be the latest, and would undo the restore.
func (s survivor) checkAmong(servers []survivor, keepLaterSets bool) error {
	for _, other := range servers {
		switch {
		case witness.Founding(s.Founding).Conflicts(witness.Founding(other.Founding)):
			return fmt.Errorf("the disks of %s and %s are from different formattings of this filesystem; stop the one that is wrong", s.Name, other.Name)
		case s.Current && s.isLaterThan(other):
			return fmt.Errorf("%s has not been put back, and its disk is later than %s's; put it back too, or stop it", s.Name, other.Name)
		case s.Current && s.overheardMoreOf(other) && !keepLaterSets:
			return fmt.Errorf(`%s has not been put back, and its disk is later than %s's; put its set back too or, if only some sets are to go back, give "--keep-later-sets"`, s.Name, other.Name)
		}
	}
	return nil
}

// isLaterThan reports whether this server's disk knows of a time that the other's has not reached.
func (s survivor) isLaterThan(other survivor) bool {
	return other.Mark != 0 && (s.Incarnation > other.Incarnation || other.Lineage.Lost(s.Seen[other.Name]))
}

// checkCopies fails unless the servers have, between them, every entry that was committed when their disks were copied.
func checkCopies(servers []survivor) error {
	for p := range paddock.Partition(len(servers[0].Last)) {
		name := latestHolder(servers, p)
		latest := servers[slices.IndexFunc(servers, func(s survivor) bool { return s.Name == name })]
		var missing []string
		for _, voter := range latest.Voters[p] {
			name := latest.Roster.NameOf(roster.ServerOf(voter))
			if !slices.ContainsFunc(servers, func(s survivor) bool { return s.Name == name && s.Last[p].Index > 1 }) {
				missing = append(missing, name)
			}
		}
		if 2*len(missing) > len(latest.Voters[p]) {
			return fmt.Errorf(`%w from enough copies of partition %d; start %s on a disk of the backup or, if none is left, see "paddock meta salvage --help"`,
				paddock.ErrUnavailable, p, strings.Join(missing, " or "))
		}
	}
	return nil
}

// mayRestore follows the asking of the witnesses.
func (n *node) mayRestore(found past) error {
	if ordered := n.order.restore.Incarnation; ordered <= found.incarnation || ordered < n.panel.Incarnation() {
		return fmt.Errorf("%s has heard of a later restore", n.Name)
	}
	return nil
}

// reincarnate is the second step. The batch also gets the incarnation, with the start's mark.
func (n *node) reincarnate(batch *pebble.Batch) error {
	if n.order.restore.Uneven {
		// The marks that show it are forgotten as the witnesses learn of the incarnation, so this cannot wait for the batch.
		if err := n.disk.Log.Set(restoringKey, disk.Encode(disk.Numbers{restoringUneven}), pebble.Sync); err != nil {
			return err
		}
	} else {
		batch.Set(restoringKey, disk.Encode(disk.Numbers{restoringEven}), nil)
	}
	n.incarnation.Store(n.order.restore.Incarnation)
	n.restoring.Store(true)
	return cmp.Or(n.replaceRoster(n.order.restore.Roster), n.retireReplicas(batch), n.panel.Own.Learn(n.ctx, n.Origin(), n.incarnation.Load()))
}

// takeOver is the third step.
func (h *Host) takeOver(ctx context.Context, r *takeOverRequest) error {
	n := h.node.Load()
	for _, p := range r.Partitions {
		for found := false; !found; {
			if int(p) >= len(n.slots) || !n.restoring.Load() || n.incarnation.Load() != r.Incarnation {
				return fmt.Errorf("%s is not restoring partition %d in incarnation %d", h.Name, p, r.Incarnation)
			}
			var err error
			if _, found, err = n.salvageIfLost(ctx, p, r.Incarnation, true, r.Uneven); err != nil {
				return err
			}
			if !found && !wait.For(ctx, tickInterval) { // its empty replica is still being opened
				return paddock.Interrupted(ctx)
			}
		}
	}
	return nil
}

// endRestoring is called once every partition has a leader again.
func (n *node) endRestoring() {
	n.restoring.Store(false)
	n.work(n.removeRestored)
	n.work(func() error { return n.disk.Log.Set(restoringKey, disk.Encode(disk.Numbers{0}), pebble.Sync) })
}

// hearOfIncarnation passes the news in an envelope on to this server's witness, which nobody may ever call.
func (n *node) hearOfIncarnation(e *envelope) {
	if founding, incarnation := witness.Founding(e.Origin), e.Incarnation; incarnation > n.latestIncarnation {
		n.latestIncarnation = incarnation
		n.work(func() error { return n.panel.Own.Learn(n.ctx, founding, incarnation) })
	}
}
