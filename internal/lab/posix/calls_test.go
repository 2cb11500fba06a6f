package posix

import (
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock/internal/fs/acl"
)

// A call is a system call with its arguments drawn. It returns its answer as text.
type call struct {
	text string
	run  func(*side) string
}

// dice draw calls.
type dice struct {
	*rand.Rand
	// model is the local directory, which steers paths towards what exists.
	model string
	// usesHeld is false on two mounts, which need not see writes that the other has yet to sync.
	usesHeld bool
	usesACLs bool
}

func pick[T any](d *dice, choices ...T) T { return choices[d.IntN(len(choices))] }

func (d *dice) call() call {
	if d.usesACLs && d.IntN(5) == 0 {
		return d.acl()
	}
	return pick(d, d.create, d.create, d.create, d.rename, d.rename, d.remove, d.setAttr, d.setAttr,
		d.look, d.look, d.look, d.xattr, d.use, d.use, d.use, d.use)()
}

// tops are directories that no call changes but by their entries, so that there is always somewhere to work.
var tops = []string{"x", "y"}

// path returns a path that mostly leads through directories, and is seldom anything but a short name in one.
func (d *dice) path() string {
	for path := pick(d, tops...); ; {
		path = filepath.Join(path, pick(d, "a", "b", "c", "d\xff"))
		info, err := os.Stat(filepath.Join(d.model, path))
		switch {
		case d.IntN(200) == 0:
			return filepath.Join(path, strings.Repeat("n", 255+d.IntN(2)))
		case d.IntN(20) > 0 && (err != nil || !info.IsDir() || d.IntN(4) == 0 || len(path) > 7):
			return path
		}
	}
}

// existing is path, but tries a few times for a node that has one of the type bits in kind.
func (d *dice) existing(kind uint32) (path string) {
	for range 8 {
		var stat unix.Stat_t
		if path = d.path(); unix.Lstat(filepath.Join(d.model, path), &stat) == nil && stat.Mode&kind != 0 {
			break
		}
	}
	return path
}

// mode is never both sticky and writable by all. The kernel has rules of its own
// for such directories, fs.protected_symlinks among them, which it keeps from FUSE.
func (d *dice) mode() uint32 {
	mode := pick(d, 0o777, 0o777, 0o775, 0o1777, 0o2777, 0o6777, d.Uint32N(0o10000), d.Uint32N(0o10000))
	if mode&unix.S_ISVTX != 0 {
		mode &^= unix.S_IWOTH
	}
	return mode
}

func (d *dice) size() int { return d.IntN(pick(d, 10, 5000, 5000, 200_000)) }

// on makes a call on one path.
func on[Answer any](path, text string, run func(path string) Answer) call {
	return call{fmt.Sprintf("%.20q: %s", path, text), func(s *side) string { return fmt.Sprint(run(filepath.Join(s.root, path))) }}
}

func (d *dice) create() call {
	path, mode, target := d.path(), d.mode(), d.existing(unix.S_IFMT)
	mkdir := on(path, fmt.Sprintf("mkdir %o", mode), func(p string) error { return cmp.Or(unix.Mkdir(p, mode), unix.Chmod(p, mode)) })
	kind := pick[uint32](d, unix.S_IFREG, unix.S_IFREG, unix.S_IFREG, unix.S_IFSOCK)
	mknod := on(path, fmt.Sprintf("mknod %o", kind|mode), func(p string) error { return unix.Mknod(p, kind|mode, 0) })
	return pick(d, mkdir, mkdir, mknod, mknod,
		on(path, fmt.Sprintf("symlink to %.20q", target), func(p string) error { return unix.Symlink(target, p) }),
		call{fmt.Sprintf("link %.20q %.20q", target, path), func(s *side) string {
			if !linksAreProtected && !mine(filepath.Join(s.root, target)) {
				return "Paddock protects links even where the machine does not"
			}
			return fmt.Sprint(unix.Link(filepath.Join(s.root, target), filepath.Join(s.root, path)))
		}})
}

var linksAreProtected = func() bool {
	setting, _ := os.ReadFile("/proc/sys/fs/protected_hardlinks")
	return string(setting) == "1\n"
}()

// mine reports whether this thread is the node's owner, or root.
func mine(path string) bool {
	var stat unix.Stat_t
	uid, _ := unix.SetfsuidRetUid(-1)
	return uid == 0 || unix.Lstat(path, &stat) == nil && int(stat.Uid) == uid
}

