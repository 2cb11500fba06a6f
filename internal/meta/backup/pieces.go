package backup

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/block"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/store/host"
)

const (
	partitionsAtOnce = 16
	piecesPerCall    = 32
	// verifyTimeout lets a block server read the journal of a full disk.
	verifyTimeout = time.Minute
)

// errSeenEnough ends a reading whose verdict can no longer change.
var errSeenEnough = errors.New("some data is lacking")

// A reading is one pass over all the files' pieces. Each must match its writer's checksums on some block server.
type reading struct {
	*DataCheck
	source  host.Source
	backup  uint64 // zero for copies of stopped servers
	title   string
	parts   map[string]*part
	holders map[paddock.ArenaID][]string

	mu    sync.Mutex
	bytes uint64
	// failed has the servers that have stopped answering, and flaws what is wrong with those that should have a lacking piece.
	failed map[string]bool
	flaws  map[string]string
	// isFinal says that some piece is lacking although all its servers answer.
	isFinal bool
}

// A stretch is all or some of a piece that is in use.
type stretch struct {
	schema.Piece
	extent  host.Row
	owner   kv.Key
	isSound bool
}

func (r *reading) readAll(ctx context.Context) error {
	r.holders = map[paddock.ArenaID][]string{}
	err := scan(ctx, r.source, schema.Arenas.In(paddock.Control), func(k kv.Key, value []byte) {
		if record := schema.Decoded[schema.Arena](value); record != nil {
			r.holders[schema.Number[paddock.ArenaID](k, 0)] = record.Listed()
		}
	})
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(partitionsAtOnce)
	for p := range paddock.Partition(r.source.Partitions()) {
		group.Go(func() error { return r.readPartition(ctx, p) })
	}
	if err := group.Wait(); err != errSeenEnough {
		return err
	}
	return nil
}

func (r *reading) readPartition(ctx context.Context, p paddock.Partition) error {
	extents := schema.Extents.In(p)
	givenUp := sync.OnceValues(func() (map[kv.Key]bool, error) { return r.findGivenUp(ctx, p) })
	return r.source.Scan(ctx, p, string(extents.From), string(extents.To), func(rows []host.Row) error {
		lacking := r.lookFor(ctx, stretchesOf(p, rows), func(s *stretch) []string { return r.holders[s.Arena] })
		// A reader needs each checksum to match on some copy, and a copy that is not listed can mend the others.
		all := slices.Sorted(maps.Keys(r.parts))
		if lacking = r.lookFor(ctx, cutAtSums(lacking), func(*stretch) []string { return all }); len(lacking) == 0 {
			return nil
		}
		isLost, err := givenUp()
		if err != nil {
			return err
		}
		if lacking, err = r.stillNeeded(ctx, lacking); err != nil {
			return err
		}
		return r.blame(slices.DeleteFunc(lacking, func(s *stretch) bool { return isLost[s.owner] }))
	})
}

// stretchesOf returns whole pieces, since a snapshot may use what the extents do not.
// It leaves rows that make no sense to the checker. They are no flaw of a copy, which has checksums of its own.
func stretchesOf(p paddock.Partition, extents []host.Row) (stretches []*stretch) {
	seen := map[kv.Key]bool{}
	for _, row := range extents {
		e := schema.Decoded[schema.Extent](row.Value)
		if e == nil || e.Piece.Arena == schema.LostArena {
			continue
		}
		owner := schema.OwnerKey(p, e.Piece.Arena, e.Piece.Offset)
		if whole, ok := e.Piece.Covering(0, uint64(e.Piece.Length)); ok && !seen[owner] {
			seen[owner], stretches = true, append(stretches, &stretch{Piece: whole, extent: row, owner: owner})
		}
	}
	return stretches
}

func cutAtSums(stretches []*stretch) (parts []*stretch) {
	for _, s := range stretches {
		for at := uint64(0); at < uint64(s.Length); at += schema.SumBytes {
			part := *s
			part.Piece, _ = s.Covering(at, at+1)
			parts = append(parts, &part)
		}
	}
	return parts
}

