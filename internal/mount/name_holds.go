package mount

import (
	"context"
	"errors"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/client"
	"github.com/paddockfs/paddock/internal/wait"
)

// pruneAfter is how long the kernel may cache a regular file that nobody uses.
const pruneAfter = time.Second

// holds has the files that the kernel holds, other than symbolic links.
//
// The kernel does not say that it has opened a FIFO or a device, or that O_PATH or a bind mount holds a file. So each
// must outlast its names until the kernel forgets it. A FIFO, socket or device has nothing but attributes,
// which are kept here. A regular file is reported as open. The kernel also holds those merely as a cache, which
// would keep the servers from freeing them, so it is told to forget the ones that it is not using.
type holds struct {
	// client is nil if the kernel cannot be told that, and then no regular file is kept.
	client *client.Client

	mu      sync.Mutex
	byInode map[paddock.Inode]*hold
}

type hold struct {
	// replies counts those that named it, less those that the kernel has forgotten.
	replies uint64
	found   time.Time
	special *api.Attr // nil for a regular file
}

func isSpecial(attr *api.Attr) bool {
	switch attr.Mode & syscall.S_IFMT {
	case syscall.S_IFIFO, syscall.S_IFSOCK, syscall.S_IFCHR, syscall.S_IFBLK:
		return true
	}
	return false
}

// found is for a reply that names the inode. It had a name at some time since asked.
func (hs *holds) found(attr *api.Attr, asked time.Time) {
	kept := attr.Mode&syscall.S_IFMT == syscall.S_IFREG && hs.client != nil
	if !kept && !isSpecial(attr) {
		return
	}
	hs.mu.Lock()
	defer hs.mu.Unlock()
	if hs.byInode == nil {
		hs.byInode = map[paddock.Inode]*hold{}
	}
	h := hs.byInode[attr.Inode]
	if h == nil {
		h = new(hold)
		hs.byInode[attr.Inode] = h
	}
	h.replies, h.found = h.replies+1, time.Now()
	if kept {
		hs.client.Keep(attr.Inode, asked)
	} else {
		h.special = new(*attr)
	}
}

// again is found for a file that the kernel is known to hold.
func (hs *holds) again(inode paddock.Inode) { hs.change(inode, func(h *hold) { h.replies++ }) }

// leased keeps a file from being pruned while no look-up of it is heard.
func (hs *holds) leased(inode paddock.Inode, term time.Duration) {
	hs.change(inode, func(h *hold) { h.found = time.Now().Add(term) })
}

func (hs *holds) update(attr *api.Attr) {
	if isSpecial(attr) {
		hs.change(attr.Inode, func(h *hold) { h.special = new(*attr) })
	}
}

func (hs *holds) change(inode paddock.Inode, change func(*hold)) {
	hs.mu.Lock()
	defer hs.mu.Unlock()
	if h := hs.byInode[inode]; h != nil {
		change(h)
	}
}

// outlast passes on the outcome of a stat, unless that found a special file freed.
func (hs *holds) outlast(inode paddock.Inode, attr api.Attr, err error) (api.Attr, error) {
	if err == nil {
		hs.update(&attr)
	}
	if !errors.Is(err, syscall.ESTALE) {
		return attr, err
	}
	hs.mu.Lock()
	defer hs.mu.Unlock()
	h := hs.byInode[inode]
	if h == nil || h.special == nil {
		return attr, err
	}
	h.special.Links = 0
	return *h.special, nil
}

func (hs *holds) forget(node, replies uint64) {
	hs.mu.Lock()
	defer hs.mu.Unlock()
	h := hs.byInode[paddock.Inode(node)]
	if h == nil {
		return
	}
	if h.replies -= min(replies, h.replies); h.replies > 0 {
		return
	}
	if delete(hs.byInode, paddock.Inode(node)); h.special == nil {
		hs.client.LetGo(paddock.Inode(node))
	}
}

// idle returns the regular files that have not been looked up lately.
func (hs *holds) idle() (nodes []uint64) {
	hs.mu.Lock()
	defer hs.mu.Unlock()
	before := time.Now().Add(-pruneAfter)
	for inode, h := range hs.byInode {
		if h.special == nil && h.found.Before(before) {
			nodes = append(nodes, uint64(inode))
		}
	}
	return nodes
}

func (fs *filesystem) pruneIdle(ctx context.Context) {
	for wait.Tick(ctx, pruneAfter/2) {
		if nodes := slices.DeleteFunc(fs.holds.idle(), fs.isKeptInput); len(nodes) > 0 {
			fs.device.Prune(nodes...)
		}
	}
}
