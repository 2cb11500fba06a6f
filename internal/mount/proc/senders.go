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

var (
	senderSearches wait.Rounds[struct{}, []Thread]
	// blameless has the processes in which the last search saw no sender, with the processor time that each had had before. Only a search uses it.
	blameless map[Thread]unix.Timespec
)

// Senders returns the threads of the machine of which IsSending holds. Callers that come together share a search.
//
// It skips a process that has had no processor time since the last one saw no sender there, since a call cannot begin without.
// The time of a thread that is running may lag, but such a thread shows nothing anyway.
func Senders() []Thread {
	return senderSearches.Join(func([]struct{}) (senders []Thread) {
		last := blameless
		blameless = map[Thread]unix.Timespec{}
		for _, process := range UserProcesses() {
			ran, known := process.processTime()
			if before, had := last[process]; !known || !had || before != ran {
				found, seen := process.senders()
				senders, known = append(senders, found...), known && seen && len(found) == 0
			}
			if known {
				blameless[process] = ran
			}
		}
		return senders
	})
}

// senders reports false of a process that is in execve(2). That shows no call until it has ended, which may wait for the asker.
func (t Thread) senders() (_ []Thread, seen bool) {
	threads := threadsOf(strconv.Itoa(int(t)))
	looks.Add(uint64(len(threads)))
	seen = len(threads) > 0
	busy := slices.DeleteFunc(threads, Thread.sleepsIdly)
	if len(busy) > 0 && t.IsExecuting() {
		return nil, false
	}
	return slices.DeleteFunc(busy, func(t Thread) bool { return !t.IsSending() }), seen
}

// processTime returns the processor time of all of a process's threads, to the nanosecond.
func (t Thread) processTime() (ran unix.Timespec, known bool) {
	const cpuClockSched = 2
	err := unix.ClockGettime(^int32(t)<<3|cpuClockSched, &ran)
	return ran, err == nil && ran.Nano() > 0
}
