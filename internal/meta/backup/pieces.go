package backup

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/block"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/store/host"
)

// Copies of stopped servers, and backups of format 2, do not say what their block servers had. But their files do.

const (
	// About sampledPieces are read, and leastPieces of each partition.
	sampledPieces, leastPieces = 256, 4
	// recordsAtOnce fit in a reply. An arena whose record is not among them may be on any server.
	recordsAtOnce    = 1 << 12
	partitionsAtOnce = 8
)

// checkPieces looks for a sample of the files' pieces on every block server that the metadata names.
func (c DataCheck) checkPieces(ctx context.Context, source host.Source) (report host.DataReport, _ error) {
	pieces, err := samplePieces(ctx, source)
	if err != nil {
		return report, err
	}
	m := &host.Manifest{Backup: cmp.Or(source.Backup, &host.Manifest{}).Backup}
	err = sample(ctx, source, schema.BlockServers.In(paddock.Control), recordsAtOnce, func(k kv.Key, value []byte) {
		if record := schema.BlockServerIn(value); record != nil {
			m.Blocks = append(m.Blocks, host.BlockPart{Name: string(k[len(schema.BlockServerKey("")):]), Addr: record.Addr})
		}
	})
	if err != nil {
		return report, err
	}
	parts := c.ask(ctx, m)
	flaws, err := c.verify(ctx, parts, pieces)
	if err != nil || len(flaws) == 0 {
		return report, err
	}
	if err := findHolders(ctx, source, flaws); err != nil {
		return report, err
	}
	blamed, awaited := map[string]bool{}, map[string]bool{}
	for _, f := range flaws {
		holders := slices.DeleteFunc(slices.Clone(parts), func(p part) bool { return f.holders != nil && !slices.Contains(f.holders, p.Name) })
		if slices.ContainsFunc(holders, func(p part) bool { return p.isPinnedFor(m.Backup) && !slices.Contains(f.corrupt, p.Name) }) {
			continue // it has been discarded since, and the pin keeps it
		}
		named := blamed
		if silent := slices.DeleteFunc(slices.Clone(holders), func(p part) bool { return p.sample != nil }); len(silent) > 0 {
			holders, named = silent, awaited
		} else if !slices.ContainsFunc(holders, func(p part) bool { return !blamed[p.Name] }) {
			continue // which spares a reading of the partition
		} else if isLost, err := f.wasGivenUp(ctx, source); err != nil {
			return report, err
		} else if isLost {
			continue
		}
		for _, p := range holders {
			named[p.Name] = true
		}
	}
	report.Lacking, report.Awaited = len(blamed) > 0, slices.Sorted(maps.Keys(awaited))
	if !report.Lacking || c.AcceptLoss {
		return report, nil
	}
	if isLater, err := c.anyIsLater(ctx, source, parts); isLater || err != nil {
		return report, err
	}
	return report, fmt.Errorf(`no block server has some data of the backup: the copies of %s are empty, of another time, cut short or damaged; `+
		`put back whole ones, or give "--accept-loss"`, strings.Join(slices.Sorted(maps.Keys(blamed)), ", "))
}

func (p part) isPinnedFor(backup uint64) bool {
	return backup != 0 && p.sample != nil && p.sample.Backup == backup
}

func sample(ctx context.Context, source host.Source, r kv.Range, count int, visit func(kv.Key, []byte)) error {
	rows, err := source.Sample(ctx, r.From.Partition(), string(r.From), string(r.To), count)
	for _, row := range rows {
		visit(kv.Key(row.Key), row.Value)
	}
	return err
}

// A filePiece is a piece of some file in the partition.
type filePiece struct {
	schema.Piece
	partition paddock.Partition
}

