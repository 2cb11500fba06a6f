package fusedev

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

// A notice can sleep on a page that waits for one of our own answers. No signal wakes it, and it keeps the connection
// alive, so a mount that was killed just then would never end. Such a notice therefore goes through a clone of the device,
// from a thread without the original. A kill closes that, which fails the requests that have been read. A second process,
// the guard, fails those that follow. It is started for the first such notice, so most mounts never have one.

const (
	guardName = "paddock-guard"
	// cloneDevice is FUSE_DEV_IOC_CLONE.
	cloneDevice = 0x8004e500
)

type guard struct {
	mu      sync.RWMutex // held to read while a thread takes its own copy of the descriptors
	started bool
	err     error
	clone   *os.File
	// The guard waits for the ends of these pipes. Only the threads that serve requests have the first.
	serving, living *os.File
}

// Any program that mounts can be its own guard.
func init() {
	if os.Args[0] != guardName {
		return
	}
	clone, serving, living := os.NewFile(3, "clone"), os.NewFile(4, "serving"), os.NewFile(5, "living")
	go func() {
		_, _ = io.Copy(io.Discard, serving)
		failRequests(clone)
	}()
	_, _ = io.Copy(io.Discard, living)
	os.Exit(0)
}

func failRequests(device *os.File) {
	for frame := make([]byte, largeBytes); ; {
		_, err := device.Read(frame)
		if err == nil { // one that wants no answer refuses it
			_, _ = device.Write(appendOutHeader(nil, outHeaderBytes, -int32(syscall.ENOTCONN), request{frame: frame}.header().Unique))
		} else if !errors.Is(err, syscall.ENOENT) {
			return
		}
	}
}

func (d *Device) startGuard() (err error) {
	g := &d.guard
	fd, err := unix.Open("/dev/fuse", unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return fmt.Errorf("/dev/fuse: %w", err)
	}
	g.clone = os.NewFile(uintptr(fd), "/dev/fuse")
	closed := d.raw.Control(func(original uintptr) { err = unix.IoctlSetPointerInt(fd, cloneDevice, int(original)) })
	if err = errors.Join(closed, err); err != nil {
		return fmt.Errorf("cloning /dev/fuse: %w", err)
	}
	process := &exec.Cmd{Path: "/proc/self/exe", Args: []string{guardName}, Dir: "/", ExtraFiles: []*os.File{g.clone},
		SysProcAttr: &syscall.SysProcAttr{Setsid: true}}
	for _, ours := range []**os.File{&g.serving, &g.living} {
		var theirs *os.File
		if theirs, *ours, err = os.Pipe(); err != nil {
			return err
		}
		defer theirs.Close()
		process.ExtraFiles = append(process.ExtraFiles, theirs)
	}
	namespace, err := os.Open("/proc/self/ns/mnt") // see attachWithSyncs
	if err != nil {
		return err
	}
	defer namespace.Close()
	process.ExtraFiles = append(process.ExtraFiles, namespace)
	if err := process.Start(); err != nil {
		return err
	}
	go process.Wait()
	return nil
}

func (g *guard) stop() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.started, g.err = true, os.ErrClosed
	g.close()
}

func (g *guard) close() { _, _, _ = g.clone.Close(), g.serving.Close(), g.living.Close() }

// guarded gives send a descriptor on which a notice may sleep.
func (d *Device) guarded(send func(fd uintptr)) error {
	g := &d.guard
	g.mu.Lock()
	if !g.started {
		if g.started, g.err = true, d.startGuard(); g.err != nil {
			g.close()
		}
	}
	err, clone := g.err, g.clone.Fd()
	g.mu.Unlock()
	if err != nil {
		return fmt.Errorf("starting a process to guard the mount: %w", err)
	}
	return onDisposableThread(func() error {
		err := d.leave(true)
		if err == nil {
			send(clone)
		}
		return err
	})
}
