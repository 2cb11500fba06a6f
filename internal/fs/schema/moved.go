package schema

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"iter"
	"slices"

	"github.com/paddockfs/paddock"
)

// A backup of the metadata, or a replica that was down, places files where compaction has since taken their bytes from.
// So the copy of a piece ends with a note of where it was. No extent maps the note, but it is part of
// the new piece, and so lasts exactly as long, through later moves too. After a salvage fsck looks for such notes.
//
// A note is noteMark, and then the arena, offset and length of the original.
const (
	noteMark = "\x89moved\x00\x01"
	// NoteBytes is the length of a note.
	NoteBytes = 8 + 8 + 4 + 4
)

// Note returns what follows the bytes of the piece in a copy. It is empty if the piece leaves no room.
// The piece then has enough checksums to be known by them alone.
func (p *Piece) Note() []byte {
	if int(p.Length)+NoteBytes > MaxPieceBytes {
		return nil
	}
	return p.appendPlace([]byte(noteMark))
}

// MovedTo returns the piece that a true copy of p and its note make at another place.
func (p *Piece) MovedTo(arena paddock.ArenaID, offset uint64) Piece {
	note := p.Note()
	moved := Piece{Arena: arena, Offset: offset, Length: p.Length + uint32(len(note)), Sums: slices.Clone(p.Sums)}
	if used, last := int(p.Length%SumBytes), len(p.Sums)-1; used > 0 && last >= 0 {
		fits := min(len(note), SumBytes-used)
		moved.Sums[last], note = crc32.Update(p.Sums[last], castagnoli, note[:fits]), note[fits:]
	}
	moved.Sums = append(moved.Sums, Sums(note)...)
	return moved
}

// NoteAt returns the original, without checksums, of the note that data begins with.
func NoteAt(data []byte) (original Piece, ok bool) {
	if len(data) < NoteBytes || !bytes.HasPrefix(data, []byte(noteMark)) {
		return original, false
	}
	return readPlace(data[len(noteMark):]), true
}

// Notes yields, for all that looks like a note in data, the position of the copy that it ends, and the original without checksums.
func Notes(data []byte) iter.Seq2[int, Piece] {
	return func(yield func(int, Piece) bool) {
		for at := 0; ; at++ {
			skipped := bytes.Index(data[at:], []byte(noteMark))
			if at += skipped; skipped < 0 || at+NoteBytes > len(data) {
				return
			}
			original := readPlace(data[at+len(noteMark):])
			if int(original.Length) <= at && !yield(at-int(original.Length), original) {
				return
			}
		}
	}
}

// A backup of the block servers that is older than the metadata has the opposite fault: it has
// the original, and neither the copy nor its note. So the piece's Owner also lists where it was.
//
// An origin is an arena, an offset and a length, as in a note. Only the latest maxOrigins are kept.
const (
	originBytes = NoteBytes - len(noteMark)
	maxOrigins  = 8
)

// With returns the origins of a copy of the piece that has these.
func (o Origins) With(original *Piece) Origins {
	return o[max(0, len(o)-(maxOrigins-1)*originBytes):] + Origins(original.appendPlace(nil))
}

// OfPart returns the origins of a part of the piece that files use. No note is in it, so it was the same part of each.
func (o Origins) OfPart(skipped, length uint32) (part Origins) {
	for _, origin := range o.Pieces() {
		part = part.With(&Piece{Arena: origin.Arena, Offset: origin.Offset + uint64(skipped), Length: length})
	}
	return part
}

// Before returns the origins that a piece had when it was the given one, or none if it never was.
func (o Origins) Before(earlier *Piece) Origins {
	return o[:max(0, o.index(earlier))*originBytes]
}

func (o Origins) index(p *Piece) int {
	return slices.IndexFunc(o.Pieces(), func(origin Piece) bool { return origin.Arena == p.Arena && origin.Offset == p.Offset })
}

// Pieces returns the origins, without checksums.
func (o Origins) Pieces() (pieces []Piece) {
	for ; len(o) >= originBytes; o = o[originBytes:] {
		pieces = append(pieces, readPlace([]byte(o[:originBytes])))
	}
	return pieces
}

// Lead reports whether the moves since one of the origins, which has its checksums, made exactly the piece from it.
func (o Origins) Lead(origin Piece, piece *Piece) bool {
	for _, next := range append(o.Pieces()[o.index(&origin)+1:], *piece) {
		if next.Length == origin.Length { // it was copied without a note
			origin.Arena, origin.Offset = next.Arena, next.Offset
		} else {
			origin = origin.MovedTo(next.Arena, next.Offset)
		}
	}
	return origin.Equal(piece)
}

func (p *Piece) appendPlace(to []byte) []byte {
	to = binary.BigEndian.AppendUint64(to, uint64(p.Arena))
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(to, uint32(p.Offset)), p.Length)
}

func readPlace(fields []byte) Piece {
	return Piece{
		Arena:  paddock.ArenaID(binary.BigEndian.Uint64(fields)),
		Offset: uint64(binary.BigEndian.Uint32(fields[8:])), Length: binary.BigEndian.Uint32(fields[12:]),
	}
}
