package client

import (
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

// WrittenBeneath returns the files under dir, at any depth, that may hold writes of this mount which are not published, or whose intents it has yet to report.
// The servers are asked, since any node may have moved them since they were opened.
func (c *Client) WrittenBeneath(ctx context.Context, dir paddock.Inode) ([]paddock.Inode, error) {
	var files []paddock.Inode
	for _, r := range c.reports.Range {
		files = append(files, r.(report).inode)
	}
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
			if err == nil && reply.Beneath {
				beneath[i] = file
			}
			return err
		})
	}
	err := questions.Wait()
	return slices.DeleteFunc(beneath, func(inode paddock.Inode) bool { return inode == 0 }), err
}

// Settle publishes what this mount has written to the inode, and waits until the servers know of what it has lost.
// They can then judge whether the file may take a new name.
func (c *Client) Settle(ctx context.Context, inode paddock.Inode) error {
	if _, err := c.live(ctx); err != nil {
		return err
	}
	if f := c.files.find(inode); f != nil {
		if err := f.flush(ctx); err != nil {
			return err
		}
	}
	ctx, cancel := c.patiently(ctx)
	defer cancel()
	return c.awaitReports(ctx, inode)
}

func (f *file) isPublished() bool {
	f.mu.Lock()
	mayHaveStores := f.isStorable() && f.paged
	f.mu.Unlock()
	return !mayHaveStores && !f.dirty()
}
