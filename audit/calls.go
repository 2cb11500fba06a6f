package main

import (
	"errors"
	"fmt"
	"hash/crc32"
	"maps"
	"math/rand/v2"
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

// A relayCall is one step of a relay, which can be made on any side.
type relayCall struct {
	verb     string
	spelling spelling
	dirs     [2]int // for each name, a slot or a work directory, as the spelling needs
	names    [2]string
	value    value
	who      int // which of the two mounts makes it
}

// A spelling is a way in which programs name a file.
type spelling string

const (
	absolute   spelling = "absolute"
	relative   spelling = "relative"   // to the top, as the working directory
	descriptor spelling = "descriptor" // of a work directory, wherever that now is
	bare       spelling = "bare"       // the same, and the first is the working directory
)

// A place is what the *at calls take.
type place struct {
	dir  int
	path string
}

// operands are a call's, on one side.
type operands struct {
	place
	to    place
	value value
	held  *heldFile
}

type verb func(operands) (string, error)

var looks = map[string]verb{
	"stat":   func(o operands) (string, error) { return describe(o.place, 0) },
	"lstat":  func(o operands) (string, error) { return describe(o.place, unix.AT_SYMLINK_NOFOLLOW) },
	"access": plain(func(o operands) error { return unix.Faccessat(o.dir, o.path, unix.R_OK, 0) }),
	"read":   readWhole,
	"hold":   hold,
	"reread": reread,
}

var changes = map[string]verb{
	"creat":     writing(unix.O_CREAT | unix.O_TRUNC),
	"excl":      writing(unix.O_CREAT | unix.O_EXCL),
	"append":    writing(unix.O_CREAT | unix.O_APPEND),
	"overwrite": writing(0),
	"rename":    renaming(0),
	"noreplace": renaming(unix.RENAME_NOREPLACE),
	"exchange":  renaming(unix.RENAME_EXCHANGE),
	"unlink":    plain(func(o operands) error { return unix.Unlinkat(o.dir, o.path, 0) }),
	"rmdir":     plain(func(o operands) error { return unix.Unlinkat(o.dir, o.path, unix.AT_REMOVEDIR) }),
	"mkdir":     plain(func(o operands) error { return unix.Mkdirat(o.dir, o.path, 0o755) }),
	"symlink":   plain(func(o operands) error { return unix.Symlinkat("c", o.dir, o.path) }),
	"link":      plain(func(o operands) error { return unix.Linkat(o.dir, o.path, o.to.dir, o.to.path, 0) }),
	"chmod":     plain(func(o operands) error { return unix.Fchmodat(o.dir, o.path, 0o700|uint32(o.value&0o77), 0) }),
}

// someCall draws a call. A calm one is seldom a change, so that what is cached stays so for a while.
func someCall(calm bool) relayCall {
	c := relayCall{spelling: pick([]spelling{absolute, absolute, relative, descriptor, bare}), value: newValue()}
	c.names = [2]string{pick(names), pick(names)}
	c.dirs[0] = pick([]int{0, 0, 0, 0, 0, 0, 1, 1, 2, 3})
	c.dirs[1] = pick([]int{c.dirs[0], c.dirs[0], rand.N(len(slots))})
	switch n := rand.N(100); {
	case n < 30 || calm && n < 88:
		c.verb = pick(slices.Collect(maps.Keys(looks)))
	case n < 98:
		c.verb = pick(append(slices.Collect(maps.Keys(changes)), "unlink", "unlink", "rmdir", "rename", "rename"))
	default: // Move a work directory.
		c.verb, c.spelling = pick([]string{"noreplace", "exchange"}), pick([]spelling{absolute, relative})
		c.names, c.dirs[1] = [2]string{}, rand.N(len(slots))
	}
	return c
}

func (c relayCall) String() string {
	return fmt.Sprintf("%s %s %d/%s %d/%s", c.spelling, c.verb, c.dirs[0], c.names[0], c.dirs[1], c.names[1])
}

func (c relayCall) on(s *side) (string, error) {
	cwd := s.dirs[2]
	if c.spelling == bare {
		cwd = s.dirs[c.dirs[0]%2]
	}
	if err := unix.Fchdir(cwd); err != nil {
		return "", err
	}
	o := operands{c.place(s, 0), c.place(s, 1), c.value, &s.held[c.who]}
	if look := looks[c.verb]; look != nil {
		return look(o)
	}
	return changes[c.verb](o)
}

func (c relayCall) place(s *side, i int) place {
	below := slots[c.dirs[i]]
	if c.names[i] != "" {
		below += "/" + c.names[i]
	}
	switch {
	case c.spelling == absolute:
		return place{unix.AT_FDCWD, s.top + "/" + below}
	case c.spelling == relative:
		return place{unix.AT_FDCWD, below}
	case c.spelling == bare && c.dirs[i]%2 == c.dirs[0]%2:
		return place{unix.AT_FDCWD, c.names[i]}
	}
	return place{s.dirs[c.dirs[i]%2], c.names[i]}
}

func plain(do func(operands) error) verb {
	return func(o operands) (string, error) { return "", do(o) }
}

func renaming(flags uint) verb {
	return plain(func(o operands) error { return unix.Renameat2(o.dir, o.path, o.to.dir, o.to.path, flags) })
}

func writing(flags int) verb {
	return plain(func(o operands) error {
		fd, err := unix.Openat(o.dir, o.path, unix.O_WRONLY|flags, 0o644)
		if err != nil {
			return err
		}
		return errors.Join(writeOnce(fd, o.value.content(headerSize+int(o.value%6000))), unix.Close(fd))
	})
}

func describe(p place, flags int) (string, error) {
	var stat unix.Stat_t
	err := unix.Fstatat(p.dir, p.path, &stat, flags)
	if stat.Mode&unix.S_IFMT == unix.S_IFDIR {
		return fmt.Sprintf("mode %o", stat.Mode), err // Local filesystems disagree on the rest.
	}
	return fmt.Sprintf("mode %o, %d links, %d bytes", stat.Mode, stat.Nlink, stat.Size), err
}

// readWhole sums up a file's bytes, or lists a directory.
func readWhole(o operands) (string, error) {
	fd, err := unix.Openat(o.dir, o.path, unix.O_RDONLY, 0)
	if err != nil {
		return "", err
	}
	file := os.NewFile(uintptr(fd), o.path)
	defer file.Close()
	if sum, err := checksum(fd); !errors.Is(err, unix.EISDIR) {
		return sum, err
	}
	listed, err := file.Readdirnames(0)
	slices.Sort(listed)
	return fmt.Sprint(listed), err
}

func checksum(fd int) (string, error) {
	var sum uint32
	buffer := make([]byte, 32<<10)
	for size := int64(0); ; {
		n, err := unix.Pread(fd, buffer, size)
		if n <= 0 {
			return fmt.Sprintf("%d bytes, sum %x", size, sum), err
		}
		size, sum = size+int64(n), crc32.Update(sum, crc32.IEEETable, buffer[:n])
	}
}

// hold keeps a regular file open, whatever then becomes of its name.
func hold(o operands) (string, error) {
	opened := now()
	fd, err := unix.Openat(o.dir, o.path, unix.O_RDONLY, 0)
	if err != nil {
		return "", err
	}
	sum, err := checksum(fd)
	if err == nil {
		fd, *o.held = o.held.fd, heldFile{fd: fd, opened: opened}
	}
	if fd != 0 {
		unix.Close(fd)
	}
	return sum, err
}

// reread wants the held file as it now is, which a stat must bring about.
func reread(o operands) (string, error) {
	if o.held.fd == 0 {
		return "", nil
	}
	stat, err := describe(place{o.held.fd, ""}, unix.AT_EMPTY_PATH)
	if err != nil {
		return "", err
	}
	sum, err := checksum(o.held.fd)
	return stat + "; " + sum, err
}
