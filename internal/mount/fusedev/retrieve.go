package fusedev

import (
	"context"
	"encoding/binary"
	"sync"
	"sync/atomic"
	"syscall"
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
func (d *Device) ReadCache(ctx context.Context, node, offset uint64, into []byte) (n int, err error) {
	const padding = 0
	number, reply := d.retrievals.last.Add(1), make(chan request, 1)
	d.retrievals.waiting.Store(number, reply)
	defer d.retrievals.waiting.Delete(number)
	body := binary.NativeEndian.AppendUint64(nil, number)
	body = binary.NativeEndian.AppendUint64(body, node)
	body = binary.NativeEndian.AppendUint64(body, offset)
	body = binary.NativeEndian.AppendUint32(body, uint32(len(into)))
	if !d.notify(-fuse.NOTIFY_RETRIEVE_CACHE, binary.NativeEndian.AppendUint32(body, padding)) {
		return 0, nil
	}
	select {
	case r := <-reply:
		if r.borrowed != nil {
			defer d.giveBack(r.borrowed)
		}
		return copy(into, r.frame[unsafe.Sizeof(fuse.NotifyRetrieveIn{}):]), nil
	case <-d.stopped:
		return 0, syscall.ENOTCONN
	case <-ctx.Done():
		return 0, ctx.Err()
	}
}

func (rs *retrievals) deliver(r request) {
	if reply, ok := rs.waiting.LoadAndDelete(r.header().Unique); ok {
		reply.(chan request) <- r
	}
}
