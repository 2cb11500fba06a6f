package arena

import (
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
)

// Salvaged makes the arenas safe in a control partition that has gone back in time.
//
// Block servers still have the arenas and tokens that were forgotten, so their numbers are skipped.
// An arena that seems spare may have been written beyond its seal since, so none is lent again.
// Copies may have moved since, so every block server has to catch up, and to have all its copies read.
func Salvaged(tx kv.Tx, leap kv.Leap) {
	schema.LastToken.Set(tx, paddock.Control, leap(schema.LastToken.Read(tx, paddock.Control)))
	skipThrough(tx, leap(schema.LastArena.Read(tx, paddock.Control)))
	kv.ScanAll(tx, schema.BlockServers.In(paddock.Control), func(k kv.Key, value []byte) {
		if record := schema.Decoded[schema.BlockServer](value); record != nil {
			record.Boot, record.Judged, record.Suspect = 0, 0, true
			record.File = 0 // a restore puts copies back on purpose
			schema.Put(tx, k, record)
		}
	})
	kv.ScanAll(tx, schema.Spares.In(paddock.Control), func(k kv.Key, _ []byte) {
		id := schema.Number[paddock.ArenaID](k, 0)
		tx.Delete(k)
		if record := schema.Decoded[schema.Arena](tx.Get(schema.ArenaKey(id))); record != nil && record.Owner == 0 {
			Retire(tx, id, record)
			schema.PutArena(tx, id, record)
		}
	})
}

// nextToken keeps up with the clock, on the scale of a salvage's leap. If every server is put back to an old copy
// nothing leaps, and a mount that was left running must not find one of its forgotten tokens given to another.
func nextToken(tx kv.Tx, now time.Time, above paddock.Token) paddock.Token {
	token := max(schema.LastToken.Read(tx, paddock.Control)+1, int64(above)+1, clockFloor(now))
	schema.LastToken.Set(tx, paddock.Control, token)
	return paddock.Token(token)
}

// clockFloor rises by a million a second, as a salvage's leap does.
func clockFloor(now time.Time) int64 {
	const latestSeconds = 1 << 32 // a clock beyond this is wrong
	if seconds := now.Unix(); seconds > 0 && seconds < latestSeconds {
		return seconds<<20 + int64(now.Nanosecond()/1000)
	}
	return 0
}

// skipThrough sees that no new arena gets a number up to last.
func skipThrough(tx kv.Tx, last int64) {
	made := schema.LastArena.Read(tx, paddock.Control)
	if made >= last {
		return
	}
	if schema.SkippedAfter.Read(tx, paddock.Control) >= schema.SkippedThrough.Read(tx, paddock.Control) {
		schema.SkippedAfter.Set(tx, paddock.Control, made)
	}
	schema.SkippedThrough.Set(tx, paddock.Control, last)
	schema.LastArena.Set(tx, paddock.Control, last)
}

// WasMade reports whether the number is known to have been given to an arena. If it is not, a copy
// under that number is from a history that the control partition has lost, and only fsck may drop it.
func WasMade(tx kv.Tx, id paddock.ArenaID) bool {
	read := func(c schema.Counter) paddock.ArenaID { return paddock.ArenaID(c.Read(tx, paddock.Control)) }
	return id <= read(schema.LastArena) && (id <= read(schema.SkippedAfter) || id > read(schema.SkippedThrough))
}
