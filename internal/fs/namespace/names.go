package namespace

import (
	"strings"
	"syscall"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/access"
	"github.com/paddockfs/paddock/internal/fs/schema"
)

// Make is mknod(2), mkdir(2), symlink(2) and creat(2). The new node gets the
// number fresh, which must come from ReserveSerials.
func (c *Call) Make(r *api.MakeRequest, fresh paddock.Inode) (*api.MakeReply, error) {
	p, err := c.find(r.Dir, r.Name)
	if err != nil {
		return nil, err
	}
	if p.entry != nil && r.OrFind {
		found, err := c.occupant(p)
		if err != nil {
			return nil, err
		}
		return &api.MakeReply{Attr: *found.stat(c.Tx), Found: true}, nil
	}
	if err := c.mayFill(p); err != nil {
		return nil, err
	}
	record, err := c.newRecord(p.dir, r)
	if err = firstOf(err, c.Headroom.admit(1)); err != nil {
		return nil, err
	}
	n := node{fresh, record}
	n.bornIn(c.Tx, p.dir.isScratch())
	if r.Acquire && n.kind() == syscall.S_IFREG {
		n.Writer = r.ID.Epoch
	}
	if r.ToWrite && n.kind() == syscall.S_IFREG {
		n.setWriting(c.Tx, r.ID.Epoch, true)
	}
	c.attach(p, n)
	c.saveNames(n)
	c.stamp(p.dir)
	c.Tx.Add(schema.InodeCount.Key(fresh.Partition()), 1)
	return &api.MakeReply{Attr: *n.attr()}, nil
}

func (c *Call) newRecord(dir node, r *api.MakeRequest) (_ *schema.Inode, err error) {
	record := &schema.Inode{Mode: r.Mode & (syscall.S_IFMT | 0o7777), UID: c.Caller.UID, Atime: c.Now, Mtime: c.Now}
	switch r.Mode & syscall.S_IFMT {
	case syscall.S_IFREG, syscall.S_IFIFO, syscall.S_IFSOCK:
	case syscall.S_IFCHR, syscall.S_IFBLK:
		record.Rdev = r.Rdev
	case syscall.S_IFDIR:
		record.Mode &^= syscall.S_ISUID | syscall.S_ISGID
		record.Size = DirectoryBytes
		if keep := dir.TrashState().Keep; keep > 0 {
			record.Trash = &schema.TrashState{Keep: keep}
		}
	case syscall.S_IFLNK:
		if err := checkTarget(r.Target); err != nil {
			return nil, err
		}
		record.Mode, record.Target, record.Size = syscall.S_IFLNK|0o777, r.Target, uint64(len(r.Target))
	default:
		return nil, syscall.EINVAL
	}
	record.Mode, record.GID, err = access.NewNode(dir.attr(), &c.Caller, record.Mode, record.Rdev)
	inherit(record, dir.DefaultACL, r.Umask)
	return record, err
}

func checkTarget(target string) error {
	switch {
	case target == "":
		return syscall.ENOENT
	case len(target) > maxTargetBytes:
		return syscall.ENAMETOOLONG
	case strings.ContainsRune(target, 0):
		return syscall.EINVAL
	}
	return nil
}

// Link is link(2).
func (c *Call) Link(r *api.LinkRequest) (*api.Attr, error) {
	p, err := c.find(r.Dir, r.Name)
	if err != nil {
		return nil, err
	}
	n, err := load(c.Tx, r.Inode)
	switch {
	case err != nil || n.unlinked():
		// Its path may name another file by now. ESTALE makes the kernel look again.
		return nil, syscall.ESTALE
	case p.entry != nil:
		return nil, syscall.EEXIST
	case n.IsDir():
		return nil, syscall.EPERM
	}
	if err := firstOf(access.Link(n.attr(), &c.Caller), c.mayFill(p)); err != nil {
		return nil, err
	}
	if err := firstOf(c.checkComplete(false, n), c.Headroom.admit(1)); err != nil {
		return nil, err
	}
	if !n.hasRoomForLink() {
		return nil, syscall.EMLINK
	}
	c.attach(p, n)
	c.saveNames(n)
	c.stamp(p.dir)
	attr := n.attr()
	attr.Serial = n.serialAt(p.link())
	return attr, nil
}

// Remove is unlink(2) and rmdir(2).
func (c *Call) Remove(r *api.RemoveRequest) (*api.Affected, error) {
	p, err := c.find(r.Dir, r.Name)
	if err != nil {
		return nil, err
	}
	n, err := c.occupant(p)
	if err != nil {
		return nil, err
	}
	if err := c.mayVacate(p, n, r.IsDir); err != nil {
		return nil, err
	}
	if err := firstOf(c.checkEmpty(n), c.checkBelief(p, r.Believed)); err != nil {
		return nil, err
	}
	c.discard(p, n, schema.Removed)
	c.saveNames(n)
	c.stamp(p.dir)
	return affected(n), nil
}

// checkBelief refuses to empty a place if the caller would then take a directory that lives on elsewhere for removed.
// It is the last check, since a call that fails anyway misleads nobody, and ESTALE spends the kernel's only retry.
func (c *Call) checkBelief(p place, believed paddock.Inode) error {
	if believed == 0 || p.entry != nil && p.entry.Inode == believed {
		return nil
	}
	if n, err := load(c.Tx, believed); err != nil || n.unlinked() {
		return nil
	}
	return syscall.ESTALE
}

func affected(nodes ...node) *api.Affected {
	reply := &api.Affected{}
	for _, n := range nodes {
		reply.Inodes = append(reply.Inodes, n.id)
	}
	return reply
}
