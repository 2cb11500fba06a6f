package fusedev

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

var mountFlags = map[string]uintptr{
	"ro": unix.MS_RDONLY, "nosuid": unix.MS_NOSUID, "nodev": unix.MS_NODEV, "noexec": unix.MS_NOEXEC, "noatime": unix.MS_NOATIME,
	"nosymfollow": unix.MS_NOSYMFOLLOW, "sync": unix.MS_SYNCHRONOUS, "suid": 0, "dev": 0,
}

// attach mounts a new FUSE connection, and returns its descriptor. It asks for syncs unless NoSyncs is set already.
// If it cannot have them, the mount is made with the option sync, so that they find nothing left to do.
func (d *Device) attach(mountpoint string, options *fuse.MountOptions) (fd int, err error) {
	words := append([]string{fmt.Sprintf("max_read=%d", maxReadBytes)}, options.Options...)
	if options.AllowOther {
		words = append(words, "allow_other")
	}
	if d.NoSyncs == nil {
		if fd, d.NoSyncs = d.attachWithSyncs(mountpoint, options.FsName, options.Name, words); d.NoSyncs == nil {
			if d.tripwire != nil {
				d.NoSyncs = errors.New("that needs Linux 6.18 or later")
			}
			return fd, nil
		}
		words = append(words, "sync")
	}
	if os.Geteuid() == 0 {
		return attachAsRoot(mountpoint, options.FsName, options.Name, words)
	}
	return attachThroughHelper(mountpoint, append(words, "fsname="+options.FsName, "subtype="+options.Name))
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

// attachThroughHelper has the setuid fusermount3 do it, and pass the descriptor back over a socket.
func attachThroughHelper(mountpoint string, words []string) (int, error) {
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return 0, err
	}
	defer unix.Close(pair[0])
	theirs := os.NewFile(uintptr(pair[1]), "fusermount3")
	helper := exec.Command("fusermount3", "-o", strings.Join(words, ","), "--", mountpoint)
	helper.Env, helper.ExtraFiles = []string{"_FUSE_COMMFD=3"}, []*os.File{theirs}
	output, err := helper.CombinedOutput()
	theirs.Close()
	if err != nil {
		return 0, fmt.Errorf("%w: %s", err, bytes.TrimSpace(output))
	}
	control := make([]byte, unix.CmsgSpace(4))
	_, n, _, _, err := unix.Recvmsg(pair[0], make([]byte, 1), control, unix.MSG_CMSG_CLOEXEC)
	if err != nil {
		return 0, err
	}
	if messages, err := unix.ParseSocketControlMessage(control[:n]); err == nil && len(messages) == 1 {
		if fds, err := unix.ParseUnixRights(&messages[0]); err == nil && len(fds) == 1 {
			return fds[0], nil
		}
	}
	return 0, fmt.Errorf("fusermount3 passed no descriptor")
}
