package block

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// FileName is the file that OpenFile keeps in a directory.
	FileName = "arenas"

	// Large writes reach the disk by themselves, a few at a time. Otherwise
	// a stream of them would pile up in each sync that small writes wait for.
	largeBytes     = 256 << 10
	maxLargeWrites = 8
	// A large read is remembered until another takes its slot, about this many later. It is a prime.
	rememberedReads = 16381

	// maxExt4FileBytes is the longest file that ext4 allows with 4 KiB blocks.
	maxExt4FileBytes = 16<<40 - chunkBytes
	// A server leaves a fiftieth of its filesystem, or this much if that is less, to its neighbours.
	maxMarginBytes = 1 << 30
)

// A File is a Disk on a sparse file or a block device.
type File struct {
	file *os.File
	// bulk is a second opening of file, for large reads and for writing back. Linux
	// reports a failed write-back once to each, and the report to file must be left for Sync.
	bulk        *os.File
	largeWrites chan struct{}
	largeReads  [rememberedReads]atomic.Int64 // their ends
	// reached is an offset that a sparse file has been seen to reach. It never shrinks by our doing.
	reached atomic.Int64
	size    int64
	sparse  bool
	// solid says that the file's filesystem cannot punch holes, so that room once taken stays with the file.
	solid bool
}

// OpenFile opens the block device or the file at path. Otherwise path is a directory, and
// it opens the file in that, making both if need be. It keeps other servers out until Close.
func OpenFile(path string) (_ *File, err error) {
	f := &File{largeWrites: make(chan struct{}, maxLargeWrites)}
	switch info, statErr := os.Stat(path); {
	case statErr != nil || info.IsDir():
		err = f.openSparse(filepath.Join(path, FileName))
	case info.Mode().IsRegular():
		err = f.openSparse(path)
	case info.Mode().Type() == fs.ModeDevice:
		err = f.openDevice(path)
	default:
		err = fmt.Errorf("%s is not a directory, a file or a block device; choose another", path)
	}
	if err == nil {
		err = unix.Flock(int(f.file.Fd()), unix.LOCK_EX|unix.LOCK_NB)
	}
	if err == nil {
		f.bulk, err = os.OpenFile(f.file.Name(), os.O_RDWR, 0)
	}
	if err == nil && f.sparse {
		err = f.probeHoles()
	}
	if err == nil {
		// What follows a chunk is another arena's, and mounts do their own reading ahead.
		unix.Fadvise(int(f.bulk.Fd()), 0, 0, unix.FADV_RANDOM)
		return f, nil
	}
	f.file.Close()
	if errors.Is(err, unix.EWOULDBLOCK) || errors.Is(err, unix.EBUSY) {
		return nil, fmt.Errorf("%s is in use; stop what is using it, or choose another", path)
	}
	return nil, err
}

func (f *File) openDevice(path string) (err error) {
	// O_EXCL refuses a device that is mounted.
	if f.file, err = os.OpenFile(path, os.O_RDWR|os.O_EXCL, 0); err == nil {
		f.size, err = f.file.Seek(0, io.SeekEnd)
	}
	return err
}

func (f *File) openSparse(path string) (err error) {
	dir := filepath.Dir(path)
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	if f.file, err = os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600); err != nil {
		return err
	}
	var host unix.Statfs_t
	if err := unix.Fstatfs(int(f.file.Fd()), &host); err != nil {
		return err
	}
	// Chunks that are mostly holes can outnumber what the filesystem has room for.
	f.sparse, f.size = true, chunk(1<<32-1).offset()
	if host.Type == unix.EXT4_SUPER_MAGIC {
		f.size = maxExt4FileBytes
	}
	if err := syncDir(filepath.Dir(dir)); err != nil && !errors.Is(err, fs.ErrPermission) {
		return err // a directory that we cannot read is not one that we added to
	}
	return syncDir(dir)
}

// probeHoles punches beyond the end, which changes nothing so long as no other server can be writing.
func (f *File) probeHoles() error {
	end, err := f.file.Seek(0, io.SeekEnd)
	if err == nil {
		f.solid = f.punch(int64(roundUp(uint64(end), chunkBytes)), pageBytes) == unix.EOPNOTSUPP
	}
	return err
}

func (f *File) punch(offset, length int64) error {
	return unix.Fallocate(int(f.file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, offset, length)
}

func syncDir(path string) error {
	dir, err := os.Open(path)
	if err != nil {
		return err
	}
	defer dir.Close()
	return dir.Sync()
}

// Close closes the file.
func (f *File) Close() error { return errors.Join(f.bulk.Close(), f.file.Close()) }

// ReadAt implements Disk. What a large read brings stays in the page cache only if it was
// asked for lately: a shared input does, and a frame that is read once does not push it out.
func (f *File) ReadAt(into []byte, offset int64) (int, error) {
	file := f.file
	if len(into) >= largeBytes {
		if file = f.bulk; !f.readLately(offset + int64(len(into))) {
			defer f.uncache(offset, len(into))
		}
	}
	n, err := file.ReadAt(into, offset)
	if err == io.EOF {
		clear(into[n:])
		return len(into), nil
	}
	return n, err
}

// IsCached implements cachedDisk. A read with RWF_NOWAIT would have the missing pages fetched.
func (f *File) IsCached(offset int64, length int) bool {
	page := os.Getpagesize()
	skew := int(offset % int64(page))
	view, err := unix.Mmap(int(f.bulk.Fd()), offset-int64(skew), skew+length, unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		return false
	}
	defer unix.Munmap(view)
	pages := make([]byte, (len(view)+page-1)/page)
	_, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&view[0])), uintptr(len(view)), uintptr(unsafe.Pointer(&pages[0])))
	return errno == 0 && !slices.ContainsFunc(pages, func(state byte) bool { return state&1 == 0 })
}

