package proc

import (
	"runtime"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// A reading is given up once it has been seen to be deadlocked deadlockLooks times running.
	deadlockPause = 100 * time.Millisecond
	deadlockLooks = 3
)

// unlessDeadlocked returns what read does, or nothing if that waits for the request in hand. It then ends by itself later.
//
// To read a thread's memory takes the lock of its process's maps. Another of its threads may hold that in mmap(2),
// and be waiting for a page that stays locked until we answer.
func (t Thread) unlessDeadlocked(read func() []byte) []byte {
	var reader atomic.Int32
	result := make(chan []byte, 1)
	go func() {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		reader.Store(int32(unix.Gettid()))
		result <- read()
	}()
	for looks := 0; looks < deadlockLooks; looks++ {
		select {
		case got := <-result:
			return got
		case <-time.After(deadlockPause):
		}
		awaitsLock := func(r Thread) bool { return r.Uninterruptible() && !r.AwaitsPage() && !r.AwaitsAnswer() }
		if !awaitsLock(Thread(reader.Load())) || !slices.ContainsFunc(threadsOf(strconv.Itoa(int(t))), Thread.AwaitsPage) {
			looks = -1
		}
	}
	return nil
}
