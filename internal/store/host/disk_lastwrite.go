package host

import (
	"bytes"
	"encoding/binary"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/paddockfs/paddock/internal/store/disk"
)

// A note of the mark alone must be synced after the log. Beside it, a power cut could leave the note
// one write ahead, and nothing would tell the right disk from one that was put back by that write.
//
// So what is synced beside the log is a copy of the write itself. A disk that lacks only that write is given it at
// the next start, and is then right whichever happened. A disk that lacks more is old, as the write before was synced first.

// maxCopiedBytes is the longest write that is copied. A longer one takes more time for its bytes than for a second sync.
const maxCopiedBytes = 256 << 10

// A lastWrite is the batch by which a boot raised the mark in its log.
type lastWrite struct {
	lastWriteHeader
	batch []byte
}

type lastWriteHeader struct{ Founding, Incarnation, Boot, Mark uint64 }

// openLastWrite reads the copy, and counts it as part of the note.
func (h *Host) openLastWrite() error {
	h.writeCopy.File = h.LastWrite
	if h.LastWrite.FS == nil {
		return nil
	}
	// Only the server may read the directory, since writes have the names of files in them. Without it, notes follow the log.
	disk.MakeDir(h.LastWrite.FS, h.LastWrite.FS.PathDir(h.LastWrite.Path))
	stored, err := h.writeCopy.Load()
	if err != nil || len(stored) == 0 {
		return err
	}
	last := &h.foundWrite
	length, err := binary.Decode(stored, binary.LittleEndian, &last.lastWriteHeader)
	last.batch = stored[length:]
	if note := &h.HighWater; note.Mark != 0 && note.Founding == last.Founding && note.Incarnation == last.Incarnation {
		note.Mark = max(note.Mark, last.Mark)
	}
	return err
}

// finishLastWrite gives the copied write to a disk that has the one before it, and returns the disk's mark.
func (n *node) finishLastWrite(found past) (uint64, error) {
	last := &n.foundWrite
	if len(found.lineage) == 0 || found.lineage[len(found.lineage)-1].ID != last.Boot || found.mark+1 != last.Mark || n.behind || n.isCopy() {
		return found.mark, nil
	}
	batch := n.disk.Log.NewBatch()
	if err := batch.SetRepr(bytes.Clone(last.batch)); err != nil {
		return 0, err
	}
	n.Log.Debug("the log lacks its last write, and takes it from the note")
	return last.Mark, n.disk.Log.Commit(batch, pebble.Sync)
}

// A writeCopier is the log's writer's means of copying its writes.
type writeCopier struct {
	*node
	encoded []byte
	// changes is what the disk had counted before the last write.
	changes uint64
}

// prepare takes a batch that raises the mark, before Pebble has it.
func (c *writeCopier) prepare(batch *pebble.Batch, mark uint64) {
	if c.encoded = c.encoded[:0]; mark != 0 && c.LastWrite.FS != nil && batch.Len() <= maxCopiedBytes {
		for _, field := range []uint64{uint64(c.Origin()), c.incarnation.Load(), c.bootID, mark} {
			c.encoded = binary.LittleEndian.AppendUint64(c.encoded, field)
		}
		c.encoded = append(c.encoded, batch.Repr()...)
	}
}

// save reports whether the prepared write is now in the note. It cannot be if anything else has been written since the
// last, such as a snapshot. This one may rest on that, and so would not by itself bring a copy of the disk up to date.
func (c *writeCopier) save(began time.Time, changes uint64) bool {
	follows := changes == c.changes+1
	// The copy counts only beside a note of the same founding and incarnation, which the start may not have written yet.
	if c.changes = changes; !follows || len(c.encoded) == 0 || !c.isStartNoted.Load() {
		return false
	}
	c.copyingSince.Store(&began)
	defer c.copyingSince.Store(nil)
	if c.writeCopy.Save(c.encoded) != nil {
		return false
	}
	_, err := c.LastWrite.FS.Stat(c.LastWrite.Path) // an open file takes writes after it has been deleted
	return err == nil
}
