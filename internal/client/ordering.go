package client

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
)

// parallelAncestries bounds the files that WrittenBeneath asks about at once.
const parallelAncestries = 32

// WrittenBeneath returns the files under dir, at any depth, that may hold writes of this mount which are not published.
// The servers are asked, since any node may have moved them since they were opened.
func (c *Client) WrittenBeneath(ctx context.Context, dir paddock.Inode) ([]paddock.Inode, error) {
	files := slices.DeleteFunc(c.files.all(), (*file).isPublished)
	beneath := make([]paddock.Inode, len(files))
	questions, ctx := errgroup.WithContext(ctx)
	questions.SetLimit(parallelAncestries)
	for i, f := range files {
		questions.Go(func() error {
			reply, err := ask(ctx, c, f.inode.Partition(), api.Beneath, &api.BeneathRequest{Inode: f.inode, Dir: dir})
			if err == nil && reply.Beneath {
				beneath[i] = f.inode
			}
			return err
		})
	}
	err := questions.Wait()
	return slices.DeleteFunc(beneath, func(inode paddock.Inode) bool { return inode == 0 }), err
}

// PublishWhole publishes what this mount has written to the inode. It also fails while a writer has yet to
// hear that earlier writes were dropped, since that one takes the file for whole.
func (c *Client) PublishWhole(ctx context.Context, inode paddock.Inode) error {
	f := c.files.find(inode)
	if f == nil {
		return nil
	}
	if _, err := c.live(ctx); err != nil {
		return err
	}
	if err := f.flush(ctx); err != nil {
		return err
	}
	return f.unreportedLoss()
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
	if d := f.dropped; d != nil && d.handles > 0 && !f.client.losses.isTold(d.loss) {
		return d.err
	}
	return nil
}
