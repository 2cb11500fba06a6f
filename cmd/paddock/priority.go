package main

import (
	"os"
	"strconv"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

// serverNice gives a metadata server about nine times the weight of an ordinary process.
//
// A commit wakes a dozen threads in turn, on three servers, and each has only microseconds of work. On a machine that it shares
// with busy programs, each would wait for the end of a time slice: see journal/decisions/below-the-store.md.
const serverNice = -10

// raisePriority does nothing if the server may not, or if it was given a priority.
func raisePriority() {
	const usualPriority = 20 // which is what the system call returns for a nice value of 0
	if priority, _ := unix.Getpriority(unix.PRIO_PROCESS, 0); priority != usualPriority {
		return
	}
	nice := serverNice
	if _, _, errno := syscall.AllThreadsSyscall(unix.SYS_SETPRIORITY, unix.PRIO_PROCESS, 0, uintptr(nice)); errno != 0 {
		return
	}
	// Where Linux shares the processors among sessions first, a thread's own value counts only within its session.
	const autogroup = "/proc/self/autogroup"
	group, _ := os.ReadFile(autogroup)
	if session, _ := unix.Getsid(0); session == os.Getpid() && strings.HasSuffix(string(group), " nice 0\n") {
		os.WriteFile(autogroup, []byte(strconv.Itoa(nice)), 0)
	}
}
