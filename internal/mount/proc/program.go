package proc

import (
	"errors"
	"os"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// A Program is a process until it exits or calls execve(2). A nil one has ended.
//
// It holds the process's file "mem", which stays with the memory that it was opened for, and keeps none of it. The collector closes that.
type Program struct {
	files   Files
	process Thread
	memory  *os.File
}

// Programs keeps some recent ones, so that a busy writer costs one descriptor.
type Programs [256]atomic.Pointer[Program]

// Of returns the caller's, or nil if that is hidden. An execve(2) waits for the caller before it takes the lock that this needs.
func (ps *Programs) Of(c *Caller) *Program {
	slot := &ps[int(c.Process())%len(ps)]
	if p := slot.Load(); p != nil && p.process == c.Process() && p.hasMemory() {
		return p
	}
	memory, err := os.Open(c.Thread.path("mem"))
	if err != nil {
		return nil
	}
	p := &Program{c.Files, c.Process(), memory}
	slot.Store(p)
	return p
}

// hasMemory reads an address that nobody can map. That fails while the memory exists, and gives no bytes once it has gone.
func (p *Program) hasMemory() bool {
	has, locked := unlessLocked(p.process, func() bool {
		_, err := p.memory.ReadAt(make([]byte, 1), 1<<62)
		return errors.Is(err, unix.EIO)
	})
	return has || locked != nil
}

// HasEnded reports whether it is seen to have exited or called execve(2). It is false of nil, which was never seen.
func (p *Program) HasEnded() bool { return p != nil && !p.hasMemory() }

// IsSame reports whether both are one program that has not ended.
func (p *Program) IsSame(other *Program) bool {
	return p != nil && other != nil && p.process == other.process && p.hasMemory()
}

// Includes reports whether the caller is one of its threads, and will return to it. So no exit, execve(2) or kill has begun.
func (p *Program) Includes(c *Caller) bool {
	return p != nil && c.Process() == p.process && !c.EndsProgram() && !c.Thread.IsDying() && p.hasMemory()
}

// SeemsToRun is only a hint. A thread that has killed the others in an exit or an execve(2), and has
// had no processor since, cannot be told from one that computes.
func (p *Program) SeemsToRun() bool {
	const asleepWithin, patience = 20 * time.Millisecond, 250 * time.Millisecond
	if p == nil || !p.hasMemory() {
		return false
	}
	goesOn := func(t Thread) bool {
		if t.IsDying() {
			return false
		}
		call, _ := (&Caller{Thread: t, Files: p.files}).AwaitCall(asleepWithin)
		return !call.endsProgram() && !t.IsDying()
	}
	found := make(chan bool, 1)
	go func() { found <- slices.ContainsFunc(threadsOf(strconv.Itoa(int(p.process))), goesOn) }()
	select {
	case runs := <-found:
		return runs && p.hasMemory()
	case <-time.After(patience): // the look waits for an execve(2), whose closes may be waiting for us
		return p.hasMemory()
	}
}

// EndsProgram is for a caller that is closing a file. New kernels have execve(2) do that while it still has the old memory, and then show the call.
func (c *Caller) EndsProgram() bool { return c.IsExecuting() || c.Call().endsProgram() }

// OthersWroteLess reports whether the process's other threads, living and dead, are seen to have written fewer bytes than that in all.
// It is for a caller whose execve(2) has ended them, and is false where that call holds the lock of their counts.
func (c *Caller) OthersWroteLess(bytes uint64) bool {
	if c.IsExecuting() || !c.Call().endsProgram() {
		return false
	}
	own, ownErr := bytesWritten(c.Thread.read("io"))
	text, _ := os.ReadFile("/proc/" + strconv.Itoa(int(c.Process())) + "/io") // without which there is no number
	all, allErr := bytesWritten(text)
	return ownErr == nil && allErr == nil && all-own < bytes
}

// WroteLess reports whether the thread is seen to have written fewer bytes than that. It must not be in execve(2).
func (t Thread) WroteLess(bytes uint64) bool {
	own, err := bytesWritten(t.read("io"))
	return err == nil && own < bytes
}

func bytesWritten(io []byte) (uint64, error) { return strconv.ParseUint(field(io, "wchar"), 10, 64) }

func (c Call) endsProgram() bool {
	return c.Number == unix.SYS_EXIT_GROUP || c.Number == unix.SYS_EXECVE || c.Number == unix.SYS_EXECVEAT
}
