package main

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"syscall"
	"time"
)

// ballast is never touched, so it takes no memory. It counts as live, so the collector
// leaves that much more room for garbage. A greater GOGC would do the same for a small
// heap, but would also multiply the store's cache, which is on the heap in a static binary.
var ballast []byte

// tuneServer suits the runtime to a server, unless the environment has its own ideas.
func tuneServer() {
	loosenTimers()
	if os.Getenv("GOGC") == "" {
		ballast = make([]byte, 192<<20)
		runtime.KeepAlive(ballast)
	}
	if os.Getenv("GOMAXPROCS") == "" {
		// The store sizes its shards by what it finds at the start.
		all := runtime.GOMAXPROCS(0)
		time.AfterFunc(2*time.Second, func() { fitProcessorsToLoad(min(minServerProcessors, all), all) })
	}
}

// timerSlack is how late the kernel may end a server's sleep. Go's own timers are no finer.
const timerSlack = time.Millisecond

// loosenTimers quietens the runtime's monitor thread, which naps for 20 µs at a time while
// any call to the disk is under way. That was over a third of a block server's context switches.
// It has no effect in a program that is linked with C.
func loosenTimers() {
	syscall.AllThreadsSyscall(syscall.SYS_PRCTL, syscall.PR_SET_TIMERSLACK, uintptr(timerSlack), 0)
}

// tuneMount suits the runtime to a mount, which shares its machine with renders or with hundreds of its kind.
func tuneMount(memoryBytes int64) {
	if os.Getenv("GOMEMLIMIT") == "" {
		go keepHeapWithin(memoryBytes - programBytes)
	}
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(200)
	}
	if os.Getenv("GOMAXPROCS") == "" {
		go fitProcessorsToLoad(1, min(maxMountProcessors, runtime.GOMAXPROCS(1)))
	}
}

// programBytes allows for the program's own pages, which the runtime does not count, and for its overshooting.
const programBytes = 40 << 20

// keepHeapWithin has the collector work harder as the limit nears. What is in use, such as
// the inodes that the kernel holds, may outgrow it. The limit then gives way, or the mount would do little but collect.
func keepHeapWithin(limitBytes int64) {
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	for inForce := int64(0); ; time.Sleep(time.Second) {
		metrics.Read(live)
		// Setting it stops every goroutine for a moment.
		if wanted := max(limitBytes, int64(live[0].Value.Uint64())/4*5); wanted != inForce {
			inForce = wanted
			debug.SetMemoryLimit(wanted)
		}
	}
}

const (
	maxMountProcessors = 8
	// A server has some processors tied up in calls to the disk.
	minServerProcessors = 4
	fittingPeriod       = 200 * time.Millisecond
	// Processors are doubled when they are busier than this, and halved when half as many would be well below it.
	busyShare = 0.7
)

// fitProcessorsToLoad keeps GOMAXPROCS as low as the work allows. While a processor is
// idle, each goroutine that becomes ready wakes a thread to look for it, which on
// a virtual machine costs more than serving a small request does.
func fitProcessorsToLoad(least, most int) {
	processors, spent, since := runtime.GOMAXPROCS(0), cpuTime(), time.Now()
	for range time.Tick(fittingPeriod) {
		before, elapsed := spent, time.Since(since)
		spent, since = cpuTime(), time.Now()
		switch busy := float64(spent-before) / float64(elapsed) / float64(processors); {
		case busy > busyShare && processors < most:
			processors = min(2*processors, most)
		case busy < busyShare/3 && processors > least:
			processors = max(processors/2, least)
		default:
			continue
		}
		runtime.GOMAXPROCS(processors)
	}
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
