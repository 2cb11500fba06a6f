package proc

import "golang.org/x/sys/unix"

// checks386 has the calls of a 32-bit program that the kernel answers from a file's mode, by their own numbers.
var checks386 = map[int]int{12: unix.SYS_CHDIR, 33: sysAccess, 133: unix.SYS_FCHDIR, 307: unix.SYS_FACCESSAT}

// CallThatChecks is Call, with those in their 64-bit forms. Calls of amd64 that take a path have some of their numbers, so the stack decides.
func (c *Caller) CallThatChecks() Call {
	call := c.Call()
	number, may := checks386[call.Number]
	if !may || !call.is386(call.Number) || !c.Stack().is386() {
		return call
	}
	for i, arg := range call.Args {
		call.Args[i] = uint64(uint32(arg))
	}
	return Call{number, call.Args}.modern()
}

func (s Stack) is386() bool { return s.has(" __ia32_") || s.has("int80") || s.has("_syscall_32") }
