package fusedev

import (
	"encoding/binary"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/paddockfs/paddock/internal/net/rawio"
)

// A write-back can be answered before it has been served, so that its pages can go: by the guard, or by AnswerEarly.
// The kernel then goes on as if it were done. So the node's later requests wait in a line until it is.

// AnswerEarly tells the kernel that a write-back has succeeded. It may be called at any time, and takes a copy for that reason.
func (d *Device) AnswerEarly(in fuse.WriteIn) {
	const length = outHeaderBytes + int(unsafe.Sizeof(fuse.WriteOut{}))
	d.holdLine(&in.InHeader)
	reply, _ := binary.Append(appendOutHeader(nil, length, 0, in.Unique), binary.NativeEndian, fuse.WriteOut{Size: in.Size}) // fails only for a type of no fixed size
	d.raw.Control(func(fd uintptr) { rawio.Call(syscall.SYS_WRITE, fd, reply) })
}

// Turn returns a channel to wait for before a write-back's bytes are taken, or nil. One that is unanswered does not wait in line, so that it can be answered early too.
func (d *Device) Turn(h *fuse.InHeader) <-chan struct{} {
	d.inHand.mu.Lock()
	defer d.inHand.mu.Unlock()
	return d.inHand.writeBacks[h.Unique].turn
}

// holdLine has the later requests of the write-back's node wait until it has been served.
func (d *Device) holdLine(h *fuse.InHeader) {
	if done := d.inHand.writeBackDone(h.Unique); done != nil {
		d.lines.add(h.NodeId, func() { <-done })
	}
}

// give has a worker answer the request, once those in its node's line have had their turn.
func (d *Device) give(h *held) {
	if d.lines.count.Load() == 0 {
		d.workers.Give(h)
		return
	}
	switch node := d.lineOf(h.request); {
	case !d.lines.has(node):
		d.workers.Give(h)
	case h.isWriteBack() && (*fuse.WriteIn)(unsafe.Pointer(&h.frame[0])).WriteFlags&WriteAnswered == 0:
		turn := make(chan struct{})
		h.turn = turn
		d.lines.add(node, func() { close(turn) })
		d.workers.Give(h)
	default:
		d.lines.add(node, func() { d.workers.Give(h) })
	}
}

// lineOf returns 0 for a request that owes nothing to a file's bytes. An interrupt follows its request, or the kernel would repeat it without a pause.
func (d *Device) lineOf(r request) (node uint64) {
	switch r.header().Opcode {
	case opGetAttr, opGetXattr, opListXattr, opOpen:
		return 0
	case opSetAttr: // as which a recall takes the inode's lock
		if (*fuse.SetAttrIn)(unsafe.Pointer(&r.frame[0])).Valid&(fuse.FATTR_SIZE|fuse.FATTR_MTIME) == 0 {
			return 0
		}
	case opInterrupt:
		unique := (*fuse.InterruptIn)(unsafe.Pointer(&r.frame[0])).Unique
		d.inHand.first(func(other request) bool {
			if other.header().Unique == unique {
				node = d.lineOf(other)
			}
			return other.header().Unique == unique
		})
		return node
	}
	return r.header().NodeId
}

// lines has the steps that wait their turn, by node.
type lines struct {
	count atomic.Int64
	mu    sync.Mutex
	of    map[uint64][]func()
}

// add runs the step after the node's earlier ones, and has later ones wait for it.
func (ls *lines) add(node uint64, step func()) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	if ls.of == nil {
		ls.of = map[uint64][]func(){}
	}
	if ls.of[node] == nil {
		ls.count.Add(1)
		go ls.run(node)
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

func (ls *lines) has(node uint64) bool {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	return ls.of[node] != nil
}

// awaitEmpty returns once every request has been given to a worker.
func (ls *lines) awaitEmpty() {
	for ls.count.Load() > 0 {
		time.Sleep(answersPause)
	}
}
