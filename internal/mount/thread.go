package mount

import (
	"bytes"
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// A thread is the caller of a request, as /proc shows it. It is 0 if the caller
// is the kernel, or lives outside this process's pid namespace.
type thread uint32

func (t thread) path(file string) string { return fmt.Sprintf("/proc/%d/task/%d/%s", t, t, file) }

// read returns nothing if the thread is gone, or hidden from this user.
func (t thread) read(file string) []byte {
	text, _ := os.ReadFile(t.path(file))
	return text
}

// field returns the rest of the line that starts with the name and a colon.
func field(text []byte, name string) string {
	_, rest, _ := bytes.Cut(text, []byte("\n"+name+":"))
	line, _, _ := bytes.Cut(rest, []byte("\n"))
	return string(bytes.TrimSpace(line))
}

func (t thread) groups() (groups []uint32) {
	for word := range strings.FieldsSeq(field(t.read("status"), "Groups")) {
		if gid, err := strconv.ParseUint(word, 10, 32); err == nil {
			groups = append(groups, uint32(gid))
		}
	}
	return groups
}

// within reports whether the thread belongs to the process, or to one of its descendants.
func (t thread) within(process uint32) bool {
	for t != 0 {
		status := t.read("status")
		if field(status, "Tgid") == fmt.Sprint(process) {
			return true
		}
		parent, _ := strconv.ParseUint(field(status, "PPid"), 10, 32)
		t = thread(parent)
	}
	return false
}

func signalSet(signals ...unix.Signal) (set uint64) {
	for _, signal := range signals {
		set |= 1 << (signal - 1)
	}
	return set
}

// toldToStop reports whether a signal is pending that will kill the thread, or that asks it to finish.
func (t thread) toldToStop() bool {
	status := t.read("status")
	set := func(name string) uint64 {
		bits, _ := strconv.ParseUint(field(status, name), 16, 64)
		return bits
	}
	harmless := signalSet(unix.SIGCHLD, unix.SIGCONT, unix.SIGURG, unix.SIGWINCH, unix.SIGSTOP, unix.SIGTSTP, unix.SIGTTIN, unix.SIGTTOU)
	handled := set("SigCgt") &^ signalSet(unix.SIGHUP, unix.SIGINT, unix.SIGQUIT, unix.SIGTERM)
	return (set("SigPnd")|set("ShdPnd"))&^(set("SigBlk")|set("SigIgn")|handled|harmless) != 0
}

// A systemCall is what a thread is asleep in, in its modern form. Its number is -1 outside of any.
type systemCall struct {
	number int
	args   [6]uint64
}

// parseCall reads a number, six arguments, a stack pointer and a program counter.
func parseCall(text []byte) (call systemCall, ok bool) {
	words := strings.Fields(string(text))
	if len(words) != 9 || words[8] == "0x0" { // a worker of io_uring has only a copy of its maker's call
		return systemCall{number: -1}, len(words) > 1
	}
	call.number, _ = strconv.Atoi(words[0])
	for i := range call.args {
		call.args[i], _ = strconv.ParseUint(words[1+i], 0, 64)
	}
	return call.modern(), true
}

// blockedIn fails if the thread is running, or this user may not trace it.
func (t thread) blockedIn() (call systemCall, running, ok bool) {
	text := t.read("syscall")
	call, ok = parseCall(text)
	return call, bytes.HasPrefix(text, []byte("running")), ok
}

// awaitBlocked is blockedIn for the caller of a request that has not been answered, which is about to sleep.
func (t thread) awaitBlocked() (systemCall, bool) {
	for pause := 20 * time.Microsecond; ; pause *= 2 {
		call, running, ok := t.blockedIn()
		if !running || pause > time.Second {
			return call, ok
		}
		time.Sleep(pause)
	}
}
