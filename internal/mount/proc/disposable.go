package proc

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// OnDisposableThread runs work on a thread that ends with it. That is never the main one, which cannot end, and which /proc/self shows.
func OnDisposableThread(work func() error) error {
	done := make(chan error)
	go func() {
		runtime.LockOSThread()
		if unix.Gettid() == unix.Getpid() {
			defer runtime.UnlockOSThread()
			done <- OnDisposableThread(work)
			return
		}
		done <- work()
	}()
	return <-done
}
