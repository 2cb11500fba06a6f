package host

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/store/host/raftlog"
)

// A markedState is a partition as of an entry that has a marker: a write that changes nothing, and that every replica acts on.
type markedState struct {
	rows *markedRows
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
	marked.rows = newMarkedRows(g.node.disk.State.NewSnapshot(), g.partition, writes.Writes)
	return marked, nil
}

// markedRows are a partition's rows in a snapshot, with some writes laid over them. They are read once, in order.
//
// No iterator stays open between two reads. It would keep every table of its moment on the disk, those of all other
// partitions too, and a paced reading lasts long enough for compactions to write them all again.
type markedRows struct {
	snapshot *pebble.Snapshot
	// from and to bound the rows that are yet to be read, and writes has the last write to each of them, in order.
	from, to []byte
	writes   []raftlog.KeyValue
}

func newMarkedRows(snapshot *pebble.Snapshot, p paddock.Partition, writes []raftlog.KeyValue) *markedRows {
	set := raftlog.WriteSet{Writes: writes}
	set.Condense()
	rows := &markedRows{snapshot: snapshot, writes: set.Writes}
	rows.from, rows.to = raftlog.StateSpan(p)
	return rows
}

// read gives the next rows to take, until that wants no more. It reports whether any may be left.
func (r *markedRows) read(take func(key, value []byte) (wantsMore bool)) (more bool, _ error) {
	stored, err := r.snapshot.NewIter(&pebble.IterOptions{LowerBound: r.from, UpperBound: r.to})
	if err != nil {
		return false, err
	}
	for stored.First(); !more && (stored.Valid() || len(r.writes) > 0); {
		var row raftlog.KeyValue
		if len(r.writes) > 0 && (!stored.Valid() || bytes.Compare(r.writes[0].Key, stored.Key()) <= 0) {
			row, r.writes = r.writes[0], r.writes[1:]
		} else {
			row = raftlog.KeyValue{Key: stored.Key(), Value: stored.Value()}
		}
		if more = len(row.Value) > 0 && !take(row.Key, row.Value); more {
			r.from = append(bytes.Clone(row.Key), 0)
		} else if stored.Valid() && bytes.Equal(row.Key, stored.Key()) {
			stored.Next()
		}
	}
	if err = stored.Close(); !more {
		r.from = r.to
	}
	return more && err == nil, err
}

func (r *markedRows) close() error { return r.snapshot.Close() }
