package guard

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"os"
	"os/signal"
	"syscall"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock/internal/wait"
)

const (
	// lookPause is the least time between two looks at the table while no notice is under way, and so the most that one is late on a machine that is not overloaded.
	lookPause       = 25 * time.Millisecond
	highestPriority = -20
)

// Any program that mounts can be its own guard.
func init() {
	if os.Args[0] != processName {
		return
	}
	signal.Ignore(syscall.SIGTERM, syscall.SIGINT, syscall.SIGHUP, syscall.SIGPIPE) // it ends with the mount
	// A node that stalls its mount for lack of memory or processors should not stall the guard. It does without what it is refused.
	_ = os.WriteFile("/proc/self/oom_score_adj", []byte("-1000"), 0)
	_ = os.WriteFile("/proc/self/comm", []byte(processName), 0)
	_ = unix.Setpriority(unix.PRIO_PGRP, 0, highestPriority)
	_ = unix.Mlockall(unix.MCL_CURRENT | unix.MCL_FUTURE | unix.MCL_ONFAULT)
	// This goroutine is tied to the first thread, so each of its wake-ups would pass through two.
	ended := make(chan error)
	go func() { ended <- run() }()
	if err := <-ended; err != nil {
		fmt.Fprintf(os.Stderr, "%s: %v\n", processName, err)
		os.Exit(1)
	}
	os.Exit(0)
}

func run() error {
	table, err := mapShared(tableFD)
	if err != nil {
		return fmt.Errorf("mapping its table: %w", err)
	}
	// Go's own timers stand still while the machine is suspended.
	alarm, err := unix.TimerfdCreate(unix.CLOCK_BOOTTIME, unix.TFD_NONBLOCK)
	if err != nil {
		return fmt.Errorf("making its timer: %w", err)
	}
	k := kernel{&standIn{table: table, requests: requests{table: table, inBacklog: map[uint64]placedHead{}}, called: wait.NewBell()}}
	s := newSweeper(table, k)
	unserved, ended, rung := make(chan struct{}), make(chan struct{}), wait.NewBell()
	go k.queue.run()
	go func() {
		_, _ = io.Copy(io.Discard, os.NewFile(servingFD, "serving"))
		close(unserved)
		failRequests()
	}()
	go atEachRead(os.NewFile(uintptr(alarm), "alarm"), rung.Ring)
	go func() {
		defer close(ended)
		atEachRead(os.NewFile(livingFD, "living"), rung.Ring)
	}()
	ringMount() // an earlier guard may have left it a request
	for s.resume(); !isClosed(unserved); {
		next := s.look(now())
		switch s.step(now()) {
		case urgent:
			time.Sleep(slowAfter)
		case patient:
			time.Sleep(lookPause)
		case finished:
			_ = unix.TimerfdSettime(alarm, unix.TFD_TIMER_ABSTIME, &unix.ItimerSpec{Value: unix.NsecToTimespec(next)}, nil) // any time is valid
			select {
			case <-rung:
				time.Sleep(lookPause - min(time.Duration(now()-s.now), lookPause))
			case <-unserved:
			}
		}
	}
	for s.end(); s.step(now()) != finished; {
		time.Sleep(slowAfter)
	}
	<-ended
	return nil
}

func isClosed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}

// atEachRead returns at the file's end.
func atEachRead(file *os.File, do func()) {
	for buffer := make([]byte, 64); ; do() {
		if _, err := file.Read(buffer); err != nil {
			return
		}
	}
}

// failRequests stands in for a mount that has ended. That frees the pages which wait for it.
func failRequests() {
	for frame := make([]byte, frameBytes); ; {
		switch _, err := unix.Read(cloneFD, frame); err {
		case nil: // one that wants no answer refuses it
			send(cloneFD, -int32(syscall.ENOTCONN), headOf(frame).Unique, struct{}{})
		case syscall.ENOENT, syscall.EINTR:
		default:
			return
		}
	}
}

// kernel is the real connection.
type kernel struct{ queue *standIn }

func (k kernel) standIn(d duty) { k.queue.assign(d) }

func (k kernel) answers() uint64 { return k.queue.answered.Load() }

func (kernel) isRunning(thread int) bool {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/self/task/%d/status", thread))
	return bytes.Contains(status, []byte("\nState:\tR"))
}

func (k kernel) locks() (loads, writes map[uint64][]span) {
	loads, writes = map[uint64][]span{}, map[uint64][]span{}
	for _, h := range k.queue.requests.underWay() {
		if pages := h.pages(); h.isLoad() {
			loads[h.NodeId] = append(loads[h.NodeId], pages)
		} else if h.isPagedWrite() {
			writes[h.NodeId] = append(writes[h.NodeId], span{pages.to - 1, pages.to})
		}
	}
	return loads, writes
}

func (kernel) invalidate(node uint64, pages span) {
	const noPages = -1
	pageBytes := uint64(os.Getpagesize())
	notice := fuse.NotifyInvalInodeOut{Ino: node, Off: int64(pages.from * pageBytes), Length: int64((pages.to - pages.from) * pageBytes)}
	if notice.Length == 0 {
		notice.Off = noPages
	}
	send(cloneFD, -fuse.NOTIFY_INVAL_INODE, 0, notice)
}

func (kernel) kill() {
	_ = unix.PidfdSendSignal(mountFD, unix.SIGKILL, nil, 0) // fails only if it has ended
	go fmt.Fprintf(os.Stderr, "%s: killed the mount, which had stopped for nearly a lease, since mapped pages waited for it and could not be dropped in any other way\n", processName)
}

// send fails only if the kernel has nothing to forget, or wants no answer.
func send[Body any](device int, code int32, unique uint64, body Body) {
	frame := struct {
		header fuse.OutHeader
		body   Body
	}{fuse.OutHeader{Status: code, Unique: unique}, body}
	frame.header.Length = uint32(unsafe.Sizeof(frame.header) + unsafe.Sizeof(body))
	_, _ = unix.Write(device, unsafe.Slice((*byte)(unsafe.Pointer(&frame)), frame.header.Length))
}

// ringMount has the mount look at the backlog.
func ringMount() { _, _ = unix.Write(bellFD, binary.NativeEndian.AppendUint64(nil, 1)) }
