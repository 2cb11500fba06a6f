package mount

import (
	"crypto/rand"
	"os"
	"strings"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/client/trash"
)

// A restore makes a name, and a sandbox such as Landlock sees only a setxattr. So the caller first makes a node of the same
// type in the same directory, under a reserved name. If the kernel lets that through, the mount makes nothing, and keeps the name as a permit.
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
}

// grant reports whether the request is for a permit, and not for a node.
func (p *permits) grant(node *api.MakeRequest) bool {
	if !strings.HasPrefix(node.Name, permitPrefix) {
		return false
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.unused = append(p.unused[max(len(p.unused)-maxPermits, 0):], permit{strings.Clone(node.Name), node.Dir, node.Mode & syscall.S_IFMT})
	return true
}

// use reports whether the request has a permit, which it uses up.
func (p *permits) use(request *api.RestoreRequest) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	for i, granted := range p.unused {
		if granted == (permit{request.Permit, request.Dir, request.Type}) {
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
		os.Remove(path)
		return "", trash.ErrNotPaddock
	}
	return "", err
}
