package namespace

import (
	"slices"
	"strings"
	"testing"

	"github.com/paddockfs/paddock/internal/fs/schema"
)

func TestAFileHasRoomForMoreNamesTheShorterTheyAre(t *testing.T) {
	for length, most := range map[int]int{MaxNameBytes: 1024, 15: 10127} {
		links := slices.Repeat([]schema.Link{{Name: strings.Repeat("n", length)}}, most)
		nearlyFull, full := node{Inode: &schema.Inode{Links: links[1:]}}, node{Inode: &schema.Inode{Links: links}}
		if !nearlyFull.hasRoomForLink() || full.hasRoomForLink() {
			t.Errorf("the limit is not %d names of %d bytes", most, length)
		}
	}
}
