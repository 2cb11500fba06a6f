package snapshot

import (
	"bytes"
	"context"
	"fmt"
	"path"
	"slices"
	"syscall"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/access"
	"github.com/paddockfs/paddock/internal/fs/history"
	"github.com/paddockfs/paddock/internal/fs/namespace"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
)

// A key that differs between two snapshots has a history row whose number is from the older up to the newer.
// The index is read from the newer down, which is the way that pruning moves rows, so none is missed.

const (
	marksPerPage = 256
	// maxPageBytes ends a page early.
	maxPageBytes = 1 << 20
)

type pastInode struct {
	snapshot history.Number
	inode    paddock.Inode
}

// A difference is a name that leads to something else, or to an inode that has changed.
type difference struct {
	mark kv.Key
	schema.Link
	replaced bool
}

func (k *keeper) changes(ctx context.Context, r *api.ChangesRequest) (*api.ChangesReply, error) {
	if err := k.leads(r.Partition); err != nil {
		return nil, err
	}
	if caller := k.CallerOf(ctx, r.Caller); !access.Administers(&caller) {
		return nil, syscall.EPERM
	}
	if r.Older == 0 || r.Older >= r.Newer || r.Newer > schema.MaxSnapshotNumber {
		return nil, syscall.EINVAL
	}
	marks, differences, err := k.readPage(ctx, r)
	if err != nil {
		return nil, err
	}
	reply, size := &api.ChangesReply{}, 0
	for i, d := range differences {
		dir, isBeneath, err := k.pathOf(ctx, r, d.Dir)
		if err != nil {
			return nil, err
		}
		if isBeneath {
			reply.Paths, size = append(reply.Paths, api.ChangedPath{Path: path.Join(dir, d.Name), Replaced: d.replaced}), size+len(dir)+len(d.Name)+8
		}
		if size > maxPageBytes/2 && i+1 < len(differences) && differences[i+1].mark != d.mark {
			reply.Next = string(d.mark)
			return reply, nil
		}
	}
	if len(marks) == marksPerPage {
		reply.Next = string(marks[len(marks)-1])
	}
	return reply, nil
}

// readPage reads a state of the partition that no writer can spoil.
func (k *keeper) readPage(ctx context.Context, r *api.ChangesRequest) (marks []kv.Key, differences []difference, _ error) {
	state, err := k.stateOf(ctx, r.Partition)
	if err != nil {
		return nil, nil, err
	}
	defer state.Close()
	tx := state.Tx(r.Partition)
	history.ExpectListed(tx, r.Partition, r.Older)
	history.ExpectListed(tx, r.Partition, r.Newer)
	older, newer := history.At(tx, r.Older), history.At(tx, r.Newer)
	marks = kv.ScanKeys(tx, schema.HistoryIndexOf(r.Partition, r.Older, r.Newer-1).After(kv.Key(r.After)), marksPerPage)
	for _, mark := range marks {
		v, ok := schema.IndexedVersion(mark)
		if !ok {
			continue
		}
		switch id := schema.Number[paddock.Inode](v.Of, 0); schema.TableOf(v.Of) {
		case schema.Entries:
			if !bytes.Equal(older.Get(v.Of), newer.Get(v.Of)) {
				differences = append(differences, difference{mark, schema.Link{Dir: id, Name: schema.Name(v.Of)}, true})
			}
		case schema.Inodes, schema.ChangeTimes: // whatever changes an inode's other keys changes one of these
			links, replaced := changedLinks(older, newer, id)
			for _, link := range links {
				differences = append(differences, difference{mark, link, replaced})
			}
		}
	}
	return marks, differences, tx.Err()
}

// changedLinks returns the later names of an inode that both snapshots have, if stat(2) or its bytes differ. A directory that has become scratch is replaced.
func changedLinks(older, newer kv.Tx, id paddock.Inode) (_ []schema.Link, replaced bool) {
	was, is := schema.Get[schema.Inode](older, schema.InodeKey(id)), schema.Get[schema.Inode](newer, schema.InodeKey(id))
	before, wasGone := (&namespace.Call{Tx: older}).GetAttr(&api.InodeRequest{Inode: id})
	after, isGone := (&namespace.Call{Tx: newer}).GetAttr(&api.InodeRequest{Inode: id})
	if wasGone != nil || isGone != nil || was.Scratch == is.Scratch && visible(before) == visible(after) {
		return nil, false
	}
	return is.Links, was.Scratch != is.Scratch
}

func visible(a *api.Attr) api.Attr {
	return api.Attr{Mode: a.Mode, UID: a.UID, GID: a.GID, Links: a.Links, Size: a.Size, Mtime: a.Mtime, Ctime: a.Ctime, Version: a.Version, ACL: a.ACL, DefaultACL: a.DefaultACL}
}

// pathOf returns the way from the request's directory to another, in the newer snapshot.
func (k *keeper) pathOf(ctx context.Context, r *api.ChangesRequest, dir paddock.Inode) (_ string, isBeneath bool, _ error) {
	var names []string
	for seen := map[paddock.Inode]bool{}; dir != r.Dir; {
		if seen[dir] {
			return "", false, fmt.Errorf("directory %d is in a cycle: %w", dir, paddock.ErrCorrupt)
		}
		place, err := k.placeOf(ctx, pastInode{r.Newer, dir})
		if err != nil || place.Dir == 0 {
			return "", false, err
		}
		seen[dir], dir, names = true, place.Dir, append(names, place.Name)
	}
	slices.Reverse(names)
	return path.Join(names...), true, nil
}

// placeOf returns the zero link for a directory that had no name, or was scratch.
func (k *keeper) placeOf(ctx context.Context, dir pastInode) (place schema.Link, err error) {
	if place, ok := k.places.Get(dir); ok {
		return place, nil
	}
	err = k.Store.View(ctx, dir.inode.Partition(), func(tx kv.Tx) error {
		place = schema.Link{}
		if record := schema.Get[schema.Inode](history.At(tx, dir.snapshot), schema.InodeKey(dir.inode)); record != nil && len(record.Links) > 0 && record.Scratch == schema.NotScratch {
			place = record.Links[0]
		}
		return nil
	})
	if err == nil {
		k.places.Add(dir, place)
	}
	return place, err
}
