package main

import (
	"os"
	"runtime"
	"runtime/debug"
)

// ballast is never touched, so it takes no memory. It counts as live, so the collector
// leaves that much more room for garbage. A greater GOGC would do the same for a small
// heap, but would also multiply the store's cache, which is on the heap in a static binary.
var ballast []byte

// tuneServer suits the runtime to a server, unless the environment has its own ideas.
func tuneServer() {
	if os.Getenv("GOGC") == "" {
		ballast = make([]byte, 192<<20)
		runtime.KeepAlive(ballast)
	}
}

// tuneMount does so for a mount, which shares its machine with renders or with hundreds of its kind.
func tuneMount() {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(200)
	}
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(min(4, runtime.GOMAXPROCS(0)))
	}
}
