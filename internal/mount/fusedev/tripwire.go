package fusedev

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock/internal/mount/proc"
)

// Before Linux 6.18 no request tells of syncfs(2). But it ends by writing the dirty pages of the filesystem's block device,
// waits for them, and returns their error. So does sync(2). There the loop device is backed by the only file of a
// second connection, which is mounted nowhere, and one of its pages is always dirty. The write of that page stands for the call.
// The kernel also writes it by itself, about twice a minute.

// tripwirePages is enough that the next is never one which is being written. They lie apart, so that none shares a request or a folio.
const tripwirePages, tripwireStride = 4, 2 << 20

type tripwire struct {
	of *Device
	// These stay open for good, since sync(2) lets nobody open or close the loop device while it waits for us. A process that ends
	// lets go of its highest descriptors first, so the connection has one above the loop device's.
	connection, loop *os.File
	tripped          atomic.Pointer[func() error]
	armed            atomic.Int64 // how often
}

// OnSync names the function whose outcome syncfs(2) waits for before Linux 6.18. It fails if the mount cannot hear of that at all.
func (d *Device) OnSync(publish func() error) error {
	if d.tripwire == nil {
		return d.NoSyncs
	}
	d.tripwire.tripped.Store(&publish)
	return d.tripwire.arm()
}

// layTripwire backs the loop device. The connection ends when that lets go of it.
func (d *Device) layTripwire(loop *os.File) (*tripwire, error) {
	opened, err := unix.Open("/dev/fuse", unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	fd, err := unix.FcntlInt(uintptr(opened), unix.F_DUPFD_CLOEXEC, int(loop.Fd()))
	if unix.Close(opened); err != nil {
		return nil, err
	}
	t := &tripwire{of: d, connection: os.NewFile(uintptr(fd), "/dev/fuse"), loop: loop}
	mount, err := mountNowhere("fuse", unix.FsconfigCreate, fmt.Sprint("fd=", fd), fmt.Sprintf("rootmode=%o", unix.S_IFREG), "user_id=0", "group_id=0", "allow_other")
	if err != nil {
		t.connection.Close()
		return nil, err
	}
	defer unix.Close(mount)
	go t.serve()
	return t, proc.OnDisposableThread(func() error { return back(loop, mount, fd) })
}

// back gives the loop device the root of the mount. It must run on a thread of its own: see AsOutsider.
func back(loop *os.File, mount, connection int) error {
	if err := leaveConnection(connection); err != nil {
		return err
	}
	backing, err := unix.Open(fmt.Sprint("/proc/thread-self/fd/", mount), unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(backing)
	if err := unix.Fstat(backing, new(unix.Stat_t)); err != nil { // which gives the kernel its size
		return err
	}
	return backLoopDevice(loop, backing)
}

// arm makes the next page dirty.
func (t *tripwire) arm() error {
	if t.of.Severed() {
		return syscall.ENOTCONN
	}
	_, err := t.loop.WriteAt(make([]byte, os.Getpagesize()), t.armed.Add(1)%tripwirePages*tripwireStride)
	return err
}

// EndSyncs undoes OnSync. Otherwise the kernel logs an error for the page that is left when the mount ends.
func (d *Device) EndSyncs() {
	if t := d.tripwire; t != nil {
		t.tripped.Store(nil)
		written := make(chan error, 1)
		go func() { written <- d.asOutsiderToBoth(t.loop.Sync) }()
		select {
		case <-written:
		case <-time.After(time.Second): // an earlier page may be waiting for servers
		}
	}
}

func (d *Device) asOutsiderToBoth(work func() error) error {
	return d.AsOutsider(func() error {
		if err := leaveConnection(int(d.tripwire.connection.Fd())); err != nil {
			return err
		}
		return work()
	})
}

func leaveConnection(fd int) error {
	return unix.CloseRange(uint(fd), uint(fd), unix.CLOSE_RANGE_UNSHARE)
}

// serve answers one request at a time, until the connection ends.
func (t *tripwire) serve() {
	defer t.connection.Close()
	for frame := make([]byte, largeBytes); ; {
		if _, err := t.connection.Read(frame); errors.Is(err, syscall.ENOENT) {
			continue
		} else if err != nil {
			return
		}
		r := request{frame: frame}
		body, errno := t.answer(r)
		// One that wants no answer refuses it.
		_, _ = t.connection.Write(append(appendOutHeader(nil, outHeaderBytes+len(body), -int32(errno), r.header().Unique), body...))
	}
}

func (t *tripwire) answer(r request) (body []byte, _ syscall.Errno) {
	var out any
	switch in := unsafe.Pointer(&r.frame[0]); r.header().Opcode {
	case opInit:
		out = fuse.InitOut{Major: 7, Minor: 28, MaxWrite: uint32(os.Getpagesize())}
	case opGetAttr:
		out = fuse.AttrOut{AttrValid: 1 << 30, Attr: fuse.Attr{Ino: 1, Mode: unix.S_IFREG | 0o600, Nlink: 1, Size: tripwirePages * tripwireStride}}
	case opOpen:
		out = fuse.OpenOut{OpenFlags: fuse.FOPEN_DIRECT_IO}
	case opRead:
		return make([]byte, (*fuse.ReadIn)(in).Size), 0
	case opWrite:
		// First, so that a call which comes from now on finds a page of its own.
		if publish := t.tripped.Load(); publish != nil && errors.Join(t.arm(), (*publish)()) != nil {
			return nil, syscall.EIO
		}
		out = fuse.WriteOut{Size: (*fuse.WriteIn)(in).Size}
	default:
		return nil, syscall.ENOSYS
	}
	body, _ = binary.Append(nil, binary.NativeEndian, out) // fails only for a type of no fixed size
	return body, 0
}
