package fusedev

import (
	"context"
	"encoding/binary"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// retrievals are the calls of ReadCache that wait for the kernel.
type retrievals struct {
	last    atomic.Uint64
	waiting sync.Map // a chan request for each number
}

// ReadCache copies what the kernel's pages of the node hold, up to the first that is missing, and at most one write's worth.
// It loads, locks and drops none of them.
func (d *Device) ReadCache(node, offset uint64, into []byte) int {
	const padding = 0
	number, reply := d.retrievals.last.Add(1), make(chan request, 1)
	d.retrievals.waiting.Store(number, reply)
	defer d.retrievals.waiting.Delete(number)
	body := binary.NativeEndian.AppendUint64(nil, number)
	body = binary.NativeEndian.AppendUint64(body, node)
	body = binary.NativeEndian.AppendUint64(body, offset)
	body = binary.NativeEndian.AppendUint32(body, uint32(len(into)))
	if !d.notify(-fuse.NOTIFY_RETRIEVE_CACHE, binary.NativeEndian.AppendUint32(body, padding)) {
		return 0
	}
	select {
	case r := <-reply:
		if r.borrowed != nil {
			defer d.giveBack(r.borrowed)
		}
		return copy(into, r.frame[unsafe.Sizeof(fuse.NotifyRetrieveIn{}):])
	case <-d.stopped:
		return 0
	}
}

// AwaitWriteBacks returns once the node's write-backs that had begun have been answered, or ctx ends.
// Before Linux 6.16 each is of a copy, which can outlast its page, and may have one more waiting behind it.
func (d *Device) AwaitWriteBacks(ctx context.Context, node uint64) {
	const pause = 200 * time.Microsecond
	for range 2 {
		d.ReadCache(node, 0, nil) // whose answer is queued behind them
		d.inHand.await(ctx, pause, func(r request) bool { return r.header().NodeId == node && r.isWriteBack() })
	}
}

func (r request) isWriteBack() bool {
	return r.header().Opcode == opWrite && (*fuse.WriteIn)(unsafe.Pointer(&r.frame[0])).WriteFlags&fuse.WRITE_CACHE != 0
}

func (rs *retrievals) deliver(r request) {
	if reply, ok := rs.waiting.LoadAndDelete(r.header().Unique); ok {
		reply.(chan request) <- r
	}
}
