package check

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/block"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/meta/arena"
	"github.com/paddockfs/paddock/internal/meta/reclaim"
	"github.com/paddockfs/paddock/internal/net/route"
)

// A sighting is a piece in use, as one transaction saw it.
type sighting struct {
	holding
	arena.Layout
	// path is a file that a reader can reach the piece by, and snapshotPaths are as in Finding.
	path          string
	snapshotPaths []string
	// salvaged says that the file's partition has gone back in time, and has not been repaired since.
	salvaged bool
	// mayHaveMoved says that of the file's partition or of the control partition, which has the arena's record.
	mayHaveMoved bool
	// hidden says that no reader can reach the piece, so its bytes are no loss.
	hidden bool
	// deletedFrom is empty unless only the trash or snapshots have the piece. It then has the files that once did.
	deletedFrom []paddock.Inode
	// offline says that fsck is running.
	offline bool
	// inUse is as in Finding.
	inUse []block.Range
}

func (e *examiner) sight(ctx context.Context, k kv.Key) (s *sighting, err error) {
	err = e.store.View(ctx, k.Partition(), func(tx kv.Tx) error {
		s = nil
		q := e.inquire(tx)
		if h, ok := q.holdingUnder(k); ok {
			s = q.sighting(k, h)
		}
		return nil
	})
	return s, err
}

func (q *inquiry) sighting(k kv.Key, h holding) *sighting {
	s := &sighting{holding: h, Layout: arena.ReadLayout(q.tx, h.piece.Arena), path: q.path(h.owner.Inode),
		salvaged: arena.WentBack(q.tx, k.Partition()), offline: schema.Checker.Read(q.tx, paddock.Control) != 0}
	files := []paddock.Inode{h.owner.Inode}
	for _, v := range q.versionsWith(k) {
		if files = append(files, v.inode); v.path != "" {
			s.snapshotPaths = append(s.snapshotPaths, v.path)
		}
	}
	s.mayHaveMoved = s.salvaged || arena.WentBack(q.tx, paddock.Control)
	if s.salvaged && h.owner.IsWorthSplitting() {
		s.inUse = reclaim.PartsOf(q.extentsOf(k, &h.owner))
	}
	if q.isHidden(k, &h.owner) {
		shown := cmp.Or(append([]string{q.pathBeforeCut(k, &h.owner)}, s.snapshotPaths...)...)
		s.path, s.hidden = cmp.Or(shown, s.path), shown == ""
	}
	if record := q.inode(h.owner.Inode); record != nil && len(record.Links) == 0 && record.InTrash() {
		s.deletedFrom = files
		if entry := schema.Decoded[schema.TrashEntry](q.tx.Get(record.LastTrashLink().Key())); entry != nil && entry.Source != 0 {
			s.deletedFrom = append(files, entry.Source)
		}
	} else if isInSnapshot(s.path) {
		s.deletedFrom = files
	}
	return s
}

// isHidden reports whether a truncation or a punch has taken all of the piece from its file, and has only to drop the extents.
func (q *inquiry) isHidden(k kv.Key, owner *schema.Owner) bool {
	file := schema.Decoded[schema.Inode](q.tx.Get(schema.InodeKey(owner.Inode)))
	if file == nil || file.Cut == nil || file.Cut.Into != 0 {
		return false
	}
	return !slices.ContainsFunc(q.extentsOf(k, owner), func(e schema.Extent) bool { return e.Start < file.Cut.From || e.End() > file.Cut.To })
}

func (s *sighting) finding(kind Kind, format string, args ...any) Finding {
	return Finding{
		Kind: kind, Subject: Subject{pieceRule, string(ownerKey(s.owner.Inode, s.piece))},
		Inode: s.owner.Inode, Path: s.path, SnapshotPaths: s.snapshotPaths, Piece: *s.piece, Bytes: uint64(s.owner.Live),
		Detail: fmt.Sprintf("%d bytes at %d, in arena %d at %d, ", s.piece.Length, s.owner.Start, s.piece.Arena, s.piece.Offset) + fmt.Sprintf(format, args...),
	}
}

// judgeCopies is the rule that every copy of the piece whose Owner is under k matches
// its checksums. A piece that dies or is split is never used again, so one that is in use both
// before and after the block servers answer was in use while they did.
func (x *examination) judgeCopies(ctx context.Context, k kv.Key) error {
	before, err := x.sight(ctx, k)
	if before == nil || err != nil {
		return err
	}
	id := before.piece.Arena
	v, err := x.settledVerdict(ctx, before)
	if err != nil {
		return err
	}
	inParts := len(v.sound) == 0 && len(v.unsound) > 1 && len(v.lacking) == 0 && x.isSoundInParts(ctx, before)
	s, err := x.sight(ctx, k)
	if s == nil || s.hidden || err != nil || !s.piece.Equal(before.piece) || !slices.Equal(before.FullCopies(id), s.FullCopies(id)) {
		return err
	}
	switch lost := !inParts && len(v.unsound) == len(s.FullCopies(id)); {
	case lost && s.owner.Lost:
		x.report(s.finding(KnownLoss, "are on no block server"))
	case lost:
		f := s.finding(LostData, "are sound on no block server")
		f.Loss, f.Origins, f.InUse, f.MayHaveMoved = true, s.owner.Origins, s.inUse, s.mayHaveMoved
		x.report(f)
	case (len(v.sound) > 0 || inParts) && len(v.unsound) > 0 && s.Arenas[id] != nil:
		slices.Sort(v.unsound)
		f := s.finding(BadCopy, "are missing or corrupt on %v", v.unsound)
		f.Sound, f.Unsound = v.sound, v.unsound
		x.report(f)
	case v.awaitsSource && !s.offline:
		if !inParts {
			x.noteUnreadable(s.finding(BadCopy, "are corrupt, and no sound copy is within reach"))
		}
		// It cannot be mended yet. The report has its copy counted as unproved, and the next pass makes up for one that is lost.
		ctx, cancel := context.WithTimeout(ctx, verifyTime)
		defer cancel()
		route.Call(ctx, x.store.Router(), paddock.Control, api.ReportDamage, &api.DamageReport{Piece: *s.piece})
	}
	return nil
}

