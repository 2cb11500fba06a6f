package main

import (
	"runtime"
	"syscall"
	"time"
)

const (
	maxMountProcessors  = 8
	minServerProcessors = 4
	// A thread keeps its processor while it waits for the disk, until the runtime's monitor has seen it there twice, which is
	// longer than a sync takes. So a busy server with one processor for each core would leave some cores idle while work queues.
	diskProcessors = 2
	fittingPeriod  = 200 * time.Millisecond
	// Processors are doubled when they are busier than this, and halved when half as many would be well below it.
	busyShare = 0.7
)

// processors has the bounds of GOMAXPROCS, and how many of those are taken to be waiting for the disk.
type processors struct{ least, most, atDisk int }

func serverProcessors(cores int) processors {
	most := cores + diskProcessors
	return processors{min(minServerProcessors, most), most, diskProcessors}
}

// fitToLoad keeps GOMAXPROCS as low as the work allows. While a processor is
// idle, each goroutine that becomes ready wakes a thread to look for it, which on
// a virtual machine costs more than serving a small request does.
func (p processors) fitToLoad() {
	count, spent, since := runtime.GOMAXPROCS(0), cpuTime(), time.Now()
	for range time.Tick(fittingPeriod) {
		before, elapsed := spent, time.Since(since)
		spent, since = cpuTime(), time.Now()
		if next := p.after(count, float64(spent-before)/float64(elapsed)); next != count {
			count = next
			runtime.GOMAXPROCS(count)
		}
	}
}

// after returns how many processors should follow count of them, which have kept so many cores busy.
func (p processors) after(count int, busyCores float64) int {
	switch half := max(count/2, p.least); {
	case count < p.least:
		return p.least
	case busyCores > busyShare*float64(count-p.atDisk):
		return min(2*count, p.most)
	case busyCores < busyShare*2/3*float64(half-p.atDisk):
		return half
	}
	return count
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
