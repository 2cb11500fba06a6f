package fusedev

import (
	"fmt"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/paddockfs/paddock/internal/mount/guard"
)

// While this process was stopped, the guard may have read requests, and answered write-backs. They are all served as if they
// had been read here. But the kernel has gone on as if those write-backs were done, so a node's later requests wait until they are.

// WriteAnswered marks a write-back that the guard has answered, so that its page may be gone. The kernel has no such flag.
const WriteAnswered = 1 << 31

// receive dispatches a request that has just been read, if there is one, and those that the guard has read, in the kernel's order.
func (d *Device) receive(own ...request) error {
	if d.Guard == nil || d.Guard.Backlog.IsEmpty() {
		for _, r := range own {
			d.dispatch(r)
		}
		return nil
	}
	err := d.Guard.Backlog.Take(func(frames [][]byte) {
		for _, r := range merge(own, frames) {
			if r.header().Opcode == guard.OpAnswered {
				d.noteAnswered(r.header())
			} else {
				d.dispatch(r)
			}
		}
	})
	if err != nil {
		return fmt.Errorf("taking the requests that the guard has read: %w", err)
	}
	return nil
}

// merge goes by the requests' numbers, since this process may have been stopped before its read or after it.
// The answers to retrievals have numbers of another kind. They go last, which is never too soon.
func merge(own []request, frames [][]byte) (merged []request) {
	var retrieved []request
	answered := map[uint64]bool{}
	for _, frame := range frames {
		r := request{frame: frame}
		if r.header().Opcode == opNotifyReply {
			retrieved = append(retrieved, r)
			continue
		}
		if len(own) > 0 && own[0].header().Opcode != opNotifyReply && own[0].header().Opcode != opInterrupt && own[0].header().Unique <= r.header().Unique {
			merged, own = append(merged, own[0]), nil
		}
		if merged = append(merged, r); r.header().Opcode == guard.OpAnswered {
			answered[r.header().Unique] = true
		}
	}
	for _, r := range merged {
		if r.isWriteBack() && answered[r.header().Unique] {
			(*fuse.WriteIn)(unsafe.Pointer(&r.frame[0])).WriteFlags |= WriteAnswered
		}
	}
	return append(append(merged, own...), retrieved...)
}

func (d *Device) noteAnswered(h *fuse.InHeader) {
	if d.Answered != nil {
		d.Answered(h.NodeId)
	}
	if done := d.inHand.writeBackDone(h.Unique); done != nil {
		d.lines.begin(h.NodeId, func() { <-done })
	}
}

// lines has the steps that wait their turn, by node.
type lines struct {
	count   atomic.Int64
	mu      sync.Mutex
	of      map[uint64][]func()
	running sync.WaitGroup
}

// begin runs the step after the node's earlier ones, and has later ones wait for it.
func (ls *lines) begin(node uint64, step func()) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	if ls.of == nil {
		ls.of = map[uint64][]func(){}
	}
	if ls.of[node] == nil {
		ls.count.Add(1)
		ls.running.Go(func() { ls.run(node) })
	}
	ls.of[node] = append(ls.of[node], step)
}

func (ls *lines) run(node uint64) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	for ; len(ls.of[node]) > 0; ls.of[node] = ls.of[node][1:] {
		step := ls.of[node][0]
		ls.of[node][0] = nil
		ls.mu.Unlock()
		step()
		ls.mu.Lock()
	}
	delete(ls.of, node)
	ls.count.Add(-1)
}

// give has a worker answer the request, once those in its node's line have had their turn.
func (d *Device) give(h *held) {
	if node := h.header().NodeId; d.lines.count.Load() > 0 && d.lines.has(node) {
		d.lines.begin(node, func() { d.workers.Give(h) })
	} else {
		d.workers.Give(h)
	}
}

func (ls *lines) has(node uint64) bool {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	return ls.of[node] != nil
}
