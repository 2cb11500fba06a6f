// Package history runs a load on several mounts, records every call and its
// answer, and judges the record against the filesystem's promises. It injects no
// faults. The simulation and the torture do that, and tell it what they did:
//
//	load, err := history.Start(config)
//	ended := load.Fault("pause mount2", "mount2") // excuses mount2's errors
//	load.SawEpochs(asked, epochs)                 // dates the fences
//	ended()
//	verdict := load.Finish(ctx).Judge(time.Minute)
//
// The load is a few workloads, each made so that a small model can tell right
// answers from wrong ones. Each plays in a room, which is a directory of its own,
// and moves to a new room when that one has seen enough. So Porcupine gets many
// short histories, however long the run. At the end every room is read again,
// which is what tests durability.
//
// A call that fails without a POSIX reason has an unknown outcome. It may take
// effect at any later time, or never, but not after its epoch's fence is recorded.
package history

import (
	"errors"
	"syscall"
	"time"
)

// An FS is one mount's view of a directory. Paths are relative to it, and errors
// carry a syscall.Errno. While the mount is down every call fails, but never with ENOENT.
type FS interface {
	// Open takes the flags of open(2). A new file has the mode 0644.
	Open(path string, flags int) (File, error)
	Stat(path string) (Info, error)
	List(path string) ([]string, error)
	Mkdir(path string) error
	Rmdir(path string) error
	Unlink(path string) error
	// Rename takes the flags of renameat2(2).
	Rename(from, to string, flags uint32) error
	Link(from, to string) error
	Chmod(path string, mode uint32) error
}

// A KernelFS is an FS whose calls pass through Linux.
type KernelFS interface {
	FS
	Symlink(target, path string) error
}

// A File is an open descriptor. Each method is one system call.
type File interface {
	// Read returns 0 at the end of the file.
	Read(into []byte, offset int64) (int, error)
	// Write ignores offset if the file was opened with O_APPEND.
	Write(data []byte, offset int64) error
	Truncate(size int64) error
	// TryLock is flock(2) with LOCK_EX and LOCK_NB.
	TryLock() error
	Sync() error
	Close() error
}

// An Info is the part of stat(2) that is judged.
type Info struct {
	Size int64
	Mode uint32 // the permission bits
}

// A Mount is a named way into the directory under test, which starts empty.
type Mount struct {
	Name string
	FS   FS
}

// A Config describes a load.
type Config struct {
	Seed   uint64
	Mounts []Mount
	// Pause is about how long a worker rests between two steps. Each mount has twelve workers, and one more for duels.
	Pause time.Duration
	// Hold is the longest that a file is left open. It should exceed the lease.
	Hold time.Duration
	// MaxWriteBytes is the longest write. Most are far shorter.
	MaxWriteBytes int
	// Recovery is how long after a fault a call may still wait, or fail because of it.
	Recovery time.Duration
}

func (c *Config) hasKernels() bool {
	for _, m := range c.Mounts {
		if _, ok := m.FS.(KernelFS); !ok {
			return false
		}
	}
	return len(c.Mounts) > 1
}

// refusal returns the errno if err is a POSIX rule saying no, so that the call surely did nothing.
func refusal(err error) syscall.Errno {
	switch errno, _ := errors.AsType[syscall.Errno](err); errno {
	case syscall.ENOENT, syscall.EEXIST, syscall.ENOTEMPTY, syscall.EINVAL, syscall.ELOOP, syscall.ESTALE:
		return errno
	}
	return 0
}
