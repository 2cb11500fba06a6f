package client

import (
	"context"
	"slices"
	"syscall"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
)

// searchBeneath lists a tree, and returns those of the sorted files that are in it. It needs no server but the tree's own.
// It reports false if the tree changed meanwhile, since a file might then have moved out of its way.
func (c *Client) searchBeneath(ctx context.Context, top paddock.Inode, files []paddock.Inode) (found []paddock.Inode, sure bool) {
	changed := map[paddock.Inode]int64{}
	for queue := []paddock.Inode{top}; len(queue) > 0; queue = queue[1:] {
		attr, err := c.GetAttr(ctx, queue[0])
		if _, again := changed[queue[0]]; err != nil || again {
			return nil, false
		}
		changed[queue[0]] = attr.Ctime
		for request, more := (api.ListRequest{Dir: queue[0]}), true; more; {
			reply, err := c.list(ctx, request)
			if err != nil {
				return nil, false
			}
			for _, entry := range reply.Entries {
				if _, wanted := slices.BinarySearch(files, entry.Inode); wanted {
					found = append(found, entry.Inode)
				} else if entry.Type == syscall.S_IFDIR {
					queue = append(queue, entry.Inode)
				}
				request.After = entry.Name
			}
			more = reply.More
		}
	}
	for dir, before := range changed {
		if attr, err := c.GetAttr(ctx, dir); err != nil || attr.Ctime != before {
			return nil, false
		}
	}
	slices.Sort(found)
	return slices.Compact(found), true
}
