package client

import (
	"context"
	"errors"
	"path"
	"slices"
	"sync"
	"syscall"

	"golang.org/x/sync/semaphore"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
)

const (
	// An order pauses after entriesPerOrder, so that the command can show progress and be interrupted.
	entriesPerOrder = 8192
	// purgesAtOnce bounds the deleted directories that one order works in side by side.
	purgesAtOnce = 16
	// A report names maxLeft directories at most. In the place of one whose path is longer than maxLeftBytes, it names one above it.
	maxLeft, maxLeftBytes = 12, 512
)

// A purge walks down deleted directories by their numbers, so a request is as small at any depth. The servers give out
// a number only to a caller who may enter the directory, and no number comes from the user.
type purge struct {
	client      *Client
	who         Caller
	isPermitted bool
	stop        context.CancelCauseFunc
	workers     *semaphore.Weighted
	mu          sync.Mutex
	report      api.PurgeReport
}

// A purgedDir is a directory whose trash is being purged.
type purgedDir struct {
	inode     paddock.Inode
	via       []api.TrashName
	isDeleted bool
	path      string
}

// PurgeTrash frees what the caller may restore from a directory's trash, and from that of the deleted directories in it.
// Unless it is permitted, it only looks, and stops with api.ErrNeedsPermit at the first such entry.
// The report counts what was freed even if there is an error.
func (c *Client) PurgeTrash(ctx context.Context, who Caller, dir paddock.Inode, order api.PurgeOrder, isPermitted bool) (api.PurgeReport, error) {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	p := &purge{client: c, who: who, isPermitted: isPermitted, stop: stop, workers: semaphore.NewWeighted(purgesAtOnce)}
	p.empty(ctx, purgedDir{inode: dir, via: order.Via, path: "."}, order.Only, order.OnlyDirs)
	if err := context.Cause(ctx); err != nil || !p.isDue() {
		return p.report, err
	}
	return p.report, api.ErrPurgePaused
}

// isDue reports whether it is time for a pause. Calls that are under way then finish, so that each is counted.
func (p *purge) isDue() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.report.Entries >= entriesPerOrder
}

func (p *purge) goesOn(ctx context.Context) bool { return ctx.Err() == nil && !p.isDue() }

func (p *purge) empty(ctx context.Context, dir purgedDir, only string, onlyDirs bool) {
	for request := (api.ListTrashRequest{Dir: dir.inode, Via: dir.via, Only: only}); p.goesOn(ctx); {
		page, err := p.client.listTrashPage(ctx, p.who, request)
		if err != nil {
			p.fail(dir, err)
			return
		}
		if page.Withholds {
			p.fail(dir, syscall.EACCES)
		}
		page.Entries = slices.DeleteFunc(page.Entries, func(e api.TrashEntry) bool { return onlyDirs && !e.IsDir() })
		if len(page.Entries) > 0 && !p.isPermitted {
			p.stop(api.ErrNeedsPermit)
		}
		names := make([]api.TrashName, len(page.Entries))
		for i, e := range page.Entries {
			names[i] = e.TrashName
		}
		for batch := range slices.Chunk(names, api.MaxPurgeEntries) {
			p.dropTrees(ctx, dir, batch)
		}
		if request.After = page.Last; page.Last.Name == "" {
			return
		}
	}
}

func (p *purge) dropTrees(ctx context.Context, dir purgedDir, names []api.TrashName) {
	var below sync.WaitGroup
	var emptied []api.TrashName
	for _, tree := range p.drop(ctx, dir, names) {
		inside := purgedDir{inode: tree.Inode, isDeleted: true, path: dir.path}
		if longer := path.Join(dir.path, tree.Name); len(longer) <= maxLeftBytes {
			inside.path = longer
		}
		if emptied = append(emptied, tree.TrashName); !p.workers.TryAcquire(1) {
			p.empty(ctx, inside, "", false)
			continue
		}
		below.Go(func() {
			defer p.workers.Release(1)
			p.empty(ctx, inside, "", false)
		})
	}
	below.Wait()
	p.drop(ctx, dir, emptied) // one that is still not empty has been reported
}

// drop returns the directories that must be emptied first.
func (p *purge) drop(ctx context.Context, dir purgedDir, names []api.TrashName) []api.DeletedDir {
	if len(names) == 0 || !p.goesOn(ctx) {
		return nil
	}
	request := &api.PurgeRequest{Dir: dir.inode, Via: dir.via, IsDeleted: dir.isDeleted, Entries: names}
	reply, err := change(ctx, p.client, p.who, dir.inode.Partition(), api.Purge, request)
	if half := len(names) / 2; half > 0 && errors.Is(err, paddock.ErrCorrupt) { // one damaged inode must not keep the others
		return append(p.drop(ctx, dir, names[:half]), p.drop(ctx, dir, names[half:])...)
	}
	if err != nil {
		p.fail(dir, err)
		return nil
	}
	if reply.Withholds {
		p.fail(dir, syscall.EACCES)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.report.Entries, p.report.Bytes = p.report.Entries+reply.Entries, p.report.Bytes+reply.Bytes
	return reply.NotEmpty
}

// fail stops the purge, unless the failure concerns only the one directory.
func (p *purge) fail(dir purgedDir, err error) {
	left := api.Unpurged{Path: dir.path, IsDamaged: errors.Is(err, paddock.ErrCorrupt)}
	switch {
	case left.IsDamaged, errors.Is(err, syscall.EACCES):
		p.mu.Lock()
		defer p.mu.Unlock()
		if len(p.report.Left) >= maxLeft {
			left.Path = "."
		}
		if !slices.Contains(p.report.Left, left) {
			p.report.Left = append(p.report.Left, left)
		}
	case errors.Is(err, syscall.ENOENT), errors.Is(err, syscall.ESTALE): // it has been restored, or has expired
	default:
		p.stop(err)
	}
}
