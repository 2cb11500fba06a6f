// Package fusedev carries requests between /dev/fuse and go-fuse's protocol server.
//
// go-fuse's own loop parks threads in blocking reads, so that a request which needs the
// network passes through three or four threads, and waking those is most of what it
// costs. Here the device is one more descriptor in the runtime's poller. A request, its
// calls and their replies can then all be served by the one thread that is awake.
//
// Owning the loop also shows when a reply really reached the kernel, which
// matters because its timeouts run from then.
package fusedev

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock/internal/mount/guard"
	"github.com/paddockfs/paddock/internal/net/rawio"
	"github.com/paddockfs/paddock/internal/wait"
)

// The operations whose frames this package looks into.
const (
	opLookup      = 1
	opForget      = 2
	opGetAttr     = 3
	opSetAttr     = 4
	opReadLink    = 5
	opSymlink     = 6
	opMknod       = 8
	opMkdir       = 9
	opUnlink      = 10
	opRmdir       = 11
	opRename      = 12
	opLink        = 13
	opOpen        = 14
	opRead        = 15
	opWrite       = 16
	opStatFS      = 17
	opRelease     = 18
	opFsync       = 20
	opSetXattr    = 21
	opGetXattr    = 22
	opListXattr   = 23
	opRemoveXattr = 24
	opFlush       = 25
	opInit        = 26
	opOpenDir     = 27
	opReadDir     = 28
	opReleaseDir  = 29
	opFsyncDir    = 30
	opSetLk       = 32
	opSetLkw      = 33
	opCreate      = 35
	opInterrupt   = 36
	opDestroy     = 38
	opIoctl       = 39
	opNotifyReply = 41
	opBatchForget = 42
	opFallocate   = 43
	opReadDirPlus = 44
	opRename2     = 45
	opSyncFS      = 50
)

const (
	inHeaderBytes  = int(unsafe.Sizeof(fuse.InHeader{}))
	outHeaderBytes = int(unsafe.Sizeof(fuse.OutHeader{}))
	// smallBytes holds any request but a write, and any reply but those of reads and of isBulky.
	smallBytes = 8 << 10
	// largeBytes holds any at all. Only the pages that are touched take memory.
	largeBytes = maxReadBytes + smallBytes
	// mediumBytes holds the reply to most reads, and to the kernel's read-ahead.
	mediumBytes    = 128<<10 + smallBytes
	maxReadBytes   = 1 << 20
	maxIdleWorkers = 16
	// keptLarges spares a mount's reads the clearing and the page faults of new buffers after each collection.
	keptLarges = 2
)

type large [largeBytes]byte

var mediums = sync.Pool{New: func() any { return new([mediumBytes]byte) }}

// A Device is one mounted FUSE connection.
type Device struct {
	// Overdue is how long a reply may take to reach the kernel before its timeouts are revoked.
	Overdue time.Duration
	// Slow is kept by the filesystem, which knows what its requests wait for.
	Slow SlowLog
	// NoSyncs says why the kernel will not tell of syncfs(2) and sync(2), or is nil if it will.
	NoSyncs error
	// Guard is nil until StartGuard.
	Guard *guard.Guard
	// Answered, if not nil, hears of each write-back that the guard answers, before any request that follows from that. It must not wait.
	Answered func(node uint64)
	// Admit, if not nil, is asked about each request that names process 0. A failure is the request's answer.
	Admit func(*fuse.InHeader, Origin) fuse.Status

	file     *os.File
	raw      syscall.RawConn
	reader   io.Reader
	protocol *fuse.ProtocolServer
	fs       fuse.RawFileSystem
	logs     bool // each request
	offered  uint64
	minor    uint32                                           // of the kernel's protocol
	judge    atomic.Pointer[func(*fuse.InHeader) fuse.Status] // see JudgeChanges

	// keptLarges holds spare buffers for good. The rest are in larges, until the collector takes them.
	keptLarges chan *large
	larges     sync.Pool
	rooms      *rooms // nil if nothing is bounded
	maxWrite   int

	workers wait.Workers[*held]
	inHand  inHand
	lines   lines

	tripwire *tripwire // may be nil
	root     int       // a descriptor of the filesystem's root, until it is attached

	withdrawals withdrawals
	retrievals  retrievals
	stopped     chan struct{} // closed once Serve reads no more
	deaf        atomic.Bool
	// reservesName leaves reservedName to go-fuse, for a process that must poll its own mount.
	reservesName bool
}