// readLately notes where a read ends, and reports whether a recent one ended there too.
func (f *File) readLately(end int64) bool {
	return f.largeReads[end%rememberedReads].Swap(end) == end
}

// uncache frees pages that are clean. The next read or write can use them while they are warm.
func (f *File) uncache(offset int64, length int) {
	unix.Fadvise(int(f.bulk.Fd()), offset, int64(length), unix.FADV_DONTNEED) // only advice
}

// WriteAt implements Disk.
func (f *File) WriteAt(data []byte, offset int64) (int, error) {
	if len(data) < largeBytes {
		return f.write(data, offset)
	}
	f.largeWrites <- struct{}{}
	defer func() { <-f.largeWrites }()
	n, err := f.write(data, offset)
	if err != nil {
		return n, err
	}
	if err := unix.SyncFileRange(int(f.bulk.Fd()), offset, int64(n), unix.SYNC_FILE_RANGE_WRITE|unix.SYNC_FILE_RANGE_WAIT_AFTER); err != nil {
		return n, err
	}
	f.uncache(offset, n)
	return n, nil
}

// write checks the file first if it could hide a cut, by making the file as long again. The next Sync finds any other.
func (f *File) write(data []byte, offset int64) (int, error) {
	if offset+int64(len(data)) >= f.reached.Load() {
		if err := f.checkIntact(); err != nil {
			return 0, err
		}
	}
	n, err := f.file.WriteAt(data, offset)
	if n > 0 {
		f.reach(offset + int64(n))
	}
	return n, err
}

func (f *File) reach(end int64) {
	for reached := f.reached.Load(); end > reached && !f.reached.CompareAndSwap(reached, end); {
		reached = f.reached.Load()
	}
}

// Sync implements Disk.
func (f *File) Sync() error {
	if err := unix.Fdatasync(int(f.file.Fd())); err != nil {
		return os.NewSyscallError("fdatasync", err)
	}
	return f.checkIntact()
}

// checkIntact fails if somebody has deleted, moved, covered or shortened the file. The kernel would go on
// taking writes and syncs as if nothing had happened, and what they confirm would be no copy.
func (f *File) checkIntact() error {
	if !f.sparse {
		return nil
	}
	reached := f.reached.Load()
	var stat, named unix.Stat_t
	lookErr := unix.Stat(f.file.Name(), &named)
	switch err := unix.Fstat(int(f.file.Fd()), &stat); {
	case err != nil:
		return os.NewSyscallError("fstat", err)
	case stat.Nlink == 0:
		return fmt.Errorf("%s has been deleted", f.file.Name())
	case lookErr == unix.ENOENT || lookErr == nil && (named.Dev != stat.Dev || named.Ino != stat.Ino):
		return fmt.Errorf("%s has been moved, or a disk has been mounted over it", f.file.Name())
	case stat.Size < reached:
		return fmt.Errorf("%s has been cut from %d bytes to %d", f.file.Name(), reached, stat.Size)
	}
	f.reach(stat.Size)
	return nil
}

// DropCache implements Disk. Linux marks a page clean when it has failed to write it, and keeps it.
func (f *File) DropCache() error {
	// The kernel drops only clean pages, and may cache several as one.
	if err := f.Sync(); err != nil {
		return err
	}
	return os.NewSyscallError("fadvise", unix.Fadvise(int(f.file.Fd()), 0, 0, unix.FADV_DONTNEED))
}

// Size implements Disk.
func (f *File) Size() int64 { return f.size }

// length returns where the device or the file ends, as of the last write or sync.
func (f *File) length() int64 {
	if f.sparse {
		return f.reached.Load()
	}
	return f.size
}

// Sparse implements Disk.
func (f *File) Sparse() bool { return f.sparse && !f.solid }

// Capacity implements boundedDisk.
func (f *File) Capacity() (int64, error) {
	free, err := f.Free()
	if err != nil || !f.sparse {
		return free, err
	}
	var stat unix.Stat_t
	if err := unix.Fstat(int(f.file.Fd()), &stat); err != nil {
		return 0, os.NewSyscallError("fstat", err)
	}
	return stat.Blocks*512 + free, nil
}

// Free implements Disk.
func (f *File) Free() (int64, error) {
	if !f.sparse {
		return f.size, nil
	}
	if err := f.checkIntact(); err != nil {
		return 0, err
	}
	var host unix.Statfs_t
	if err := unix.Fstatfs(int(f.file.Fd()), &host); err != nil {
		return 0, os.NewSyscallError("statfs", err)
	}
	margin := min(int64(host.Blocks)*host.Bsize/50, maxMarginBytes)
	return max(0, int64(host.Bavail)*host.Bsize-margin), nil
}

// Trim implements Disk.
func (f *File) Trim(offset, length int64) error {
	info, err := f.file.Stat()
	if err != nil || offset >= info.Size() {
		return err
	}
	// A hole that passed the filesystem's longest file would be refused.
	length = min(length, info.Size()-offset+pageBytes)
	for {
		switch err := f.punch(offset, length); err {
		case unix.EINTR:
		case unix.EOPNOTSUPP, unix.ENOSPC, unix.EDQUOT:
			return nil
		default:
			return os.NewSyscallError("fallocate", err)
		}
	}
}
