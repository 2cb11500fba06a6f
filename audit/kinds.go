package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// A kind is one way to keep a value at a path. Every mount polls and changes two subjects of each kind.
type kind struct {
	name    string
	prepare func(path string) error // nil if it begins as a missing name
	get     func(path string) (value, error)
	set     func(path string, v value) error
	remove  func(path string) error // nil if it is never removed
	// A mount shows its own unpublished bytes, which promise nothing. So it does not read such a subject while writing it.
	showsDrafts bool
}

var kinds = []kind{
	{name: "replaced", get: getFile, set: replaceFile, remove: unlink},
	{name: "rewritten", prepare: touch, get: getFile, set: rewriteFile, showsDrafts: true},
	{name: "symlink", get: getSymlink, set: setSymlink, remove: unlink},
	{name: "size", prepare: touch, get: getSize, set: setSize},
	{name: "mtime", prepare: touch, get: getTime, set: setTime},
	{name: "dirtime", prepare: makeDir, get: getTime, set: setTime},
	{name: "directory", get: getDirectory, set: swapDirectory, remove: moveAside},
	{name: "listing", prepare: prepareListing, get: getListing, set: setListing},
}

// A busy subject changes all the time. A calm one lies still for long enough to be cached everywhere.
func (k kind) busy() string { return "shared/busy/" + k.name }
func (k kind) calm() string { return "shared/calm/" + k.name }

func makeDir(path string) error { return os.MkdirAll(path, 0o755) }

func unlink(path string) error { return refusedIf(unix.ENOENT, unix.Unlink(path)) }

// aside returns an unused name for a shared subject, in another directory.
func aside(path string) string {
	return filepath.Join(path, "../../aside", fmt.Sprint(newValue()))
}

func touch(path string) error {
	file, err := os.OpenFile(path, os.O_CREATE, 0o644)
	if err != nil {
		return err
	}
	return file.Close()
}

// writeFile makes exactly one write, which must be wholly visible or absent.
func writeFile(path string, flags int, b []byte) error {
	fd, err := unix.Open(path, unix.O_WRONLY|flags, 0o644)
	if err != nil {
		return fmt.Errorf("open: %w", err)
	}
	return errors.Join(writeOnce(fd, b), os.NewSyscallError("close", unix.Close(fd)))
}

func writeOnce(fd int, b []byte) error {
	n, err := unix.Write(fd, b)
	if err == nil && n < len(b) {
		err = fmt.Errorf("took %d of %d bytes", n, len(b))
	}
	return os.NewSyscallError("write", err)
}

func getFile(path string) (value, error) {
	b, err := os.ReadFile(path)
	if err != nil || len(b) == 0 {
		return absent, err
	}
	v, size, err := firstContent(b)
	if err != nil || size != len(b) {
		return absent, fmt.Errorf("%w: %d, beginning %x", errGarbled, len(b), b[:min(len(b), headerSize)])
	}
	return v, nil
}

func createFile(path string, v value) error {
	return writeFile(path, unix.O_CREAT|unix.O_EXCL, v.content(someSize()))
}

func replaceFile(path string, v value) error {
	draft := fmt.Sprintf("%s.%d.tmp", path, v)
	if err := createFile(draft, v); err != nil {
		return err
	}
	return os.NewSyscallError("rename", unix.Rename(draft, path))
}

// rewriteFile stays within a page, since a longer read may span two publications.
func rewriteFile(path string, v value) error { return writeFile(path, 0, v.content(4000)) }

func parseValue(text string) (value, error) {
	n, err := strconv.ParseInt(text, 10, 64)
	if err != nil {
		return absent, fmt.Errorf("%w: %q", errGarbled, text)
	}
	return value(n), nil
}

func getSymlink(path string) (value, error) {
	target, err := os.Readlink(path)
	if err != nil {
		return absent, err
	}
	return parseValue(target)
}

func setSymlink(path string, v value) error {
	return refusedIf(unix.EEXIST, unix.Symlink(fmt.Sprint(v), path))
}

func getSize(path string) (value, error) {
	var stat unix.Stat_t
	err := unix.Stat(path, &stat)
	return value(stat.Size), err
}

func setSize(path string, v value) error { return unix.Truncate(path, int64(v)) }

// getTime takes a real time of day, as a new file has, for no value.
func getTime(path string) (value, error) {
	var stat unix.Stat_t
	if err := unix.Stat(path, &stat); err != nil || value(stat.Mtim.Nano()) >= valueLimit {
		return absent, err
	}
	return value(stat.Mtim.Nano()), nil
}

func setTime(path string, v value) error {
	return os.Chtimes(path, time.Time{}, time.Unix(0, int64(v)))
}

func getDirectory(path string) (value, error) { return getSymlink(path + "/value") }

// swapDirectory never empties the old directory, since a reader may be half way through it.
func swapDirectory(path string, v value) error {
	draft := aside(path)
	if err := errors.Join(unix.Mkdir(draft, 0o755), unix.Symlink(fmt.Sprint(v), draft+"/value")); err != nil {
		return err
	}
	err := rename(draft, path, unix.RENAME_NOREPLACE)
	if errors.Is(err, unix.EEXIST) {
		return refusedIf(unix.ENOENT, rename(draft, path, unix.RENAME_EXCHANGE))
	}
	return err
}

func moveAside(path string) error { return refusedIf(unix.ENOENT, unix.Rename(path, aside(path))) }

func rename(from, to string, flags uint) error {
	return unix.Renameat2(unix.AT_FDCWD, from, unix.AT_FDCWD, to, flags)
}

// A listing is a directory with one entry, whose name is the value.
func prepareListing(path string) error {
	draft := aside(path)
	if err := errors.Join(unix.Mkdir(draft, 0o755), touch(draft+"/0")); err != nil {
		return err
	}
	if err := rename(draft, path, unix.RENAME_NOREPLACE); !errors.Is(err, unix.EEXIST) {
		return err
	}
	return nil
}

// getListing tries again if it meets no name or two, as POSIX allows beside a rename.
func getListing(path string) (value, error) {
	for range 20 {
		names, err := readNames(path)
		if err != nil {
			return absent, err
		}
		if len(names) == 1 {
			return parseValue(names[0])
		}
	}
	return absent, fmt.Errorf("%w: never exactly one entry", errGarbled)
}

func setListing(path string, v value) error {
	old, err := getListing(path)
	if err != nil {
		return err
	}
	return refusedIf(unix.ENOENT, unix.Rename(fmt.Sprint(path, "/", old), fmt.Sprint(path, "/", v)))
}
