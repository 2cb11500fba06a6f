package namespace

import (
	"iter"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
)

// Beneath follows every name of an inode up to the root. What is gone lies beneath nothing.
func (c *Call) Beneath(r *api.BeneathRequest) (*api.BeneathReply, error) {
	return &api.BeneathReply{Beneath: c.isBeneath(r.Inode, r.Dir)}, nil
}

func (c *Call) isBeneath(inode, dir paddock.Inode) bool {
	for above := range c.ancestors(inode) {
		if above == dir {
			return true
		}
	}
	return false
}

// ancestors yields each directory above the inode once, the nearest first.
func (c *Call) ancestors(inode paddock.Inode) iter.Seq[paddock.Inode] {
	return func(yield func(paddock.Inode) bool) {
		seen := map[paddock.Inode]bool{}
		for queue := []paddock.Inode{inode}; len(queue) > 0; queue = queue[1:] {
			n, err := load(c.Tx, queue[0])
			if err != nil {
				continue
			}
			for _, link := range n.Links {
				if seen[link.Dir] {
					continue
				}
				if seen[link.Dir], queue = true, append(queue, link.Dir); !yield(link.Dir) {
					return
				}
			}
		}
	}
}
