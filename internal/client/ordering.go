package client

import (
	"cmp"
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/wait"
)

// parallelAncestries bounds the files that WrittenBeneath asks about at once.
const parallelAncestries = 32

// searchAfter is how long it waits for their partitions before it also lists the directory, which may be large.
const searchAfter = time.Second

// WrittenBeneath returns the files under dir, at any depth, that may hold writes of this mount which are not published, or are incomplete.
// The servers are asked, since any node may have moved them since they were opened.
func (c *Client) WrittenBeneath(ctx context.Context, dir paddock.Inode) ([]paddock.Inode, error) {
	files := c.losses.incomplete()
	for _, f := range slices.DeleteFunc(c.files.all(), (*file).isPublished) {
		files = append(files, f.inode)
	}
	slices.Sort(files)
	if files = slices.Compact(files); len(files) == 0 {
		return nil, nil
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	searched := make(chan []paddock.Inode, 1)
	go func() {
		for wait.For(ctx, searchAfter) {
			if found, sure := c.searchBeneath(ctx, dir, files); sure {
				searched <- found
				stop()
				return
			}
		}
	}()
	found, err := c.askBeneath(ctx, dir, files)
	if err != nil && len(searched) > 0 {
		return <-searched, nil
	}
	return found, err
}

// askBeneath asks the partition of each file.
func (c *Client) askBeneath(ctx context.Context, dir paddock.Inode, files []paddock.Inode) ([]paddock.Inode, error) {
	beneath := make([]paddock.Inode, len(files))
	questions, ctx := errgroup.WithContext(ctx)
	questions.SetLimit(parallelAncestries)
	for i, file := range files {
		questions.Go(func() error {
			reply, err := ask(ctx, c, file.Partition(), api.Beneath, &api.BeneathRequest{Inode: file, Dir: dir})
			switch {
			case err != nil:
			case reply.Beneath:
				beneath[i] = file
			default:
				_, err = c.standingLoss(ctx, file, false) // or every later rename would ask about it
			}
			return err
		})
	}
	err := questions.Wait()
	return slices.DeleteFunc(beneath, func(inode paddock.Inode) bool { return inode == 0 }), err
}

// PublishWhole publishes what this mount has written to the inode. It also fails if the file is incomplete,
// or a writer that has it open has yet to hear that earlier writes were dropped.
func (c *Client) PublishWhole(ctx context.Context, inode paddock.Inode) error {
	if _, err := c.live(ctx); err != nil {
		return err
	}
	f := c.files.find(inode)
	if f == nil {
		return c.CheckComplete(ctx, inode)
	}
	if err := f.flush(ctx); err != nil {
		return err
	}
	return cmp.Or(f.unreportedLoss(), c.CheckComplete(ctx, inode))
}

func (f *file) isPublished() bool {
	f.mu.Lock()
	mayHaveStores := f.isStorable() && f.paged
	f.mu.Unlock()
	return !mayHaveStores && !f.dirty() && f.unreportedLoss() == nil
}

func (f *file) unreportedLoss() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if d := f.dropped; d != nil && d.handles > 0 && f.client.losses.isUnheard(d.loss) {
		return d.err
	}
	return nil
}