// A request is a frame from the kernel.
type request struct {
	frame    []byte
	borrowed *large // what frame lies in, if it is large
	claim    claim  // of a write that was read whole
	rest     *pipe  // of one that was not, whose frame is only its head
	serial   uint64 // its number in inHand
	read     time.Time
	shown    guard.Shown
	// interrupted is nil unless the request isFrequent. go-fuse has those of the others.
	interrupted chan struct{}
}

func (r request) header() *fuse.InHeader { return (*fuse.InHeader)(unsafe.Pointer(&r.frame[0])) }

// Mount mounts fs, and returns once the kernel and it have agreed on a protocol. Calls wait until Serve.
func Mount(point string, top Top, fs fuse.RawFileSystem, options *fuse.MountOptions) (*Device, error) {
	d := &Device{keptLarges: make(chan *large, keptLarges)}
	if err := d.start(fs, options); err != nil {
		return nil, err
	}
	return d, d.attachTop(point, top)
}

// MountDisk is Mount for a filesystem that stands in for a server's disk. It may stall without holding up
// the machine's sync(2), and keeps more memory at hand, since most of its requests are large.
func MountDisk(point string, fs fuse.RawFileSystem, options *fuse.MountOptions) (*Device, error) {
	d := &Device{Overdue: math.MaxInt64, NoSyncs: errors.New("they were not asked for"), keptLarges: make(chan *large, maxIdleWorkers), reservesName: true}
	if err := d.start(fs, options); err != nil {
		return nil, err
	}
	return d, d.attachRoot(point)
}

func (d *Device) start(fs fuse.RawFileSystem, options *fuse.MountOptions) error {
	d.protocol, d.fs, d.logs = fuse.NewProtocolServer(unescaping{fs}, options), fs, options.Debug
	d.workers.MaxIdle, d.workers.Start = maxIdleWorkers, d.startWorker
	d.stopped, d.maxWrite = make(chan struct{}), options.MaxWrite
	fd, err := d.makeRoot(options)
	if err != nil {
		return err
	}
	d.larges.New = func() any { return new(large) }
	if err := d.greet(fd); err != nil {
		d.file.Close()
		unix.Close(d.root)
		return fmt.Errorf("greeting the kernel: %w", err)
	}
	return nil
}

func (d *Device) greet(fd int) error {
	err := syscall.SetNonblock(fd, true)
	if d.file = os.NewFile(uintptr(fd), "/dev/fuse"); err != nil {
		return err
	}
	if d.raw, err = d.file.SyscallConn(); err != nil {
		return err
	}
	d.reader = rawio.NewReader(d.raw)
	buffer := d.takeLarge()
	n, err := d.reader.Read(buffer[:])
	if err != nil {
		return err
	}
	greeting := (*fuse.InitIn)(unsafe.Pointer(buffer))
	d.offered, d.minor = greeting.Flags64(), greeting.Minor
	d.newWorker().answer(request{frame: buffer[:n], read: time.Now()})
	return nil
}

// Offers reports whether the kernel has a capability.
func (d *Device) Offers(capability uint64) bool { return d.offered&capability != 0 }

// AlwaysFlushes reports whether the kernel ignores FOPEN_NOFLUSH, as before Linux 5.16.
func (d *Device) AlwaysFlushes() bool { return d.minor < 35 }

// Severed reports whether the kernel has ended the connection. It does so before it fails the calls that are under way.
func (d *Device) Severed() bool { return d.mayHave(unix.POLLERR, true) }

