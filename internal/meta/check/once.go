package check

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/meta/reclaim"
	"github.com/paddockfs/paddock/internal/net/route"
	"github.com/paddockfs/paddock/internal/net/wire"
)

// ScrubOnce makes one whole pass beside live mounts, at full speed and data included.
// It leaves the scrubber's own cursors alone.
func ScrubOnce(ctx context.Context, router *route.Router, options Options) (*Report, error) {
	if options.Log == nil {
		options.Log = slog.New(slog.DiscardHandler)
	}
	reaching, cancel := context.WithTimeout(ctx, serverPatience)
	defer cancel()
	leads, err := route.Call(reaching, router, paddock.Control, route.GetMap, &wire.Empty{})
	if err != nil {
		return nil, err
	}
	before, err := route.Call(reaching, router, paddock.Control, Scrub, &ScrubRequest{})
	if err != nil {
		return nil, err
	}
	p, report := &pass{router: router, partitions: len(leads.Leads), progress: options.Progress}, newReport()
	if err := p.plan(ctx); err != nil {
		return nil, err
	}
	var totals schema.ScrubPass
	var unreadable []Finding
	for _, step := range []struct {
		name  string
		parts []part
	}{
		{"names and extents", []part{ledgerPart, ownersPart, nodesPart}},
		{"data", []part{accountsPart, dataPart}},
		{"arenas", []part{straysPart, arenasPart}},
	} {
		var found sliceReply
		err := p.examine(ctx, step.name, slice{FinishCuts: true}, step.parts, func(reply *sliceReply) {
			report.noteSlice(reply)
			found.Files, found.Untidy = found.Files+reply.Files, append(found.Untidy, reply.Untidy...)
			unreadable = append(unreadable, report.addOnline(reply.Unreadable, options.Found)...)
			found.Silent = report.Unexamined
			report.PendingBytes += reply.PendingBytes
			found.Findings = append(found.Findings, report.addOnline(reply.Findings, options.Found)...)
		})
		if err != nil {
			return nil, err
		}
		p.mendOnline(ctx, &found, &totals, options.Log, func(*Finding, bool) {})
	}
	report.Files, report.Remaining = totals.Files, totals.Unmended+int64(len(unreadable))
	report.noteUnreadable(unreadable)
	report.ReclaimedBytes, report.RepairedExtents = totals.ReclaimedBytes, totals.RepairedExtents
	noteOutcome(ctx, router, report, before.Losses, options.Log)
	return report, ctx.Err()
}

// noteOutcome leaves word for "paddock status" of whether files have lost data. The report stands even if that fails.
func noteOutcome(ctx context.Context, router *route.Router, report *Report, lossesBefore uint64, log *slog.Logger) {
	found := report.hasSureLoss
	if !found && (len(report.Unexamined) > 0 || report.AwaitsRepair) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, serverPatience)
	defer cancel()
	if _, err := route.Call(ctx, router, paddock.Control, Scrub, &ScrubRequest{FoundLoss: &found, LossesBefore: lossesBefore}); err != nil {
		log.Warn("could not record the outcome", "error", err)
	}
}

// addOnline returns the findings that are news, and tells found of them if it is not nil.
// No repair follows that could bring bytes back, so every loss counts as damage at once.
func (r *Report) addOnline(findings []Finding, found func(*Finding)) (news []Finding) {
	for _, f := range findings {
		if f.Loss || f.Kind == KnownLoss {
			r.noteDamage(&f)
			r.AwaitsRepair, r.hasSureLoss = r.AwaitsRepair || f.MayHaveMoved, r.hasSureLoss || !f.MayHaveMoved
		}
		if f.Kind != KnownLoss && r.add(&f) {
			if news = append(news, f); found != nil {
				found(&f)
			}
		}
	}
	return news
}

// mendOnline mends what is safe of a reply's findings, adds the reply to totals, and tells of each finding and whether it is gone.
//
// No space is freed once the pass has seen metadata that it cannot put right,
// because what looks leaked may be the only copy of a file that fsck could restore.
func (p *pass) mendOnline(ctx context.Context, reply *sliceReply, totals *schema.ScrubPass, log *slog.Logger, tell func(f *Finding, gone bool)) {
	totals.Files += reply.Files
	totals.Partial = totals.Partial || len(reply.Silent) > 0
	for _, f := range reply.Findings {
		totals.Tangled = totals.Tangled || f.Kind <= WrongAllocation && !kinds[f.Kind].safe
	}
	var mu sync.Mutex
	frozen := totals.Tangled
	each(ctx, reply.Findings, func(ctx context.Context, f Finding) error {
		mended, gone := p.mendIfSafe(ctx, &f, frozen, log)
		mu.Lock()
		defer mu.Unlock()
		totals.ReclaimedBytes += mended.FreedBytes
		switch {
		case f.MayHaveMoved: // only the repair can say whether it is lost
			totals.Partial = true
			totals.Unmended++
		case f.Kind == LostData || f.Kind == LostHistory || f.Kind == KnownLoss:
			totals.LostPieces++
			totals.Unmended++
		case !gone:
			totals.Unmended++
			totals.Tangled = totals.Tangled || f.Kind <= WrongAllocation
		case mended.Mended && f.Kind == BadCopy:
			totals.RepairedExtents++
			fallthrough
		case mended.Mended:
			totals.Mended++
		}
		tell(&f, gone)
		return nil
	})
	if !totals.Tangled && len(reply.Silent) == 0 {
		totals.ReclaimedBytes += p.tidy(ctx, reply.Untidy)
	}
}

// mendIfSafe reports that the finding is gone if it was mended, or if a second look no longer found it.
func (p *pass) mendIfSafe(ctx context.Context, f *Finding, frozen bool, log *slog.Logger) (_ mendReply, gone bool) {
	if !kinds[f.Kind].safe || frozen && f.Subject.Rule == arenaRule {
		return mendReply{}, false
	}
	reply, err := p.mend(ctx, &mendRequest{Finding: *f})
	if err != nil {
		log.Info("could not mend", "finding", f.String(), "error", err)
		return mendReply{}, false
	}
	return *reply, !reply.Blocked
}

// tidy sweeps the arenas, and returns the bytes that it freed. The next pass makes up for a failure.
func (p *pass) tidy(ctx context.Context, arenas []paddock.ArenaID) uint64 {
	var freed atomic.Uint64
	slices.Sort(arenas)
	each(ctx, slices.Compact(arenas), func(ctx context.Context, id paddock.ArenaID) error {
		ctx, cancel := context.WithTimeout(ctx, serverPatience)
		defer cancel()
		swept, err := route.Call(ctx, p.router, paddock.Control, reclaim.Sweep, &reclaim.SweepRequest{Arena: id})
		if err == nil {
			freed.Add(swept.FreedBytes)
		}
		return err
	})
	return freed.Load()
}
