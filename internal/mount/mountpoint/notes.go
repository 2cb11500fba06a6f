package mountpoint

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock/internal/lease"
)

// notesDirs are where a mount leaves notes for the next at its place. The first that can be used is.
var notesDirs = []string{"/run/paddock-locks", "/tmp/paddock-locks.0"}

// NotesDir returns a directory that only root can change, or nothing.
func NotesDir() string {
	for _, dir := range notesDirs {
		_ = os.Mkdir(dir, 0o700) // what counts is what is there afterwards
		if takeOver(dir) {
			return dir
		}
	}
	return ""
}

// takeOver closes a directory of root's to others. A container's runtime makes its volumes with the mode 755 or 777.
func takeOver(dir string) bool {
	var stat syscall.Stat_t
	if syscall.Lstat(dir, &stat) != nil || stat.Mode&syscall.S_IFMT != syscall.S_IFDIR || stat.Uid != 0 {
		return false
	}
	return (stat.Mode&0o077 == 0 || os.Chmod(dir, 0o700) == nil) && unix.Access(dir, unix.W_OK) == nil
}

// ErrRunning means that the last mount's process has not ended.
var ErrRunning = errors.New("the last process of this mount still runs")

// A Note tells a mount's next process which epoch and device this one had. It counts only until the machine boots again, which ends every task.
//
// The process keeps it locked. A lock of POSIX's kind goes with the main table of descriptors, even if a thread that has its own sleeps on.
type Note struct {
	name      string
	inherited *os.File
	last      noted

	mu   sync.Mutex
	file *os.File // nil until Publish
	now  noted
}

type noted struct {
	lease.Predecessor
	Device uint64
}

// NewNote returns that of the mount which the words and the place name.
func NewNote(mountpoint string, words ...string) *Note {
	boot, _ := os.ReadFile("/proc/sys/kernel/random/boot_id") // Check refuses to go on without /proc
	sum := sha256.Sum256(fmt.Appendf(boot, "%q %q", Resolve(mountpoint), words))
	return &Note{name: fmt.Sprintf("mount.v1.%x", sum[:16])}
}

// Name returns one that no other mount's files in NotesDir begin with.
func (n *Note) Name() string { return n.name }

// Inherit returns what the last process has noted, or nil if there was none. No other can inherit that while this one runs.
func (n *Note) Inherit() (*lease.Predecessor, error) {
	if n.inherited != nil {
		return &n.last.Predecessor, nil
	}
	i := slices.IndexFunc(notesDirs, takeOver)
	if i < 0 {
		return nil, nil
	}
	path := filepath.Join(notesDirs[i], n.name)
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	if lock(file) != nil || !isAt(file, path) {
		file.Close()
		return nil, ErrRunning
	}
	if err := binary.Read(file, binary.LittleEndian, &n.last); err != nil {
		file.Close()
		return nil, fmt.Errorf("reading %s: %w", path, err)
	}
	n.inherited = file
	return &n.last.Predecessor, nil
}

// HasEnded reports whether the mount on the device was that of the last process, which has ended.
func (n *Note) HasEnded(device uint64) bool {
	last, _ := n.Inherit()
	return last != nil && n.last.Device == device
}

// SetEpoch must come before changes are let in under the epoch. If it fails, the next process finds an epoch that was fenced.
func (n *Note) SetEpoch(epoch lease.Predecessor) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.now.Predecessor = epoch; n.file != nil {
		_ = n.write(n.file)
	}
}

// Publish replaces the last process's note. That process may still run, and then goes on writing to a file that has no name.
func (n *Note) Publish(device uint64) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.now.Device = device
	return n.publish()
}

func (n *Note) publish() error {
	dir := NotesDir()
	if dir == "" {
		return fmt.Errorf("%s cannot be used", notesDirs[0])
	}
	file, err := os.CreateTemp(dir, "draft.")
	if err != nil {
		return err
	}
	if err = errors.Join(lock(file), n.write(file)); err == nil {
		err = os.Rename(file.Name(), filepath.Join(dir, n.name))
	}
	if err != nil {
		return errors.Join(err, file.Close(), os.Remove(file.Name()))
	}
	n.file = file
	if _, err := os.Lstat(notesDirs[0]); err == nil && dir != notesDirs[0] { // which may be a volume, while the other goes with the container
		return fmt.Errorf("%s is not a directory of root's that can be written", notesDirs[0])
	}
	return nil
}

// End follows the client's. Left says that the epoch was given back before any fence.
func (n *Note) End(left bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.now.Left = left; n.file == nil {
		n.now.Device = n.last.Device
		_ = n.publish() // as in SetEpoch
		return
	}
	_ = n.write(n.file)
}

// Remove follows End, if no successor is to know of this process.
func (n *Note) Remove() {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.file == nil {
		return
	}
	if path := filepath.Join(filepath.Dir(n.file.Name()), n.name); isAt(n.file, path) {
		_ = os.Remove(path)
	}
}

func (n *Note) write(file *os.File) error {
	record, _ := binary.Append(nil, binary.LittleEndian, n.now) // fails only for a type of no fixed size
	_, err := file.WriteAt(record, 0)
	return err
}

func lock(file *os.File) error {
	return unix.FcntlFlock(file.Fd(), unix.F_SETLK, &unix.Flock_t{Type: unix.F_WRLCK})
}

func isAt(file *os.File, path string) bool {
	open, _ := file.Stat()
	named, err := os.Stat(path)
	return err == nil && os.SameFile(open, named)
}
