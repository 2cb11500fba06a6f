package namespace

import (
	"syscall"

	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/access"
	"github.com/paddockfs/paddock/internal/fs/schema"
)

const (
	chosenTimes  = api.SetAtime | api.SetMtime
	presentTimes = api.SetAtimeNow | api.SetMtimeNow
)

// SetAttr is chown(2), chmod(2), truncate(2) and utimensat(2), or several at once.
func (c *Call) SetAttr(r *api.SetAttrRequest) (*api.Attr, error) {
	n, err := load(c.Tx, r.Inode)
	if err != nil {
		return nil, err
	}
	if c.hasCut() {
		return c.resumeCut(n)
	}
	if err := firstOf(c.mayTruncate(n, r), c.maySetTimes(n, r.Set)); err != nil {
		return nil, err
	}
	if err := c.truncate(n, r); err != nil {
		return nil, err
	}
	if r.Set&(api.SetMode|api.SetUID|api.SetGID) != 0 {
		c.retireGuard(n)
	}
	if err := firstOf(c.chown(n, r), c.chmod(n, r)); err != nil {
		return nil, err
	}
	c.setTimes(n, r)
	if r.Set&api.SetSize != 0 {
		return c.endStep(n)
	}
	n.save(c.Tx)
	return n.stat(c.Tx), nil
}

func (c *Call) mayTruncate(n node, r *api.SetAttrRequest) error {
	switch {
	case r.Set&api.SetSize == 0:
		return nil
	case n.IsDir():
		return syscall.EISDIR
	case n.kind() != syscall.S_IFREG:
		return syscall.EINVAL
	case r.Size > maxFileBytes:
		return syscall.EFBIG
	case r.Set&api.ThroughOpenFile != 0:
		return nil
	}
	return firstOf(access.Check(n.attr(), &c.Caller, access.Write), n.checkNotRunning(c.Tx))
}

func (c *Call) truncate(n node, r *api.SetAttrRequest) error {
	if r.Set&api.SetSize == 0 {
		return nil
	}
	if err := n.mayChangeBytes(c.Tx, r.ID.Epoch); err != nil {
		return err
	}
	if err := c.Headroom.admit(r.Size - min(n.visibleSize(), r.Size)); err != nil {
		return err // or else stores to a map could fill the new hole, and those cannot be refused
	}
	old := *n.Inode
	if err := c.markWritten(n); err != nil {
		return err
	}
	if r.Acquire {
		n.Writer, n.WriterUnmapped = r.ID.Epoch, n.WriterUnmapped || n.Writer != r.ID.Epoch
		c.Tx.Delete(schema.ReaderKey(n.id, n.Writer))
	}
	if r.Unclosed {
		n.setWriting(c.Tx, r.ID.Epoch, true)
	}
	c.replaceMissing(n, []schema.Span{{From: r.Size, To: maxFileBytes}}, nil)
	if r.Size <= n.Size {
		n.unreserve(c.Tx, schema.Span{From: r.Size, To: maxFileBytes})
	}
	if r.Size == 0 {
		n.EmptiedAt = n.Version
		n.forgetBrokenIntents()
		if kept := c.truncateIntoTrash(n, &old); kept {
			return nil
		}
	}
	n.shorten(c.Tx, r.Size)
	return nil
}

func (c *Call) maySetTimes(n node, set api.Field) error {
	switch times := set & (chosenTimes | presentTimes); {
	case times == 0, times == api.SetMtimeNow && set&api.SetSize != 0:
		return nil
	case times == presentTimes:
		return access.Touch(n.attr(), &c.Caller)
	}
	return access.SetTimes(n.attr(), &c.Caller)
}

func (c *Call) setTimes(n node, r *api.SetAttrRequest) {
	n.Ctime = c.Now
	switch {
	case r.Set&api.SetAtimeNow != 0:
		n.Atime = c.Now
	case r.Set&api.SetAtime != 0:
		n.Atime = r.Atime
	}
	switch {
	case r.Set&api.SetMtimeNow != 0:
		n.Mtime = c.Now
	case r.Set&api.SetMtime != 0:
		n.Mtime = r.Mtime
	default:
		return
	}
	if n.IsDir() {
		// While this key exists, it is the directory's mtime.
		c.Tx.Delete(schema.ChangeTimeKey(n.id))
	}
}

// A request that sets nothing is chown(2) to -1 and -1, or an overlay that is about to write. Both clear
// the setuid and setgid bits. The kernel checks no permission for the first, so only an owner's counts.
func (c *Call) chown(n node, r *api.SetAttrRequest) error {
	if r.Set != 0 && r.Set&(api.SetUID|api.SetGID) == 0 {
		return nil
	}
	uid, gid := n.UID, n.GID
	if r.Set&api.SetUID != 0 {
		uid = r.UID
	}
	if r.Set&api.SetGID != 0 {
		gid = r.GID
	}
	mode, err := access.Chown(n.attr(), &c.Caller, uid, gid)
	if err == nil {
		n.Mode, n.UID, n.GID = mode, uid, gid
	}
	if r.Set == 0 && err == syscall.EPERM {
		return nil
	}
	return err
}

func (c *Call) chmod(n node, r *api.SetAttrRequest) (err error) {
	switch {
	case r.Set&api.SetMode == 0:
	case n.kind() == syscall.S_IFLNK:
		err = syscall.EOPNOTSUPP
	default:
		n.Mode, err = access.Chmod(n.attr(), &c.Caller, r.Mode)
	}
	return err
}
