//go:build race

package main

import (
	"os"
	"os/signal"
	"runtime/pprof"
	"syscall"
)

// SIGQUIT ends a Go program with a list of its goroutines. As of Go 1.26, the runtime crashes instead
// if the signal meets a thread inside the race detector, so a program that has one makes the list itself.
// Other builds leave it to the runtime, which needs no goroutine to run.
func init() {
	quit := make(chan os.Signal, 1)
	signal.Notify(quit, syscall.SIGQUIT)
	go func() {
		<-quit
		pprof.Lookup("goroutine").WriteTo(os.Stderr, 2)
		os.Exit(2)
	}()
}
