package arena

import (
	"context"
	"math"
	"slices"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
)

const (
	// batchArenas share a transaction.
	batchArenas = 256
	// auditArenas are read by each pass, and the next so many once a minute.
	auditArenas = 1024
)

// A stored is an arena's record as one transaction saw it. The record is nil if there is none, or it is damaged.
type stored struct {
	id      paddock.ArenaID
	record  *schema.Arena
	damaged bool
}

func (t *term) decode(id paddock.ArenaID, value []byte) stored {
	t.recordsRead.Inc()
	record := schema.Decoded[schema.Arena](value)
	return stored{id, record, record == nil && value != nil}
}

func (t *term) get(tx kv.Tx, id paddock.ArenaID) stored {
	return t.decode(id, tx.Get(schema.ArenaKey(id)))
}

// readBatch returns the records of some arenas.
func (t *term) readBatch(ctx context.Context, ids []paddock.ArenaID) (arenas []stored, err error) {
	err = t.view(ctx, func(tx kv.Tx) error {
		arenas = arenas[:0]
		for _, id := range ids {
			arenas = append(arenas, t.decode(id, kv.Peek(tx, schema.ArenaKey(id))))
		}
		return nil
	})
	return arenas, err
}

// placedOn returns the first arenas, up to limit, that have a copy on the server.
func (t *term) placedOn(ctx context.Context, server string, limit int) (ids []paddock.ArenaID, err error) {
	const pageRows = 4096
	for rows := schema.PlacementsOn(server); len(ids) < limit; {
		var keys []kv.Key
		wanted := min(pageRows, limit-len(ids))
		if err := t.view(ctx, func(tx kv.Tx) error { keys = kv.ScanKeys(tx, rows, wanted); return nil }); err != nil {
			return nil, err
		}
		for _, k := range keys {
			_, id := schema.PlacementOf(k)
			ids = append(ids, id)
		}
		if len(keys) < wanted {
			break
		}
		rows = rows.After(keys[len(keys)-1])
	}
	return ids, nil
}

// eachBatchOn visits the arenas that have a copy on the server.
func (p *pass) eachBatchOn(server string, visit func([]stored) error) error {
	ids, err := p.placedOn(p.ctx, server, math.MaxInt)
	if err != nil {
		return err
	}
	return p.eachBatch(ids, visit)
}

func (p *pass) eachBatch(ids []paddock.ArenaID, visit func([]stored) error) error {
	for batch := range slices.Chunk(ids, batchArenas) {
		arenas, err := p.readBatch(p.ctx, batch)
		if err == nil {
			err = visit(arenas)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// changeAll applies change to each of the arenas that has a sound record, and stores those for which it returns true.
func (p *pass) changeAll(ids []paddock.ArenaID, change func(*schema.Arena) bool) error {
	if len(ids) == 0 {
		return nil
	}
	return p.update(p.ctx, func(tx kv.Tx) error {
		for _, id := range ids {
			if record := p.get(tx, id).record; record != nil && change(record) {
				putAmended(tx, id, record)
			}
		}
		return nil
	})
}

// putAmended stores a record whose list is unchanged. A sweep that is under way will not drop a record that has changed, so it must come again.
func putAmended(tx kv.Tx, id paddock.ArenaID, record *schema.Arena) {
	if record.Owner == 0 && tx.Get(schema.SweepKey(id)) != nil {
		tx.Add(schema.SweepKey(id), 1)
	}
	schema.PutArena(tx, id, record)
}

// requeue puts in schema.Unhealed those of the arenas that belong there, and takes the others out.
func (p *pass) requeue(ids []paddock.ArenaID) error {
	for batch := range slices.Chunk(ids, batchArenas) {
		err := p.update(p.ctx, func(tx kv.Tx) error {
			for _, id := range batch {
				if p.isUnhealed(p.get(tx, id)) {
					schema.NoteUnhealed(tx, id)
				} else {
					tx.Delete(schema.UnhealedKey(id))
				}
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (p *pass) isUnhealed(a stored) bool {
	return a.damaged || a.record != nil && isUnhealed(a.record, p.member, p.Copies)
}

// firstUnwhole returns the servers whose copies are not whole in the first arena of schema.Unhealed.
func (t *term) firstUnwhole(tx kv.Tx) (servers []string) {
	for _, k := range kv.ScanKeys(tx, schema.Unhealed.In(paddock.Control), 1) {
		id := schema.Number[paddock.ArenaID](k, 0)
		if record := t.decode(id, kv.Peek(tx, schema.ArenaKey(id))).record; record != nil {
			servers = record.In(schema.Filling, schema.Behind, schema.Suspect, schema.Unproved, schema.Missed)
		}
	}
	return servers
}

// buildIndexes enters the arenas that an older format stored. It does so once in the life of a filesystem, and any leader carries on.
func (p *pass) buildIndexes() error {
	for done := false; !done; {
		err := p.update(p.ctx, func(tx kv.Tx) error {
			from := schema.IndexedBelow.Read(tx, paddock.Control)
			if done = from == schema.AllIndexed; done {
				return nil
			}
			arenas, next := p.slice(tx, from)
			for _, a := range arenas {
				if a.record != nil {
					schema.IndexArena(tx, a.id, a.record)
				}
				if p.isUnhealed(a) {
					schema.NoteUnhealed(tx, a.id)
				}
			}
			if done = next == 0; done {
				next = schema.AllIndexed
			}
			schema.IndexedBelow.Set(tx, paddock.Control, next)
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// slice returns auditArenas records, and the number of the next, which is 0 at the end.
func (t *term) slice(tx kv.Tx, from int64) (arenas []stored, next int64) {
	for i, row := range tx.Scan(schema.Arenas.Between(paddock.Control, uint64(max(from, 0)), math.MaxUint64), auditArenas+1) {
		id := schema.Number[paddock.ArenaID](row.Key, 0)
		if i < auditArenas {
			arenas = append(arenas, t.decode(id, row.Value))
		} else if id < schema.MaxNumber {
			next = int64(id)
		}
	}
	return arenas, next
}

// audit returns a slice of all arenas. Only damage can keep one that needs healing out of the indexes, so the round is slow.
func (p *pass) audit() (arenas []stored, err error) {
	var from, next int64
	err = p.view(p.ctx, func(tx kv.Tx) error {
		from = schema.AuditedBelow.Read(tx, paddock.Control)
		arenas, next = p.slice(tx, from)
		return nil
	})
	if err != nil || !p.routine || next == from {
		return arenas, err
	}
	return arenas, p.update(p.ctx, func(tx kv.Tx) error {
		schema.AuditedBelow.Set(tx, paddock.Control, next)
		return nil
	})
}
