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
	note := binary.BigEndian.AppendUint64([]byte(noteMark), uint64(p.Arena))
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(note, uint32(p.Offset)), p.Length)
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

// Notes yields, for all that looks like a note in data, the position of the copy that it ends, and the original without checksums.
func Notes(data []byte) iter.Seq2[int, Piece] {
	return func(yield func(int, Piece) bool) {
		for at := 0; ; at++ {
			skipped := bytes.Index(data[at:], []byte(noteMark))
			if at += skipped; skipped < 0 || at+NoteBytes > len(data) {
				return
			}
			fields := data[at+len(noteMark):]
			original := Piece{
				Arena:  paddock.ArenaID(binary.BigEndian.Uint64(fields)),
				Offset: uint64(binary.BigEndian.Uint32(fields[8:])), Length: binary.BigEndian.Uint32(fields[12:]),
			}
			if int(original.Length) <= at && !yield(at-int(original.Length), original) {
				return
			}
		}
	}
}