// mayHave polls the device, without waiting.
func (d *Device) mayHave(event int16, ifClosed bool) bool {
	has := ifClosed
	d.raw.Control(func(fd uintptr) {
		fds := unix.PollFd{Fd: int32(fd), Events: event}
		errno := syscall.EINTR
		for errno == syscall.EINTR {
			_, _, errno = syscall.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&fds)), 1, uintptr(unsafe.Pointer(&unix.Timespec{})), 0, 0, 0)
		}
		has = errno != 0 || fds.Revents&event != 0
	})
	return has
}

// IsDeaf reports whether the kernel has ended the connection, and has taken no notice since. It is known once the guard is done.
func (d *Device) IsDeaf() bool { return d.deaf.Load() }

// Close ends the connection wherever it is mounted. Every call on it fails from then on.
func (d *Device) Close() {
	d.file.Close()
	if d.Guard != nil {
		d.Guard.Close()
	}
}

// Serve answers requests until the filesystem is unmounted.
func (d *Device) Serve() error {
	defer d.Close()
	defer d.workers.Close()
	defer d.lines.awaitEmpty()
	defer close(d.stopped)
	if d.rooms != nil {
		defer func() { d.rooms.pipe.close() }()
	}
	buffer := d.takeLarge()
	for {
		r, err := d.next(buffer)
		switch {
		case errors.Is(err, syscall.ENOENT): // the request was withdrawn
			err = nil
		case errors.Is(err, os.ErrDeadlineExceeded): // see StartGuard
			_ = d.file.SetReadDeadline(time.Time{}) // if it is closed, the next read says so
			err = d.receive()
		case err != nil:
			return d.whyStopped(buffer[:])
		case r.borrowed == nil:
			err = d.receive(r)
		default:
			err = d.receive(r)
			buffer = d.takeLarge()
		}
		if err != nil {
			return err
		}
		// The request is served before the next read, which would nearly always find nothing now, and often finds the caller's next by then.
		runtime.Gosched()
	}
}

// whyStopped asks the device itself, since the poller reports an unmount as just some error.
func (d *Device) whyStopped(buffer []byte) (err error) {
	d.raw.Control(func(fd uintptr) { _, err = syscall.Read(int(fd), buffer) })
	if errors.Is(err, syscall.ENODEV) || errors.Is(err, syscall.ECONNABORTED) {
		d.deaf.Store(!d.ForgetAttributes(fuse.FUSE_ROOT_ID))
		return nil
	}
	return fmt.Errorf("reading /dev/fuse: %w", err)
}

func (d *Device) dispatch(r request) {
	d.withdrawals.note(r.header())
	if r.header().Opcode == opNotifyReply {
		d.retrievals.deliver(r)
		return
	}
	if !d.reservesName {
		escapeReservedName(r)
	}
	if r.read = time.Now(); d.Guard != nil {
		r.shown = d.Guard.Pending.Show(r.frame)
	}
	h := &held{request: r}
	d.inHand.add(h, d.isFrequent(r))
	d.give(h)
}

// A worker answers one request at a time.
type worker struct {
	*Device
	scratch []byte
	// These send a reply. The function is made once, so that a reply allocates nothing.
	reply []byte
	shown guard.Shown
	send  func(fd uintptr)
}

func (d *Device) newWorker() *worker {
	w := &worker{Device: d, scratch: make([]byte, smallBytes)}
	// This fails only if the request was withdrawn, the guard has answered it, or the mount is gone.
	w.send = func(fd uintptr) { w.shown.Reply(func() { rawio.Call(syscall.SYS_WRITE, fd, w.reply) }) }
	return w
}

func (d *Device) startWorker() func(*held) {
	w := d.newWorker()
	return func(h *held) {
		w.answer(h.request)
		d.inHand.remove(h)
		if h.borrowed != nil { // only now, since inHand shows the frame
			d.giveBack(h.borrowed)
		}
		if h.claim.of != nil {
			d.rooms.leave(h.claim)
		}
	}
}

