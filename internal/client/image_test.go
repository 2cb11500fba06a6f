package client

import (
	"bytes"
	"testing"
)

// A write has overtaken the page, and then every fourth byte of it is stored to.
func TestAPageOfSmallNumbersIsNotCutAtEach(t *testing.T) {
	f, whole := &file{}, stretch{0, pageBytes}
	f.pages.load(whole, true, true)
	f.pages.awaitImages(whole)[0].data = make([]byte, pageBytes)
	f.pages.wrote(&Part{Data: bytes.Repeat([]byte{7}, int(pageBytes)), Cached: true, Synced: true}, true)
	page, want := bytes.Repeat([]byte{1, 0, 0, 0}, int(pageBytes/4)), bytes.Repeat([]byte{1, 7, 7, 7}, int(pageBytes/4))
	for range 2 { // the second write-back has no new store
		if parts := f.unspoilt(Part{Data: page, Mapped: true}); len(parts) != 1 || !bytes.Equal(parts[0].Data, want) {
			t.Fatalf("the write-back is in %d parts, or has lost a store or a written byte", len(parts))
		}
	}
}
