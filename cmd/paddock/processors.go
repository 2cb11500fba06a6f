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

// processors has the bounds of GOMAXPROCS. The spare ones come on top of the most, for a process that has its cores to itself and needs them.
type processors struct{ least, most, spare int }

func serverProcessors(cores int) processors {
	return processors{min(minServerProcessors, cores), cores, diskProcessors}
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
	switch cores := float64(p.most); {
	case count == p.most && busyCores > cores/2, count > p.most && busyCores > cores/3:
		return p.most + p.spare
	case count > p.most:
		return p.most
	case busyCores > busyShare*float64(count):
		return min(2*count, p.most)
	case busyCores < busyShare/3*float64(count):
		return max(count/2, p.least)
	}
	return count
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
