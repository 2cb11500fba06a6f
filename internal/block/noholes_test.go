package block

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/lab/memdisk"
)

// A solidFile is a File on a filesystem that cannot punch holes.
type solidFile struct{ *memdisk.Disk }

func (solidFile) Sparse() bool            { return false }
func (solidFile) Trim(int64, int64) error { return nil }

func (f solidFile) Capacity() (int64, error) {
	free, err := f.Free()
	return f.Allocated() + free, err
}

func TestAFileWithoutHolesIsFilledAgainAndNeverOverfilled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, zeros := solidFile{memdisk.New(32 << 20)}, make([]byte, chunkBytes)
		for i, length := range []int{chunkBytes, pageBytes, chunkBytes, chunkBytes} {
			v, arena, count := openTestVolume(t, disk), paddock.ArenaID(1+i), uint64(0)
			for ; v.describe().FreeBytes >= chunkBytes; count++ {
				if err := v.append(arena, rangeAt(count*chunkBytes, length), zeros[:length:length]); err != nil {
					t.Fatalf("round %d, piece %d: %v", i, count, err)
				}
			}
			if count < 16 {
				t.Fatalf("in round %d only %d pieces fitted", i, count)
			}
			v.bury(arena, []Range{wholeArena})
			if err := v.sync(); err != nil {
				t.Fatal(err)
			}
			time.Sleep(time.Minute)
			v.close()
		}
	})
}
