package fusedev

import (
	"cmp"
	"fmt"
	"os"
	"slices"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

var mountFlags = map[string]uintptr{
	"ro": unix.MS_RDONLY, "nosuid": unix.MS_NOSUID, "nodev": unix.MS_NODEV, "noexec": unix.MS_NOEXEC, "noatime": unix.MS_NOATIME,
	"nosymfollow": unix.MS_NOSYMFOLLOW, "suid": 0, "dev": 0,
}

// attach mounts a new FUSE connection, and returns its descriptor. It asks for syncs unless NoSyncs is set already.
func (d *Device) attach(mountpoint string, options *fuse.MountOptions) (fd int, err error) {
	words := append([]string{fmt.Sprintf("max_read=%d", cmp.Or(options.MaxWrite, maxReadBytes))}, options.Options...)
	if options.AllowOther {
		words = append(words, "allow_other")
	}
	if d.NoSyncs == nil {
		if fd, d.NoSyncs = d.attachWithSyncs(mountpoint, options.FsName, options.Name, words); d.NoSyncs == nil {
			return fd, nil
		}
		if !slices.Contains(words, "ro") {
			return 0, fmt.Errorf("a writable mount must hear of syncfs, and needs %w", d.NoSyncs)
		}
	}
	return attachAsRoot(mountpoint, options.FsName, options.Name, words)
}

func attachAsRoot(mountpoint, source, name string, words []string) (int, error) {
	fd, err := unix.Open("/dev/fuse", unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return 0, fmt.Errorf("/dev/fuse: %w", err)
	}
	var flags uintptr
	data := fmt.Sprintf("fd=%d,rootmode=%o,user_id=0,group_id=%d", fd, unix.S_IFDIR, os.Getegid())
	for _, word := range words {
		flag, isFlag := mountFlags[word]
		flags |= flag
		if !isFlag {
			data += "," + word
		}
	}
	if err := unix.Mount(source, mountpoint, "fuse."+name, flags, data); err != nil {
		unix.Close(fd)
		return 0, err
	}
	return fd, nil
}
