package sim

import (
	"github.com/paddockfs/paddock/internal/meta/job"
	"github.com/paddockfs/paddock/internal/net/wire"
)

// StuckJobs returns what "paddock status" would name. Every metadata server must be up.
func (c *Cluster) StuckJobs() (all []job.Stuck) {
	c.Helper()
	for _, server := range c.Metas {
		reply, err := job.GetStuck.Call(c.ctx, c.pool.To(server.Name), &wire.Empty{})
		c.Must(err)
		all = append(all, reply.Jobs...)
	}
	return all
}
