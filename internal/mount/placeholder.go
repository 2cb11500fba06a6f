package mount

import (
	"cmp"
	"fmt"
	"math"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/paddockfs/paddock/internal/mount/fusedev"
	"github.com/paddockfs/paddock/internal/mount/mountpoint"
	"github.com/paddockfs/paddock/internal/mount/proc"
)

// placeholderPause is how often a call that waits looks whether the mount has come.
const placeholderPause = 50 * time.Millisecond

// A Placeholder keeps a mount point from being a local directory while the mount waits for its servers.
// Calls wait in it until another mount is on top. They then get ESTALE, for which the kernel follows their paths again.
type Placeholder struct {
	// Unmounted is closed once the kernel has let go of it.
	Unmounted <-chan struct{}

	point  string
	number uint64 // of its device
}

// HoldPlace mounts a placeholder, which gives errors once this process has ended. It returns nil if the place is not bare.
func HoldPlace(point, source string) (*Placeholder, error) {
	if !mountpoint.IsBare(point) {
		return nil, nil
	}
	unmounted := make(chan struct{})
	p := &Placeholder{Unmounted: unmounted, point: point}
	device, err := fusedev.MountDisk(point, placeholderFS{fuse.NewDefaultRawFileSystem(), p}, &fuse.MountOptions{
		FsName: cmp.Or(source, mountpoint.Subtype), Name: mountpoint.PlaceholderSubtype, Options: kernelOptions(nil), AllowOther: true, EnableAcl: true})
	if err == nil {
		p.number, _, err = proc.Identify(point)
	}
	if err != nil {
		return nil, fmt.Errorf("mounting a placeholder at %s: %w", point, err)
	}
	go func() {
		defer close(unmounted)
		_ = device.Serve() // its calls then fail, which keeps the place as well
	}()
	return p, nil
}

// Remove unmounts it, unless another mount has come. Once the kernel has let go of it, its number may be that mount's.
func (p *Placeholder) Remove() error {
	select {
	case <-p.Unmounted:
		return nil
	default:
		return detachIfAt(p.point, p.number)
	}
}

type placeholderFS struct {
	fuse.RawFileSystem
	*Placeholder
}

// GetXAttr is asked for the root's ACL at each check of permissions, unless the caller owns the root.
// That is the place to wait: it comes before any lock is taken, and every kind of call is tried again if it fails.
func (p placeholderFS) GetXAttr(cancel <-chan struct{}, in *fuse.InHeader, name string, _ []byte) (uint32, fuse.Status) {
	if name != "system.posix_acl_access" {
		return 0, fuse.ENODATA
	}
	for ; isAt(p.point, p.number); time.Sleep(placeholderPause) {
		select {
		case <-cancel:
			if proc.Thread(in.Pid).IsDying() {
				return 0, fuse.EINTR
			}
		default:
		}
	}
	if mountpoint.IsBare(p.point) {
		return 0, fuse.Status(syscall.ENOTCONN)
	}
	return 0, fuse.Status(syscall.ESTALE)
}

// GetAttr and StatFs do not wait, since systemd and whatever lists the mounts ask for them.
func (placeholderFS) GetAttr(_ <-chan struct{}, _ *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	const noUser = math.MaxUint32 - 1
	out.Attr = fuse.Attr{Ino: fuse.FUSE_ROOT_ID, Mode: syscall.S_IFDIR | 0o755, Nlink: 1, Owner: fuse.Owner{Uid: noUser}}
	return fuse.OK
}

func (placeholderFS) StatFs(<-chan struct{}, *fuse.InHeader, *fuse.StatfsOut) fuse.Status {
	return fuse.OK
}
