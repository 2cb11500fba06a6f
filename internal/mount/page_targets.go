package mount

import (
	"context"
	"math"
	"slices"
	"syscall"
	"time"

	"github.com/paddockfs/paddock/internal/mount/proc"
)

// A direct read takes its caller's pages in hand before it asks us, and fills them with our answer. They may belong to a
// shared map of another file, here or on another mount. If that file's pages are dropped in between, as by a recall, the kernel fills
// pages that are no longer the file's, and the bytes are lost. So the mount first stores them through the map itself.

// fillMaps must come before a direct read is answered with the data.
func (fs *filesystem) fillMaps(r *request, offset uint64, data []byte) error {
	if len(data) == 0 || !fs.mayHaveStorableMaps() {
		return nil
	}
	call, err := fs.callIn(r)
	if err != nil {
		return err
	}
	dropsPages := func(device uint64) bool { return device == fs.number || fs.device.NeighbourHasMaps(device) }
	var targets []proc.Target
	err = r.awaitMemory(func() (err error) {
		targets, err = r.thread().MappedTargets(call, uint64(r.inode), offset, data, dropsPages)
		return err
	})
	if err != nil {
		return err
	}
	return r.awaitMemory(func() error { return fs.fill(r.thread(), targets) })
}

func (fs *filesystem) mayHaveStorableMaps() bool {
	return fs.inodes.HasStorableMaps() || fs.device.NeighbourHasMaps(0)
}

// fill stores to memory that may be a map. A fault there may be a request of our own.
func (fs *filesystem) fill(caller proc.Thread, targets []proc.Target) error {
	if len(targets) == 0 {
		return nil
	}
	return fs.device.AsOutsider(func() error {
		return fs.whileCallersWait(targets, func(step []proc.Target) error { return forEach(step, caller.Fill) })
	})
}

func forEach(targets []proc.Target, use func(proc.Target) error) error {
	for _, target := range targets {
		if err := use(target); err != nil {
			return err
		}
	}
	return nil
}

// The end of the connection makes every call return, and its buffer is then the program's again. So no store may come after it.

const (
	// An abort gives no warning, so it can overtake one step of up to twice storeStepBytes.
	storeStepBytes = 64 << 10
	// storesPatience is how long the end of the mount waits for a step, which may be faulting on one of its pages.
	storesPatience = 2 * time.Second
	allStores      = math.MaxInt32
)

// whileCallersWait hands the targets to store in steps, for as long as the connection stands.
func (fs *filesystem) whileCallersWait(targets []proc.Target, store func([]proc.Target) error) error {
	var step []proc.Target
	length := 0
	flush := func() error {
		if !fs.storing.TryAcquire(1) {
			return syscall.ENOTCONN
		}
		defer fs.storing.Release(1)
		if fs.device.Severed() {
			return syscall.ENOTCONN
		}
		err := store(step)
		step, length = step[:0], 0
		return err
	}
	for _, target := range targets {
		for data := range slices.Chunk(target.Data, storeStepBytes) {
			step, length = append(step, proc.Target{Address: target.Address, Data: data}), length+len(data)
			if target.Address += uint64(len(data)); length < storeStepBytes {
				continue
			}
			if err := flush(); err != nil {
				return err
			}
		}
	}
	if length == 0 {
		return nil
	}
	return flush()
}

// sever ends the connection between two such steps.
func (fs *filesystem) sever() {
	ctx, cancel := context.WithTimeout(context.Background(), storesPatience)
	defer cancel()
	_ = fs.storing.Acquire(ctx, allStores) // a step that is stuck must not keep the mount from ending
	fs.device.Close()
}
