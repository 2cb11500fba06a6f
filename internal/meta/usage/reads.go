package usage

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"path"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/namespace"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
)

const (
	// readPatience is how long a reader of totals waits for them to settle.
	readPatience  = 600 * time.Millisecond
	quotasPerPage = 32
	// quotasPerClimb are read at once, with their ancestors.
	quotasPerClimb = 128
)

// readDir returns a directory that the caller may list.
func (k *Keeper) readDir(ctx context.Context, id paddock.Inode, caller *api.Caller) (level, error) {
	at, err := k.read(ctx, id)
	switch {
	case err != nil:
		return at, err
	case !at.isNamed():
		return at, syscall.ENOENT
	case !at.record.IsDir():
		return at, syscall.ENOTDIR
	}
	return at, namespace.MayList(at.record, caller)
}

// Usage answers api.Usage.
func (k *Keeper) Usage(ctx context.Context, r *api.UsageRequest) (*api.UsageReply, error) {
	if _, err := k.readDir(ctx, r.Dir, &r.Caller); err != nil {
		return nil, err
	}
	progress := k.hurry(ctx, readPatience)
	reply := &api.UsageReply{Settled: progress.Settled && !progress.Counting, Counting: progress.Counting, Salvaged: progress.Salvaged}
	at, err := k.read(ctx, r.Dir) // again, since it may have moved
	if err == nil {
		reply.Total, err = k.totalOf(ctx, at)
	}
	if err == nil {
		reply.Largest, err = k.largest(ctx, r.Dir, r.ByInodes)
	}
	return reply, err
}

type subtotal struct {
	dir paddock.Inode
	schema.Usage
}

// largest costs a row for each subdirectory that is not empty, however many files there are.
func (k *Keeper) largest(ctx context.Context, dir paddock.Inode, byInodes bool) ([]api.Subtree, error) {
	subtotals, err := k.subtotals(ctx, dir)
	if err != nil {
		return nil, err
	}
	slices.SortFunc(subtotals, func(a, b subtotal) int {
		bytes, inodes := cmp.Compare(b.Bytes, a.Bytes), cmp.Compare(b.Inodes(), a.Inodes())
		if byInodes {
			return cmp.Or(inodes, bytes, cmp.Compare(a.dir, b.dir))
		}
		return cmp.Or(bytes, inodes, cmp.Compare(a.dir, b.dir))
	})
	largest := make([]api.Subtree, min(len(subtotals), api.MaxLargest))
	var names errgroup.Group
	for i := range largest {
		names.Go(func() error {
			at, err := k.read(ctx, subtotals[i].dir)
			if at.parent() == dir {
				largest[i] = api.Subtree{Name: at.record.Links[0].Name, Total: subtotals[i].Usage}
			}
			return err
		})
	}
	err = names.Wait()
	return slices.DeleteFunc(largest, func(s api.Subtree) bool { return s.Name == "" }), err
}

func (k *Keeper) subtotals(ctx context.Context, dir paddock.Inode) (all []subtotal, _ error) {
	snapshot, err := k.Store.SnapshotNow(ctx, dir.Partition())
	if err != nil {
		return nil, err
	}
	rows := snapshot.Iterate(schema.TotalUsage.Of(dir))
	for rows.Next() {
		key := rows.Key()
		if child := schema.Number[paddock.Inode](key, 1); len(all) == 0 || all[len(all)-1].dir != child {
			all = append(all, subtotal{dir: child})
		}
		last := &all[len(all)-1]
		last.Usage = last.Plus(schema.UsageIn(key, rows.Value()))
	}
	return all, errors.Join(rows.Close(), snapshot.Close())
}

// Limits answers api.Limits.
func (k *Keeper) Limits(ctx context.Context, r *api.LimitsRequest) (*api.LimitsReply, error) {
	var reply api.LimitsReply
	if k.statesAbove(ctx, paddock.Control, r.Inode, schema.HasQuota) != 0 {
		quotas, err := k.quotasAbove(ctx, r.Inode, 0)
		if err != nil {
			return nil, err
		}
		reply = tightest(quotas)
	}
	return &reply, k.view(ctx, paddock.Control, func(tx kv.Tx) {
		reply.Inodes = uint64(max(schema.TotalKey(0, paddock.Root).Peek(tx).Inodes(), 0)) + 1
	})
}

