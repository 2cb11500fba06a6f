package block

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/paddockfs/paddock"
)

// A record is one change to the index. Applying it twice does no harm.
type record struct {
	kind  recordKind
	arena paddock.ArenaID
	a, b  uint32
}

type recordKind uint8

const (
	// recordMark has a random number for its arena, and changes nothing. One begins each run of the
	// server, so that frames which an earlier run left beyond a torn one can never fit the chain.
	recordMark   recordKind = iota
	recordPlace             // the arena's cell a is in chunk b, or in none if b is 0
	recordHold              // bytes a to b are written
	recordBury              // bytes a to b are dead
	recordDrop              // the copy is forgotten
	recordPin               // the disk is pinned for the backup whose number it has for its arena, or for none if that is 0
	recordTally             // the disk's tally is at least what it has for its arena
	recordSumsOf            // the recordSums that follow are of this arena
	recordSum               // bytes a to b have the checksum that it has for its arena
	recordPatrol            // the patrol has read the arenas before this one
)

const recordBytes = 1 + 8 + 4 + 4

func markRecord(number uint64) record {
	return record{kind: recordMark, arena: paddock.ArenaID(number)}
}

func rangeRecord(kind recordKind, arena paddock.ArenaID, r Range) record {
	return record{kind, arena, uint32(r.From), uint32(r.To)}
}

func (r record) appendTo(b []byte) []byte {
	b = binary.LittleEndian.AppendUint64(append(b, byte(r.kind)), uint64(r.arena))
	return binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(b, r.a), r.b)
}

func decodeRecord(b []byte) record {
	le := binary.LittleEndian
	return record{recordKind(b[0]), paddock.ArenaID(le.Uint64(b[1:])), le.Uint32(b[9:]), le.Uint32(b[13:])}
}

func (r record) valid(disk Disk) bool {
	switch r.kind {
	case recordPlace:
		return cell(r.a).bytes().check() == nil && chunk(r.b).offset() < disk.Size()
	case recordHold, recordBury:
		return Range{uint64(r.a), uint64(r.b)}.check() == nil
	case recordSum:
		return checkPiece(Range{uint64(r.a), uint64(r.b)}) == nil
	}
	return r.kind <= recordPatrol
}

// The journal is a chain of frames, which runs through chunks like any others:
//
//	sum (8) | length of the records (4) | chunk of the next frame, or 0 if it follows (4) | records
//
// Each sum covers the sum before it, so the journal ends at the first frame that
// does not fit, and whatever a reused chunk held before cannot pass for a frame.
const frameHeaderBytes = 16

// A position is where a frame begins, with the sum of the frame before it.
type position struct {
	Chunk  chunk
	Offset uint32
	Sum    uint64
}

// room returns how many bytes of records fit a frame at p, leaving enough for one more header.
func (p position) room() int {
	return max(0, chunkBytes-int(p.Offset)-2*frameHeaderBytes) / recordBytes * recordBytes
}

// frame encodes the frame at p, and returns the position that follows it.
func (p position) frame(records []byte, next chunk) ([]byte, position) {
	le := binary.LittleEndian
	frame := le.AppendUint64(make([]byte, 0, frameHeaderBytes+len(records)), p.Sum)
	frame = append(le.AppendUint32(le.AppendUint32(frame, uint32(len(records))), uint32(next)), records...)
	sum := xxhash.Sum64(frame)
	le.PutUint64(frame, sum)
	if next != 0 {
		return frame, position{Chunk: next, Sum: sum}
	}
	return frame, position{p.Chunk, p.Offset + uint32(len(frame)), sum}
}

// replay applies every record from start on. It returns where the journal ends, and the chunks that it passed through.
func replay(disk Disk, start position, apply func(record)) (end position, chain []chunk, err error) {
	le := binary.LittleEndian
	contents := make([]byte, chunkBytes)
	for at := start; ; {
		if len(chain) == 0 || at.Chunk != chain[len(chain)-1] {
			if _, err := disk.ReadAt(contents, at.Chunk.offset()); err != nil {
				return at, nil, err
			}
			chain = append(chain, at.Chunk)
		}
		stored := contents[at.Offset:]
		length := int(le.Uint32(stored[8:]))
		if length > at.room() {
			return at, chain, nil
		}
		records := stored[frameHeaderBytes:][:length]
		_, next := at.frame(records, chunk(le.Uint32(stored[12:])))
		if next.Sum != le.Uint64(stored) {
			return at, chain, nil
		}
		for encoded := range slices.Chunk(records, recordBytes) {
			r := decodeRecord(encoded)
			if !r.valid(disk) {
				return at, nil, fmt.Errorf("its journal has the record %v: %w", r, paddock.ErrCorrupt)
			}
			apply(r)
		}
		at = next
	}
}
