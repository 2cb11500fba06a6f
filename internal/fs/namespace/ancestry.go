package namespace

import (
	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
)

// Beneath follows every name of an inode up to the root. What is gone lies beneath nothing.
func (c *Call) Beneath(r *api.BeneathRequest) (*api.BeneathReply, error) {
	seen := map[paddock.Inode]bool{}
	for queue := []paddock.Inode{r.Inode}; len(queue) > 0 && !seen[r.Dir]; queue = queue[1:] {
		n, err := load(c.Tx, queue[0])
		if err != nil {
			continue
		}
		for _, link := range n.Links {
			if !seen[link.Dir] {
				seen[link.Dir] = true
				queue = append(queue, link.Dir)
			}
		}
	}
	return &api.BeneathReply{Beneath: seen[r.Dir]}, nil
}
