package mount

import (
	"context"
	"sync"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/mount/dentry"
)

// maxOffers is more than the replies that can be on their way for one node.
const maxOffers = 256

// modes sees to it that the kernel judges a call by today's mode and owners.
//
// The kernel asks for them before each check. But it ignores the reply if another for the node, the end of a write or a notice has
// come meanwhile, and then goes by what it had. So once they have changed, no such request is answered before the kernel is seen to have the new ones.
type modes struct {
	mu     sync.Mutex
	byNode map[uint64]*heldMode
	// dropACLs has the kernel forget a node's.
	dropACLs func(node uint64) bool
}

type ownedMode struct{ mode, uid, gid uint32 }

func ownedModeOf(attr *api.Attr) ownedMode { return ownedMode{attr.Mode, attr.UID, attr.GID} }

// A heldMode lasts for as long as the kernel has its node.
type heldMode struct {
	// last was in the latest reply. changes counts the replies that differed from the one before, of which the kernel has taken in settled.
	last             ownedMode
	changes, settled uint32
	hadACL           bool
	// acls are the only ones that the kernel can be keeping.
	acls    [2]string
	lookups uint64
	// settling is closed when the visitor that is at work, if any, has ended.
	settling chan struct{}
}

// note is for the attributes in a reply, which adds so many to the kernel's count of look-ups.
func (ms *modes) note(node uint64, attr *api.Attr, lookups uint64) {
	defer ms.noteACLs(node, attr)
	ms.mu.Lock()
	defer ms.mu.Unlock()
	if ms.byNode == nil {
		ms.byNode = map[uint64]*heldMode{}
	}
	held, now := ms.byNode[node], ownedModeOf(attr)
	if held == nil {
		held = &heldMode{last: now, acls: aclsOf(attr)}
		ms.byNode[node] = held
	}
	if held.last != now {
		held.last, held.changes = now, held.changes+1
	}
	held.lookups, held.hadACL = held.lookups+lookups, held.hadACL || attr.ACL != ""
}

func aclsOf(attr *api.Attr) [2]string { return [2]string{attr.ACL, attr.DefaultACL} }

// noteACLs comes before a reply that has a node's attributes or one of its ACLs.
func (ms *modes) noteACLs(node uint64, attr *api.Attr) {
	ms.update(node, func(h *heldMode) {
		if h.acls != aclsOf(attr) {
			h.acls = aclsOf(attr)
			ms.dropACLs(node)
		}
	})
}

// update does nothing if the kernel has forgotten the node.
func (ms *modes) update(node uint64, change func(*heldMode)) {
	ms.mu.Lock()
	defer ms.mu.Unlock()
	if held := ms.byNode[node]; held != nil {
		change(held)
	}
}

func (ms *modes) of(node uint64) (held heldMode) {
	ms.update(node, func(h *heldMode) { held = *h })
	return held
}

// set is for the reply to a change of attributes, which the kernel never ignores.
func (ms *modes) set(node uint64, attr *api.Attr) {
	ms.update(node, func(h *heldMode) { h.last = ownedModeOf(attr) })
}

func (ms *modes) forget(node, lookups uint64) {
	ms.update(node, func(h *heldMode) {
		if h.lookups -= min(lookups, h.lookups); h.lookups == 0 {
			delete(ms.byNode, node)
		}
	})
}

// await is for whatever would make the kernel ignore a visitor's reply.
func (ms *modes) await(ctx context.Context, node uint64) {
	if settling := ms.of(node).settling; settling != nil {
		select {
		case <-settling:
		case <-ctx.Done():
		}
	}
}

// settleMode is for a request for attributes. It returns once the kernel has that mode and those owners, or later ones.
func (fs *filesystem) settleMode(r *request, in *fuse.GetAttrIn, attr *api.Attr) error {
	ms, node := &fs.acls.modes, in.NodeId
	if ms.note(node, attr, 0); in.Fh() != 0 { // a read or a seek checks nothing
		return nil
	}
	for needed := ms.of(node).changes; ; ms.await(r.ctx, node) {
		var held heldMode
		var mine chan struct{}
		ms.update(node, func(h *heldMode) {
			if held = *h; h.settled < needed && h.settling == nil {
				mine = make(chan struct{})
				h.settling = mine
			}
		})
		switch {
		case mine != nil:
			err := fs.offerMode(r, node)
			ms.update(node, func(h *heldMode) {
				if h.settling = nil; err == nil {
					h.settled = held.changes
				}
			})
			close(mine)
			if err != nil && r.asker().Stack().ChecksPermission() { // stat(2) goes by the reply itself
				return err
			}
			return nil
		case held.settled >= min(needed, held.changes):
			return nil
		case r.ctx.Err() != nil:
			return paddock.ErrUnavailable
		}
	}
}

// offerMode has a visitor stat the node until the kernel keeps the reply. A mount that cannot get there can do nothing.
func (fs *filesystem) offerMode(r *request, node uint64) error {
	var before *unix.Statx_t
	var mu sync.Mutex // for before and offered
	var offered ownedMode
	v := &visit{ofRoot: dentry.IsRoot(node), attr: func() (api.Attr, error) {
		attr, err := fs.client.GetAttr(r.ctx, r.inode)
		attr, err = fs.holds.outlast(r.inode, attr, err)
		if attr, err = fs.nodes.Outlast(node, attr, err); err != nil {
			return attr, err
		}
		fs.acls.modes.note(node, &attr, 0)
		mu.Lock()
		defer mu.Unlock()
		if offered = ownedModeOf(&attr); before != nil && !attr.IsDir() { // a new time may have the kernel drop every page
			attr.Mtime = joinTime(uint64(before.Mtime.Sec), before.Mtime.Nsec)
		}
		if before != nil && attr.Mode&syscall.S_IFMT == syscall.S_IFREG {
			attr.Size = fs.inodes.Offered(attr.Inode, attr.Size)
		} else {
			fs.tell(&attr)
		}
		return attr, nil
	}}
	return fs.visitNode(r.thread(), node, v, func(fd int) error {
		for range maxOffers {
			mu.Lock()
			before = heldAttr(fd)
			mu.Unlock()
			if err := unix.Statx(fd, "", unix.AT_EMPTY_PATH|unix.AT_STATX_FORCE_SYNC, unix.STATX_BASIC_STATS, new(unix.Statx_t)); err != nil {
				return err
			}
			after := heldAttr(fd)
			mu.Lock()
			kept := offered == ownedMode{uint32(after.Mode), after.Uid, after.Gid}
			if mu.Unlock(); kept {
				return nil
			}
		}
		return syscall.ESTALE
	})
}

// showRootOwner has the kernel ask who owns the root. It would not before it judges a chmod of that, since the path needs no look-up.
func (fs *filesystem) showRootOwner() {
	_ = fs.device.AsOutsider(func() error { // any later stat does the same
		return unix.Statx(unix.AT_FDCWD, fs.wayTo(dentry.TopPath), unix.AT_STATX_FORCE_SYNC|unix.AT_NO_AUTOMOUNT, unix.STATX_BASIC_STATS, new(unix.Statx_t))
	})
}
