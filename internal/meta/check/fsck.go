package check

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/client/data"
	"github.com/paddockfs/paddock/internal/lease"
	"github.com/paddockfs/paddock/internal/meta/job"
	"github.com/paddockfs/paddock/internal/meta/reclaim"
	"github.com/paddockfs/paddock/internal/net/route"
	"github.com/paddockfs/paddock/internal/net/wire"
)

const (
	// A round keeps this many findings to repair. The next finds the rest.
	maxRepairsPerRound = 200_000
	// spareRounds ends a repair that goes in circles. Rounds that work through a backlog do not count.
	spareRounds = 100
)

// Options say how a pass is to run.
type Options struct {
	// Repair and VerifyData are for Fsck. ScrubOnce always mends what is safe, and always reads the data.
	Repair, VerifyData bool
	// Progress and Found, if they are not nil, are told of each step forward and of each finding, one call at a time.
	Progress func(Progress)
	Found    func(*Finding)
	// Deliver, if it is not nil, is given Fsck's report before the store forgets which files the repairs have changed.
	Deliver func(*Report) error
	Log     *slog.Logger // may be nil
}

// A checker is one run of Fsck.
type checker struct {
	pass
	Options
	pool   *wire.Pool
	lease  *lease.Lease
	writer *data.Writer
	moves  *reclaim.Search // for the losses that are being repaired
	// sizesAreEven says that the last reading of the tree saw nothing wrong with the directories' totals.
	sizesAreEven bool

	mu     sync.Mutex // guards these while repairs run side by side
	report *Report
	// hasMendedPieces says that a repair has dealt with lost or unsound pieces, which can give files other ones.
	hasMendedPieces bool
}

// Fsck checks the whole filesystem, under an epoch that keeps mounts out until it
// ends. It fails if a mount is live or a server is away. It keeps no state of its
// own, so it may be killed at any step and run again.
func Fsck(ctx context.Context, router *route.Router, pool *wire.Pool, options Options) (*Report, error) {
	if options.Log == nil {
		options.Log = slog.New(slog.DiscardHandler)
	}
	held, err := takeOffline(ctx, router, options.Log)
	if err != nil {
		return nil, err
	}
	if options.Repair {
		defer job.TryAgain(ctx, router, held.Partitions())
	}
	defer leave(ctx, held)
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(held.Context(), func() { cancel(context.Cause(held.Context())) })()
	c := &checker{pass: pass{router: router, partitions: held.Partitions(), progress: options.Progress}, Options: options,
		pool: pool, lease: held, writer: data.NewWriter(held, router, pool, options.Log), report: newReport()}
	defer c.writer.Close()
	if err = c.run(ctx); err != nil && ctx.Err() != nil {
		err = fmt.Errorf("the check was cut short: %w", context.Cause(ctx))
	}
	return c.report, err
}

// leave lets mounts back in, even if ctx has ended. If it fails, the lease runs out instead.
func leave(ctx context.Context, held *lease.Lease) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), leavePatience)
	defer cancel()
	held.Leave(ctx)
}

// run takes the steps in the order of their kinds. Once one leaves a problem behind, the later ones only look.
func (c *checker) run(ctx context.Context) error {
	if err := awaitBlockServers(ctx, c.router, c.Log); err != nil {
		return err
	}
	if err := c.awaitDecisions(ctx); err != nil {
		return err
	}
	c.settleSizes(ctx)
	steps := []func(context.Context, *round) error{c.checkTree, c.checkSettings, c.checkArenas}
	if c.VerifyData {
		steps = append(steps, c.checkData)
	}
	for _, step := range append(steps, c.checkTreeAgain, c.checkSizes, c.checkAccounts) {
		if err := c.converge(ctx, step); err != nil {
			return err
		}
	}
	return c.deliver(ctx)
}

// A round is one look at everything that a step covers.
type round struct {
	problems map[uint64]bool
	// first has the findings of the earliest kind, which are the only ones that may be repaired yet.
	first []Finding
	// losses count only if no earlier repair brings the bytes back.
	losses []Finding
}

// converge repeats a step, repairing the earliest kind of finding each time, until it finds nothing or can do no more.
func (c *checker) converge(ctx context.Context, step func(context.Context, *round) error) error {
	for spare, fruitless := spareRounds, 0; ; {
		known := c.report.Problems
		r, err := c.look(ctx, step)
		if err != nil {
			return err
		}
		// A round that mends nothing gets one more, in case its findings were only stale.
		if len(r.first) == 0 || !c.Repair || c.report.Remaining > 0 || spare == 0 || fruitless == 2 {
			c.report.Remaining += int64(len(r.problems))
			for _, f := range r.losses {
				c.report.noteDamage(&f)
				c.report.AwaitsRepair = c.report.AwaitsRepair || f.MayHaveMoved
			}
			return nil
		}
		if c.report.Problems < known+maxFindingsPerSubject {
			spare--
		}
		mended, err := c.repair(ctx, r.first)
		if err != nil {
			return err
		}
		if fruitless++; mended {
			fruitless = 0
		}
	}
}

func (c *checker) look(ctx context.Context, step func(context.Context, *round) error) (*round, error) {
	r := &round{problems: map[uint64]bool{}}
	if err := c.plan(ctx); err != nil {
		return nil, err
	}
	if err := step(ctx, r); err != nil {
		return nil, err
	}
	return r, c.report.refuseSilence()
}

func (r *Report) refuseSilence() error {
	if len(r.Unexamined) > 0 {
		return fmt.Errorf("block server %s did not answer; start it, or remove it", strings.Join(r.Unexamined, " and "))
	}
	return nil
}

