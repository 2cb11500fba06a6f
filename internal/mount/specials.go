package mount

import (
	"errors"
	"sync"
	"syscall"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
)

// specials has the last attributes of the FIFOs, sockets and devices that the kernel holds.
//
// The kernel opens those without telling us, so the servers free one that has lost its
// name even while it is in use. It has nothing but attributes, so those are all that must be kept.
type specials struct {
	mu      sync.Mutex
	byInode map[paddock.Inode]*special
}

type special struct {
	attr api.Attr
	// held counts the replies that named it, less those that the kernel has forgotten.
	held uint64
}

func isSpecial(attr *api.Attr) bool {
	switch attr.Mode & syscall.S_IFMT {
	case syscall.S_IFIFO, syscall.S_IFSOCK, syscall.S_IFCHR, syscall.S_IFBLK:
		return true
	}
	return false
}

// found is for a reply that names the inode.
func (ss *specials) found(attr *api.Attr) {
	if !isSpecial(attr) {
		return
	}
	ss.mu.Lock()
	defer ss.mu.Unlock()
	if ss.byInode == nil {
		ss.byInode = map[paddock.Inode]*special{}
	}
	s := ss.byInode[attr.Inode]
	if s == nil {
		s = new(special)
		ss.byInode[attr.Inode] = s
	}
	s.attr = *attr
	s.held++
}

func (ss *specials) update(attr *api.Attr) {
	if !isSpecial(attr) {
		return
	}
	ss.mu.Lock()
	defer ss.mu.Unlock()
	if s := ss.byInode[attr.Inode]; s != nil {
		s.attr = *attr
	}
}

// outlast passes on the outcome of a stat, unless that found a special file freed.
func (ss *specials) outlast(inode paddock.Inode, attr api.Attr, err error) (api.Attr, error) {
	if err == nil {
		ss.update(&attr)
	}
	if !errors.Is(err, syscall.ESTALE) {
		return attr, err
	}
	ss.mu.Lock()
	defer ss.mu.Unlock()
	s := ss.byInode[inode]
	if s == nil {
		return attr, err
	}
	s.attr.Links = 0
	return s.attr, nil
}

func (ss *specials) forget(node, replies uint64) {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	s := ss.byInode[paddock.Inode(node)]
	if s == nil {
		return
	}
	if s.held -= min(replies, s.held); s.held == 0 {
		delete(ss.byInode, paddock.Inode(node))
	}
}
