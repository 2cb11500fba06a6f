package proc

import (
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

func TestAWriteIsKnownThoughItsCallerIsAwake(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	call := Call{unix.SYS_WRITE, [6]uint64{1, 4096, 3 << 20}}
	if length := Self().VectoredWrite(call, 2, 0, false).Length(); length != 3<<20 {
		t.Errorf("it has %d bytes", length)
	}
}
