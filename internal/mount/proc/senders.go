package proc

import (
	"slices"
	"strconv"

	"golang.org/x/sys/unix"
)

func (c Call) sends() bool {
	const sysProcessVMWritev386 = 348
	return c.Number == unix.SYS_PROCESS_VM_WRITEV || c.is386(sysProcessVMWritev386)
}

// IsSending reports whether the thread is seen to be in process_vm_writev(2). One that has a processor shows nothing.
func (t Thread) IsSending() bool {
	call, running, _ := t.BlockedIn()
	return call.sends() || running && Stack(t.read("stack")).has("_process_vm_writev")
}

// HasSender is IsSending for any thread of a process.
func (t Thread) HasSender() bool {
	return slices.ContainsFunc(threadsOf(strconv.Itoa(int(t))), Thread.IsSending)
}
