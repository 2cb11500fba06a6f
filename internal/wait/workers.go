package wait

import "sync"

// Workers are goroutines that outlive their tasks, because growing a fresh stack costs as much as a small task.
//
// The one that finished last gets the next task, so a few stacks stay in the processor's cache.
// A shared channel would take them all in turn.
type Workers[Task any] struct {
	// MaxIdle is how many may wait for a task, unless more than that are busy. Then as many may wait as are busy, since tasks end in waves.
	MaxIdle int
	// Start is called by each new worker, and returns the function with which it does its tasks.
	Start func() func(Task)

	mu      sync.Mutex
	idle    []chan Task
	busy    int
	closed  bool
	running sync.WaitGroup
}

// Give has an idle worker do the task, or a new one. It never waits.
func (w *Workers[Task]) Give(task Task) {
	w.mu.Lock()
	w.busy++
	if last := len(w.idle) - 1; last >= 0 {
		next := w.idle[last]
		w.idle = w.idle[:last]
		w.mu.Unlock()
		next <- task
		return
	}
	w.mu.Unlock()
	w.hire(task)
}

func (w *Workers[Task]) hire(first Task) {
	next := make(chan Task, 1)
	next <- first
	w.running.Go(func() {
		do := w.Start()
		for task := range next {
			if do(task); !w.rest(next) {
				return
			}
		}
	})
}

// rest reports whether a worker may wait for another task.
func (w *Workers[Task]) rest(next chan Task) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.busy--; w.closed || len(w.idle) >= max(w.MaxIdle, w.busy) {
		return false
	}
	w.idle = append(w.idle, next)
	return true
}

// Close returns once every task is done. Give must not be called beside it, or afterwards.
func (w *Workers[Task]) Close() {
	w.mu.Lock()
	for _, next := range w.idle {
		close(next)
	}
	w.idle, w.closed = nil, true
	w.mu.Unlock()
	w.running.Wait()
}
