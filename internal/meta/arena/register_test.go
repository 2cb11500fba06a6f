package arena_test

import (
	"context"
	"syscall"
	"testing"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/block"
	"github.com/paddockfs/paddock/internal/lab/memdisk"
)

func TestAnotherMachineDoesNotTakeTheNameOfAServerThatIsUp(t *testing.T) {
	inFarm(t, 2, 2, func(f *farm) {
		ctx, cancel := context.WithTimeout(f.Context(), time.Minute)
		defer cancel()
		f.expect(block.Run(ctx, block.Config{Name: "block1", Addr: "old", Filesystem: "test", Meta: []string{"meta1"},
			Network: f.net.Node("old", paddock.RoleServer), Disk: memdisk.New(diskBytes)}), syscall.EEXIST)
		if got := f.server("block1"); got.Addr != "block1" || !got.Up {
			f.Fatalf("it is now %+v", got)
		}
	})
}

func TestAnOldDiskDoesNotTakeItsNameBackFromAReplacementThatIsCatchingUp(t *testing.T) {
	inFarm(t, 2, 2, func(f *farm) {
		f.mount("mount1").fill(1)
		old := f.kill("block1")
		f.kill("block2") // so that the replacement cannot catch up
		f.start("block1", memdisk.New(diskBytes))
		f.await("the replacement is up", func() bool { return f.server("block1").Up })
		ctx, cancel := context.WithTimeout(f.Context(), time.Minute)
		defer cancel()
		f.expect(block.Run(ctx, block.Config{Name: "block1", Addr: "old", Filesystem: "test", Meta: []string{"meta1"},
			Network: f.net.Node("old", paddock.RoleServer), Disk: old}), syscall.EEXIST)
	})
}
