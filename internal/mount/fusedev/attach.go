package fusedev

import (
	"cmp"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock/internal/mount/mountpoint"
)

var mountFlags = map[string]uintptr{
	"ro": unix.MS_RDONLY, "nosuid": unix.MS_NOSUID, "nodev": unix.MS_NODEV, "noexec": unix.MS_NOEXEC, "noatime": unix.MS_NOATIME,
	"nosymfollow": unix.MS_NOSYMFOLLOW, "suid": 0, "dev": 0,
}

var mountAttributes = map[string]int{
	"ro": unix.MOUNT_ATTR_RDONLY, "nosuid": unix.MOUNT_ATTR_NOSUID, "nodev": unix.MOUNT_ATTR_NODEV, "noexec": unix.MOUNT_ATTR_NOEXEC,
	"noatime": unix.MOUNT_ATTR_NOATIME, "nosymfollow": unix.MOUNT_ATTR_NOSYMFOLLOW,
}

// makeRoot makes a new FUSE connection, and returns its descriptor. It asks for syncs unless NoSyncs is set already.
func (d *Device) makeRoot(options *fuse.MountOptions) (fd int, err error) {
	words := append([]string{fmt.Sprintf("max_read=%d", cmp.Or(options.MaxWrite, maxReadBytes))}, options.Options...)
	if options.AllowOther {
		words = append(words, "allow_other")
	}
	if d.NoSyncs == nil {
		if fd, d.NoSyncs = d.connectWithSyncs(options.FsName, options.Name, words); d.NoSyncs == nil {
			return fd, nil
		}
		if !slices.Contains(words, "ro") {
			return 0, fmt.Errorf("a writable mount must hear of syncfs, and needs %w", d.NoSyncs)
		}
	}
	return d.connect("fuse", options.FsName, options.Name, words, unix.FsconfigCreate)
}

// connect leaves the root of the new filesystem in d.root.
func (d *Device) connect(kind, source, name string, words []string, create func(context int) error) (fd int, err error) {
	fd, d.root, err = newConnection(kind, source, name, unix.S_IFDIR, words, create)
	return fd, err
}

func newConnection(kind, source, name string, rootMode uint32, words []string, create func(context int) error) (fd, root int, err error) {
	if fd, err = unix.Open("/dev/fuse", unix.O_RDWR|unix.O_CLOEXEC, 0); err != nil {
		return 0, 0, fmt.Errorf("/dev/fuse: %w", err)
	}
	settings := fmt.Sprintf("subtype=%s,fd=%d,rootmode=%o,user_id=0,group_id=%d", name, fd, rootMode, os.Getegid())
	if root, err = mountNowhere(kind, create, slices.Concat(strings.Split(settings, ","), words, []string{"source=" + source})...); err != nil {
		unix.Close(fd)
		return 0, 0, err
	}
	return fd, root, nil
}

// MountDead covers the file or directory of a descriptor with a filesystem whose connection has ended, so that every call on it fails.
func MountDead(target int, name string, isDir bool) error {
	mode := uint32(unix.S_IFREG)
	if isDir {
		mode = unix.S_IFDIR
	}
	fd, root, err := newConnection("fuse", name, name, mode, []string{"allow_other", "nosuid", "nodev"}, unix.FsconfigCreate)
	if err != nil {
		return err
	}
	defer unix.Close(root)
	unix.Close(fd)
	return unix.MoveMount(root, "", target, "", unix.MOVE_MOUNT_F_EMPTY_PATH|unix.MOVE_MOUNT_T_EMPTY_PATH)
}

func (d *Device) attachRoot(point string) error {
	defer unix.Close(d.root)
	err := mountpoint.Attach(d.root, point)
	if err != nil {
		d.file.Close()
	}
	return err
}

// mountNowhere returns a descriptor of the root of a new filesystem.
func mountNowhere(kind string, create func(context int) error, words ...string) (int, error) {
	context, err := unix.Fsopen(kind, unix.FSOPEN_CLOEXEC)
	if err != nil {
		return 0, fmt.Errorf("%s: %w", kind, err)
	}
	defer unix.Close(context)
	attributes := 0
	for _, word := range words {
		attributes |= mountAttributes[word]
		if err := configure(context, word); err != nil {
			return 0, fmt.Errorf("the option %s: %w", word, err)
		}
	}
	if err := create(context); err != nil {
		return 0, err
	}
	return unix.Fsmount(context, unix.FSMOUNT_CLOEXEC, attributes)
}

// configure leaves out the words that are for the mount and not for its filesystem. "ro" is for both.
func configure(context int, word string) error {
	if _, forMount := mountFlags[word]; forMount && word != "ro" {
		return nil
	}
	if key, value, ok := strings.Cut(word, "="); ok {
		return unix.FsconfigSetString(context, key, value)
	}
	return unix.FsconfigSetFlag(context, word)
}
