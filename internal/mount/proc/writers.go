package proc

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// A fork makes no request. But a descriptor can be inherited only by a process that was born after its open, and those are few.

const (
	// maxDescriptors bounds a look at one process. One that has more may be a writer, for all that is seen.
	maxDescriptors = 256
	// Up to maxProbes numbers that were given out within probeTime are tried one by one. In a longer time the numbers may have gone full circle.
	maxProbes = 256
	probeTime = time.Second
	// tick is the unit of a process's time of birth, on every architecture.
	tick = 10 * time.Millisecond
	// writersPatience ends a look at a process in execve(2), which may be waiting for a lock that the request's caller holds.
	writersPatience = time.Second
)

// A Moment divides processes into those that were born before it and after.
type Moment struct {
	lastPID uint64 // 0 if the kernel does not say
	uptime  time.Duration
}

// Now reads one number from /proc.
func Now() Moment {
	var uptime unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &uptime) // fails only for an unknown clock
	text, _ := os.ReadFile("/proc/sys/kernel/ns_last_pid")
	last, _ := strconv.ParseUint(strings.TrimSpace(string(text)), 10, 32)
	return Moment{last, time.Duration(uptime.Nano())}
}

// isJustBefore reports whether the numbers that were given out until the later moment can be tried one by one.
func (m Moment) isJustBefore(later Moment) bool {
	return m.lastPID != 0 && later.lastPID-m.lastPID <= maxProbes && later.uptime-m.uptime <= probeTime
}

// latestListing has every process that lived at its moment. A task that closes many old files thus lists them once, and not for each.
var latestListing struct {
	sync.Mutex
	at        Moment
	processes []Process
}

func listProcesses(until Moment) (at Moment, processes []Process) {
	l := &latestListing
	l.Lock()
	defer l.Unlock()
	if l.at.uptime < until.uptime && !l.at.isJustBefore(until) {
		l.at, l.processes = Now(), nil
		for _, t := range Leaders() {
			l.processes = append(l.processes, Find(uint32(t)))
		}
	}
	return l.at, l.processes
}

// bornUntil returns the processes that were born between the two moments, and perhaps a few others.
func (m Moment) bornUntil(later Moment) (born []Thread) {
	if !m.isJustBefore(later) {
		listed, processes := listProcesses(later)
		for _, p := range processes {
			if p.Started >= uint64(m.uptime/tick) {
				born = append(born, Thread(p.PID))
			}
		}
		if m = listed; m.uptime >= later.uptime {
			return born
		}
	}
	for t := Thread(m.lastPID + 1); t <= Thread(later.lastPID); t++ {
		if t.Leader() == t {
			born = append(born, t)
		}
	}
	return born
}

// MayBeWrittenBy is false only if neither the thread's process nor any that was born since the file was opened has a descriptor
// that can write it, nor a shared map of it if that open allows one which can.
// It goes on to those that are born meanwhile, since a process may fork and end before it is looked at.
func (f File) MayBeWrittenBy(opener Thread, opened Moment, mappable bool) bool {
	may := func(t Thread) bool { return t.mayWrite(f) || mappable && t.MayMap(f) }
	const rounds = 16
	found := make(chan bool, 1)
	go func() {
		since, heirs := opened, []Thread{opener}
		for range rounds {
			if slices.ContainsFunc(heirs, may) {
				break
			}
			now := Now()
			if heirs = since.bornUntil(now); len(heirs) == 0 && (now.lastPID == since.lastPID || now.lastPID == Now().lastPID) {
				found <- false
				return
			}
			since = now
		}
		found <- true
	}()
	select {
	case is := <-found:
		return is
	case <-time.After(writersPatience):
		return true
	}
}

func (t Thread) mayWrite(file File) bool {
	dir, err := os.Open(fmt.Sprintf("/proc/%d/fd", t))
	if err != nil {
		return !isGone(err)
	}
	defer dir.Close()
	names, _ := dir.Readdirnames(maxDescriptors + 1) // fails only if it has none, or has ended
	return len(names) > maxDescriptors || slices.ContainsFunc(names, func(name string) bool {
		number, _ := strconv.Atoi(name)
		d, err := describe(int(t), number)
		if err != nil || !d.MayBeOf(file) {
			return errors.Is(err, os.ErrPermission) && t.read("stat") != nil // a process that has just ended gives EACCES too
		}
		link, err := os.Lstat(d.path())
		return err != nil || link.Mode()&unix.S_IWUSR != 0
	})
}

func isGone(err error) bool { return errors.Is(err, os.ErrNotExist) || errors.Is(err, unix.ESRCH) }

// MayMap is false only if the thread is seen to have no shared map of the file, or has ended.
func (t Thread) MayMap(file File) bool {
	seen := t.unlessDeadlocked(func() []byte {
		text, err := os.ReadFile(t.path("maps"))
		if err != nil && !isGone(err) {
			return nil
		}
		return append(text, '\n')
	})
	return seen == nil || slices.ContainsFunc(parseSharedMaps(seen), func(m sharedMap) bool { return m.File == file })
}
