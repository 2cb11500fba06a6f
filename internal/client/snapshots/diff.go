package snapshots

import (
	"context"
	"errors"
	"maps"
	"path"
	"slices"
	"strings"
	"sync"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/client"
	"github.com/paddockfs/paddock/internal/fs/access"
)

const callsAtOnce = 16

// A comparison is of one directory in two snapshots.
type comparison struct {
	who client.Caller

	mu sync.Mutex
	// replaced has each path that the servers have named, and says whether all beneath it differs too.
	replaced map[string]bool
	// dirs has the directories that have been looked up in each snapshot. One that is absent has the inode 0.
	dirs  [2]map[string]Node
	paths map[string]bool
}

// Diff returns, in order, the paths beneath a directory that differ between two snapshots, relative to it. It is given their roots.
// It reads what has changed, and lists only the directories that have come, gone or moved. Only root may call it.
func Diff(ctx context.Context, who client.Caller, one, other Node, dir string) ([]string, error) {
	if caller := who.Claim(); !access.Administers(&caller) {
		return nil, syscall.EPERM
	}
	if one.Snapshot > other.Snapshot {
		one, other = other, one
	}
	c := &comparison{who: who, replaced: map[string]bool{}, paths: map[string]bool{}}
	var tops [2]Node
	for side, root := range []Node{one, other} {
		c.dirs[side] = map[string]Node{".": root}
		top, err := c.find(ctx, side, path.Join(".", path.Clean("/"+dir)))
		if err != nil {
			return nil, err
		}
		tops[side], c.dirs[side] = top, map[string]Node{".": top}
	}
	switch {
	case tops[0].Inode == 0 && tops[1].Inode == 0:
		return nil, syscall.ENOENT
	case one.Snapshot == other.Snapshot:
		return nil, nil
	}
	if err := c.gather(ctx, tops[0], tops[1]); err != nil {
		return nil, err
	}
	err := each(ctx, slices.Sorted(maps.Keys(c.replaced)), c.expand)
	delete(c.paths, ".")
	return slices.Sorted(maps.Keys(c.paths)), err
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
			c.replaced["."] = true
			return nil
		}
		// It may have become scratch, which empties it without a change to any entry.
		if page, err := top.List(ctx, ""); err != nil || len(page.Entries) == 0 {
			c.replaced["."] = true
			return err
		}
	}
	partitions := make([]paddock.Partition, newer.Client.Partitions())
	for p := range partitions {
		partitions[p] = paddock.Partition(p)
	}
	return each(ctx, partitions, func(ctx context.Context, p paddock.Partition) error {
		for request := (api.ChangesRequest{Older: older.Snapshot, Newer: newer.Snapshot, Dir: newer.Inode, Partition: p}); ; {
			page, err := client.Ask(ctx, newer.Client, c.who, p, api.Changes, &request, &request.Caller)
			if err != nil {
				return err
			}
			c.mu.Lock()
			for _, changed := range page.Paths {
				c.replaced[changed.Path] = c.replaced[changed.Path] || changed.Replaced
			}
			c.mu.Unlock()
			if request.After = page.Next; page.Next == "" {
				return nil
			}
		}
	})
}

// expand notes a path, and all beneath it if it was replaced. One that lies beneath another that was replaced is left to that.
func (c *comparison) expand(ctx context.Context, name string) error {
	for above := name; above != "."; {
		if above = path.Dir(above); c.replaced[above] {
			return nil
		}
	}
	if !c.replaced[name] {
		c.note(name)
		return nil
	}
	for side := range c.dirs {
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

func (c *comparison) note(name string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.paths[name] = true
}

// find returns a node with the inode 0 if the path leads nowhere. It follows no symbolic link.
func (c *comparison) find(ctx context.Context, side int, name string) (n Node, err error) {
	c.mu.Lock()
	n, known := c.dirs[side][name]
	c.mu.Unlock()
	if known {
		return n, nil
	}
	dir, err := c.find(ctx, side, path.Dir(name))
	if err != nil {
		return Node{}, err
	}
	c.mu.Lock()
	c.dirs[side][path.Dir(name)] = dir
	c.mu.Unlock()
	if dir.Inode == 0 {
		return dir, nil
	}
	if n, err = dir.Lookup(ctx, c.who, name[strings.LastIndexByte(name, '/')+1:]); errors.Is(err, syscall.ENOENT) || errors.Is(err, syscall.ENOTDIR) {
		return Node{}, nil
	}
	return n, err
}

func (c *comparison) walk(ctx context.Context, n Node, name string) error {
	c.note(name)
	entries, err := n.Entries(ctx)
	if errors.Is(err, syscall.ENOTDIR) {
		return nil
	}
	for _, entry := range entries {
		if entry.Type != syscall.S_IFDIR {
			c.note(path.Join(name, entry.Name))
		} else if err := c.walk(ctx, n.Beside(entry.Inode), path.Join(name, entry.Name)); err != nil {
			return err
		}
	}
	return err
}
