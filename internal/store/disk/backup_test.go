package disk

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestABackupsFileCanBeResumedAtEveryRecord(t *testing.T) {
	const frameBytes = 64 << 10
	var records [][]byte
	for _, length := range []int{frameBytes - 3, 1, 3 * frameBytes, 100, frameBytes - 100, 7} { // the first fills a frame, with its length
		records = append(records, make([]byte, length))
		rand.NewChaCha8([32]byte{byte(length)}).Read(records[len(records)-1][:length/2])
	}
	b, left := Backup{Config{FS: vfs.NewMem(), Dir: "data"}, 1}, append(slices.Clone(records), nil)
	err := b.Write("file", func() (record []byte, _ error) {
		record, left = left[0], left[1:]
		return record, nil
	})
	for from, i := (Bookmark{}), 0; err == nil && i < len(records); i++ {
		var got [][]byte
		err = b.Resume("file", from, func(record []byte, at Bookmark) error {
			if got = append(got, bytes.Clone(record)); len(got) == 2 {
				from = at
			}
			return nil
		})
		if !slices.EqualFunc(got, records[i:], bytes.Equal) {
			t.Errorf("from record %d on, %d records were read, or wrong ones", i, len(got))
		}
	}
	if err != nil {
		t.Fatal(err)
	}
}