// isSoundInParts reports whether each checksum of the piece is matched on some copy, which is all that a reader needs.
func (x *examination) isSoundInParts(ctx context.Context, s *sighting) bool {
	return !slices.ContainsFunc(x.verdicts(ctx, s.Layout, partsOf(*s.piece)), func(v verdict) bool { return len(v.sound) == 0 })
}

// partsOf cuts a piece at its checksums.
func partsOf(piece schema.Piece) (parts []schema.Piece) {
	for i := range piece.Sums {
		skipped := uint32(i * schema.SumBytes)
		parts = append(parts, schema.Piece{Arena: piece.Arena, Offset: piece.Offset + uint64(skipped), Length: min(piece.Length-skipped, schema.SumBytes), Sums: piece.Sums[i : i+1]})
	}
	return parts
}

// settledVerdict leaves out a server that lacks the piece while it is catching up, or while one that the arena
// has missed is. And it calls no copy the last while any server is away, since that may come back with one.
func (x *examination) settledVerdict(ctx context.Context, s *sighting) (v verdict, _ error) {
	look := func() error {
		v = x.verdicts(ctx, s.Layout, []schema.Piece{*s.piece})[0]
		return nil
	}
	var missed []string
	if record := s.Arenas[s.piece.Arena]; record != nil {
		missed = record.In(schema.Missed)
	}
	healing, err := x.healingDuring(ctx, s.Layout, slices.Concat(s.FullCopies(s.piece.Arena), missed), look)
	if err == nil && len(v.sound) == 0 {
		healing, err = x.healingDuring(ctx, s.Layout, slices.Collect(maps.Keys(s.Addrs)), look)
	}
	if len(v.sound) > 0 && slices.ContainsFunc(missed, func(server string) bool { return slices.Contains(healing, server) }) {
		healing = append(healing, v.lacking...)
	}
	v.awaitsSource = len(v.sound) == 0 && len(v.unsound) > len(v.lacking)
	corrupt := slices.DeleteFunc(slices.Clone(v.unsound), func(server string) bool { return slices.Contains(v.lacking, server) })
	for _, server := range healing {
		if len(v.sound) == 0 && slices.Contains(corrupt, server) {
			x.noteUnsettled(server) // its other pieces may be unreadable too
			v.unsound = nil
		} else if len(v.sound) == 0 {
			x.noteSilent(server)
			v.unsound = nil
		} else if slices.Contains(v.lacking, server) {
			x.noteSilent(server)
			v.unsound = slices.DeleteFunc(v.unsound, func(other string) bool { return other == server })
		}
	}
	return v, err
}

// A verdict names the servers that answered for one piece.
type verdict struct {
	sound, unsound []string
	// lacking are those of the unsound that do not have it at all.
	lacking []string
	// awaitsSource says that some copy is corrupt, and none was found sound.
	awaitsSource bool
}

func (x *examination) verdicts(ctx context.Context, l arena.Layout, pieces []schema.Piece) []verdict {
	shares := map[string][]int{}
	for i, piece := range pieces {
		for _, server := range l.FullCopies(piece.Arena) {
			shares[server] = append(shares[server], i)
		}
	}
	var mu sync.Mutex
	var calls sync.WaitGroup
	verdicts := make([]verdict, len(pieces))
	for server, share := range shares {
		calls.Go(func() {
			bad, ok := x.verifyOn(ctx, l, server, pieces, share)
			mu.Lock()
			defer mu.Unlock()
			for at, i := range share {
				v := &verdicts[i]
				if missing, unsound := bad[at]; unsound {
					if v.unsound = append(v.unsound, server); missing {
						v.lacking = append(v.lacking, server)
					}
				} else if ok {
					v.sound = append(v.sound, server)
				}
			}
		})
	}
	calls.Wait()
	return verdicts
}

// verifyOn returns the positions, in share, of the pieces that the server lacks (true) or has wrong (false).
func (x *examination) verifyOn(ctx context.Context, l arena.Layout, server string, pieces []schema.Piece, share []int) (bad map[int]bool, answered bool) {
	if x.isSilent(server) {
		return nil, false
	}
	request := &block.VerifyRequest{Pieces: make([]schema.Piece, len(share))}
	for at, i := range share {
		request.Pieces[at] = pieces[i]
	}
	reply, err := ask(ctx, x.pool, l, server, block.Verify, request)
	if err != nil {
		x.noteSilent(server)
		return nil, false
	}
	bad = map[int]bool{}
	for _, at := range reply.Corrupt {
		bad[at] = false
	}
	for _, at := range reply.Missing {
		bad[at] = true
	}
	return bad, true
}
