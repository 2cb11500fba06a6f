package snapshots

import (
	"context"
	"errors"
	"path"
	"syscall"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/errgroup"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/client"
	"github.com/paddockfs/paddock/internal/fs/access"
)

const (
	callsAtOnce = 16
	// dirsKept bounds the directories that are remembered by path.
	dirsKept = 1 << 14
)

// A comparison is of one directory in two snapshots.
type comparison struct {
	who  client.Caller
	tops [2]Node
	// dirs has directories that have been looked up in each snapshot. One that is absent has the inode 0.
	dirs [2]*lru.Cache[string, Node]
	note func(path string) error
}

// Diff calls note with the paths beneath a directory that differ between two snapshots, relative to it. It is given their roots.
// It keeps no list of them, so they come in no order, from several goroutines, and some more than once.
// It reads what has changed, and lists only the directories that have come, gone or moved. Only root may call it.
func Diff(ctx context.Context, who client.Caller, one, other Node, dir string, note func(path string) error) error {
	if caller := who.Claim(); !access.Administers(&caller) {
		return syscall.EPERM
	}
	if one.Snapshot > other.Snapshot {
		one, other = other, one
	}
	c := &comparison{who: who, tops: [2]Node{one, other}, note: note}
	for side := range c.tops {
		c.dirs[side], _ = lru.New[string, Node](dirsKept) // fails only for a size below 1
		top, err := c.find(ctx, side, path.Join(".", path.Clean("/"+dir)))
		if err != nil {
			return err
		}
		c.tops[side] = top
		c.dirs[side].Purge()
	}
	switch {
	case c.tops[0].Inode == 0 && c.tops[1].Inode == 0:
		return syscall.ENOENT
	case one.Snapshot == other.Snapshot:
		return nil
	}
	return c.gather(ctx, c.tops[0], c.tops[1])
}

func each[T any](ctx context.Context, items []T, do func(context.Context, T) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(callsAtOnce)
	for _, item := range items {
		group.Go(func() error { return do(ctx, item) })
	}
	return group.Wait()
}

// gather asks every partition what has changed.
func (c *comparison) gather(ctx context.Context, older, newer Node) error {
	for _, top := range []Node{older, newer} {
		if top.Inode == 0 || older.Inode != newer.Inode {
			return c.walkBoth(ctx, ".")
		}
		// It may have become scratch, which empties it without a change to any entry.
		if page, err := top.List(ctx, ""); err != nil {
			return err
		} else if len(page.Entries) == 0 {
			return c.walkBoth(ctx, ".")
		}
	}
	partitions := make([]paddock.Partition, newer.Client.Partitions())
	for p := range partitions {
		partitions[p] = paddock.Partition(p)
	}
	return each(ctx, partitions, func(ctx context.Context, p paddock.Partition) error {
		for request := (api.ChangesRequest{Older: older.Snapshot, Newer: newer.Snapshot, Dir: newer.Inode, Partition: p}); ; {
			page, err := client.Ask(ctx, newer.Client, c.who, p, api.Changes, &request, &request.Caller)
			if err == nil {
				err = each(ctx, page.Paths, c.expand)
			}
			if err != nil {
				return err
			}
			if request.After = page.Next; page.Next == "" {
				return nil
			}
		}
	})
}

// expand notes a path, and all beneath it if it was replaced. If its directory is not the same in both snapshots, it is left to the walk of that.
func (c *comparison) expand(ctx context.Context, changed api.ChangedPath) error {
	var dirs [2]Node
	for side := range dirs {
		var err error
		if dirs[side], err = c.findDir(ctx, side, path.Dir(changed.Path)); err != nil {
			return err
		}
	}
	switch {
	case dirs[0].Inode != dirs[1].Inode || changed.Path == ".":
		return nil
	case changed.Replaced:
		return c.walkBoth(ctx, changed.Path)
	}
	return c.note(changed.Path)
}

func (c *comparison) walkBoth(ctx context.Context, name string) error {
	for side := range c.tops {
		n, err := c.find(ctx, side, name)
		if err == nil && n.Inode != 0 {
			err = c.walk(ctx, n, name)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// find returns a node with the inode 0 if the path leads nowhere. It follows no symbolic link.
func (c *comparison) find(ctx context.Context, side int, name string) (Node, error) {
	if name == "." {
		return c.tops[side], nil
	}
	dir, err := c.findDir(ctx, side, path.Dir(name))
	if err != nil || dir.Inode == 0 {
		return Node{}, err
	}
	n, err := dir.Lookup(ctx, c.who, path.Base(name))
	if errors.Is(err, syscall.ENOENT) || errors.Is(err, syscall.ENOTDIR) {
		return Node{}, nil
	}
	return n, err
}

// findDir is find for a path that others share.
func (c *comparison) findDir(ctx context.Context, side int, name string) (n Node, err error) {
	n, known := c.dirs[side].Get(name)
	if !known {
		if n, err = c.find(ctx, side, name); err == nil {
			c.dirs[side].Add(name, n)
		}
	}
	return n, err
}

func (c *comparison) walk(ctx context.Context, n Node, name string) error {
	if name != "." {
		if err := c.note(name); err != nil {
			return err
		}
	}
	for after, more := "", true; more; {
		page, err := n.List(ctx, after)
		if errors.Is(err, syscall.ENOTDIR) {
			return nil
		} else if err != nil {
			return err
		}
		for _, entry := range page.Entries {
			if after = entry.Name; entry.Type == syscall.S_IFDIR {
				err = c.walk(ctx, n.Beside(entry.Inode), path.Join(name, entry.Name))
			} else {
				err = c.note(path.Join(name, entry.Name))
			}
			if err != nil {
				return err
			}
		}
		more = page.More
	}
	return nil
}