func (d *dice) rename() call {
	from, to, flags := d.existing(unix.S_IFMT), d.path(), pick[uint](d, 0, 0, unix.RENAME_NOREPLACE, unix.RENAME_EXCHANGE)
	return call{fmt.Sprintf("rename %.20q %.20q %d", from, to, flags), func(s *side) string {
		return fmt.Sprint(unix.Renameat2(unix.AT_FDCWD, filepath.Join(s.root, from), unix.AT_FDCWD, filepath.Join(s.root, to), flags))
	}}
}

func (d *dice) remove() call {
	path := d.existing(unix.S_IFMT)
	return pick(d, on(path, "unlink", unix.Unlink), on(path, "unlink", unix.Unlink), on(path, "rmdir", unix.Rmdir))
}

// Times that a call chooses lie before chosenBefore. All others are only known to be recent.
const chosenBefore = 1 << 30

func (d *dice) setAttr() call {
	path, mode, uid, gid, size := d.existing(unix.S_IFMT), d.mode(), d.IntN(5)-1, d.IntN(6)-1, d.size()
	if uid == -1 {
		gid = max(gid, 0) // FUSE does not pass on a chown that names neither
	}
	when := func() unix.Timespec {
		chosen := unix.Timespec{Sec: d.Int64N(2*chosenBefore) - chosenBefore, Nsec: d.Int64N(1e9)}
		return pick(d, chosen, chosen, unix.Timespec{Nsec: unix.UTIME_NOW}, unix.Timespec{Nsec: unix.UTIME_OMIT})
	}
	times := []unix.Timespec{when(), when()}
	return pick(d,
		on(path, fmt.Sprintf("chmod %o", mode), func(p string) error { return unix.Chmod(p, mode) }),
		on(path, fmt.Sprint("lchown ", uid, gid), func(p string) error { return unix.Lchown(p, uid, gid) }),
		on(path, fmt.Sprint("truncate ", size), func(p string) error { return unix.Truncate(p, int64(size)) }),
		on(path, fmt.Sprint("utimens ", times), func(p string) error {
			return unix.UtimesNanoAt(unix.AT_FDCWD, p, times, unix.AT_SYMLINK_NOFOLLOW)
		}))
}

func (d *dice) look() call {
	path, want := d.existing(unix.S_IFMT), d.Uint32N(8)
	return pick(d, on(path, "lstat", lstat), on(path, "lstat", lstat), on(filepath.Dir(path), "lstat", lstat),
		on(filepath.Dir(path), "list", list),
		on(path, fmt.Sprint("access ", want), func(p string) error { return unix.Faccessat2(unix.AT_FDCWD, p, want, unix.AT_EACCESS) }),
		on(path, "readlink", func(p string) string {
			target := make([]byte, 1024)
			n, err := unix.Readlink(p, target)
			return fmt.Sprintf("%q %v", target[:max(n, 0)], err)
		}))
}

func lstat(path string) string {
	var stat unix.Stat_t
	return describe(unix.Lstat(path, &stat), &stat)
}

// describe leaves out what local filesystems do not agree on among themselves.
func describe(err error, stat *unix.Stat_t) string {
	if stat.Mode&unix.S_IFMT == unix.S_IFDIR {
		stat.Size, stat.Nlink = 0, 0
	}
	if stat.Mtim.Sec >= chosenBefore {
		stat.Mtim = unix.Timespec{}
	}
	return fmt.Sprintf("%o %d:%d, %d links, %d bytes, at %v %v", stat.Mode, stat.Uid, stat.Gid, stat.Nlink, stat.Size, stat.Mtim, err)
}

func list(path string) string {
	entries, err := os.ReadDir(path)
	return fmt.Sprintf("%q %v", entries, errors.Unwrap(err))
}

func (d *dice) xattr() call {
	path, name, value := d.existing(unix.S_IFMT), pick(d, "user.a", "user.b"), d.bytes(d.IntN(100))
	flags := pick(d, 0, 0, unix.XATTR_CREATE, unix.XATTR_REPLACE)
	set := on(path, fmt.Sprint("setxattr ", name, " ", flags), func(p string) error { return unix.Lsetxattr(p, name, value, flags) })
	return pick(d, set, set, on(path, "listxattr", listXattrs),
		on(path, "removexattr "+name, func(p string) error { return unix.Lremovexattr(p, name) }),
		on(path, fmt.Sprint("getxattr ", name, " into ", len(value)), func(p string) string {
			into := make([]byte, len(value))
			n, err := unix.Lgetxattr(p, name, into)
			return fmt.Sprint(n, crc32.ChecksumIEEE(into), err)
		}))
}

