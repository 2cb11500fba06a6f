package check

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/paddockfs/paddock/internal/block"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/meta/arena"
	"github.com/paddockfs/paddock/internal/meta/reclaim"
)

// batchesAtOnce is how many a proof reads. It is few, because mounts are using the same disks.
const batchesAtOnce = 4

// Prove implements arena.Pieces.
func (r *Rescuer) Prove(ctx context.Context, proof arena.Proof) error {
	// A proof that fails is tried again every few seconds until an operator acts, so it begins where it failed.
	if k, failed := r.unsound.Get(proof.Arena); failed && proof.Retry {
		if _, err := r.provePieces(ctx, proof, kv.Range{From: k, To: k + "\x00"}); err != nil {
			return err
		}
	}
	r.unsound.Remove(proof.Arena)
	// There is no need to wait for a seal if all that the writer wrote is published. What is published is mended even so.
	written, witness, unsealed := r.writtenUnderTenure(ctx, proof)
	if unsealed != nil && !errors.Is(unsealed, arena.ErrUnsealed) {
		return unsealed
	}
	published, unsound := r.provePublished(ctx, proof)
	if unsound != nil && !errors.Is(unsound, arena.ErrUnmendable) {
		return unsound
	}
	unpublished := reclaim.Without(written, reclaim.Joined(published))
	if unsealed != nil || proof.Away && len(unpublished) > 0 {
		return arena.ErrUnsealed
	}
	if err := r.compareUnpublished(ctx, proof.Arena, unpublished, proof.Listed, witness); err != nil {
		return err
	}
	return unsound
}

