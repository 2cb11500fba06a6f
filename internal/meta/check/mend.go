package check

import (
	"context"
	"fmt"
	"slices"
	"syscall"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/block"
	"github.com/paddockfs/paddock/internal/fs/history"
	"github.com/paddockfs/paddock/internal/fs/namespace"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
)

// mend repairs one finding, if it still holds.
func (e *examiner) mend(ctx context.Context, request *mendRequest) (*mendReply, error) {
	f, k := &request.Finding, kv.Key(request.Finding.Subject.Key)
	switch {
	case int(f.Kind) >= len(kinds) || len(k) < 3 || int(k.Partition()) >= e.store.Partitions():
		return nil, fmt.Errorf("malformed finding: %w", syscall.EINVAL)
	case f.Kind == KnownLoss:
		return &mendReply{}, nil
	case request.Checker == 0 && !kinds[f.Kind].safe:
		return nil, fmt.Errorf("only fsck repairs a %s: %w", f.Kind, paddock.ErrDenied)
	case f.Kind == LeakedSpace && request.Salvage.Piece.Length > 0:
		return e.cure(ctx, request, func(q *inquiry) { q.unexplained(f) })
	case f.Kind == LeakedSpace || f.Kind == StrayArena:
		return e.free(ctx, request)
	case f.Kind == BadCopy && request.Salvage.Piece.Length == 0:
		return e.mendCopies(ctx, f)
	case f.Subject.Rule == accountRule:
		wrong, err := e.recount(ctx, k.Partition())
		if err != nil {
			return nil, err
		}
		return e.cure(ctx, request, func(q *inquiry) { q.account(k, wrong) })
	case f.Kind == WrongOwner && request.Checker == 0:
		disputed, err := e.isDisputed(ctx, inodeOf(k))
		if err != nil || disputed {
			return &mendReply{Blocked: true}, err
		}
	case f.Subject.Rule == pieceRule:
		return e.cure(ctx, request, func(q *inquiry) { q.piece(f) })
	case f.Subject.Rule == arenaRule:
		return e.cure(ctx, request, func(q *inquiry) { q.arena(k, f.Sound) })
	}
	return e.cure(ctx, request, func(q *inquiry) { q.apply(f.Subject) })
}

// cure runs a rule, and mends the fault that the request is about, in one transaction.
func (e *examiner) cure(ctx context.Context, request *mendRequest, rule func(*inquiry)) (*mendReply, error) {
	wanted, home := &request.Finding, request.Finding.Subject.partition()
	reply := &mendReply{}
	err := e.store.Update(ctx, home, func(tx kv.Tx) error {
		*reply = mendReply{}
		if err := mayMend(tx, home, request); err != nil {
			return err
		}
		q := e.inquire(repairTx{tx})
		q.salvage = request.Salvage
		rule(q)
		// A cure may destroy the evidence of an earlier kind of fault. Only fsck has looked
		// for those under other subjects, so the scrubber touches nothing that is not plainly safe.
		reply.Blocked = slices.ContainsFunc(q.faults, func(f *fault) bool {
			return f.Kind < wanted.Kind || request.Checker == 0 && (!kinds[f.Kind].safe || f.risky)
		})
		if reply.Blocked {
			return nil
		}
		for _, f := range q.faults {
			if f.Kind == wanted.Kind && f.Piece.Equal(&wanted.Piece) {
				f.mend()
				reply.Mended, reply.Risky = true, f.risky
				q.noteDoubt(home, f)
				break
			}
		}
		return nil
	})
	return reply, err
}

// A repairTx has a partition's digests recounted if a cure changes what they are compared with, or made from.
// A cure cannot keep them in step, since it does not know whether a damaged row was ever counted.
type repairTx struct{ kv.Tx }

func (t repairTx) Put(k kv.Key, value []byte) {
	t.noteEdit(k)
	t.through(k).Put(k, value)
}

func (t repairTx) Delete(k kv.Key) {
	t.noteEdit(k)
	t.through(k).Delete(k)
}

// through keeps a damaged extent out of history, so that the snapshots which share it are mended too.
func (t repairTx) through(k kv.Key) kv.Tx {
	if schema.TableOf(k) == schema.Extents {
		return history.Unseen(t.Tx)
	}
	return t.Tx
}

func (t repairTx) noteEdit(k kv.Key) {
	switch schema.TableOf(k) {
	case schema.Extents, schema.Owners, schema.Digests:
		t.Add(schema.DigestEdits.Key(k.Partition()), 1)
	}
}

// mayMend fences a checker as a mount is fenced, and keeps the scrubber out of a checker's way.
func mayMend(tx kv.Tx, home paddock.Partition, request *mendRequest) error {
	if request.Checker == 0 {
		if schema.Checker.Read(tx, paddock.Control) != 0 {
			return paddock.ErrOffline
		}
		return nil
	}
	switch standing := namespace.StandingOf(tx, home, request.Checker); {
	case standing.Fenced:
		return paddock.ErrFenced
	case request.Salvage.Token != 0 && request.Salvage.Token <= standing.SealedThrough:
		return paddock.ErrBadToken
	}
	return nil
}

// mendCopies changes no metadata. A block server takes only bytes that match the checksums, and never revives dead ones.
func (e *examiner) mendCopies(ctx context.Context, f *Finding) (*mendReply, error) {
	l, err := e.layoutOf(ctx, f.Piece.Arena)
	if err != nil {
		return nil, err
	}
	parts, sources, reply := []schema.Piece{f.Piece}, f.Sound, &mendReply{}
	if len(sources) == 0 { // the copies are rotten in different places
		parts, sources = partsOf(f.Piece), f.Unsound
	}
	for _, server := range f.Unsound {
		if l.Arenas[f.Piece.Arena] == nil || !slices.Contains(l.FullCopies(f.Piece.Arena), server) {
			continue
		}
		var addrs []string
		for _, source := range sources {
			if source != server {
				addrs = append(addrs, l.Addrs[source])
			}
		}
		for _, part := range parts {
			mended, err := ask(ctx, e.pool, l, server, block.Mend, &block.MendRequest{Piece: part, Sources: addrs})
			if err != nil {
				return nil, final(server, err)
			}
			reply.Mended = reply.Mended || mended.Mended
		}
	}
	return reply, nil
}

// final keeps a block server's silence from being taken for this server's, which the caller would wait out.
func final(server string, err error) error {
	if paddock.Transient(err) {
		return fmt.Errorf("block server %s: %v", server, err)
	}
	return fmt.Errorf("block server %s: %w", server, err)
}
