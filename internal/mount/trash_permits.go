package mount

import (
	"crypto/rand"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/client/trash"
)

// A sandbox such as Landlock sees only a setxattr in a restore. So the caller first makes a node in the same directory,
// under a reserved name. It has the type of what is restored.
// If the kernel lets that through, the mount makes nothing, and keeps the name as a permit.
const (
	permitPrefix = ".paddock permit to restore "
	errPermitted = syscall.EINPROGRESS
	// Beyond maxPermits, the oldest lapse. Only a caller that dies leaves one unused.
	maxPermits = 1024
)

type permit struct {
	name string
	dir  paddock.Inode
	kind uint32
}

type permits struct {
	mu     sync.Mutex
	unused []permit
	madeUp atomic.Uint32 // nodes; see trash_removals.go
}

// grant reports whether the request is for a permit, and not for a node.
func (p *permits) grant(node *api.MakeRequest) bool {
	if !strings.HasPrefix(node.Name, permitPrefix) {
		return false
	}
	p.keep(permit{node.Name, node.Dir, node.Mode & syscall.S_IFMT})
	return true
}

func (p *permits) keep(granted permit) {
	p.mu.Lock()
	defer p.mu.Unlock()
	granted.name = strings.Clone(granted.name)
	p.unused = append(p.unused[max(len(p.unused)-maxPermits, 0):], granted)
}

// use reports whether the permit has been granted, and uses it up.
func (p *permits) use(shown permit) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	for i, granted := range p.unused {
		if granted == shown {
			p.unused = append(p.unused[:i], p.unused[i+1:]...)
			return true
		}
	}
	return false
}

// askPermit is the caller's end.
func askPermit(dir string, kind uint32) (name string, err error) {
	name = permitPrefix + rand.Text()
	path := dir + "/" + name
	switch kind {
	case syscall.S_IFDIR:
		err = unix.Mkdir(path, 0)
	case syscall.S_IFLNK:
		err = unix.Symlink(".", path)
	default:
		err = unix.Mknod(path, kind, 0)
	}
	switch err {
	case errPermitted:
		return name, nil
	case nil:
		unix.Unlinkat(unix.AT_FDCWD, path, map[uint32]int{syscall.S_IFDIR: unix.AT_REMOVEDIR}[kind])
		return "", trash.ErrNotPaddock
	}
	return "", err
}