// wasGivenUp reports whether the checker had called the piece lost before the copies were taken.
func (p filePiece) wasGivenUp(ctx context.Context, source host.Source) (isLost bool, _ error) {
	err := sample(ctx, source, kv.Prefix(schema.OwnerKey(p.partition, p.Arena, p.Offset)), 1, func(_ kv.Key, value []byte) {
		owner := schema.Decoded[schema.Owner](value)
		isLost = owner != nil && owner.Lost
	})
	return isLost, err
}

// samplePieces returns them in the order of their arenas.
func samplePieces(ctx context.Context, source host.Source) ([]filePiece, error) {
	found := make([][]filePiece, source.Partitions())
	var reading errgroup.Group
	reading.SetLimit(partitionsAtOnce)
	for p := range paddock.Partition(len(found)) {
		reading.Go(func() error {
			return sample(ctx, source, schema.Extents.In(p), max(sampledPieces/len(found), leastPieces), func(_ kv.Key, value []byte) {
				if extent := schema.Decoded[schema.Extent](value); extent != nil {
					found[p] = append(found[p], filePiece{extent.Piece, p})
				}
			})
		})
	}
	err := reading.Wait()
	pieces := slices.Concat(found...)
	slices.SortFunc(pieces, func(a, b filePiece) int { return cmp.Compare(a.Arena, b.Arena) })
	return pieces, err
}

// A flawedPiece is sound on no server that answers.
type flawedPiece struct {
	filePiece
	// Corrupt names the servers that have other bytes in its place. Holders is nil if its arena's record is unknown.
	corrupt, holders []string
}

func (c DataCheck) verify(ctx context.Context, parts []part, pieces []filePiece) (flaws []flawedPiece, _ error) {
	var asked []schema.Piece
	for _, p := range pieces {
		asked = append(asked, p.Piece)
	}
	var mu sync.Mutex
	isSound, corrupt := make([]bool, len(pieces)), make([][]string, len(pieces))
	err := each(parts, func(p *part) error {
		if p.sample == nil {
			return nil
		}
		reply, err := block.Verify.Call(ctx, c.Pool.To(p.Addr), &block.VerifyRequest{Pieces: asked})
		mu.Lock()
		defer mu.Unlock()
		for i := 0; err == nil && i < len(pieces); i++ {
			if slices.Contains(reply.Corrupt, i) {
				corrupt[i] = append(corrupt[i], p.Name)
			} else if !slices.Contains(reply.Missing, i) {
				isSound[i] = true
			}
		}
		return err
	})
	for i, piece := range pieces {
		if !isSound[i] {
			flaws = append(flaws, flawedPiece{filePiece: piece, corrupt: corrupt[i]})
		}
	}
	return flaws, err
}

func findHolders(ctx context.Context, source host.Source, flaws []flawedPiece) error {
	holders := map[paddock.ArenaID][]string{}
	records := kv.Range{From: schema.ArenaKey(flaws[0].Arena), To: schema.ArenaKey(flaws[len(flaws)-1].Arena + 1)}
	err := sample(ctx, source, records, recordsAtOnce, func(k kv.Key, value []byte) {
		if record := schema.Decoded[schema.Arena](value); record != nil {
			holders[schema.Number[paddock.ArenaID](k, 0)] = record.Copies
		}
	})
	for i := range flaws {
		flaws[i].holders = holders[flaws[i].Arena]
	}
	return err
}

// anyIsLater reports whether some disk has an arena that the metadata has yet to make. Compaction may have moved pieces there, which a repair finds.
func (c DataCheck) anyIsLater(ctx context.Context, source host.Source, parts []part) (bool, error) {
	var request block.ListRequest
	err := sample(ctx, source, kv.Prefix(schema.LastArena.Key(paddock.Control)), 1, func(_ kv.Key, value []byte) {
		request.After = paddock.ArenaID(kv.Counter(value))
	})
	return err == nil && slices.ContainsFunc(parts, func(p part) bool {
		if p.sample == nil {
			return false
		}
		later, err := block.List.Call(ctx, c.Pool.To(p.Addr), &request)
		return err == nil && len(later.Copies) > 0
	}), err
}
