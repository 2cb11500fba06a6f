package guard

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"sync/atomic"
	"syscall"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock/internal/wait"
)

// A dirty page goes only once its write-back is answered. If the mount is stopped, the guard answers, and the bytes wait
// in the backlog or in the mount's hands. A request that has been read can no longer be withdrawn, so that no signal ends its
// caller's wait. The guard therefore reads the kernel's queue only for as long as its notices need that.

// A standIn reads that queue. It has a thread with descriptors of its own, which no notice can put to sleep.
// So its copy of the mount's descriptor closes as soon as either process dies, which fails the requests that have been read.
type standIn struct {
	table    *shared
	requests requests
	duty     atomic.Pointer[duty]
	called   wait.Bell // when a duty begins
	answered atomic.Uint64
}

func (s *standIn) assign(d duty) {
	if before := s.duty.Swap(&d); d.reads && (before == nil || !before.reads) {
		s.called.Ring()
	}
}

// run does not return.
func (s *standIn) run() {
	for reported := false; ; <-s.called {
		if d := s.duty.Load(); d == nil || !d.reads {
			continue
		}
		done := make(chan error)
		go func() {
			runtime.LockOSThread() // for good, so that the thread ends
			done <- s.serve()
		}()
		if err := <-done; err != nil && !reported {
			reported = true
			fmt.Fprintf(os.Stderr, "%s: cannot read the mount's requests: %v\n", processName, err)
		}
	}
}

// serve returns once the duty or the mount has ended.
func (s *standIn) serve() error {
	if err := unix.Unshare(unix.CLONE_FILES); err != nil {
		return err
	}
	device, err := mountsDevice(s.table)
	if err != nil {
		return ignoreEnd(err)
	}
	defer unix.Close(device)
	file := backlogFile{&s.table.backlog, tableFD}
	answered := map[uint64]bool{}
	for looked := int64(0); ; {
		ready := []unix.PollFd{{Fd: int32(device), Events: unix.POLLIN}, {Fd: servingFD}}
		if _, err := unix.Poll(ready, int(slowAfter.Milliseconds())); err != nil && err != unix.EINTR {
			return err
		}
		d := s.duty.Load()
		if !d.reads || ready[0].Revents&unix.POLLERR != 0 || ready[1].Revents != 0 {
			return nil
		}
		var heads []head
		if d.answers && now()-looked > int64(slowAfter) {
			heads, looked = s.requests.underWay(), now()
		}
		end := file.end.Load()
		err := file.add(func(frame []byte) {
			if _, err := unix.Read(device, frame); err == nil {
				heads = append(heads, headOf(frame))
				s.refuseTruncation(device, frame, d)
			}
		})
		for _, h := range heads {
			if err == nil && d.answers && h.isWriteBack() && !answered[h.Unique] {
				answered[h.Unique], err = true, s.answerWriteBack(device, file, h)
			}
		}
		if file.end.Load() != end {
			ringMount()
		}
		if err != nil {
			return err
		}
	}
}

// mountsDevice returns a copy of the mount's descriptor. A clone would not do, since a reply must go the way that its request came.
func mountsDevice(table *shared) (int, error) {
	device, err := unix.PidfdGetfd(mountFD, int(table.device.Load()), 0)
	if err != nil {
		return -1, err
	}
	var got, want unix.Stat_t
	if unix.Fstat(device, &got) != nil || unix.Fstat(cloneFD, &want) != nil || got.Rdev != want.Rdev {
		unix.Close(device)
		return -1, unix.EBADF // the mount has closed it, and the number is another's
	}
	return device, nil
}

func ignoreEnd(err error) error {
	if errors.Is(err, unix.EBADF) || errors.Is(err, unix.ESRCH) {
		return nil
	}
	return err
}

// answerWriteBack tells the mount first, so that it knows of the answer before it reads any request that follows from it.
func (s *standIn) answerWriteBack(device int, file backlogFile, h head) error {
	err := file.add(func(frame []byte) {
		told := head{fuse.ReadIn{InHeader: fuse.InHeader{Length: uint32(HeadBytes), Opcode: OpAnswered, Unique: h.Unique, NodeId: h.NodeId}}}
		copy(frame, told.bytes())
	})
	if err == nil {
		send(device, 0, h.Unique, fuse.WriteOut{Size: h.Size})
		s.answered.Add(1)
	}
	return err
}

// refuseTruncation fails one for which the kernel holds back write-backs. To the mount it looks as if it had been withdrawn.
func (s *standIn) refuseTruncation(device int, frame []byte, d *duty) {
	if in := (*fuse.SetAttrIn)(unsafe.Pointer(&frame[0])); in.Opcode == opSetAttr && in.Valid&fuse.FATTR_SIZE != 0 && d.dirty[in.NodeId] {
		send(device, -int32(syscall.EIO), in.Unique, struct{}{})
		in.Length = 0
		s.answered.Add(1)
	}
}
