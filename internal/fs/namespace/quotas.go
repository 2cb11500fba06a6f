package namespace

import (
	"math"
	"syscall"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/access"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
)

// A quota is a pair of limits in a directory's record. No other record refers to it, so it applies at once to a tree of any size.
// The totals and the ancestors that decide a refusal lie in other partitions. So package meta/usage reads them before
// the call's transaction, and only if some quota is full, and hands the rule its verdict as a Headroom. The rules are:
//
//   - A full quota refuses what would add to it: a new inode, a name that enters it, a reservation, a longer size, or a write to a hole.
//   - It refuses no Publish, since the writers have been told that those bytes are accepted.
//   - It refuses no removal, no truncation to a shorter size, no rename within it, and no Restore.

// A Headroom is how much the quotas let a call add, of whatever that call adds. The zero Headroom is unlimited.
type Headroom struct {
	IsLimited bool
	Left      uint64
	// CountThrough is the directory of the highest quota beside which a reservation is large, or zero.
	CountThrough paddock.Inode
	// TightShare comes with it. Reservations of over this share of what is left take turns.
	TightShare int64
}

// admit comes after the checks of permission, since a call that fails anyway should say why.
func (h Headroom) admit(amount uint64) error {
	if h.IsLimited && amount > h.Left {
		return syscall.EDQUOT
	}
	return nil
}

// SetQuota changes a directory's limits.
func (c *Call) SetQuota(r *api.SetQuotaRequest) (*schema.Quota, error) {
	dir, err := loadDir(c.Tx, r.Dir)
	switch {
	case err != nil:
		return nil, err
	case dir.unlinked():
		return nil, syscall.ENOENT
	case r.Limits.Bytes > math.MaxInt64 || r.Limits.Files > math.MaxInt64:
		return nil, syscall.EINVAL
	case !access.Administers(&c.Caller):
		return nil, syscall.EPERM
	}
	limits := r.Limits
	if dir.Quota != nil && r.KeepBytes {
		limits.Bytes = dir.Quota.Bytes
	}
	if dir.Quota != nil && r.KeepFiles {
		limits.Files = dir.Quota.Files
	}
	dir.dropQuota(c.Tx)
	if limits != (schema.Quota{}) {
		dir.Quota = &limits
		c.Tx.Put(schema.QuotaStateKey(dir.id.Partition(), dir.id), kv.CounterValue(int64(schema.HasQuota)))
	}
	dir.save(c.Tx)
	return &limits, nil
}

func (n node) dropQuota(tx kv.Tx) {
	if n.Quota != nil {
		n.Quota = nil
		tx.Delete(schema.QuotaStateKey(n.id.Partition(), n.id))
	}
}

// FillsHoles reports whether a write would add to its file's charge. Holes that are reserved have been charged already.
func FillsHoles(tx kv.Tx, r *api.AdmitWriteRequest) (bool, error) {
	file, err := loadFile(tx, r.Inode)
	if err != nil {
		return false, err
	}
	from := r.Offset
	if r.Append {
		from = max(from, file.visibleSize())
	}
	if from > maxFileBytes || r.Length > maxFileBytes-from {
		return false, syscall.EFBIG
	}
	span := schema.Span{From: from, To: from + r.Length}
	holes := file.unwritten(tx, span)
	for _, reserved := range file.Reserved.Within(span) {
		holes -= min(file.unwritten(tx, reserved), holes)
	}
	return holes > 0, nil
}

// MayList says whether the caller may learn the names in a directory, and what they lead to.
func MayList(record *schema.Inode, caller *api.Caller) error {
	return access.Check(node{Inode: record}.attr(), caller, access.Read|access.Search)
}
