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

const ballastBytes = 192 << 20

// tuneServer suits the runtime to a server, unless the environment has its own ideas. The process is to take no more than mostBytes, unless that is zero.
func tuneServer(mostBytes int64) {
	loosenTimers()
	if os.Getenv("GOGC") == "" {
		ballast = make([]byte, ballastBytes)
		runtime.KeepAlive(ballast)
	}
	// A larger heap overshoots by more.
	if mostBytes > 0 && os.Getenv("GOMEMLIMIT") == "" {
		go keepHeapWithin(mostBytes - programBytes - mostBytes/32 + int64(len(ballast)))
	}
	if os.Getenv("GOMAXPROCS") == "" {
		// The store sizes its shards by what it finds at the start.
		time.AfterFunc(2*time.Second, serverProcessors(runtime.GOMAXPROCS(0)).fitToLoad)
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
		go processors{least: 1, most: min(maxMountProcessors, runtime.GOMAXPROCS(1))}.fitToLoad()
	}
}

// programBytes allows for the program's own pages, which the runtime does not count, and for its overshooting.
const programBytes = 40 << 20

// keepHeapWithin has the collector work harder as the limit nears. What is in use, such as
// the inodes that the kernel holds, may outgrow it. The limit then gives way, or the process would do little but collect.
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