func listXattrs(path string) string {
	into := make([]byte, 1024)
	n, err := unix.Llistxattr(path, into)
	// The machine may label its own files.
	names := slices.DeleteFunc(strings.Split(string(into[:max(n, 0)]), "\x00"), func(name string) bool { return !strings.HasPrefix(name, "user.") && !acl.IsName(name) })
	slices.Sort(names)
	return fmt.Sprint(names, err)
}

func (d *dice) bytes(n int) []byte {
	data := make([]byte, n)
	rand.NewChaCha8([32]byte{byte(d.Uint32()), byte(d.Uint32())}).Read(data)
	return data
}

// use opens a file, or works on one that is open.
func (d *dice) use() call {
	path, slot := d.existing(unix.S_IFREG), d.IntN(len(side{}.held))
	flags := pick(d, unix.O_RDWR, unix.O_RDWR, unix.O_RDWR, unix.O_WRONLY, unix.O_RDONLY) |
		pick(d, 0, 0, unix.O_CREAT, unix.O_CREAT, unix.O_CREAT|unix.O_EXCL) |
		pick(d, 0, 0, 0, 0, unix.O_TRUNC, unix.O_APPEND, unix.O_SYNC)
	if file, err := filepath.EvalSymlinks(filepath.Join(d.model, path)); err == nil && isSticky(filepath.Dir(file)) {
		flags &^= unix.O_CREAT | unix.O_EXCL // fs.protected_regular is another such rule
	}
	text, work := d.work()
	switch {
	case d.IntN(4) == 0 || !d.usesHeld && d.IntN(4) > 0:
		return on(path, fmt.Sprintf("open %o and %s", flags, text), func(p string) string { return withFile(p, flags, work) })
	case d.usesHeld && d.IntN(4) > 0:
		return call{fmt.Sprintf("file %d: %s", slot, text), func(s *side) string { return work(s.held[slot]) }}
	}
	return call{fmt.Sprintf("%.20q: open %o as file %d", path, flags, slot), func(s *side) string {
		fd, err := unix.Open(filepath.Join(s.root, path), flags|unix.O_CLOEXEC, 0o666)
		if err == nil {
			fd, s.held[slot] = s.held[slot], fd
			err = unix.Close(fd)
		}
		return fmt.Sprint(err)
	}}
}

func isSticky(dir string) bool {
	info, err := os.Stat(dir)
	return err == nil && info.Mode()&os.ModeSticky != 0
}

func withFile(path string, flags int, work func(fd int) string) string {
	fd, err := unix.Open(path, flags|unix.O_CLOEXEC, 0o666)
	if err != nil {
		return fmt.Sprint("open: ", err)
	}
	answer := work(fd)
	if err := unix.Close(fd); err != nil {
		return fmt.Sprint("close: ", err)
	}
	return answer
}

func (d *dice) work() (text string, work func(fd int) string) {
	offset, length := int64(d.size()), 1+d.size()
	switch d.IntN(10) {
	case 0:
		return fmt.Sprint("ftruncate ", offset), func(fd int) string { return fmt.Sprint(unix.Ftruncate(fd, offset)) }
	case 1:
		mode := pick[uint32](d, 0, unix.FALLOC_FL_KEEP_SIZE, unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE)
		return fmt.Sprint("fallocate ", mode, offset, length), func(fd int) string {
			// Local filesystems differ on whether a fallocate that changes nothing counts as a write.
			if _, err := unix.Pwrite(fd, []byte{1}, offset); err != nil {
				return err.Error()
			}
			return fmt.Sprint(unix.Fallocate(fd, mode, offset, int64(length)))
		}
	case 2:
		return "fstat", func(fd int) string {
			var stat unix.Stat_t
			return describe(unix.Fstat(fd, &stat), &stat)
		}
	case 3, 4, 5:
		return fmt.Sprint("pread ", offset/4, length), func(fd int) string { return read(fd, offset/4, length) }
	}
	data := d.bytes(length)
	return fmt.Sprint("pwrite ", offset, length), func(fd int) string { return fmt.Sprint(unix.Pwrite(fd, data, offset)) }
}

func read(fd int, offset int64, length int) string {
	into := make([]byte, length)
	n, err := unix.Pread(fd, into, offset)
	return fmt.Sprint(n, crc32.ChecksumIEEE(into[:max(n, 0)]), err)
}
