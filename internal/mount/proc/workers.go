package proc

import (
	"bytes"
	"strconv"
)

// These are among the kernel's flags of a thread.
const pfIOWorker, pfKthread = 0x10, 0x200000

// RunsProgram reports whether the thread makes system calls, which neither the kernel's own nor those of io_uring do.
// It needs no right to trace the thread.
func (t Thread) RunsProgram() bool {
	const column = 6 // after the name, which may have any bytes
	stat := t.read("stat")
	words := bytes.Fields(stat[bytes.LastIndexByte(stat, ')')+1:])
	if len(words) <= column {
		return false
	}
	flags, err := strconv.ParseUint(string(words[column]), 10, 64)
	return err == nil && flags&(pfIOWorker|pfKthread) == 0
}
