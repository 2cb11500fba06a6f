package host

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"
)

// A commit needs only a majority, so the other followers are spare. Entries for them wait in
// the outbox until an envelope goes their way for some other reason, or for spareDelay. That
// saves their packets, wake-ups and syncs, which cost more than the entries do.
//
// The followers that are needed are those that are furthest on. So if one stalls, a spare
// soon overtakes it and takes its place, and only the commits meanwhile wait spareDelay longer.
const spareDelay = 4 * time.Millisecond

// isSpare reports whether a majority can be had from voters that are ahead of the follower, or level and placed before it.
func (g *group) isSpare(follower uint64) bool {
	var own uint64
	g.raw.WithProgress(func(id uint64, _ raft.ProgressType, member tracker.Progress) {
		if id == follower {
			own = member.Match
		}
	})
	placement, ahead := g.node.roster.Placement[g.partition], 1
	g.raw.WithProgress(func(id uint64, _ raft.ProgressType, member tracker.Progress) {
		placedBefore := slices.Index(placement, serverOf(id)) < slices.Index(placement, serverOf(follower))
		if id != g.id && !member.IsLearner && (member.Match > own || member.Match == own && placedBefore) {
			ahead++
		}
	})
	return 2*ahead > len(g.members().Voters)
}