// lookFor asks each stretch's servers in turn, and returns the stretches that are sound on none.
func (r *reading) lookFor(ctx context.Context, wanted []*stretch, serversOf func(*stretch) []string) []*stretch {
	for turn := 0; ; turn++ {
		shares := map[string][]*stretch{}
		for _, s := range wanted {
			if servers := serversOf(s); turn < len(servers) {
				shares[servers[turn]] = append(shares[servers[turn]], s)
			}
		}
		if len(shares) == 0 {
			return wanted
		}
		var asking sync.WaitGroup
		for name, share := range shares {
			asking.Go(func() {
				for batch := range slices.Chunk(share, piecesPerCall) {
					r.verify(ctx, name, batch)
				}
			})
		}
		asking.Wait()
		wanted = slices.DeleteFunc(wanted, func(s *stretch) bool { return s.isSound })
	}
}

// flawOf is called with the lock held.
func (r *reading) flawOf(server string) string {
	if r.failed[server] {
		return silent
	}
	return r.parts[server].flaw(r.backup)
}

// verify marks the stretches that are sound on the server.
func (r *reading) verify(ctx context.Context, server string, batch []*stretch) {
	r.mu.Lock()
	flaw := r.flawOf(server)
	r.mu.Unlock()
	if flaw != "" {
		return
	}
	reply, err := r.ask(ctx, r.parts[server].addr, batch)
	r.mu.Lock()
	defer r.mu.Unlock()
	if err != nil {
		r.failed[server] = r.failed[server] || ctx.Err() == nil
		return
	}
	for i, s := range batch {
		if s.isSound = !slices.Contains(reply.Corrupt, i) && !slices.Contains(reply.Missing, i); s.isSound {
			r.bytes += uint64(s.Length)
		}
	}
	if r.bytes > r.furthest && r.Progress != nil {
		r.furthest = r.bytes
		r.Progress(r.bytes)
	}
}

func (r *reading) ask(ctx context.Context, addr string, batch []*stretch) (*block.VerifyReply, error) {
	ctx, cancel := context.WithTimeout(ctx, verifyTimeout)
	defer cancel()
	var pieces []schema.Piece
	for _, s := range batch {
		pieces = append(pieces, s.Piece)
	}
	if r.backup == 0 {
		return block.Verify.Call(ctx, r.Pool.To(addr), &block.VerifyRequest{Pieces: pieces})
	}
	return block.VerifyPinned.Call(ctx, r.Pool.To(addr), &block.PinnedPieces{Backup: r.backup, Pieces: pieces})
}

// findGivenUp returns the owner keys of the pieces that the checker had called lost before the copies were taken.
func (r *reading) findGivenUp(ctx context.Context, p paddock.Partition) (map[kv.Key]bool, error) {
	isLost := map[kv.Key]bool{}
	return isLost, scan(ctx, r.source, schema.Owners.In(p), func(k kv.Key, value []byte) {
		if owner := schema.Decoded[schema.Owner](value); owner != nil && owner.Lost {
			isLost[k] = true
		}
	})
}

// stillNeeded is given stretches in the order of their extents. Servers that do not know that they were put back go on freeing and moving pieces.
func (r *reading) stillNeeded(ctx context.Context, lacking []*stretch) ([]*stretch, error) {
	if ctx.Err() != nil {
		return nil, paddock.Interrupted(ctx)
	} else if r.backup != 0 {
		return lacking, nil
	}
	present, extents := map[string][]byte{}, kv.Range{From: kv.Key(lacking[0].extent.Key), To: kv.Key(lacking[len(lacking)-1].extent.Key + "\x00")}
	err := scan(ctx, r.source, extents, func(k kv.Key, value []byte) { present[string(k)] = value })
	return slices.DeleteFunc(lacking, func(s *stretch) bool { return !slices.Equal(present[s.extent.Key], s.extent.Value) }), err
}

// blame notes the servers that should have had the stretches.
func (r *reading) blame(lacking []*stretch) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, s := range lacking {
		holders, mayCome := r.holders[s.Arena], false
		if holders == nil { // the arena is later than the control partition's copy
			holders = slices.Collect(maps.Keys(r.parts))
		}
		for _, name := range holders {
			r.flaws[name] = cmp.Or(r.flawOf(name), unsound)
			mayCome = mayCome || r.flaws[name] == silent
		}
		r.isFinal = r.isFinal || !mayCome
	}
	if r.isFinal || len(r.flaws) > 0 && !r.AcceptLoss {
		return errSeenEnough
	}
	return nil
}
