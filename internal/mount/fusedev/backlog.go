package fusedev

import (
	"fmt"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/paddockfs/paddock/internal/mount/guard"
)

// While this process was stopped, the guard may have read requests, and answered write-backs. They are all served as if they
// had been read here. See lines.go for the order.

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
	d.holdLine(h)
}
