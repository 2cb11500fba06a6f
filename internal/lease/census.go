package lease

import (
	"context"
	"slices"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
)

// census lists the partition's open inodes.
//
// It raises the roll, which goes out in every reply to a renewal and comes back
// in the next one. A report that carries the new roll was therefore drawn up
// after the census began. An epoch that never reports is fenced in the end.
func (t *term) census(ctx context.Context, request *api.CensusRequest) (*api.CensusReply, error) {
	if err := t.catchUp(ctx); err != nil {
		return nil, err
	}
	t.mu.Lock()
	t.roll++
	roll, newest := t.roll, t.newest
	t.mu.Unlock()
	for {
		open, again := t.count(request.Partition, roll, newest)
		if again == nil {
			return &api.CensusReply{Open: open}, nil
		}
		if err := t.await(ctx, again); err != nil {
			return nil, err
		}
	}
}

// count returns p's open inodes once every epoch up to newest has answered the
// roll. Until then it returns a channel that says when to look again.
func (t *term) count(p paddock.Partition, roll uint64, newest paddock.Epoch) (open []paddock.Inode, again <-chan struct{}) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for e, tenant := range t.tenants {
		if e <= newest && tenant.roll < roll {
			return nil, t.ticked
		}
	}
	for _, tenant := range t.tenants {
		for _, inode := range tenant.open {
			if inode.Partition() == p {
				open = append(open, inode)
			}
		}
	}
	slices.Sort(open)
	return slices.Compact(open), nil
}