// note adds a finding to the report, and says whether it is news.
func (c *checker) note(f *Finding) bool {
	news := c.report.add(f)
	if news && c.Found != nil {
		c.Found(f)
	}
	return news
}

func (c *checker) gather(r *round, reply *sliceReply) {
	c.report.noteSlice(reply)
	for i := range reply.Findings {
		f := &reply.Findings[i]
		c.note(f)
		if f.Kind == KnownLoss || r.problems[c.report.identity(f)] {
			continue
		}
		r.problems[c.report.identity(f)] = true
		if f.Loss {
			r.losses = append(r.losses, Finding{Inode: f.Inode, Path: f.Path, SnapshotPaths: f.SnapshotPaths, MayHaveMoved: f.MayHaveMoved})
		}
		if len(r.first) > 0 && f.Kind < r.first[0].Kind {
			r.first = nil
		}
		if len(r.first) == 0 || f.Kind == r.first[0].Kind && len(r.first) < maxRepairsPerRound {
			r.first = append(r.first, *f)
		}
	}
}

// checkTree tallies, and looks up references only where the tallies do not come out even.
func (c *checker) checkTree(ctx context.Context, r *round) error {
	model, sums := slice{Salt: rand.Uint64() | 1}, make([]uint64, buckets)
	c.report.Files = 0
	sizes, doubtsSizes := uint64(0), false
	err := c.examine(ctx, "names and extents", model, []part{ledgerPart, ownersPart, nodesPart}, func(reply *sliceReply) {
		c.gather(r, reply)
		c.report.Files += reply.Files
		sizes, doubtsSizes = sizes+reply.SizesTally, doubtsSizes || reply.DoubtsSizes
		for bucket, sum := range reply.Tally[:min(len(reply.Tally), buckets)] {
			sums[bucket] += sum
		}
	})
	c.sizesAreEven = !doubtsSizes && sizes == 0
	if model.Doubted = doubts(sums); err != nil || model.Doubted == nil {
		return err
	}
	return c.examine(ctx, "references in doubt", model, []part{ownersPart, nodesPart}, func(reply *sliceReply) { c.gather(r, reply) })
}

// checkTreeAgain finds what the repairs of pieces have left, such as history that could not be given a file's new piece.
func (c *checker) checkTreeAgain(ctx context.Context, r *round) error {
	if !c.hasMendedPieces {
		return nil
	}
	return c.checkTree(ctx, r)
}

func (c *checker) checkArenas(ctx context.Context, r *round) error {
	c.report.PendingBytes = 0
	err := c.examine(ctx, "arenas", slice{}, []part{straysPart, arenasPart}, func(reply *sliceReply) {
		c.gather(r, reply)
		c.report.PendingBytes += reply.PendingBytes
	})
	unsettled := c.report.Remaining > 0 || len(c.report.Unexamined) > 0 || len(r.first) > 0 && r.first[0].Kind <= LostData
	if err != nil || !c.Repair || unsettled {
		return err
	}
	return c.releaseOrphans(ctx)
}

func (c *checker) checkData(ctx context.Context, r *round) error {
	return c.examine(ctx, "data", slice{}, []part{dataPart}, func(reply *sliceReply) { c.gather(r, reply) })
}

func (c *checker) checkAccounts(ctx context.Context, r *round) error {
	return c.examine(ctx, "accounts", slice{}, []part{accountsPart}, func(reply *sliceReply) { c.gather(r, reply) })
}

// repair reports whether any of the findings was mended. One that cannot be is left for the next round to count.
func (c *checker) repair(ctx context.Context, findings []Finding) (mended bool, err error) {
	if slices.ContainsFunc(findings, mayHaveStrayed) {
		if err := c.keepUnexplained(ctx); err != nil {
			return false, err
		}
	}
	if findings[0].Kind == LostData {
		if err := c.searchForMoves(ctx, findings); err != nil {
			return false, err
		}
	}
	err = each(ctx, findings, func(ctx context.Context, f Finding) error {
		reply, lost, err := c.repairOne(ctx, f)
		if paddock.Transient(err) || errors.Is(err, paddock.ErrFenced) {
			return err
		}
		c.mu.Lock()
		defer c.mu.Unlock()
		if err != nil {
			c.Log.Warn("could not repair", "finding", f.String(), "error", err)
			return nil
		}
		if c.report.noteMended(&f, reply); (lost || reply.Risky) && reply.Mended {
			c.report.noteDamage(&f)
		}
		mended = mended || reply.Mended
		c.hasMendedPieces = c.hasMendedPieces || reply.Mended && f.Subject.Rule == pieceRule
		return nil
	})
	return mended, err
}

// repairOne says too whether the finding's file has lost bytes.
func (c *checker) repairOne(ctx context.Context, f Finding) (_ *mendReply, lost bool, err error) {
	if f.Kind == LostData {
		if reply, err := c.restoreMoved(ctx, f); reply != nil || err != nil {
			return reply, false, err
		}
		if reply, err := c.restoreParts(ctx, f); reply != nil || err != nil {
			return reply, false, err
		}
	}
	request := &mendRequest{Finding: f, Checker: c.lease.Epoch()}
	if f.Kind != MissingExtent && f.Kind != DoubleOwned && (f.Kind != StrayOwner || f.Piece.Length == 0) {
		// A copy on which the piece is dead cannot be mended, but the piece can move.
		if reply, err := c.mend(ctx, request); f.Kind != BadCopy || !errors.Is(err, paddock.ErrGone) {
			return reply, f.Loss, err
		}
	}
	settle, err := c.salvage(ctx, request)
	if err != nil {
		return nil, false, err
	}
	defer settle()
	reply, err := c.mend(ctx, request)
	return reply, f.Loss || request.Salvage.Piece.Length == 0 && f.Kind != StrayOwner, err
}
