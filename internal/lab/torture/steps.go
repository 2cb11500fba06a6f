package torture

import (
	"fmt"
	"time"

	"github.com/paddockfs/paddock/internal/block"
	"github.com/paddockfs/paddock/internal/cluster"
	"github.com/paddockfs/paddock/internal/wait"
)

// stepPause is how often a server's counters are read while a fault waits for a step.
const stepPause = 10 * time.Millisecond

// upkeepSteps are the calls by which block servers are healed and compacted.
func upkeepSteps() []string {
	return []string{block.Merge.Name, block.Fetch.Name, block.Verify.Name, block.Drop.Name, block.Pack.Name, block.Resum.Name, block.Discard.Name}
}

// midStep waits until a block server has answered one of those calls, and then hurts it or the leader that gave the order.
// Compaction never stops during a storm, and a drain gives the healer work.
func (f *fault) midStep() {
	servers, step := f.withRole(cluster.RoleBlock), pick(f.random, upkeepSteps())
	drained, watched, hurtsLeader := pick(f.random, servers), pick(f.random, servers), f.random.IntN(2) == 0
	counter := fmt.Sprintf("paddock_call_duration_seconds_count{method=%q}", step)
	before, _ := readCounters(f.ctx, watched)
	f.whileDraining(drained, func() {
		for giveUpAt := time.Now().Add(f.lease()); time.Now().Before(giveUpAt) && wait.For(f.ctx, stepPause); {
			if now, err := readCounters(f.ctx, watched); err != nil || now[counter] <= before[counter] {
				continue
			}
			defer f.announce(nil, "%s has answered %s", watched.Name, step)()
			if hurtsLeader {
				watched = f.leaderOr(0, watched)
			}
			f.hurt(watched)
			return
		}
	})
}
