package fusedev

import (
	"log/slog"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
)

const theFile = 2

var theTop = Top{Node: 3, Name: "top"}

// A racer has one file, which grows while the answer to its first look-up is on its way.
type racer struct {
	fuse.RawFileSystem
	device *Device
	size   atomic.Uint64
	heeded atomic.Bool
}

func (r *racer) attr() fuse.Attr {
	return fuse.Attr{Ino: theFile, Mode: syscall.S_IFREG | 0o444, Size: r.size.Load()}
}

func (r *racer) Lookup(_ <-chan struct{}, _ *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	if name != "file" {
		return fuse.ENOENT
	}
	out.NodeId, out.Attr = theFile, r.attr()
	out.SetAttrTimeout(time.Hour)
	out.SetEntryTimeout(time.Hour)
	r.size.Add(1)
	r.heeded.Store(r.device.ForgetAttributes(theFile))
	return fuse.OK
}

func (r *racer) GetAttr(_ <-chan struct{}, _ *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	out.Attr = r.attr()
	return fuse.OK
}

func mountRacer(t *testing.T) (_ *racer, dir string) {
	r, dir := &racer{RawFileSystem: fuse.NewDefaultRawFileSystem()}, t.TempDir()
	var err error
	if r.device, err = Mount(dir, theTop, r, &fuse.MountOptions{FsName: "racer", Name: "racer", MaxWrite: 1 << 17}); err != nil {
		t.Fatal(err)
	}
	if err := r.device.StartGuard(slog.Default()); err != nil {
		t.Fatal(err)
	}
	r.device.Overdue = time.Hour
	served := make(chan error)
	go func() { served <- r.device.Serve() }()
	t.Cleanup(func() {
		if err := syscall.Unmount(dir, syscall.MNT_DETACH); err != nil {
			t.Fatal(err)
		}
		<-served
	})
	return r, dir
}

func TestForgettingAttributesSaysWhetherItCameTooEarly(t *testing.T) {
	r, dir := mountRacer(t)
	fd, err := syscall.Open(filepath.Join(dir, "file"), os.O_RDONLY|syscall.O_CLOEXEC, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer syscall.Close(fd)
	isFresh := func() bool {
		var stat syscall.Stat_t
		return syscall.Fstat(fd, &stat) == nil && uint64(stat.Size) == r.size.Load()
	}
	if heeded, fresh := r.heeded.Load(), isFresh(); heeded != fresh {
		t.Errorf("before the reply: heeded is %v, but fresh is %v", heeded, fresh)
	}
	if heeded, fresh := r.device.ForgetAttributes(theFile), isFresh(); !heeded || !fresh {
		t.Errorf("after the reply: heeded is %v, and fresh is %v", heeded, fresh)
	}
}

// The kernel detaches what is mounted beneath a name that it is made to drop.
func TestALateReplyMakesTheKernelDropNoName(t *testing.T) {
	r, dir := mountRacer(t)
	lookUps := func() uint64 {
		syscall.Access(filepath.Join(dir, "file"), 0)
		return r.size.Load()
	}
	before := lookUps()
	asked := request{frame: append(make([]byte, inHeaderBytes), "other\x00"...)}
	*asked.header() = fuse.InHeader{Opcode: opLookup, NodeId: fuse.FUSE_ROOT_ID}
	late := fuse.EntryOut{NodeId: theFile + 1, EntryValid: 1}
	r.device.revoke(asked, unsafe.Slice((*byte)(unsafe.Pointer(&late)), unsafe.Sizeof(late)))
	if lookUps() != before {
		t.Error("the kernel dropped another name")
	}
}
