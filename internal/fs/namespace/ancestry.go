package namespace

import (
	"iter"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
)

// Beneath follows every name of an inode up to the root. What is gone lies beneath nothing.
func (c *Call) Beneath(r *api.BeneathRequest) (*api.BeneathReply, error) {
	n, err := load(c.Tx, r.Inode)
	return &api.BeneathReply{Beneath: err == nil && ancestryIn(c.Tx).isBeneath(n, r.Dir)}, nil
}

// An ancestry reads each directory once, since most lie in other partitions. The transaction must move none while it is in use.
type ancestry struct {
	tx    kv.Tx
	links map[paddock.Inode][]schema.Link
}

func ancestryIn(tx kv.Tx) ancestry { return ancestry{tx, map[paddock.Inode][]schema.Link{}} }

func (a ancestry) isBeneath(n node, dir paddock.Inode) bool {
	for above := range a.above(n) {
		if above == dir {
			return true
		}
	}
	return false
}

// above yields each directory above the node once, the nearest first.
func (a ancestry) above(n node) iter.Seq[paddock.Inode] {
	return func(yield func(paddock.Inode) bool) {
		seen := map[paddock.Inode]bool{}
		var queue []paddock.Inode
		for links := n.Links; ; links, queue = a.linksOf(queue[0]), queue[1:] {
			for _, link := range links {
				if seen[link.Dir] {
					continue
				}
				if seen[link.Dir], queue = true, append(queue, link.Dir); !yield(link.Dir) {
					return
				}
			}
			if len(queue) == 0 {
				return
			}
		}
	}
}

func (a ancestry) linksOf(dir paddock.Inode) []schema.Link {
	links, known := a.links[dir]
	if !known && dir != paddock.Root {
		if n, err := load(a.tx, dir); err == nil {
			links = n.Links
		}
		a.links[dir] = links
	}
	return links
}
