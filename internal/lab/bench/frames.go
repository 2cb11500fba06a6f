package bench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/paddockfs/paddock/internal/wait"
)

const minFrameBytes, maxFrameBytes = 8 << 20, 40 << 20

// Frames writes files of many megabytes until Duration or FrameBytes is used up. Then it reads each
// through a mount that has not seen it. Both rates count the time until the last file is done.
func Frames(ctx context.Context, c Config) (*Result, error) {
	r, err := newRun("frames", "files", c)
	if err != nil {
		return nil, err
	}
	t := newTree(r.sharedRandom(), r.root, 0, inputDirs)
	if err := r.plant(ctx, t); err != nil {
		return nil, err
	}
	start, err := r.awaitStart(ctx)
	if err != nil {
		return nil, err
	}
	r.book.open(start)
	narrating, stop := context.WithCancel(ctx)
	defer stop()
	go r.book.narrate(narrating, r.Progress)

	var publishers []*publisher
	for _, w := range r.workers() {
		publishers = append(publishers, newPublisher(w, t.outputs))
	}
	var budget atomic.Int64
	budget.Store(r.FrameBytes)
	schedules := r.schedules(time.Now(), false)
	writing, cancel := context.WithTimeout(ctx, r.Duration)
	defer cancel()
	r.book.lasted("write", together(publishers, func(p *publisher) { p.writeFrames(writing, &schedules[p.mount], &budget) }))
	if r.DropCaches {
		syscall.Sync()
		if err := os.WriteFile("/proc/sys/vm/drop_caches", []byte("1"), 0); err != nil {
			return nil, fmt.Errorf("--drop-caches needs root: %w", err)
		}
	}
	r.book.lasted("read", together(publishers, func(p *publisher) { p.readFrames(ctx) }))
	stop()

	var left []*output
	for _, p := range publishers {
		left = append(left, p.standing...)
	}
	return r.book.close(), errors.Join(r.sweep(ctx, left), r.uproot(ctx, t))
}

// together runs task for every publisher at once, and returns how long the slowest took.
func together(publishers []*publisher, task func(*publisher)) time.Duration {
	began := time.Now()
	var running sync.WaitGroup
	for _, p := range publishers {
		running.Go(func() { task(p) })
	}
	running.Wait()
	return time.Since(began)
}

func (p *publisher) writeFrames(ctx context.Context, s *schedule, budget *atomic.Int64) {
	for wait.Until(ctx, s.take()) {
		size := minFrameBytes + p.random.Int64N(maxFrameBytes-minFrameBytes)
		if budget.Add(-size) <= -size {
			return
		}
		began := time.Now()
		err := p.fill(p.newOutput(p.dirs[p.random.IntN(len(p.dirs))]), size, syscall.O_EXCL, false)
		p.book.extra("write", "files", p.mount, began, size, err)
	}
}

func (p *publisher) readFrames(ctx context.Context) {
	for _, o := range p.standing {
		if !o.doubtful && ctx.Err() == nil {
			began, witness := time.Now(), p.witness()
			p.book.extra("read", "files", witness, began, o.size, p.read(p.Mounts[witness], o.path, o.content))
		}
	}
}