// provePublished is provePieces for the whole arena.
func (r *Rescuer) provePublished(ctx context.Context, proof arena.Proof) (published []block.Range, unsound error) {
	batches, err := r.ownersIn(ctx, proof)
	if err != nil {
		return nil, err
	}
	group, ctx := errgroup.WithContext(ctx)
	if proof.Stray != "" {
		group.SetLimit(viewsAtOnce) // a move waits for this one
	} else {
		group.SetLimit(batchesAtOnce)
	}
	var mu sync.Mutex
	for _, owners := range batches {
		group.Go(func() error {
			ranges, err := r.provePieces(ctx, proof, owners)
			mu.Lock()
			defer mu.Unlock()
			published = append(published, ranges...)
			if errors.Is(err, arena.ErrUnmendable) {
				unsound, err = err, nil
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return published, unsound
}

// writtenUnderTenure returns ranges that include all that the arena's owner, if it has one, could publish, and the
// address of the copy that the listed ones must agree with there. That is the stray, if there is one, since they
// have merged from it. Otherwise only a server that has not restarted since the tenure began can say.
func (r *Rescuer) writtenUnderTenure(ctx context.Context, proof arena.Proof) (written []block.Range, witness string, _ error) {
	if proof.Record.Owner == 0 || proof.Undisturbed {
		return nil, "", nil
	}
	ctx, cancel := context.WithTimeout(ctx, blockPatience)
	defer cancel()
	for _, addr := range proof.Listed {
		// To ask in this order shows that the survey came from the same run. What is written between the two is on runs that are still going.
		survey, err := block.FullSurvey.Call(ctx, r.pool.To(addr), &block.SurveyRequest{Arena: proof.Arena})
		if err != nil {
			return nil, "", err
		}
		written = reclaim.Without(survey.Held, []block.Range{{To: proof.Record.Sealed}})
		if proof.Stray != "" {
			return written, proof.Stray, nil
		}
		closed, err := block.Close.Call(ctx, r.pool.To(addr), &block.CloseRequest{Arena: proof.Arena, Token: proof.Record.Token})
		if err != nil || closed.Uninterrupted {
			return written, addr, err
		}
	}
	return nil, "", arena.ErrUnsealed
}

// provePieces mends the pieces under the keys, and returns their ranges. It does so with ErrUnmendable too.
func (r *Rescuer) provePieces(ctx context.Context, proof arena.Proof, owners kv.Range) (ranges []block.Range, unsound error) {
	ctx, cancel := context.WithTimeout(ctx, blockPatience)
	defer cancel()
	holdings, err := r.holdingsUnder(ctx, owners)
	if err != nil {
		return nil, err
	}
	// Only a reading shows that a piece which was given up has come back.
	proof.ByStoredSums = proof.ByStoredSums && !slices.ContainsFunc(holdings, func(h holding) bool { return h.owner.Lost })
	flaws, err := r.mendAll(ctx, proof, holdings)
	if err != nil {
		return nil, err
	}
	for _, h := range holdings {
		ranges = append(ranges, block.Range{From: h.piece.Offset, To: h.piece.End()})
		k := ownerKey(h.owner.Inode, h.piece)
		own := slices.DeleteFunc(slices.Clone(flaws), func(f flaw) bool { return f.owner != k })
		if len(own) > 0 {
			err = r.judgeFlaws(ctx, proof, h.piece, own)
		} else if h.owner.Lost {
			err = r.noteLost(ctx, k, false)
		} else {
			continue
		}
		if err != nil {
			r.unsound.Add(proof.Arena, k)
		}
		if errors.Is(err, arena.ErrUnmendable) {
			unsound = err
		} else if err != nil {
			return nil, err
		}
	}
	return ranges, unsound
}

// judgeFlaws fails over the flaws of one piece, unless it has died meanwhile or is already given up for lost.
func (r *Rescuer) judgeFlaws(ctx context.Context, proof arena.Proof, piece *schema.Piece, flaws []flaw) error {
	k := flaws[0].owner
	s, err := r.sight(ctx, k)
	if err != nil {
		return err
	}
	if s == nil || !s.piece.Equal(piece) { // parts of it may live on
		_, err := r.provePieces(ctx, proof, kv.Range{From: k, To: schema.OwnerKey(k.Partition(), piece.Arena, piece.End())})
		return err
	}
	dead := len(slices.DeleteFunc(slices.Clone(flaws), func(f flaw) bool { return !f.dead }))
	if dead == len(flaws) && dead < len(proof.Listed) {
		// Only a server that was left out of a restore discards what a file has.
		return fmt.Errorf(`%q: %w, since a server has discarded its own; run "paddock fsck --repair"`, s.path, arena.ErrUnmendable)
	}
	// What every copy has discarded belongs to a deleted file that a restore brought back. No disk will bring its bytes.
	excused := s.owner.Lost || s.hidden || dead == len(proof.Listed)
	if s.salvaged && !proof.Away && !slices.ContainsFunc(flaws, func(f flaw) bool { return f.held }) {
		excused = true // likewise, once its whole arena was dropped; fsck will name the file
	}
	// To delete a file as advised is to give it up, even while the trash or a snapshot has it.
	// But any user can delete, and restore, so that gives up no server which may have the file.
	isGivenUp := slices.ContainsFunc(s.deletedFrom, r.calledLost.Contains) && proof.Awaited == ""
	excused = excused || isGivenUp
	for _, f := range flaws {
		// The piece may have been given up over a read error, on the server that is now away.
		excused = excused && !(proof.Away && f.held)
		if proof.Stray == "" {
			continue
		}
		useless, err := r.hasNothingBetter(ctx, proof.Stray, f.part)
		if err != nil {
			return err
		}
		if !useless {
			return fmt.Errorf(`%q: the server at %s could not give what may be the only sound copy; if it never can, delete the file and any snapshot of it, or stop the server and use "paddock block remove --force"`, s.path, proof.Stray)
		}
	}
	if excused && isGivenUp && !s.owner.Lost {
		return r.noteLost(ctx, flaws[0].owner, true)
	}
	if excused {
		return nil
	}
	if s.owner.Origins != "" {
		return fmt.Errorf(`%q: %w, since no server that is up has a sound one; bring back the disk that does, or run "paddock fsck --repair", which looks where it was before compaction`, s.path, arena.ErrUnmendable)
	}
	if s.mayHaveMoved {
		return fmt.Errorf(`%q: %w, since no server that is up has a sound one; bring back the disk that does, or run "paddock fsck --repair", which looks for what has moved since the salvaged copy`, s.path, arena.ErrUnmendable)
	}
	if len(s.deletedFrom) > 0 {
		name, remedy := fmt.Sprintf("%q, in the trash", s.path), ""
		if isInSnapshot(s.path) {
			name, remedy = fmt.Sprintf("%q", s.path), " delete every snapshot that has it,"
		}
		if proof.Awaited != "" {
			return fmt.Errorf(`%s: %w without %s; bring that back, or give it up with "paddock block remove --force"`, name, arena.ErrUnmendable, proof.Awaited)
		}
		return fmt.Errorf(`%s: %w, since no server that is up has a sound one; bring back the disk that does,%s or give it up with "paddock fsck --repair --verify-data"`, name, arena.ErrUnmendable, remedy)
	}
	r.calledLost.Add(s.owner.Inode, struct{}{})
	return fmt.Errorf(`%q: %w, since no server that is up has a sound one; bring back the disk that does, or see "paddock scrub --once" and delete what is lost`, s.path, arena.ErrUnmendable)
}
