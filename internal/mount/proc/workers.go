package proc

import (
	"bytes"
	"strconv"
)

// These are among the kernel's flags of a thread.
const pfExiting, pfIOWorker, pfSignaled, pfKthread = 0x4, 0x10, 0x400, 0x200000

// RunsProgram reports whether the thread makes system calls, which neither the kernel's own nor those of io_uring do.
func (t Thread) RunsProgram() bool {
	flags, shown := t.flags()
	return shown && flags&(pfIOWorker|pfKthread) == 0
}

// IsEnding reports whether the thread will run no more of its program, or has gone.
func (t Thread) IsEnding() bool {
	if t.IsKilled() {
		return true
	}
	flags, shown := t.flags()
	return !shown || flags&(pfSignaled|pfExiting) != 0
}

// flags needs no right to trace the thread.
func (t Thread) flags() (_ uint64, shown bool) {
	const column = 6 // after the name, which may have any bytes
	stat := t.read("stat")
	words := bytes.Fields(stat[bytes.LastIndexByte(stat, ')')+1:])
	if len(words) <= column {
		return 0, false
	}
	flags, err := strconv.ParseUint(string(words[column]), 10, 64)
	return flags, err == nil
}
