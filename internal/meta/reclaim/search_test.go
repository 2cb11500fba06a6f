package reclaim

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/paddockfs/paddock/internal/fs/schema"
)

func TestASearchGivesNoTwoPiecesTheSameBytes(t *testing.T) {
	t.Parallel()
	const long = schema.MaxPieceBytes
	zeros, noise := make([]byte, long), make([]byte, long/2)
	rand.NewChaCha8([32]byte{}).Read(noise)
	top, bottom := slices.Concat(noise, zeros[long/2:]), slices.Concat(zeros[long/2:], noise)
	pieceOf := func(i int, content []byte) schema.Piece {
		return schema.Piece{Arena: 1, Offset: uint64(i * long), Length: uint32(len(content)), Sums: schema.Sums(content)}
	}
	noted := func(i int, content []byte) []byte { return slices.Concat(content, new(pieceOf(i, content)).Note()) }
	for name, test := range map[string]struct {
		lost    [][]byte
		orphans []byte
		shared  int
	}{
		"one begins as the other does": {[][]byte{zeros, zeros[1:]}, slices.Concat(zeros, zeros), 0},
		"one copy must do for both":    {[][]byte{zeros, zeros[1:]}, zeros, 1},
		"one matches across two":       {[][]byte{top, bottom, zeros}, slices.Concat(top, bottom, zeros), 0},
		"one matches into a noted one": {[][]byte{bottom[:long-100], zeros}, slices.Concat(zeros[long/2:], noted(0, bottom[:long-100])), 1},
		"a noted one is in another":    {[][]byte{noise, noted(0, noise)}, noted(1, noted(0, noise)), 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var lost, given []schema.Piece
			for i, content := range test.lost {
				lost = append(lost, pieceOf(i, content))
			}
			s := NewSearch(lost)
			s.examine(place{arena: 2}, test.orphans)
			s.examine(place{arena: 2}, test.orphans) // on the arena's other server
			for i := range lost {
				found, shared := s.CopyOf(&lost[i])
				if found == nil || !bytes.HasPrefix(test.orphans[found.Offset:found.End()], test.lost[i]) {
					t.Fatalf("piece %d is given %+v", i, found)
				}
				if shared {
					continue
				}
				for _, other := range given {
					if other.Offset < found.End() && found.Offset < other.End() {
						t.Errorf("piece %d is given %d to %d, and another %d to %d", i, found.Offset, found.End(), other.Offset, other.End())
					}
				}
				given = append(given, *found)
			}
			if shared := len(lost) - len(given); shared != test.shared {
				t.Errorf("%d pieces must be written again, want %d", shared, test.shared)
			}
		})
	}
}
