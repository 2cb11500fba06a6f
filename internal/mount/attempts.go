package mount

import (
	"errors"
	"time"

	"github.com/paddockfs/paddock/internal/mount/dentry"
	"github.com/paddockfs/paddock/internal/mount/proc"
)

const (
	// A thread is taken to wait for a lock once it has been seen so at lockedLooks looks running, lookPause apart.
	lockedLooks = 4
	lookPause   = time.Millisecond
	// attemptPatience ends the wait for a thread that /proc does not show.
	attemptPatience = 5 * time.Second
)

var errLocked = errors.New("it waits for one of the kernel's locks")

// attempt runs work on a thread that may use the mount, for a request whose own caller may hold a lock that the work needs.
// It returns errLocked if the work waits for any lock for so many looks, and leaves it to end by itself.
func (fs *filesystem) attempt(patience int, work func() error) error {
	began, done := make(chan proc.Thread, 1), make(chan error, 1)
	go func() {
		done <- fs.device.AsOutsider(func() error {
			began <- proc.Self()
			return work()
		})
	}()
	var worker proc.Thread
	for looks, since := 0, time.Now(); looks < patience && time.Since(since) < attemptPatience; {
		select {
		case err := <-done:
			return err
		case worker = <-began:
		case <-time.After(lookPause):
			if looks++; !worker.Uninterruptible() || worker.AwaitsAnswer() {
				looks = 0
			}
		}
	}
	return errLocked
}

// knockName is too long to be any file's, so the kernel never has it, and looks it up under a share in the directory's lock.
var knockName = dentry.LobbyName + "?"

// isLocked reports whether a call is seen to hold a directory's lock, or to wait for it.
func (fs *filesystem) isLocked(dir uint64) bool {
	knock := func() error { return touch(fs.pathTo(dentry.Place{Parent: dir, Name: knockName})) }
	return errors.Is(fs.attempt(lockedLooks, fs.echoing(knock)), errLocked)
}
