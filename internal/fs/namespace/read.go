package namespace

import (
	"fmt"
	"syscall"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/access"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
)

// How much one reply carries.
const (
	entriesPerReply = 512
	extentsPerReply = 1024
)

// Lookup returns the inode that a name refers to. It does not read the inode, so
// it cannot be held up by a writer, or by the inode's partition.
func (c *Call) Lookup(r *api.LookupRequest) (paddock.Inode, error) {
	p, err := c.find(r.Dir, r.Name)
	if err != nil {
		return 0, err
	}
	if p.entry == nil {
		return 0, syscall.ENOENT
	}
	return p.entry.Inode, nil
}

// GetAttr is stat(2).
func (c *Call) GetAttr(r *api.InodeRequest) (*api.Attr, error) {
	n, err := load(c.Tx, r.Inode)
	if err != nil {
		return nil, err
	}
	attr := n.stat(c.Tx)
	switch {
	case r.Link != schema.Link{}:
		attr.Serial = n.serialAt(r.Link)
	case r.Serial != 0 && n.HasSerial(r.Serial):
		attr.Serial = r.Serial
	case r.Serial != 0:
		attr.Serial = 0
	}
	return attr, nil
}

// RecordAt is Record for an inode that Lookup has found.
func (c *Call) RecordAt(id paddock.Inode, link schema.Link) (api.Attr, error) {
	n, err := load(c.Tx, id)
	if err != nil {
		return api.Attr{}, err
	}
	attr := n.attrValue()
	attr.Serial = n.serialAt(link)
	return attr, nil
}

// Record is GetAttr without what a directory keeps outside its record: its latest
// times and its count of subdirectories. It is enough to check permissions.
func (c *Call) Record(id paddock.Inode) (api.Attr, error) {
	n, err := load(c.Tx, id)
	if err != nil {
		return api.Attr{}, err
	}
	return n.attrValue(), nil
}

// Open is open(2) of a node that exists. It changes nothing, and returns the first extents.
func (c *Call) Open(r *api.OpenRequest) (*api.ExtentsReply, error) {
	n, err := load(c.Tx, r.Inode)
	switch {
	case err != nil:
		return nil, err
	case n.unlinked() && !n.InTrash() && !r.Held && closedToOpens(c.Tx, n.id):
		return nil, syscall.ESTALE
	case n.IsDir() && r.Want&access.Write != 0:
		return nil, syscall.EISDIR
	}
	if err := access.Check(n.attr(), &c.Caller, r.Want); err != nil {
		return nil, err
	}
	if r.Want&access.Write != 0 {
		if err := n.checkNotRunning(c.Tx); err != nil {
			return nil, err
		}
	}
	return n.extentsReply(c.Tx, 0), nil
}

// closedToOpens reports whether an unlinked inode may be on its way to being
// freed. Until then it opens, because a look-up may have found it just before it
// was replaced, and a replacement must never look like a gap.
func closedToOpens(tx kv.Tx, id paddock.Inode) bool {
	listed := schema.Get[schema.Unlinked](tx, schema.UnlinkedKey(id))
	return listed == nil || listed.Time <= schema.ClosedThrough.Read(tx, id.Partition())
}

// Extents says where a file's bytes are, from an offset on.
func (c *Call) Extents(r *api.ExtentsRequest) (*api.ExtentsReply, error) {
	n, err := load(c.Tx, r.Inode)
	if err != nil {
		return nil, err
	}
	if r.To > r.From {
		return n.wideReply(c.Tx, r), nil
	}
	return n.extentsReply(c.Tx, r.From), nil
}

func (n node) extentsReply(tx kv.Tx, offset uint64) *api.ExtentsReply {
	from, to := n.visibleSpan(offset)
	reply := &api.ExtentsReply{Attr: *n.stat(tx), Through: max(offset, to)}
	rows := n.scanExtents(tx, from, to, extentsPerReply)
	reply.Extents = make([]schema.Extent, len(rows))
	for i, row := range rows {
		reply.Extents[i] = n.visiblePart(*row.Record)
	}
	if len(rows) == extentsPerReply {
		reply.Through = reply.Extents[len(rows)-1].End()
	}
	return reply
}

// wideReply answers a request that has an end.
func (n node) wideReply(tx kv.Tx, r *api.ExtentsRequest) *api.ExtentsReply {
	from, to := n.visibleSpan(r.From)
	to = min(to, r.To)
	reply := &api.ExtentsReply{Attr: *n.stat(tx), Through: max(r.From, to)}
	var group []schema.Extent
	endGroup := func() {
		if i := r.GroupOf(&group[0]); i < min(uint64(len(r.Digests)), api.MaxDigests) && r.Digests[i] == api.Digest(group) {
			reply.Same = append(reply.Same, uint32(i))
		} else {
			reply.Extents = append(reply.Extents, group...)
		}
		group = group[:0]
	}
	for stored := range n.extents(tx, from, to) {
		e := n.visiblePart(*stored)
		if len(group) > 0 && r.GroupOf(&e) != r.GroupOf(&group[0]) {
			endGroup()
			if len(reply.Extents) >= api.ExtentsPerWideReply {
				reply.Through = e.Start
				return reply
			}
		}
		group = append(group, e)
	}
	if len(group) > 0 {
		endGroup()
	}
	return reply
}

// List is getdents(2). It goes by name, so a name that stays is listed exactly
// once however the others change between calls.
func (c *Call) List(r *api.ListRequest) (*api.ListReply, error) {
	dir, err := loadDir(c.Tx, r.Dir)
	if err != nil {
		return nil, err
	}
	if len(r.After) > MaxNameBytes {
		return nil, syscall.EINVAL
	}
	// A busy leader lists millions of names a second, so these are decoded straight into the reply.
	rows := c.Tx.Scan(schema.Entries.Of(dir.id).After(schema.EntryKey(dir.id, r.After)), entriesPerReply)
	reply := &api.ListReply{Entries: make([]api.Listed, len(rows)), More: len(rows) == entriesPerReply, Parent: dir.parent()}
	entry := new(schema.Entry)
	for i, row := range rows {
		*entry = schema.Entry{}
		if err := schema.Decode(row.Value, entry); err != nil {
			return nil, fmt.Errorf("key %q: %w", row.Key, err)
		}
		reply.Entries[i] = api.Listed{Name: schema.Name(row.Key), Inode: entry.Inode, Type: entry.Type}
	}
	return reply, nil
}