// ListQuotas answers api.ListQuotas. It leaves out those to which the caller could not find its way.
func (k *Keeper) ListQuotas(ctx context.Context, r *api.ListQuotasRequest) (*api.ListQuotasReply, error) {
	if _, err := k.readDir(ctx, r.Dir, &r.Caller); err != nil {
		return nil, err
	}
	if r.After == 0 {
		k.hurry(ctx, readPatience)
	}
	own, err := k.climb(ctx, r.Dir)
	if err != nil {
		return nil, err
	}
	dirs := map[paddock.Inode]bool{}
	for _, at := range own {
		if at.isLimited() {
			dirs[at.id] = true
		}
	}
	if err := kv.ViewAll(ctx, k.Store, schema.QuotaStates.In(r.Dir.Partition()), func(key kv.Key, _ []byte) { dirs[inodeOf(key)] = true }); err != nil {
		return nil, err
	}
	later := slices.DeleteFunc(slices.Sorted(maps.Keys(dirs)), func(dir paddock.Inode) bool { return dir <= r.After })
	reply, records := &api.ListQuotasReply{}, map[paddock.Inode]level{}
	for some := range slices.Chunk(later, quotasPerClimb) {
		if err := k.readWithAncestors(ctx, some, records); err != nil {
			return nil, err
		}
		for _, dir := range some {
			at := records[dir]
			way, err := wayTo(lineIn(records, dir), own, &r.Caller)
			if err == paddock.ErrNeedGroups {
				return nil, err
			}
			if err != nil || !at.isLimited() {
				continue
			}
			if at.used, err = k.totalOf(ctx, at); err != nil {
				return nil, err
			}
			if reply.Quotas = append(reply.Quotas, api.ListedQuota{Dir: dir, Path: way, Limits: *at.record.Quota, Used: at.used}); len(reply.Quotas) == quotasPerPage {
				return reply, nil
			}
		}
	}
	return reply, nil
}

// readWithAncestors adds the records that are missing, a level of the tree at a time.
func (k *Keeper) readWithAncestors(ctx context.Context, ids []paddock.Inode, into map[paddock.Inode]level) error {
	for len(ids) > 0 {
		ids = slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(ids))), func(id paddock.Inode) bool { return id == 0 || into[id].id != 0 })
		levels := make([]level, len(ids))
		var reads errgroup.Group
		for i, id := range ids {
			reads.Go(func() (err error) {
				levels[i], err = k.read(ctx, id)
				return err
			})
		}
		if err := reads.Wait(); err != nil {
			return err
		}
		for i, at := range levels {
			into[at.id], ids[i] = at, at.parent()
		}
	}
	return nil
}

// lineIn is climb among records that have been read.
func lineIn(records map[paddock.Inode]level, id paddock.Inode) (levels []level) {
	for seen := map[paddock.Inode]bool{0: true}; !seen[id]; id = records[id].parent() {
		levels, seen[id] = append(levels, records[id]), true
	}
	return levels
}

// wayTo returns the path to one directory from another, if either lies beneath the other. Each comes with its ancestors.
func wayTo(to, from []level, caller *api.Caller) (string, error) {
	if up := slices.IndexFunc(from, func(at level) bool { return at.id == to[0].id }); up >= 0 {
		return path.Clean(strings.Repeat("../", up)), nil
	}
	down := slices.IndexFunc(to, func(at level) bool { return at.id == from[0].id })
	if down < 0 {
		return "", syscall.ENOENT
	}
	for _, at := range to[1:down] {
		if err := namespace.MayList(at.record, caller); err != nil {
			return "", err
		}
	}
	return pathOf(to[:down])[1:], nil
}
