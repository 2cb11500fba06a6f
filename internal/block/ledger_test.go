package block

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/paddockfs/paddock/internal/lab/memdisk"
)

func TestTheLedgerIsTheOldOrTheNewAfterLossOfPower(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		random, disk := rand.New(rand.NewPCG(1, 1)), memdisk.New(64<<20)
		var confirmed, tried []byte
		for round := range byte(30) {
			v, err := openVolume(disk, "test", "block1", 0, newMetrics(nil))
			if err != nil {
				t.Fatal(err)
			}
			l := &ledger{volume: v}
			if got, err := l.Load(); err != nil || !bytes.Equal(got, confirmed) && !bytes.Equal(got, tried) {
				t.Fatalf("round %d: loaded %d bytes that were never saved: %v", round, len(got), err)
			}
			confirmed, tried = bytes.Repeat([]byte{2 * round}, 3*pageBytes), bytes.Repeat([]byte{2*round + 1}, 3*pageBytes)
			if err := l.Save(confirmed); err != nil {
				t.Fatal(err)
			}
			disk.SetSyncTime(time.Second)
			go l.Save(tried)
			synctest.Wait()
			disk = disk.LosePower(random)
			v.close()
		}
	})
}
