package mount

import (
	"bytes"
	"sync"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/mount/proc"
)

// A kernel's version says little of what it does, since vendors port changes back. So a new mount tries it, on a file that only a visitor finds.

// probeBytes answers a read of that file.
var probeBytes = []byte("xx")

// onProbeFile runs try on a visitor, with a descriptor of that file.
func (fs *filesystem) onProbeFile(size uint64, flags int, try func(fd int) error) error {
	return fs.visitProbeFile(&visit{}, size, flags, try)
}

func (fs *filesystem) visitProbeFile(v *visit, size uint64, flags int, try func(fd int) error) error {
	attr := api.Attr{Inode: probeNode, Mode: unix.S_IFREG | 0o666, Links: 1, Size: size}
	v.attr = func() (api.Attr, error) { return attr, nil }
	return fs.asVisitor(v, func() error {
		fd, err := fs.byName(flags)
		if err != nil {
			return err
		}
		defer unix.Close(fd)
		return try(fd)
	})
}

// readProbeCache uses another thread, since a visitor does not have the device.
func (fs *filesystem) readProbeCache(offset uint64, into []byte) (n int) {
	var other sync.WaitGroup
	other.Go(func() { n = fs.device.ReadCache(probeNode, offset, into) })
	other.Wait()
	return n
}

// probeStacks finds out whether a step along a path and a read of pages can be told by their stacks. A kernel may show none, or have inlined or renamed
// the functions that are looked for. The mount could then take back no name and no input in time, so it lends none.
func (fs *filesystem) probeStacks() {
	v := &visit{watched: func(stack proc.Stack) {
		fs.seesSteps.CompareAndSwap(false, stack.Steps())
		fs.seesPageReads.CompareAndSwap(false, stack.TakesPages())
	}}
	err := fs.visitProbeFile(v, 1, unix.O_RDONLY, func(fd int) error {
		_, err := unix.Pread(fd, make([]byte, 1), 0)
		return err
	})
	if !fs.seesSteps.Load() || !fs.seesPageReads.Load() {
		fs.log.Warn("this kernel's stacks are not recognised, so the mount is slower", "caches_names", fs.seesSteps.Load(), "caches_inputs", fs.seesPageReads.Load(), "error", err)
	}
}

func (fs *filesystem) showStack(in *fuse.InHeader) {
	if v := fs.visitors.of(in); v != nil && v.watched != nil {
		v.watched(fs.threads.Stack(proc.Thread(in.Pid)))
	}
}

// probeRaises tries Device.RaiseSize, which rests on nothing that is documented.
// That leaves a page unfilled, so it also finds out whether Device.ReadCache shows such a one.
func (fs *filesystem) probeRaises() {
	const size = 5000
	var held unix.Statx_t
	err := fs.onProbeFile(0, unix.O_PATH, func(fd int) error {
		_ = fs.device.RaiseSize(probeNode, size, false)
		fs.hidesUnfilled.Store(heldAttr(fd).Size == size && fs.readProbeCache(size-1, make([]byte, 1)) == 0)
		return unix.Statx(fd, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_SIZE, &held)
	})
	if err == nil && held.Size != size {
		fs.ignoresRaises.Store(true)
		fs.log.Warn("this kernel takes no size from a notice, so the mount refuses to resize a file that is open for reading and has just grown on another node")
	}
}

// probeGaps finds out whether a write through the pages leaves them alone between the end of the file and its own start.
// It loads a page that has a byte beyond the end, and writes beyond that.
func (fs *filesystem) probeGaps() {
	held := make([]byte, len(probeBytes))
	err := fs.onProbeFile(1, unix.O_RDWR, func(fd int) error {
		if _, err := unix.Pread(fd, make([]byte, 1), 0); err != nil {
			return err
		}
		_, err := unix.Pwrite(fd, probeBytes, int64(len(probeBytes)))
		fs.readProbeCache(0, held)
		return err
	})
	if fs.sparesGaps.Store(err == nil && bytes.Equal(held, probeBytes)); !fs.sparesGaps.Load() && err != unix.EROFS {
		fs.log.Warn("this kernel may clear pages before a write beyond a file's end, so the mount fails such a write if the file has just grown on another node and been read here", "error", err)
	}
}

// directProbe marks a visitor's open of the probe's file that is to be direct. It means nothing else for a regular file.
const directProbe = unix.O_NONBLOCK

// probeSplices finds out whether a splice from a file that is open for direct I/O goes through the page cache.
func (fs *filesystem) probeSplices() {
	_ = fs.onProbeFile(uint64(len(probeBytes)), unix.O_RDONLY|directProbe, func(fd int) error { // in doubt, no read goes unheard
		var pipe [2]int
		if err := unix.Pipe2(pipe[:], unix.O_CLOEXEC); err != nil {
			return err
		}
		defer unix.Close(pipe[0])
		defer unix.Close(pipe[1])
		held := make([]byte, len(probeBytes))
		if _, err := unix.Splice(fd, nil, pipe[1], nil, len(held), 0); err != nil {
			return err
		}
		fs.readProbeCache(0, held)
		fs.splicesUnasked.Store(bytes.Equal(held, probeBytes))
		return nil
	})
}
