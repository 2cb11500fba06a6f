package host

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/paddockfs/paddock/internal/store/host/raftlog"
)

// A markedState is a partition as of an entry that has a marker: a write that changes nothing, and that every replica acts on.
type markedState struct {
	rows *pebble.Iterator
	at   raftlog.Position
	key  []byte
	term *Term // nil unless this server wrote the marker
}

// markerIn returns the entry's last key with that prefix, or nil.
func markerIn(e *pb.Entry, prefix []byte) (found []byte) {
	if raftlog.HasWrites(e) && bytes.Contains(e.GetData(), prefix) {
		raftlog.Writes(e.GetData()).Each(func(key, _ []byte) error { // the applier refuses an entry that is cut short
			if bytes.HasPrefix(key, prefix) {
				found = key
			}
			return nil
		})
	}
	return found
}

// stateAtMarker returns the state at the last such marker in jobs that are yet to be applied, or nil. The caller closes its rows.
func (g *group) stateAtMarker(jobs []applyJob, prefix []byte) (*markedState, error) {
	var marked *markedState
	lastJob, lastEntry := 0, 0
	for i, job := range jobs {
		for j, e := range job.entries {
			if key := markerIn(e, prefix); key != nil {
				lastJob, lastEntry, marked = i, j, &markedState{at: raftlog.Position{Index: e.GetIndex(), Term: e.GetTerm()}, key: key, term: job.term}
			}
		}
	}
	if marked == nil {
		return nil, nil
	}
	var through []*pb.Entry
	for _, job := range jobs[:lastJob] {
		through = append(through, job.entries...)
	}
	var writes raftlog.WriteSet
	err := writes.Add(append(through, jobs[lastJob].entries[:lastEntry+1]...))
	if err != nil {
		return nil, err
	}
	// The batch is never committed. Its iterator sees the state as it is now, with those writes laid over it.
	start, end := raftlog.StateSpan(g.partition)
	marked.rows, err = writes.Drain(g.node.disk.State.NewIndexedBatch()).NewIter(&pebble.IterOptions{LowerBound: start, UpperBound: end})
	if err != nil {
		return nil, err
	}
	return marked, nil
}
