package mount

import (
	"context"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/client/cache"
	"github.com/paddockfs/paddock/internal/fs/acl"
	"github.com/paddockfs/paddock/internal/fs/namespace"
	"github.com/paddockfs/paddock/internal/mount/dentry"
)

// recentFiles is more files than are asked about during one check of permissions.
const recentFiles = 4096

// A file that is used again within usedAgainWithin will probably be used once more within a lease.
const usedAgainWithin = 10 * time.Second

// acls keeps the kernel's copies of ACLs right.
//
// The kernel asks for a node's ACL when it checks anyone but the owner. It keeps that until it next asks for the attributes, or has a notice.
// So a check goes by no older ACL than the attributes, if modes.noteACLs has seen those. But getxattr(2) asks for none if it
// needs no look-up. So the kernel is let keep an ACL, or the lack of one, only under a grant: a recall ends that, or else the guard.
type acls struct {
	// root has what the kernel was last given for the root.
	root atomic.Pointer[api.Attr]

	mu sync.Mutex
	// recent has the newest attributes that the kernel was given for each file. They spare the check of an uncached file a call.
	recent *lru.Cache[paddock.Inode, recentAttr]

	modes modes
}

type recentAttr struct {
	api.Attr
	asked time.Time
	// hadOtherNames says that an earlier reply has shown several.
	hadOtherNames bool
}

func newACLs() *acls {
	recent, _ := lru.New[paddock.Inode, recentAttr](recentFiles) // fails only for a size below 1
	return &acls{recent: recent}
}

// note is for the attributes in a reply.
func (as *acls) note(attr *api.Attr, asked time.Time) {
	if attr.Inode == paddock.Root {
		as.root.Store(new(*attr))
	}
	if attr.IsDir() {
		return
	}
	as.mu.Lock()
	defer as.mu.Unlock()
	if last, _ := as.recent.Peek(attr.Inode); asked.After(last.asked) {
		as.recent.Add(attr.Inode, recentAttr{*attr, asked, last.hadOtherNames || last.Links > 1})
	}
}

// wasJustShown reports whether the kernel has lately been given a file's attributes, though it may have been told to forget the file since.
func (as *acls) wasJustShown(file paddock.Inode) bool {
	last, known := as.recent.Peek(file)
	return known && time.Since(last.asked) < usedAgainWithin
}

// getACL serves both getxattr(2) and the kernel's checks.
func (fs *filesystem) getACL(r *request, in *fuse.InHeader, name string) ([]byte, error) {
	switch {
	case fs.visitors.of(in) != nil || fs.isEchoed(in):
		return nil, syscall.EACCES // the kernel keeps no refusal, and lets them pass anyway
	case r.inode == 0: // one of the mount's own nodes
		return nil, syscall.ENODATA
	}
	attr, err := fs.permissions(r, in)
	if err != nil {
		return nil, err
	}
	if name == acl.AccessName && attr.IsDir() {
		fs.checkedDir(r, in.NodeId)
	}
	fs.acls.modes.noteACLs(in.NodeId, &attr)
	list, err := namespace.ACLXattr(&attr, name)
	kept := fs.lendACLs(r, in.NodeId, &attr)
	if err != nil && name == acl.AccessName && fs.acls.modes.of(in.NodeId).hadACL && r.asker().Stack().ChecksPermission() {
		list, err, kept = []byte(acl.OfMode(attr.Mode)), nil, false // the check may have begun with the mode that went with the ACL
	}
	// A check takes EAGAIN for "go by the mode", and keeps nothing. That spares the notice, which would also end the loan of the file's attributes.
	if err == syscall.ENODATA && name == acl.AccessName && !kept && !attr.IsDir() && fs.onlyChecks(r.asker()) {
		return nil, syscall.EAGAIN
	}
	if !kept {
		fs.acls.modes.await(r.ctx, in.NodeId)
		fs.device.ForgetAttributesOf(in)
	}
	return list, err
}

// lendACLs reports whether the kernel may keep those of the attributes. A recall's notice also voids a reply that is on its way.
func (fs *filesystem) lendACLs(r *request, node uint64, attr *api.Attr) bool {
	if attr.IsDir() {
		return !fs.listings.isOpen(r.inode) && fs.dirLoans.LendNoACL(node, attr)
	}
	asked := time.Now()
	cached, _ := fs.client.CachedStat(r.inode)
	lasts := fs.attrLasts(&cached)
	if lasts == 0 || dentry.IsTwin(node) || aclsOf(&cached.Attr) != aclsOf(attr) {
		return false
	}
	fs.device.Guard.KeepACLs(node, asked.Add(lasts+cache.Slack/2))
	return true
}

// forgetAttributes has the kernel give the request's reply to its caller, and keep nothing of it.
func (fs *filesystem) forgetAttributes(ctx context.Context, node uint64) {
	fs.acls.modes.await(ctx, node)
	fs.device.ForgetAttributes(node)
}

// permissions returns attributes whose mode and ACLs are no older than the caller's system call. A visitor gets the last that are known.
func (fs *filesystem) permissions(r *request, in *fuse.InHeader) (api.Attr, error) {
	if attr, ok := fs.client.CachedRecord(r.inode); ok {
		return attr, nil
	}
	switch v, root := fs.visitors.of(in), fs.acls.root.Load(); {
	case v != nil && r.inode != paddock.Root:
		return v.attr()
	case v != nil && root != nil:
		return *root, nil
	}
	if last, ok := fs.acls.recent.Peek(r.inode); ok && time.Since(last.asked) < cache.Slack {
		if call := r.asker().Call(); call.Number == unix.SYS_OPENAT || call.AsksAccess() != 0 {
			return last.Attr, nil // the kernel has just asked for them
		}
	}
	attr, err := fs.client.GetAttr(r.ctx, r.inode)
	attr, err = fs.holds.outlast(r.inode, attr, err)
	return fs.nodes.Outlast(in.NodeId, attr, err)
}
