package block

import (
	"time"

	"github.com/paddockfs/paddock"
)

// A disk's *tally* counts the syncs that have added bytes to it. The leader remembers it, and so knows an older copy of the disk as soon as that starts.

// An idle disk's tally rises too, after a start and once in agePause. Else its copy would pass for it, and be trusted beside those of its neighbours.
const agePause = time.Minute

// age raises the tally soon, if that is due.
func (v *volume) age() {
	v.mu.Lock()
	defer v.mu.Unlock()
	if time.Since(v.agedAt) >= agePause {
		v.agedAt = time.Now()
		v.log(markRecord(randomID()))
		v.commitWanted.Ring()
	}
}

func tallyRecord(tally uint64) record {
	return record{kind: recordTally, arena: paddock.ArenaID(tally)}
}

// tallied returns the batch's records, and the tally once they are synced.
func (b *batch) tallied(tally uint64) ([]byte, uint64) {
	for i := 0; i < len(b.records); i += recordBytes {
		if kind := decodeRecord(b.records[i:]).kind; kind == recordHold || kind == recordMark {
			return tallyRecord(tally + 1).appendTo(b.records), tally + 1
		}
	}
	return b.records, tally
}
