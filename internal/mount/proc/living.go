package proc

import (
	"bytes"
	"errors"
	"os"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// An Answer is the outcome of a look in /proc. Whoever gets Unknown must wait, fail, or take the way that is safe for both of the others.
type Answer int8

// The answers.
const (
	Unknown Answer = iota
	No
	Yes
)

func answer(yes bool) Answer {
	if yes {
		return Yes
	}
	return No
}

// askLiving puts a question about the thread's process to one of its threads. All that reads the descriptors, the maps,
// the program or the mounts of a process goes through here, unless it has a thread that waits for our answer.
//
// A thread that has ended shows none of those, though its process has them, and the first thread stays listed until the last has ended.
// So any answer but Yes counts only if its thread outlived the look. Otherwise another is asked. A process with no living thread gives No.
func (t Thread) askLiving(look func(living Thread) Answer) Answer {
	const rounds = 20
	var ended []Thread
	for round, threads := 0, []Thread{t}; round < rounds; round, threads = round+1, threadsOf(strconv.Itoa(int(t))) {
		for _, thread := range threads {
			if slices.Contains(ended, thread) && !thread.hasMemory() { // execve(2) gives the first thread's number to its caller
				continue
			}
			if found := look(thread); found == Yes || thread.hasMemory() {
				return found
			}
			if !slices.Contains(ended, thread) {
				ended = append(ended, thread)
			}
		}
		// A listing can skip threads, but the count is exact, and one that has ended starts no other.
		status, err := os.ReadFile(t.path("status"))
		if isGone(err) {
			return No
		}
		count, _ := strconv.Atoi(field(status, "Threads"))
		ended = slices.DeleteFunc(ended, func(t Thread) bool { return !strings.HasPrefix(glance(t.path("statm")), "0 ") })
		if count > 0 && count <= len(ended) {
			return No
		}
	}
	return Unknown
}

// hasMemory is false of a thread of the kernel. A thread that exits lets go of its memory before its descriptors and its namespaces.
func (t Thread) hasMemory() bool {
	size := glance(t.path("statm"))
	return size != "" && !strings.HasPrefix(size, "0 ")
}

// IsHidden reports whether a security module keeps the thread's process from us. Unlike any other Unknown, that lasts.
func (t Thread) IsHidden() bool {
	hidden := false
	t.askLiving(func(living Thread) Answer {
		_, err := os.Readlink(living.path("exe"))
		hidden = errors.Is(err, os.ErrPermission) && living.hasMemory()
		return answer(hidden)
	})
	return hidden
}

// HasEnded reports whether the thread is gone, or is a zombie.
func (t Thread) HasEnded() bool {
	status, err := os.ReadFile(t.path("status"))
	return isGone(err) || isZombie(status)
}

func isZombie(status []byte) bool {
	return bytes.Contains(status, []byte("\nState:\tZ")) || bytes.Contains(status, []byte("\nState:\tX"))
}

// isLastZombie reports whether the status is all that is left of a process.
func isLastZombie(status []byte) bool { return isZombie(status) && field(status, "Threads") == "1" }

func isGone(err error) bool { return errors.Is(err, os.ErrNotExist) || errors.Is(err, unix.ESRCH) }
