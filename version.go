package paddock

import "fmt"

// These rise at most once in a release. See docs/upgrading.md.
const (
	// Format numbers all that a metadata server or a block server stores. It rises with any change that
	// the last release would misread, or would drop as it rewrote a record.
	Format = 6
	// OldestFormat is the oldest that a server migrates. It refuses any disk outside the two, and leaves it as it is.
	OldestFormat = 1

	// Protocol numbers all that nodes send each other. It is in every frame, and a peer that sends another is refused.
	Protocol = 6

	// Level numbers what has been added to this format and this protocol. Nodes of different levels work together,
	// and keep to the one that is in force until "paddock upgrade finish" raises it.
	Level = 2
)

// CheckFormat says why a disk of that format cannot be opened, if it cannot.
func CheckFormat(format int) error {
	if format < OldestFormat || format > Format {
		return fmt.Errorf("%w: it has format %d and this program reads %d to %d; run the version that wrote it", ErrVersion, format, OldestFormat, Format)
	}
	return nil
}
