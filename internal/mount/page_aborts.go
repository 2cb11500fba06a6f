package mount

import (
	"time"

	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/mount/proc"
)

// After "umount -f" new kernels take no notice, and go on using the pages that they have. The mount's process still runs, so it
// takes them away through their users' descriptors and maps. No page can be loaded again, so a file that is once seen empty stays so.
//
// That fails for an input that two processes have mapped, and cannot be checked for a file that nobody has a descriptor of.
// Such a map's process gets the SIGBUS that any other end of the mount would give it at its next use.

const (
	evictionPause = 50 * time.Millisecond
	// These count rounds. A process that outlives SIGBUS with its map is killed.
	roundOfSIGBUS, roundOfSIGKILL, evictionRounds = 3, 20, 100
)

// evictUnheard returns once nobody is seen to be able to use a page.
func (fs *filesystem) evictUnheard() error {
	left := map[paddock.Inode]bool{}
	fs.guarded.mu.Lock()
	for inode := range fs.guarded.files {
		left[inode] = true
	}
	fs.guarded.mu.Unlock()
	mayHavePages := func(file proc.File) bool {
		return file.Device == fs.number && left[paddock.Inode(file.Inode)] && fs.ownsDevice()
	}
	for round := 0; len(left) > 0; round++ {
		mappers, inUse := proc.MappersOn(fs.number), false
		for _, maps := range mappers {
			if mayHavePages(maps.File()) {
				maps.PageOut()
			}
		}
		proc.AnyoneHas(func(d proc.Descriptor) bool {
			if mayHavePages(d.File) && d.Evict() {
				delete(left, paddock.Inode(d.Inode))
			}
			inUse = inUse || mayHavePages(d.File)
			return false
		})
		for _, maps := range mappers {
			if mayHavePages(maps.File()) {
				inUse = true
				fs.endMapper(maps, round)
			}
		}
		if !inUse {
			break
		} else if round == evictionRounds {
			return ErrPagesLeft
		}
		time.Sleep(evictionPause)
	}
	return nil
}

func (fs *filesystem) endMapper(maps proc.Maps, round int) {
	signal := unix.SIGKILL
	if round == roundOfSIGBUS {
		signal = unix.SIGBUS
	} else if round < roundOfSIGKILL {
		return
	}
	fs.log.Warn("a process has a map whose pages cannot be taken away after an abort, and is sent a signal", "pid", maps.Process(), "inode", maps.File().Inode, "signal", signal)
	_ = unix.Kill(int(maps.Process()), signal) // fails if it has ended
}

// ownsDevice is false once the kernel has let go of the filesystem, after which another may be given its number.
func (fs *filesystem) ownsDevice() bool {
	if fs.takers.incarnation == 0 {
		return fs.isInPlace()
	}
	return incarnation(fs.number) == fs.takers.incarnation
}
