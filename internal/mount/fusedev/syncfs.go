package fusedev

import (
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock/internal/mount/proc"
)

// The kernel answers syncfs(2) and sync(2) by itself, with success, for a mount of type fuse. Since Linux 6.18 it
// passes them on for type fuseblk, which is meant for local disks. So root mounts that type, on an empty loop
// device that nothing reads and that goes away with the mount. For older kernels see tripwire.go.

// These handles in an FsyncDir stand for requests that go-fuse has no method for.
const (
	// WholeFilesystem is syncfs(2) or sync(2).
	WholeFilesystem = 0
	// Unmounting is the end of a filesystem of type fuseblk. umount(2) waits for the answer.
	Unmounting = math.MaxUint64
)

// maxLoopTries is large because all who start together are offered the same loop device, and only one gets it.
const maxLoopTries = 1000

// asFsyncDir turns a SYNCFS or DESTROY request into the one that stands for it, which can be interrupted like any other.
func asFsyncDir(r request, handle uint64) request {
	in := &fuse.FsyncIn{InHeader: *r.header(), Fh: handle}
	in.Opcode, in.Length = opFsyncDir, uint32(unsafe.Sizeof(*in))
	return request{frame: unsafe.Slice((*byte)(unsafe.Pointer(in)), in.Length)}
}

func kernelPassesSyncsOn() bool {
	var name unix.Utsname
	var major, minor int
	unix.Uname(&name) // fails only for a bad address
	fmt.Sscanf(unix.ByteSliceToString(name.Release[:]), "%d.%d", &major, &minor)
	return major > 6 || major == 6 && minor >= 18
}

// connectWithSyncs is connect for type fuseblk.
func (d *Device) connectWithSyncs(source, name string, words []string) (int, error) {
	// The end of such a filesystem waits for our answer, and no signal ends that wait. If we are killed as the last
	// process of a mount namespace, the kernel ends its mounts before it closes our files, and would wait for ever.
	// A descriptor of the namespace, never closed, puts that off until our files have been closed, /dev/fuse among them.
	if _, err := unix.Open("/proc/self/ns/mnt", unix.O_RDONLY|unix.O_CLOEXEC, 0); err != nil {
		return 0, fmt.Errorf("the mount namespace: %w", err)
	}
	var wire *tripwire
	var loop *os.File
	var err error
	if kernelPassesSyncsOn() {
		loop, err = emptyLoopDevice()
	} else {
		loop, err = newLoopDevice(func(loop *os.File) (err error) {
			wire, err = d.layTripwire(loop)
			return err
		})
		words = append(slices.Clone(words), fmt.Sprint("blksize=", os.Getpagesize()))
	}
	if err != nil {
		return 0, fmt.Errorf("a loop device: %w", err)
	}
	defer func() {
		if d.tripwire == nil {
			loop.Close()
		}
	}()
	source = filepath.Clean(source)
	fd, err := d.connect("fuseblk", source, name, words, func(context int) error {
		if err := proc.OnDisposableThread(func() error { return createUnderAlias(context, loop, source) }); err != nil {
			return fmt.Errorf("making a filesystem on %s: %w", loop.Name(), err)
		}
		return nil
	})
	if err == nil {
		d.tripwire = wire
	}
	return fd, err
}

// CheckLoopDevices fails if this process cannot set up a loop device.
func CheckLoopDevices() error {
	loop, err := emptyLoopDevice()
	if err != nil {
		return err
	}
	return loop.Close()
}

// emptyLoopDevice returns a block device that lasts while it is open or mounted.
func emptyLoopDevice() (*os.File, error) {
	empty, err := unix.MemfdCreate("paddock", unix.MFD_CLOEXEC)
	if err != nil {
		return nil, err
	}
	defer unix.Close(empty)
	return newLoopDevice(func(loop *os.File) error { return backLoopDevice(loop, empty) })
}

func backLoopDevice(loop *os.File, backing int) error {
	return unix.IoctlLoopConfigure(int(loop.Fd()), &unix.LoopConfig{Fd: uint32(backing), Info: unix.LoopInfo64{Flags: unix.LO_FLAGS_AUTOCLEAR}})
}

func newLoopDevice(back func(loop *os.File) error) (*os.File, error) {
	control, err := os.OpenFile("/dev/loop-control", os.O_RDWR, 0)
	if err != nil {
		return nil, err
	}
	defer control.Close()
	for try := 1; ; try++ {
		loop, err := takeLoopDevice(control, back)
		takenFirst := errors.Is(err, unix.EBUSY) || errors.Is(err, unix.ENXIO)
		if !takenFirst || try == maxLoopTries {
			return loop, err
		}
	}
}

func takeLoopDevice(control *os.File, back func(loop *os.File) error) (*os.File, error) {
	number, err := unix.IoctlRetInt(int(control.Fd()), unix.LOOP_CTL_GET_FREE)
	if err != nil {
		return nil, err
	}
	loop, err := os.OpenFile(fmt.Sprint("/dev/loop", number), os.O_RDWR, 0)
	if err != nil {
		return nil, err
	}
	if err := back(loop); err != nil {
		loop.Close()
		return nil, err
	}
	return loop, nil
}

// createUnderAlias makes the filesystem while the path source leads to the device. The mount table shows
// that path, and "mount -a" must find it there as it is in fstab. The thread is left in a root directory of its own.
func createUnderAlias(context int, device *os.File, source string) error {
	var info unix.Stat_t
	if err := errors.Join(unix.Fstat(int(device.Fd()), &info), unix.Unshare(unix.CLONE_FS)); err != nil {
		return err
	}
	if err := enterEmptyRoot(); err != nil {
		return err
	}
	if err := errors.Join(os.MkdirAll(filepath.Dir(source), 0o700), unix.Mknod(source, unix.S_IFBLK|0o600, int(info.Rdev))); err != nil {
		return err
	}
	return unix.FsconfigCreate(context)
}

// enterEmptyRoot moves the thread into a tmpfs that is mounted nowhere.
func enterEmptyRoot() error {
	root, err := mountNowhere("tmpfs", unix.FsconfigCreate)
	if err != nil {
		return err
	}
	defer unix.Close(root)
	if err := unix.Fchdir(root); err != nil {
		return err
	}
	return unix.Chroot(".")
}
