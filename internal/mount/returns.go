package mount

import (
	"encoding/binary"
	"fmt"
	"maps"
	"os"
	"sync"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock/internal/client"
	"github.com/paddockfs/paddock/internal/mount/proc"
)

// Nothing announces a sendfile(2), and each of its steps looks like a write(2). But the kernel tells a file's watchers of
// a change once for each call, just before that returns. So the mount watches the file, where it may not trace the caller.

const (
	// A step takes a pipeful of pages, of which the first may be partial.
	pipePages = 16
	// A filesystem that is stacked on this one keeps the notices of its copies, so none is awaited for longer than this after a step.
	noticePatience = 10 * time.Second
)

// returns has the calls that may be copies, until their threads are heard to have returned.
type returns struct {
	mu       sync.Mutex
	notices  *os.File // of fanotify(7); nil until it is needed
	underWay map[proc.Thread]*watchedCall
}

type watchedCall struct {
	file         *openFile
	serial, next uint64
}

// followUntraced sets the part's call, if that may be a sendfile(2). A synced step cannot wait for the next, so it is left alone.
func (fs *filesystem) followUntraced(r *request, f *openFile, in *fuse.WriteIn, part *client.Part) {
	// An overlay opens its files with O_NOATIME. With O_DIRECT, io_uring writes on its caller's thread, and tells of that later.
	if !f.direct || in.Flags&(syscall.O_DSYNC|syscall.O_APPEND|syscall.O_NOATIME|syscall.O_DIRECT) != 0 || part.Call != nil && part.Call.Stepwise {
		return
	}
	thread, length := r.thread(), len(part.Data)
	c := fs.returns.callOf(thread)
	if c == nil || c.file != f || c.next != part.Offset {
		if (length-1)/os.Getpagesize()+1 != pipePages || !thread.RunsProgram() || proc.AnyoneUsesAIO() || !fs.watchReturns(f) {
			return
		}
		c = &watchedCall{file: f, serial: announced | in.Unique}
		fs.returns.begin(thread, c)
	}
	c.next = part.Offset + uint64(length)
	part.Call = &client.Call{Thread: uint32(thread), Serial: c.serial, Stepwise: true, CutShort: fs.device.Severed, Returned: func() bool {
		if f.parts.silence() > noticePatience {
			fs.returns.forget(f)
		}
		return fs.returns.callOf(thread) != c
	}}
}

// watchReturns reports whether the mount is told of the file's changes. The watch ends when the kernel forgets the file.
func (fs *filesystem) watchReturns(f *openFile) bool {
	f.watching.Do(func() {
		notices, err := fs.returns.open()
		if err != nil {
			return
		}
		marked := make(chan error, 1)
		_, err = fs.peek(f.Inode(), fs.unchanged(f.Inode()), func(fd int) {
			marked <- unix.FanotifyMark(int(notices.Fd()), unix.FAN_MARK_ADD|unix.FAN_MARK_EVICTABLE, unix.FAN_MODIFY, unix.AT_FDCWD, fmt.Sprint("/proc/thread-self/fd/", fd))
		})
		f.watched = err == nil && <-marked == nil
	})
	return f.watched
}

func (rs *returns) open() (*os.File, error) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	if rs.notices == nil {
		// Without FAN_REPORT_FID the kernel would open the file for each notice.
		fd, err := unix.FanotifyInit(unix.FAN_CLOEXEC|unix.FAN_NONBLOCK|unix.FAN_UNLIMITED_MARKS|unix.FAN_REPORT_TID|unix.FAN_REPORT_FID, 0)
		if err != nil {
			return nil, err
		}
		rs.notices, rs.underWay = os.NewFile(uintptr(fd), "fanotify"), map[proc.Thread]*watchedCall{}
	}
	return rs.notices, nil
}

func (rs *returns) begin(thread proc.Thread, c *watchedCall) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	rs.underWay[thread] = c
}

func (rs *returns) forget(f *openFile) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	maps.DeleteFunc(rs.underWay, func(_ proc.Thread, c *watchedCall) bool { return c.file == f })
}

// callOf first reads every notice that has come, so none of an earlier call is left to be taken for a later one's.
func (rs *returns) callOf(thread proc.Thread) *watchedCall {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	for rs.notices != nil && rs.readNotices() {
	}
	return rs.underWay[thread]
}

func (rs *returns) readNotices() (found bool) {
	var buffer [1024]byte
	n, _ := unix.Read(int(rs.notices.Fd()), buffer[:]) // fails if there are none
	var notice unix.FanotifyEventMetadata
	for rest := buffer[:max(n, 0)]; len(rest) > 0; rest = rest[notice.Event_len:] {
		binary.Decode(rest, binary.NativeEndian, &notice) // the kernel gives only whole ones
		if delete(rs.underWay, proc.Thread(notice.Pid)); notice.Mask&unix.FAN_Q_OVERFLOW != 0 {
			clear(rs.underWay)
		}
	}
	return n > 0
}
