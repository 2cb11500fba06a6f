// Package guard is a mount's second process, which takes from the kernel what the mount has no more right to.
//
// The kernel uses a file's pages and a node's ACLs without a request, and neither has a timeout. The mount takes them back by notices,
// but one that is stopped or killed sends none, one that has lost thousands of delegations is too slow, and the servers go on without it.
// So it lists each such node, and the time by which its right to it may have ended, in memory that it shares with the guard (table.go).
// The guard has a clone of the FUSE device. It sends the notice for whatever falls due (sweep.go), and for everything once the mount has ended (process.go).
// For a stopped mount it also answers the write-backs that those notices wait for (standin.go).
//
// To the mount, such a notice is no more than the kernel's own reclaiming. It may come at any time, and is not waited for.
package guard

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	processName = "paddock-guard"
	// cloneDevice is FUSE_DEV_IOC_CLONE.
	cloneDevice = 0x8004e500
	// restartPause keeps a guard that cannot run from taking a processor.
	restartPause = 100 * time.Millisecond
)

// These are the guard's descriptors.
const (
	cloneFD = 3 + iota
	// servingFD is a pipe that ends once the mount can answer no request.
	servingFD
	// livingFD is a pipe that ends with the mount's last thread. A byte in it says that the table has an earlier time.
	livingFD
	tableFD
	// bellFD is an eventfd, which says that the backlog has grown.
	bellFD
	mountFD // of its process
	// namespaceFD keeps the mount namespace until the clone has been closed, since the end of a filesystem waits for an answer.
	namespaceFD
	endFD
)

// A Guard is the mount's end of one.
type Guard struct {
	*Table
	Pending Pending
	Backlog Backlog

	mu              sync.RWMutex // held to read while a thread takes its own copy of the descriptors
	closed          bool
	theirs          [endFD - cloneFD]*os.File
	serving, living *os.File
	done            chan struct{}
}

// Start starts the guard of a FUSE connection, and another whenever that one dies. It calls wake when the backlog may have grown.
func Start(device int, wake func(), log *slog.Logger) (*Guard, error) {
	g := &Guard{done: make(chan struct{})}
	err := g.open(device)
	var process *exec.Cmd
	if err == nil {
		process, err = g.spawn()
	}
	if err != nil {
		g.Close()
		g.closeTheirs()
		return nil, fmt.Errorf("starting a process to guard the mount: %w", err)
	}
	go atEachRead(*g.their(bellFD), wake)
	go g.keepRunning(process, log)
	return g, nil
}

func (g *Guard) their(fd int) **os.File { return &g.theirs[fd-cloneFD] }

func (g *Guard) open(device int) error {
	var failures error
	keep := func(as int) func(int, error) {
		return func(fd int, err error) {
			if failures = errors.Join(failures, err); err == nil {
				*g.their(as) = os.NewFile(uintptr(fd), processName)
			}
		}
	}
	keep(cloneFD)(unix.Open("/dev/fuse", unix.O_RDWR|unix.O_CLOEXEC, 0))
	keep(tableFD)(unix.MemfdCreate(processName, unix.MFD_CLOEXEC))
	keep(bellFD)(unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK))
	keep(mountFD)(unix.PidfdOpen(os.Getpid(), 0))
	keep(namespaceFD)(unix.Open("/proc/self/ns/mnt", unix.O_RDONLY|unix.O_CLOEXEC, 0))
	for fd, ours := range map[int]**os.File{servingFD: &g.serving, livingFD: &g.living} {
		var err error
		*g.their(fd), *ours, err = os.Pipe()
		failures = errors.Join(failures, err)
	}
	if failures != nil {
		return failures
	}
	if err := unix.IoctlSetPointerInt(g.clone(), cloneDevice, device); err != nil {
		return fmt.Errorf("cloning /dev/fuse: %w", err)
	}
	memory, err := makeShared(*g.their(tableFD))
	if err != nil {
		return err
	}
	memory.device.Store(int64(device))
	g.Table = &Table{shared: memory, ring: func() { _, _ = g.living.Write([]byte{0}) }}
	g.Pending.shared, g.Backlog.file = &memory.pending, backlogFile{&memory.backlog, int((*g.their(tableFD)).Fd())}
	return nil
}

func (g *Guard) clone() int { return int((*g.their(cloneFD)).Fd()) }

// spawn gives the guard a session of its own, so that no signal to the mount's group or terminal stops both.
func (g *Guard) spawn() (*exec.Cmd, error) {
	process := &exec.Cmd{Path: "/proc/self/exe", Args: []string{processName}, Env: []string{"GOMAXPROCS=2"}, Dir: "/", Stderr: os.Stderr,
		ExtraFiles: g.theirs[:], SysProcAttr: &syscall.SysProcAttr{Setsid: true}}
	return process, process.Start()
}

// keepRunning returns once a guard has done its last work.
func (g *Guard) keepRunning(process *exec.Cmd, log *slog.Logger) {
	defer close(g.done)
	defer g.closeTheirs()
	for err := process.Wait(); err != nil || !g.isClosed(); {
		log.Warn("the mount's guard has ended, and is started again", "error", err)
		if process, err = g.spawn(); err == nil {
			err = process.Wait()
		}
		time.Sleep(restartPause)
	}
}

func (g *Guard) isClosed() bool {
	g.mu.RLock()
	defer g.mu.RUnlock()
	return g.closed
}

// Close must follow the closing of the device. The guard then takes back all that is listed, and ends the connection.
func (g *Guard) Close() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.closed = true
	g.serving.Close()
	g.living.Close()
}

// Done is closed once the guard has done that.
func (g *Guard) Done() <-chan struct{} { return g.done }

func (g *Guard) closeTheirs() {
	for _, file := range g.theirs {
		file.Close()
	}
}

// Leave follows unshare, which gives the thread descriptors of its own. It closes those that must close when the mount is killed.
//
// A notice can sleep on a page that waits for one of the mount's own answers. No signal wakes it, and it keeps the connection alive.
// So it goes through the clone, from a thread that has left. A kill then fails the requests that have been read, and the guard fails the rest.
func (g *Guard) Leave(unshare func() error, keepClone bool) (clone int, err error) {
	g.mu.RLock()
	defer g.mu.RUnlock()
	if g.closed {
		return -1, os.ErrClosed
	}
	if err := unshare(); err != nil {
		return -1, err
	}
	if !keepClone {
		err = unix.Close(g.clone())
	}
	return g.clone(), errors.Join(err, closeHere(g.serving))
}

// closeHere closes this thread's descriptor of a file that others go on using.
func closeHere(file *os.File) (err error) {
	raw, err := file.SyscallConn()
	if err != nil {
		return err
	}
	closed := raw.Control(func(fd uintptr) { err = unix.Close(int(fd)) })
	return errors.Join(closed, err)
}
