// Package reclaim gives space back. It is the only code that destroys anything,
// and each of its duties first makes sure that nobody can want the thing again:
//
//   - A trash entry is dropped when it expires (trash.go), by the clocks of most servers (trash_time.go), and never for want of room. Its inode may then be unlinked.
//   - An unlinked inode is freed once it is closed to opens and no mount holds it (unlinked.go).
//   - A dead piece is discarded at once: the transaction that listed it dropped its last extent, and signed the row (dead.go).
//   - A piece that is partly overwritten is split where it lies, and its unused parts are then dead (split.go).
//   - An orphan is discarded once its tenure is sealed and neither a reverse map nor an extent names it (sweep.go, evidence.go, digests.go).
//   - An arena that wastes room has its pieces copied, which then are dead (compact.go, compactor.go, move.go). After a salvage, fsck searches for the copies (search.go).
//     After a restore of the block servers it needs the originals, so those are kept while a copy is missing (originals.go).
//
// All the work is stored, and a row is removed only after its work is done, so a
// new leader carries on from whatever it finds (backlog.go), and what fails is set aside as package job says. When in doubt a duty leaves the
// bytes where they are: a leak can be found later, and a wrong free cannot be undone.
package reclaim

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/net/wire"
	"github.com/paddockfs/paddock/internal/store"
	"github.com/paddockfs/paddock/internal/wait"
)

// Config is what one metadata server gives to reclaiming.
type Config struct {
	// Store must have been opened with Lookout as its Gate, and not be running yet.
	Store   *store.Store
	Lookout *Lookout
	Pool    *wire.Pool
	Server  *wire.Server
	Log     *slog.Logger
	Metrics prometheus.Registerer // may be nil
}

type reclaimer struct {
	store      *store.Store
	lookout    *Lookout
	pool       *wire.Pool
	server     *wire.Server
	log        *slog.Logger
	metrics    metrics
	absent     absentees
	candidates *candidates
	discards   wait.Batcher[*DeadRequest]
	inquiries  wait.Batcher[*reckoning]
	// sweeping admits the sweeps that may be at work, and recounting one recount.
	sweeping, recounting chan struct{}
	// sweeper is nil unless this server leads the control partition.
	sweeper atomic.Pointer[sweeper]
	// recounters has a *recounter for each partition that this server leads.
	recounters sync.Map
	// whole has, for an arena that was seen to hold all that was moved into it, the runs of its servers at the time.
	whole *lru.Cache[paddock.ArenaID, map[string]uint64]
	// trashTerms has a *trashTerm for each partition that this server leads.
	trashTerms sync.Map
}

type metrics struct {
	freedInodes, deadBytes, orphanBytes, compactedBytes, droppedArenas, recountedExtents prometheus.Counter
}

// Start makes the server reclaim space in whichever partitions it leads.
func Start(config Config) {
	counter := func(name, help string) prometheus.Counter {
		return promauto.With(config.Metrics).NewCounter(prometheus.CounterOpts{Name: "paddock_reclaim_" + name + "_total", Help: help})
	}
	r := &reclaimer{store: config.Store, lookout: config.Lookout, pool: config.Pool, server: config.Server, log: config.Log, candidates: newCandidates()}
	r.sweeping, r.recounting = make(chan struct{}, sweepsAtOnce), make(chan struct{}, 1)
	r.discards = wait.Batcher[*DeadRequest]{Pause: discardPause, Most: batchesPerDiscard, Do: r.discardTogether}
	r.inquiries = wait.Batcher[*reckoning]{Pause: time.Duration(r.store.Partitions()) * inquiryPause, Do: r.inquire}
	r.absent.until = map[string]time.Time{}
	r.whole, _ = lru.New[paddock.ArenaID, map[string]uint64](1 << 12) // fails only for a size below 1
	r.metrics = metrics{
		freedInodes:      counter("inodes", "Unlinked inodes that were freed."),
		deadBytes:        counter("dead_bytes", "Bytes of dead pieces that were discarded, over all copies."),
		orphanBytes:      counter("orphan_bytes", "Bytes that sweeps discarded, over all copies."),
		compactedBytes:   counter("compacted_bytes", "Bytes that compaction rewrote, counted once."),
		droppedArenas:    counter("arenas", "Empty arenas that were dropped."),
		recountedExtents: counter("recounted_extents", "Extents that were read to recount their digests, after an upgrade, a repair or damage."),
	}
	r.exportTrash(config.Metrics)
	DiscardDead.Handle(config.Server, r.discardDead)
	listPieces.Handle(config.Server, r.listPieces)
	listUsed.Handle(config.Server, r.listUsed)
	repack.Handle(config.Server, r.repack)
	relocate.Handle(config.Server, r.relocate)
	askTrash.Handle(config.Server, r.answerTrash)
	AskPolicies.Handle(config.Server, r.answerPolicies)
	askRenewal.Handle(config.Server, r.answerRenewal)
	NoteOutages.Handle(config.Server, r.noteOutages)
	Sweep.Handle(config.Server, r.sweepNow)
	r.store.WhileLeading(func(term context.Context, p paddock.Partition) {
		var duties sync.WaitGroup
		duties.Go(func() { r.freeUnlinked(term, p) })
		duties.Go(func() { r.forwardDead(term, p) })
		duties.Go(func() { r.splitThinned(term, p) })
		duties.Go(func() { r.keepDigests(term, p) })
		duties.Go(func() { r.expireTrash(term, p) })
		duties.Go(func() { r.keepTrashTime(term, p) })
		duties.Go(func() { r.handDownPolicies(term, p) })
		if p == paddock.Control {
			duties.Go(func() { r.sweepOnRequest(term) })
			duties.Go(func() { r.compactOnRequest(term) })
			duties.Go(func() { r.returnToPinned(term) })
			duties.Go(func() { r.forgetOldCompactions(term) })
		}
		duties.Wait()
	})
}

// trouble logs a failure. Those that come of a server being away are expected, and are simply tried again.
func (r *reclaimer) trouble(ctx context.Context, doing string, err error) {
	level := slog.LevelWarn
	if paddock.Transient(err) || ctx.Err() != nil {
		level = slog.LevelDebug
	}
	r.log.Log(ctx, level, "could not "+doing, "error", err)
}
