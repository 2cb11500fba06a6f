package client

import (
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/client/cache"
	"github.com/paddockfs/paddock/internal/fs/namespace"
	"github.com/paddockfs/paddock/internal/fs/schema"
)

// IsInput reports whether the file is worth keeping in the kernel's pages. A log that is being followed is not, since each append would recall them.
func (h *Handle) IsInput() bool {
	c, attr := h.file.client, h.LastAttr()
	return attr.Size > 0 && !attr.Mapped && (IsPutInPlace(&attr) || c.Age(attr.Mtime) > longStill) && !c.SquashesRoot() && !c.lockers.any(attr.Inode)
}

// AcquireUnasked is Acquire of a shared delegation, if the cache has been granted the file's record. It makes no call.
// A change that this mount makes to that record recalls the delegation too, and so cannot be made under it.
func (c *Client) AcquireUnasked(inode paddock.Inode) bool {
	return c.latest().delegations.AcquireUnderGrant(inode)
}

// InputState returns a comparable value that is the same only for the same bytes of the open file, and its size.
// Granted says that the cache has that very state.
func (c *Client) InputState(inode paddock.Inode) (state any, size uint64, granted bool) {
	attr, _ := c.OpenAttr(inode)
	record, lasts := c.grantedRecord(inode)
	return stateOf(&attr), attr.Size, lasts > 0 && stateOf(&record) == stateOf(&attr)
}

// grantedRecord returns how long no other mount can change the file without a recall of its record.
func (c *Client) grantedRecord(inode paddock.Inode) (attr api.Attr, lasts time.Duration) {
	var err error
	hit := c.cache.Read(func(tx *cache.Tx) {
		if attr, err = (&namespace.Call{Tx: tx}).Record(inode); err == nil {
			lasts = tx.Lasts(schema.InodeKey(inode))
		}
	})
	if !hit || err != nil || attr.Writer != 0 {
		return attr, 0
	}
	return attr, lasts
}

// Granted also has the open file learn that state, as a delegation's answer would.
func (d delegate) Granted(inode paddock.Inode) (version uint64, lasts time.Duration) {
	attr, lasts := d.grantedRecord(inode)
	if f := d.files.find(inode); f != nil && lasts > 0 {
		f.see(&attr)
	}
	return attr.Version, lasts
}
