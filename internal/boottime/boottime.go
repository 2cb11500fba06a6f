// Package boottime is the clock of rights that expire. It runs on while the machine is suspended, as CLOCK_BOOTTIME does and Go's steady clock does not.
//
// Its times are only to be compared with each other. They follow a test's virtual time.
package boottime

import (
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// tolerance is more than the delay between the readings of two clocks, and less than any suspension.
const tolerance = 10 * time.Millisecond

// A clock asks the kernel only when the date has jumped, which it does at the end of a suspension.
type clock struct {
	// slept returns how long the machine has been suspended since it booted.
	slept  func() time.Duration
	atZero time.Duration
	last   atomic.Pointer[reading]
}

// A reading is how far the date and this clock have moved beyond the steady one.
type reading struct{ date, slept time.Duration }

var (
	started = time.Now()
	system  = newClock(func() time.Duration {
		for {
			steady, boot := read(unix.CLOCK_MONOTONIC), read(unix.CLOCK_BOOTTIME)
			if read(unix.CLOCK_MONOTONIC)-steady < tolerance/10 {
				return boot - steady
			}
		}
	})
)

func newClock(slept func() time.Duration) *clock {
	c := &clock{slept: slept, atZero: slept()}
	c.last.Store(new(reading))
	return c
}

func (c *clock) ahead(date time.Duration) time.Duration {
	last := c.last.Load()
	if (date - last.date).Abs() > tolerance {
		next := &reading{date, last.slept}
		if slept := c.slept() - c.atZero; slept-last.slept > tolerance {
			next.slept = slept
		}
		c.last.CompareAndSwap(last, next)
		return next.slept
	}
	return last.slept
}

// Now is time.Now, with the time for which this process has been suspended.
func Now() time.Time {
	now := time.Now()
	return now.Add(system.ahead(now.Round(0).Sub(started) - now.Sub(started)))
}

// Until is time.Until by this clock.
func Until(t time.Time) time.Duration { return t.Sub(Now()) }

// SinceBoot returns CLOCK_BOOTTIME itself, which processes can compare.
func SinceBoot() time.Duration { return read(unix.CLOCK_BOOTTIME) }

func read(id int32) time.Duration {
	var t unix.Timespec
	// This fails only for an unknown clock. unix.ClockGettime would wake the runtime's monitor thread: see package rawio.
	_, _, _ = unix.RawSyscall(unix.SYS_CLOCK_GETTIME, uintptr(id), uintptr(unsafe.Pointer(&t)), 0)
	return time.Duration(t.Nano())
}
