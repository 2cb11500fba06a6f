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
