package namespace

import (
	"syscall"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/access"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
)

// A file's exclusive delegation is the Writer in its record, and each shared one is a row of Readers.
// A delegation is void once this partition refuses its epoch, which can then publish nothing here.
// But after a fence that came unwarned, its kernel may still have pages. So either kind stands as a shared one for a lease more (lease/unwarned.go).
// While there is a Writer, all Readers are void.

// demotedGrant is the GrantOf a shared delegation that was exclusive until its fence.
const demotedGrant = 1

// Delegate sets the caller's delegation. A release succeeds even if the file is gone, and then returns no attributes.
func (c *Call) Delegate(r *api.DelegateRequest) (*api.Attr, error) {
	epoch := r.ID.Epoch
	if r.Mode == api.NoDelegation {
		return release(c.Tx, r.Inode, epoch, r.LostStores), nil
	}
	file, err := c.loadToDelegate(r.Inode, r.Mode)
	if err != nil {
		return nil, err
	}
	row := schema.ReaderKey(file.id, epoch)
	if r.Upgrade && c.Tx.Get(row) == nil {
		return nil, api.ErrRevoked
	}
	live, void := file.conflicts(c.Tx, epoch, r.Mode)
	if len(live) > 0 {
		return nil, api.ErrDelegated
	}
	if file.forfeitIfVoid(c.Tx); r.LostStores && file.Writer == epoch {
		file.forfeit(c.Tx)
	}
	if r.Mode == api.Shared {
		file.addReader(c.Tx, epoch, max(c.Now, demotedGrant+1))
		file.clearWriter(c.Tx)
		return file.attr(), nil
	}
	for _, reader := range append(void, epoch, 0) {
		c.Tx.Delete(schema.ReaderKey(file.id, reader))
	}
	if file.Writer != epoch || file.WriterUnmapped && r.HasMap {
		file.Writer, file.WriterUnmapped = epoch, !r.HasMap
		file.save(c.Tx)
	}
	return file.attr(), nil
}

// InTheWay returns the epochs that must release the file before the claim can be met.
func (c *Call) InTheWay(r *api.ClaimRequest) ([]paddock.Epoch, error) {
	file, err := c.loadToDelegate(r.Inode, r.Mode)
	if err != nil {
		return nil, err
	}
	live, _ := file.conflicts(c.Tx, r.Epoch, r.Mode)
	return live, nil
}

// GrantOf tells the holder's shared delegation from its earlier and later ones. It is zero if there is none.
func GrantOf(tx kv.Tx, id paddock.Inode, holder paddock.Epoch) int64 {
	return kv.Counter(tx.Get(schema.ReaderKey(id, holder)))
}

// Revoke ends a delegation that its holder has been slow to release. An exclusive one may guard
// unpublished bytes, so it stays unless its epoch is over. If the fence came unwarned, it then becomes a shared one, which is recalled afresh.
func Revoke(tx kv.Tx, id paddock.Inode, holder paddock.Epoch, grant int64) {
	if GrantOf(tx, id, holder) == grant && (grant != 0 || fenceRecorded(tx, holder)) {
		release(tx, id, holder, true)
	}
}

func release(tx kv.Tx, id paddock.Inode, holder paddock.Epoch, lostStores bool) *api.Attr {
	tx.Delete(schema.ReaderKey(id, holder))
	file, err := loadFile(tx, id)
	if err != nil {
		return &api.Attr{}
	}
	if file.Writer == holder && lostStores {
		file.forfeit(tx)
	} else if file.Writer == holder {
		file.clearWriter(tx)
	}
	return file.attr()
}

func (c *Call) loadToDelegate(id paddock.Inode, mode api.Delegation) (node, error) {
	file, err := loadFile(c.Tx, id)
	switch {
	case err != nil:
	case mode != api.Shared && mode != api.Exclusive:
		err = syscall.EINVAL
	case mode == api.Exclusive && c.Squashed:
		err = access.WriteSquashed(file.attr())
	}
	return file, err
}

func (n node) addReader(tx kv.Tx, epoch paddock.Epoch, grant int64) {
	if row := schema.ReaderKey(n.id, epoch); tx.Get(row) == nil {
		tx.Put(row, kv.CounterValue(grant))
	}
	tx.Put(schema.ReaderKey(n.id, 0), kv.CounterValue(1))
}

// clearWriter leaves the record alone if it can, since writing it recalls it from every cache.
func (n node) clearWriter(tx kv.Tx) {
	if n.Writer == 0 {
		return
	}
	if StandingOf(tx, n.id.Partition(), n.Writer).Unwarned {
		n.addReader(tx, n.Writer, demotedGrant)
	}
	n.Writer, n.Withheld = 0, n.Withheld && n.Torn
	n.save(tx)
}

// conflicts returns the other epochs whose delegations rule out the one that is wanted.
func (n node) conflicts(tx kv.Tx, epoch paddock.Epoch, wanted api.Delegation) (live, void []paddock.Epoch) {
	add := func(holder paddock.Epoch) {
		if holder == epoch || holder == 0 {
			return
		}
		if standing := StandingOf(tx, n.id.Partition(), holder); standing.Fenced && (wanted == api.Shared || !standing.Unwarned) {
			void = append(void, holder)
		} else {
			live = append(live, holder)
		}
	}
	if n.Writer != 0 {
		add(n.Writer)
	} else if wanted == api.Exclusive && tx.Get(schema.ReaderKey(n.id, 0)) != nil {
		kv.ScanAll(tx, schema.Readers.Of(n.id), func(k kv.Key, _ []byte) { add(schema.Number[paddock.Epoch](k, 1)) })
	}
	return live, void
}

// mayChangeBytes refuses an epoch that could not have the exclusive delegation at this moment. It need not have asked for it.
// Nor may it change a program that another runs.
func (n node) mayChangeBytes(tx kv.Tx, epoch paddock.Epoch) error {
	if n.isUsedBeside(tx, epoch, api.Running) {
		return syscall.ETXTBSY
	}
	if live, _ := n.conflicts(tx, epoch, api.Exclusive); len(live) > 0 {
		return api.ErrDelegated
	}
	n.forfeitIfVoid(tx)
	return nil
}
