package drive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"syscall"
)

// A cache remembers what a power cut would undo: the pages that have been written since their files were synced.
// Changes to directories, and holes that are punched, count as durable at once.
type cache struct {
	// mu is held through each write.
	mu    sync.Mutex
	off   bool
	files map[uint64]*unsynced // by inode
}

// unsynced has a file's size, and the pages that have since changed, as of its last sync.
type unsynced struct {
	file  *os.File
	size  int64
	pages map[int64][]byte // by offset
}

// powerOn takes all that has been written for durable.
func (c *cache) powerOn() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, u := range c.files {
		u.file.Close()
	}
	c.off, c.files = false, map[uint64]*unsynced{}
}

// CutPower lets no write or sync finish from now on. Once the process has been killed, lose undoes all of its unsynced pages, or about half.
func (d *Drive) CutPower() (lose func(*rand.Rand) error) {
	c := &d.cache
	c.mu.Lock()
	defer c.mu.Unlock()
	c.off = true
	return func(random *rand.Rand) (err error) {
		c.mu.Lock()
		defer c.mu.Unlock()
		sparesSome := random.IntN(2) == 0
		for _, u := range c.files {
			err = errors.Join(err, u.undo(func() bool { return sparesSome && random.IntN(2) == 0 }))
		}
		return err
	}
}

// undo ends a file that has grown at the first new page that is lost, as ext4 would.
func (u *unsynced) undo(isSpared func() bool) error {
	info, err := u.file.Stat()
	if err != nil {
		return err
	}
	for _, offset := range slices.Sorted(maps.Keys(u.pages)) {
		if offset >= info.Size() || isSpared() {
			continue
		}
		if _, err := u.file.WriteAt(u.pages[offset], offset); err != nil {
			return err
		}
		if offset+pageBytes > u.size {
			return u.file.Truncate(max(offset, u.size))
		}
	}
	return nil
}

// use runs an operation on the file that is open as fd. If the power is off, it fails once life has ended.
func (c *cache) use(life context.Context, fd int, operation func(stat *syscall.Stat_t) syscall.Errno) syscall.Errno {
	c.mu.Lock()
	if c.off {
		c.mu.Unlock()
		<-life.Done()
		return syscall.EIO
	}
	defer c.mu.Unlock()
	var stat syscall.Stat_t
	if syscall.Fstat(fd, &stat) != nil {
		return syscall.EIO
	}
	return operation(&stat)
}

// save keeps the pages that a write is about to change. It needs the mutex.
func (c *cache) save(fd int, stat *syscall.Stat_t, from, to int64) error {
	u := c.files[stat.Ino]
	if u == nil {
		file, err := os.OpenFile(fmt.Sprint("/proc/self/fd/", fd), os.O_RDWR, 0)
		if err != nil {
			return err
		}
		u = &unsynced{file, stat.Size, map[int64][]byte{}}
		c.files[stat.Ino] = u
	}
	for offset := from / pageBytes * pageBytes; offset < to; offset += pageBytes {
		if _, saved := u.pages[offset]; !saved {
			page := make([]byte, min(pageBytes, max(u.size-offset, 0)))
			if _, err := u.file.ReadAt(page, offset); err != nil && err != io.EOF {
				return err
			}
			u.pages[offset] = page
		}
	}
	return nil
}

// forget makes a file durable. It needs the mutex.
func (c *cache) forget(stat *syscall.Stat_t) syscall.Errno {
	if u := c.files[stat.Ino]; u != nil {
		u.file.Close()
		delete(c.files, stat.Ino)
	}
	return 0
}

// forgetHole makes a punched range durable. It needs the mutex.
func (c *cache) forgetHole(stat *syscall.Stat_t, from, to int64) {
	if u := c.files[stat.Ino]; u != nil {
		maps.DeleteFunc(u.pages, func(offset int64, _ []byte) bool { return from <= offset && offset+pageBytes <= to })
	}
}

// forgetDeleted lets go of the files that have no name any more.
func (c *cache) forgetDeleted() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, u := range c.files {
		var stat syscall.Stat_t
		if syscall.Fstat(int(u.file.Fd()), &stat) == nil && stat.Nlink == 0 {
			c.forget(&stat)
		}
	}
}
