package arena_test

import (
	"syscall"
	"testing"
	"time"
)

func TestAWriterWaitsForAServerThatHasRoomUntilItIsLost(t *testing.T) {
	inFarm(t, 3, 2, func(f *farm) {
		m := f.mount("mount1")
		f.disks["block1"].SetCapacity(0)
		disk, taken := f.kill("block2"), make(chan error, 1)
		time.Sleep(grace / 4)
		go func() { _, err := m.tryTake(); taken <- err }()
		time.Sleep(grace / 4)
		f.start("block2", disk)
		f.expect(<-taken, nil)

		f.kill("block2")
		time.Sleep(2 * grace)
		_, err := m.tryTake()
		f.expect(err, syscall.ENOSPC)
	})
}

func TestAWriterWaitsForCreditOnlyWhileItMayReturn(t *testing.T) {
	inFarm(t, 2, 2, func(f *farm) {
		holder, writer := f.mount("mount1"), f.mount("mount2")
		for range 2 { // one refusal must not cut the next wait short
			f.setCapacities(diskBytes)
			held := holder.take()
			f.setCapacities(held.CreditBytes)
			for _, pause := range []time.Duration{0, time.Minute} {
				time.Sleep(pause)
				began := time.Now()
				_, err := writer.tryTake()
				f.expect(err, syscall.ENOSPC)
				if time.Since(began) < time.Second {
					f.Fatal("the holder had no time to give its credit back")
				}
			}
			holder.seal(held)
			time.Sleep(time.Second)
			writer.seal(writer.take())
		}
	})
}

func (f *farm) setCapacities(bytes uint64) {
	for _, disk := range f.disks {
		disk.SetCapacity(int64(bytes))
	}
	time.Sleep(grace / 4)
}
