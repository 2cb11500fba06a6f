package namespace

import (
	"syscall"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/schema"
)

// Purge drops trash entries before their time. It passes over those that are gone, or are not the caller's to restore.
// A deleted directory goes only once its own trash is empty, so whatever a purge leaves can still be reached.
func (c *Call) Purge(r *api.PurgeRequest) (*api.PurgeReply, error) {
	if len(r.Entries) > api.MaxPurgeEntries {
		return nil, syscall.EINVAL
	}
	dir, err := loadDir(c.Tx, r.Dir)
	if err != nil {
		return nil, err
	}
	if r.IsDeleted && !dir.InTrash() {
		return nil, syscall.ENOENT
	}
	if dir, err = c.descend(dir, r.Via); err != nil {
		return nil, err
	}
	reply, look := &api.PurgeReply{}, &lookIn{Call: c, dir: dir}
	for _, name := range r.Entries {
		if err := CheckName(name.Name); err != nil {
			return nil, err
		}
		link := dir.trashLink(name)
		entry := schema.Get[schema.TrashEntry](c.Tx, link.Key())
		if entry == nil {
			continue
		}
		switch err := look.maySee(entry, link.Deleted); {
		case err == paddock.ErrNeedGroups:
			return nil, err
		case err != nil:
			reply.Withholds = true
		case entry.Mode&syscall.S_IFMT == syscall.S_IFDIR && len(c.Tx.Scan(schema.TrashEntries.Of(entry.Inode), 1)) > 0:
			reply.NotEmpty = append(reply.NotEmpty, api.DeletedDir{TrashName: name, Inode: entry.Inode})
		default:
			reply.Entries, reply.Bytes = reply.Entries+1, reply.Bytes+DropFromTrash(c.Tx, link, c.Now)
		}
	}
	return reply, nil
}
