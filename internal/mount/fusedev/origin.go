package fusedev

import (
	"syscall"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// A request names process 0 if its caller is outside the mount's PID namespace. So do the requests that the kernel makes
// by itself, or from its own threads, which only the first namespace has. What is asked for tells most of them apart.

// An Origin says who can have made a request that names process 0.
type Origin int

const (
	// Kernel is the origin of write-backs, releases and the like. It also stands for a program's requests that look the same,
	// none of which does more than finish or load what a caller within the namespace has opened.
	Kernel Origin = iota
	// Program is the origin of a request that only a system call makes.
	Program
	// ProgramOrDriver is that of a read, write or allocation through an open file. A loop device makes those too.
	ProgramOrDriver
)

func (r request) origin() Origin {
	body := unsafe.Pointer(&r.frame[0])
	switch r.header().Opcode {
	case opInit, opDestroy, opForget, opBatchForget, opInterrupt, opRelease, opReleaseDir,
		opFlush, opFsync, opFsyncDir, opSyncFS, opStatFS:
		return Kernel
	case opSetLk, opSetLkw:
		if (*fuse.LkIn)(body).Lk.Typ == syscall.F_UNLCK { // as at a file's last close
			return Kernel
		}
	case opRead:
		if (*fuse.ReadIn)(body).ReadFlags&fuse.READ_LOCKOWNER == 0 { // pages, which everybody shares
			return Kernel
		}
		return ProgramOrDriver
	case opWrite:
		if (*fuse.WriteIn)(body).WriteFlags&fuse.WRITE_CACHE != 0 {
			return Kernel
		}
		return ProgramOrDriver
	case opFallocate:
		return ProgramOrDriver
	}
	return Program
}

// isChange reports whether the kernel would not have made the request for a read-only filesystem.
// It leaves out those that need a file which is open for writing.
func (r request) isChange() bool {
	switch r.header().Opcode {
	case opSetAttr, opSymlink, opMknod, opMkdir, opUnlink, opRmdir, opRename, opRename2, opLink, opCreate, opSetXattr, opRemoveXattr:
		return true
	case opOpen:
		return (*fuse.OpenIn)(unsafe.Pointer(&r.frame[0])).Flags&(syscall.O_ACCMODE|syscall.O_TRUNC) != syscall.O_RDONLY
	}
	return false
}

// JudgeChanges names a function that is asked about each request which would change anything, or open a file for writing.
// A failure is the request's answer. Nil ends that.
func (d *Device) JudgeChanges(judge func(*fuse.InHeader) fuse.Status) { d.judge.Store(&judge) }

// handle passes a request to the filesystem, unless Admit or the judge of changes refuses it.
func (d *Device) handle(r request, reply []byte) (int, fuse.Status) {
	if r.header().Pid == 0 && d.Admit != nil {
		if status := d.Admit(r.header(), r.origin()); !status.Ok() {
			return 0, status
		}
	}
	if judge := d.judge.Load(); judge != nil && *judge != nil && r.isChange() {
		if status := (*judge)(r.header()); !status.Ok() {
			return 0, status
		}
	}
	switch {
	case r.interrupted != nil:
		return d.handleFrequent(r, reply)
	case r.header().Opcode == opInterrupt && d.inHand.interrupt(inOf[fuse.InterruptIn](r).Unique):
		return 0, fuse.OK
	}
	return d.protocol.HandleRequest([][]byte{r.frame}, [][]byte{reply})
}
