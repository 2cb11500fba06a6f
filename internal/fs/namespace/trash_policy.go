package namespace

import (
	"syscall"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/access"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
)

// Each directory has a copy of the policy that it inherits, so that a delete reads no ancestor. A copy
// differs from the parent's only while the parent has a row in TrashPolicies, which its leader works off.

// SetTrash changes one directory's policy.
func (c *Call) SetTrash(r *api.SetTrashRequest) (*api.SetTrashReply, error) {
	dir, err := loadDir(c.Tx, r.Dir)
	switch {
	case err != nil:
		return nil, err
	case dir.unlinked():
		return nil, syscall.ENOENT
	case r.Keep < 0 || r.Keep > api.MaxKeep || r.Inherit && r.Keep != 0:
		return nil, syscall.EINVAL
	case !access.Owns(dir.attr(), &c.Caller):
		return nil, syscall.EPERM
	}
	keep := r.Keep
	if r.Inherit && dir.id != paddock.Root {
		parent, err := loadDir(c.Tx, dir.parent())
		if err != nil {
			return nil, err
		}
		keep = parent.TrashState().Keep
	}
	if !r.IsRepeat {
		c.setKeep(dir, keep)
		c.handDownThoroughly(dir)
		dir.Trash.IsOwn = !r.Inherit
		dir.save(c.Tx)
	}
	return &api.SetTrashReply{}, nil
}

// handDownThoroughly makes the kind of request that SetTrash waits for. Those of moves may never all be done at once.
func (c *Call) handDownThoroughly(dir node) {
	c.Tx.Add(schema.TrashPolicyKey(dir.id), schema.ThoroughPolicy)
	c.Tx.Add(schema.ThoroughPolicies.Key(dir.id.Partition()), 1)
}

func (c *Call) setKeep(dir node, keep time.Duration) {
	state := dir.trashState()
	if keep < state.Keep {
		c.keepUntil(dir, c.Now+int64(state.Keep))
	}
	state.Keep = keep
	c.Tx.Add(schema.TrashPolicyKey(dir.id), 1)
}

// MayInheritTrash reports whether what an entry of dir names keeps anything of dir's policy.
func MayInheritTrash(dir paddock.Inode, e *schema.Entry) bool {
	return e.Type == syscall.S_IFDIR || e.Type == syscall.S_IFREG && e.Inode.Partition() != dir.Partition()
}

// InheritTrash hands a directory's policy down to whatever has the name in it.
func (c *Call) InheritTrash(name schema.Link) {
	dir, err := loadDir(c.Tx, name.Dir)
	entry := schema.Get[schema.Entry](c.Tx, schema.EntryKey(name.Dir, name.Name))
	if err != nil || entry == nil {
		return
	}
	n, err := load(c.Tx, entry.Inode)
	if err != nil {
		return
	}
	if changed := c.inheritTrash(dir, n); changed {
		n.save(c.Tx)
	}
	if n.IsDir() && !n.TrashState().IsOwn && kv.Counter(c.Tx.Get(schema.TrashPolicyKey(dir.id))) >= schema.ThoroughPolicy {
		c.handDownThoroughly(n)
	}
}

// TakeTrashPolicy is InheritTrash for the checker, which holds the records itself. It reports whether the child's must be saved.
func TakeTrashPolicy(tx kv.Tx, dir paddock.Inode, parent *schema.Inode, id paddock.Inode, child *schema.Inode, now int64) (changed bool) {
	return (&Call{Tx: tx, Now: now}).inheritTrash(node{dir, parent}, node{id, child})
}

// LacksTrashPolicy reports whether an inode that has a name in dir has yet to take that directory's policy, which is keep.
func LacksTrashPolicy(dir paddock.Inode, keep time.Duration, id paddock.Inode, record *schema.Inode) bool {
	n, own := node{id, record}, record.TrashState()
	if !MayInheritTrash(dir, &schema.Entry{Inode: id, Type: n.kind()}) || own.IsOwn || own.Keep == keep {
		return false
	}
	return n.IsDir() || own.Keep == 0 // another of a file's names may need the one that it has
}

func (c *Call) inheritTrash(dir, n node) (changed bool) {
	switch keep := dir.TrashState().Keep; {
	case !LacksTrashPolicy(dir.id, keep, n.id, n.Inode):
		return false
	case n.IsDir():
		c.setKeep(n, keep)
	default:
		n.trashState().Keep = keep
	}
	return true
}
