package client

import (
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/client/cache"
	"github.com/paddockfs/paddock/internal/fs/schema"
)

// NameLasts returns how long the kernel may believe that the name is the inode's, or is missing if that is 0.
// It holds as Answer.AttrLasts does, until the entry or the inode's record is recalled.
//
// The kernel judges who may search the directory. Where root is squashed it would judge wrongly, so nothing lasts.
func (c *Client) NameLasts(name schema.Link, inode paddock.Inode) (lasts time.Duration) {
	hit := c.cache.Read(func(tx *cache.Tx) {
		k := schema.EntryKey(name.Dir, name.Name)
		switch entry := schema.Get[schema.Entry](tx, k); {
		case entry == nil && inode == 0:
			lasts = tx.Lasts(k)
		case entry != nil && entry.Inode == inode:
			lasts = min(tx.Lasts(k), tx.Lasts(schema.InodeKey(inode)))
		}
	})
	if !hit || c.SquashesRoot() {
		return 0
	}
	return lasts
}
