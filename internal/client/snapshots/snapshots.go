// Package snapshots reads snapshots, for a mount. It needs no epoch, grant or delegation, since what they show never changes.
// Only the places of their bytes do, as compaction moves them.
package snapshots

import (
	"context"
	"errors"
	"slices"
	"syscall"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/client"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/net/wire"
)

// List returns every snapshot, from the newest.
func List(ctx context.Context, c *client.Client) ([]api.SnapshotName, error) {
	reply, err := client.Ask(ctx, c, client.Caller{}, paddock.Control, api.NameSnapshots, &wire.Empty{}, &api.Caller{})
	if err != nil {
		return nil, err
	}
	return reply.Snapshots, nil
}

// A Node is an inode as one snapshot has it. Its methods fail with ESTALE once that has been deleted.
type Node struct {
	Client   *client.Client
	Snapshot schema.SnapshotNumber
	Inode    paddock.Inode
}

// Root returns the top of the snapshot that has the name.
func Root(ctx context.Context, c *client.Client, name string) (Node, error) {
	listed, err := List(ctx, c)
	if err != nil {
		return Node{}, err
	}
	at := slices.IndexFunc(listed, func(s api.SnapshotName) bool { return s.Name == name })
	if at < 0 {
		return Node{}, syscall.ENOENT
	}
	return Node{c, listed[at].Number, paddock.Root}, nil
}

// Beside returns another inode of the same snapshot.
func (n Node) Beside(inode paddock.Inode) Node { return Node{n.Client, n.Snapshot, inode} }

func ask[Reply any](ctx context.Context, n Node, who client.Caller, m wire.Method[api.PastRequest, Reply], request api.PastRequest) (*Reply, error) {
	request.Snapshot, request.Inode = n.Snapshot, n.Inode
	return client.Ask(ctx, n.Client, who, n.Inode.Partition(), m, &request, &request.Caller)
}

// Lookup returns what a name in the directory referred to.
func (n Node) Lookup(ctx context.Context, who client.Caller, name string) (Node, error) {
	reply, err := ask(ctx, n, who, api.PastLookup, api.PastRequest{Name: name})
	if err != nil {
		return Node{}, err
	}
	return n.Beside(reply.Inode), nil
}

// Stat is stat(2).
func (n Node) Stat(ctx context.Context) (*api.Attr, error) {
	return ask(ctx, n, client.Caller{}, api.PastGetAttr, api.PastRequest{})
}

// A File is a node that has been opened. It does not keep its snapshot from being deleted.
type File struct {
	Node
	*client.PastFile
}

// Open is open(2), for reading or else for execve(2).
func (n Node) Open(ctx context.Context, who client.Caller, toExecute bool) (*File, error) {
	reply, err := ask(ctx, n, who, api.PastOpen, api.PastRequest{ToExecute: toExecute})
	if err != nil {
		return nil, err
	}
	return &File{n, n.Client.OpenPast(reply, func(ctx context.Context, from uint64) (*api.ExtentsReply, error) {
		return ask(ctx, n, client.Caller{}, api.PastExtents, api.PastRequest{From: from})
	})}, nil
}

// List returns a page of the directory's entries. The caller must have been allowed to Open it.
func (n Node) List(ctx context.Context, after string) (*api.ListReply, error) {
	return ask(ctx, n, client.Caller{}, api.PastList, api.PastRequest{Name: after})
}

// Entries returns all of the directory's.
func (n Node) Entries(ctx context.Context) (entries []api.Listed, _ error) {
	for after := ""; ; after = entries[len(entries)-1].Name {
		page, err := n.List(ctx, after)
		if err != nil {
			return nil, err
		}
		if entries = append(entries, page.Entries...); !page.More {
			return entries, nil
		}
	}
}

// GetXattr is getxattr(2), but not of an ACL, which Stat gives.
func (n Node) GetXattr(ctx context.Context, who client.Caller, name string) ([]byte, error) {
	reply, err := ask(ctx, n, who, api.PastGetXattr, api.PastRequest{Name: name})
	if err != nil {
		return nil, err
	}
	return reply.Value, nil
}

// ListXattrs is listxattr(2).
func (n Node) ListXattrs(ctx context.Context, who client.Caller) ([]string, error) {
	reply, err := ask(ctx, n, who, api.PastListXattrs, api.PastRequest{})
	if err != nil {
		return nil, err
	}
	return reply.Names, nil
}

// Exclude makes a directory of the live tree scratch. Later snapshots show it as empty once its first call has been answered.
// The others keep what it already holds from being kept for those snapshots. It may be cut short, and run again.
func Exclude(ctx context.Context, c *client.Client, who client.Caller, dir paddock.Inode) error {
	before, err := c.GetAttr(ctx, dir)
	for walks := 0; err == nil; walks++ {
		if walks == mostWalks {
			return syscall.EAGAIN
		}
		if err := excludeBeneath(ctx, c, who, dir); err != nil {
			return err
		}
		// The Version rises whenever a directory that is not marked yet moves beneath it, and so may have passed the walk.
		var after api.Attr
		if after, err = c.GetAttr(ctx, dir); err == nil && after.Version == before.Version {
			return nil
		}
		before = after
	}
	return err
}

// mostWalks is reached only if directories keep coming in from outside, and being moved again.
const mostWalks = 16

func excludeBeneath(ctx context.Context, c *client.Client, who client.Caller, dir paddock.Inode) error {
	for after, more := "", true; more; {
		reply, err := c.Exclude(ctx, who, dir, after)
		if err != nil {
			return err
		}
		for _, subdirectory := range reply.Subdirectories {
			if err := excludeBeneath(ctx, c, who, subdirectory); err != nil && !errors.Is(err, syscall.ENOENT) && !errors.Is(err, syscall.ESTALE) {
				return err
			}
		}
		after, more = reply.Last, reply.More
	}
	return nil
}