func (d *Device) takeLarge() *large {
	select {
	case buffer := <-d.keptLarges:
		return buffer
	default:
		return d.larges.Get().(*large)
	}
}

// bufferFor returns the length of what borrow lends for that many bytes.
func bufferFor(bytes int) int {
	if bytes <= mediumBytes {
		return mediumBytes
	}
	return largeBytes
}

func (d *Device) borrow(bytes int) (_ []byte, giveBack func()) {
	if bufferFor(bytes) == mediumBytes {
		buffer := mediums.Get().(*[mediumBytes]byte)
		return buffer[:], func() { mediums.Put(buffer) }
	}
	buffer := d.takeLarge()
	return buffer[:], func() { d.giveBack(buffer) }
}

func (d *Device) giveBack(buffer *large) {
	select {
	case d.keptLarges <- buffer:
	default:
		d.larges.Put(buffer)
	}
}

// MayFollowStep reports whether a request is one that comes after a directory's attributes along a path: for its ACL, or a name in it.
func MayFollowStep(h *fuse.InHeader) bool { return h.Opcode == opLookup || h.Opcode == opGetXattr }

// HoldsUpCaller reports whether the thread that a request names is sure to wait for the answer, and to hold no lock of its own files in /proc.
// A read or a write may be asynchronous, and execve(2) flushes and unlocks files while it holds such a lock.
func HoldsUpCaller(h *fuse.InHeader) bool {
	switch h.Opcode {
	case opLookup, opGetAttr, opGetXattr, opOpen, opCreate, opMkdir, opUnlink, opRename, opRename2:
		return true
	}
	return false
}

func isBulky(opcode uint32) bool {
	switch opcode {
	case opReadDir, opReadDirPlus, opGetXattr, opListXattr, opIoctl:
		return true
	}
	return false
}

func (w *worker) answer(r request) {
	d, reply, opcode, read := w.Device, w.scratch, r.header().Opcode, r.read
	switch opcode {
	case opSyncFS:
		r = asFsyncDir(r, WholeFilesystem)
	case opDestroy:
		d.EndSyncs()
		r = asFsyncDir(r, Unmounting)
	}
	switch {
	case r.rest != nil:
		length := int(r.header().Length)
		defer d.rooms.enter(&r, d.rooms.writes, bufferFor(length)).release()
		frame, giveBack := d.borrow(length)
		defer giveBack()
		r.frame = r.complete(frame)
	case opcode == opRead && outHeaderBytes+int(inOf[fuse.ReadIn](r).Size) > len(reply):
		length := outHeaderBytes + int(inOf[fuse.ReadIn](r).Size)
		if d.needsRoom(r) {
			defer d.rooms.enter(&r, d.rooms.reads, bufferFor(length)).release()
		}
		var giveBack func()
		reply, giveBack = d.borrow(length)
		defer giveBack()
	case isBulky(r.header().Opcode) && r.interrupted == nil:
		borrowed := d.takeLarge()
		defer d.giveBack(borrowed)
		reply = borrowed[:]
	}
	n, status := d.handle(r, reply)
	if !status.Ok() {
		n = len(appendOutHeader(reply[:0], outHeaderBytes, -int32(status), r.header().Unique))
	}
	if opcode == opInit {
		d.liftTimeout(reply[outHeaderBytes:n])
	}
	if n > 0 { // or else it wants no reply
		w.reply, w.shown = reply[:n], r.shown
		d.raw.Control(w.send)
		w.reply = nil
	}
	took := time.Since(read)
	Durations.add(opcode, took)
	if took > d.Overdue && n > outHeaderBytes {
		d.revoke(r, reply[outHeaderBytes:n])
	}
}

func appendOutHeader(b []byte, length int, status int32, unique uint64) []byte {
	b = binary.NativeEndian.AppendUint32(b, uint32(length))
	b = binary.NativeEndian.AppendUint32(b, uint32(status))
	return binary.NativeEndian.AppendUint64(b, unique)
}
