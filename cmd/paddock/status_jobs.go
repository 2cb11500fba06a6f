package main

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/dustin/go-humanize/english"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/cluster"
	"github.com/paddockfs/paddock/internal/meta/job"
	"github.com/paddockfs/paddock/internal/net/wire"
)

// A jobStatus is a background job of which some items are stuck.
type jobStatus struct {
	Job       string `json:"job"`
	Server    string `json:"server"`
	Partition int    `json:"partition"`
	Items     int    `json:"items"`
	// The rest is about one of the items.
	Item    string `json:"item"`
	Error   string `json:"error"`
	Seconds int    `json:"seconds"`
}

type jobsAnswer struct {
	stuck  []jobStatus
	silent []string
}

// askJobs asks each metadata server that is up. It waits until the deadline, or for memberTimeout if that is longer.
func (c *console) askJobs(ctx context.Context, deadline time.Time, servers []serverStatus) (answer jobsAnswer) {
	ctx, cancel := context.WithTimeout(ctx, max(time.Until(deadline), memberTimeout))
	defer cancel()
	replies, failures := make([]*job.StuckReply, len(servers)), make([]error, len(servers))
	var group sync.WaitGroup
	for i, server := range servers {
		if server.Up && server.Role == cluster.RoleMeta {
			group.Go(func() { replies[i], failures[i] = job.GetStuck.Call(ctx, c.pool.To(server.Addr), &wire.Empty{}) })
		}
	}
	group.Wait()
	for i, server := range servers {
		if err := failures[i]; err != nil && !errors.Is(err, paddock.ErrNotServed) {
			answer.silent = append(answer.silent, server.Name)
		} else if err == nil && replies[i] != nil {
			for _, s := range replies[i].Jobs {
				answer.stuck = append(answer.stuck, jobStatus{s.Doing, server.Name, int(s.Partition), s.Items, s.Item, s.Error, int(s.For.Seconds())})
			}
		}
	}
	return answer
}

// noteJobs adds one problem for each kind of job, however many partitions have it.
func (s *status) noteJobs(answer jobsAnswer) {
	if s.StuckJobs = answer.stuck; s.AwaitsRepair {
		return // sweeps wait for that by design, and it has a line of its own
	}
	items := map[string]int{}
	for _, stuck := range answer.stuck {
		items[stuck.Job] += stuck.Items
	}
	for _, stuck := range answer.stuck {
		if n, isFirst := items[stuck.Job]; isFirst {
			delete(items, stuck.Job)
			s.Problems = append(s.Problems, fmt.Sprintf(`%s cannot %s (%s stuck). For %v, %s: %s. Bring back what is down, or look at that server's log. "paddock fsck --repair" mends damaged data.`,
				stuck.Server, stuck.Job, english.Plural(n, "item is", "items are"), time.Duration(stuck.Seconds)*time.Second, printable(stuck.Item), printable(stuck.Error)))
		}
	}
	if len(s.Problems) == 0 && len(answer.silent) > 0 {
		s.Problems = append(s.Problems, fmt.Sprintf("%s did not say whether any background work is stuck. Ask again.", someOf(answer.silent)))
	}
}
