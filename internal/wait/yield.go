package wait

import (
	"runtime"
	"time"
)

// Yield goes to the back of the runtime's queue, as a goroutine does whose system call took long, and returns how long it waited there.
func Yield() time.Duration {
	began := time.Now()
	runtime.Gosched()
	return time.Since(began)
}
