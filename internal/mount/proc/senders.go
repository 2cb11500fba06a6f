package proc

import (
	"slices"
	"strconv"

	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock/internal/wait"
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

var senderSearches wait.Rounds[struct{}, []Thread]

// Senders returns the threads of the machine of which IsSending holds. Callers that come together share a search.
func Senders() []Thread {
	return senderSearches.Join(func([]struct{}) (senders []Thread) {
		for _, process := range UserProcesses() {
			threads := threadsOf(strconv.Itoa(int(process)))
			looks.Add(uint64(len(threads)))
			// One that is in execve(2) shows no call until that has ended, which may wait for the asker.
			if busy := slices.DeleteFunc(threads, Thread.sleepsIdly); len(busy) > 0 && !process.IsExecuting() {
				senders = append(senders, slices.DeleteFunc(busy, func(t Thread) bool { return !t.IsSending() })...)
			}
		}
		return senders
	})
}
