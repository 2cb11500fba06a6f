// Package raftlog stores one replica's Raft log, and defines what its entries hold. It knows no peer and no election.
package raftlog

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/store/disk"
)

// A Log is one replica's raft.Storage: the entries that are known to be synced.
// The newest are also kept in memory, so the loop reads the disk only for a
// replica that is catching up.
type Log struct {
	disk *disk.Disk
	Keys Keys
	Hard HardState
	// Progress is as the applier last reported it, but for Members, which runs ahead as Raft's own does.
	Progress Progress
	// Start is the entry before the first.
	Start Position
	// tail ends with the last entry. It is empty only if the log is.
	tail                []*pb.Entry
	tailBytes, maxBytes int
}

// A HardState is what Raft must find again after a restart, besides the entries.
type HardState struct{ Term, Vote, Commit uint64 }

// Encode returns the stored form.
func (h HardState) Encode() []byte { return disk.Encode(disk.Numbers{h.Term, h.Vote, h.Commit}) }

// Unreadable is the panic by which a failed read leaves Raft, which has no other way out.
type Unreadable struct{}

// Of returns a replica's log without reading any of it, for a caller that only looks at what is stored.
func Of(d *disk.Disk, p paddock.Partition, replica uint64) *Log {
	return &Log{disk: d, Keys: KeysOf(p, replica)}
}

// Open reads the log of the replica whose progress is given, and brings it into line with that progress.
func Open(d *disk.Disk, p paddock.Partition, state Progress, maxBytes int) (*Log, error) {
	l := &Log{disk: d, Keys: KeysOf(p, state.Replica), Progress: state, maxBytes: maxBytes}
	hard := make(disk.Numbers, 3)
	if err := errors.Join(disk.Load(d.Log, l.Keys.HardState(), hard), disk.Load(d.Log, l.Keys.Truncation(), &l.Start), l.LoadLast()); err != nil {
		return nil, err
	}
	l.Hard = HardState{hard[0], hard[1], hard[2]}
	if state.Applied.Index < l.Start.Index {
		return nil, fmt.Errorf("partition %d: %w: the state ends at %d and the log starts after %d", p, paddock.ErrCorrupt, state.Applied.Index, l.Start.Index)
	}
	if follows, err := l.contains(state.Applied); err != nil {
		return nil, err
	} else if !follows && !state.Transplanted {
		return nil, fmt.Errorf("partition %d: %w: entry %d was applied, and is no longer in the log", p, paddock.ErrCorrupt, state.Applied.Index)
	} else if !follows {
		if err := l.restartAt(state.Applied); err != nil {
			return nil, err
		}
	}
	l.Hard.Commit = min(max(l.Hard.Commit, state.Applied.Index), l.Last())
	if l.Hard.Term < state.Applied.Term {
		l.Hard.Term, l.Hard.Vote = state.Applied.Term, raft.None
	}
	return l, nil
}

// LoadLast reads the last entry from the disk, so that End and Last are right.
func (l *Log) LoadLast() error {
	iter, err := l.disk.Log.NewIter(&pebble.IterOptions{LowerBound: l.Keys.Entry(l.Start.Index + 1), UpperBound: l.Keys.EntriesEnd()})
	if err != nil {
		return err
	}
	if iter.Last() {
		var e Entry
		err = disk.Decode(bytes.Clone(iter.Value()), &e)
		l.Append([]*pb.Entry{e.Unpack()})
	}
	return errors.Join(err, iter.Close())
}

func (l *Log) contains(at Position) (bool, error) {
	if at.Index == l.Start.Index || at.Index > l.Last() {
		return at == l.Start, nil
	}
	entries, err := l.Read(at.Index, at.Index+1, 0)
	return err == nil && entries[0].GetTerm() == at.Term, err
}

// restartAt empties a log that does not lead up to the state, as after a snapshot.
// The state is committed, so whatever disagrees with it can never be.
func (l *Log) restartAt(at Position) error {
	batch := l.disk.Log.NewBatch()
	if len(l.tail) > 0 {
		batch.DeleteRange(l.Keys.Entry(0), l.Keys.EntriesEnd(), nil)
	}
	batch.Set(l.Keys.Truncation(), disk.Encode(&at), nil)
	l.Start, l.tail, l.tailBytes = at, nil, 0
	// The log is written in order, so this is durable before any entry that follows it.
	return l.disk.Log.Commit(batch, pebble.NoSync)
}

// End returns the position of the last entry.
func (l *Log) End() Position {
	if len(l.tail) == 0 {
		return l.Start
	}
	e := l.tail[len(l.tail)-1]
	return Position{e.GetIndex(), e.GetTerm()}
}

// Last returns the index of the last entry.
func (l *Log) Last() uint64 { return l.End().Index }

// tailStart returns the index of the first entry in memory.
func (l *Log) tailStart() uint64 { return l.Last() + 1 - uint64(len(l.tail)) }

// entryOverhead is roughly what an entry costs besides its data.
const entryOverhead = 160

// SizeOf returns roughly the memory that an entry takes.
func SizeOf(e *pb.Entry) int { return entryOverhead + len(e.GetData()) }

// encodedBytes is no less than what Raft counts for an entry with that data.
func encodedBytes(data []byte) uint64 { return 32 + uint64(len(data)) }

// Append notes entries that have been synced. They replace any with the same or greater indexes.
func (l *Log) Append(entries []*pb.Entry) {
	for len(l.tail) > 0 && l.Last() >= entries[0].GetIndex() {
		last := len(l.tail) - 1
		l.tailBytes -= SizeOf(l.tail[last])
		l.tail = l.tail[:last:last] // Raft may still hold the old array
	}
	l.tail = append(l.tail, entries...)
	for _, e := range entries {
		l.tailBytes += SizeOf(e)
	}
	for len(l.tail) > 1 && l.tailBytes > l.maxBytes {
		l.tailBytes -= SizeOf(l.tail[0])
		l.tail = l.tail[1:]
	}
}

// Read returns entries from the disk: as many as fit in maxBytes, but at least one.
func (l *Log) Read(from, to, maxBytes uint64) (entries []*pb.Entry, _ error) {
	iter, err := l.disk.Log.NewIter(&pebble.IterOptions{LowerBound: l.Keys.Entry(from), UpperBound: l.Keys.Entry(to)})
	if err != nil {
		return nil, err
	}
	defer iter.Close()
	iter.First()
	for index, size := from, uint64(0); index < to; index++ {
		var e Entry
		if !iter.Valid() || disk.Decode(bytes.Clone(iter.Value()), &e) != nil || e.Index != index {
			// A read that failed shows no damage. Pebble has failed the disk already if a checksum was wrong.
			return nil, cmp.Or(iter.Error(), fmt.Errorf("entry %d of a log is missing: %w", index, paddock.ErrCorrupt))
		}
		size += encodedBytes(e.Data)
		if size > maxBytes && index > from {
			break
		}
		entries = append(entries, e.Unpack())
		iter.Next()
	}
	return entries, nil
}

// Entries implements raft.Storage.
func (l *Log) Entries(from, to, maxBytes uint64) ([]*pb.Entry, error) {
	if from <= l.Start.Index {
		return nil, raft.ErrCompacted
	}
	if to > l.Last()+1 {
		return nil, raft.ErrUnavailable
	}
	if from < l.tailStart() {
		entries, err := l.Read(from, to, maxBytes)
		if err != nil {
			l.disk.Fail(err)
			panic(Unreadable{})
		}
		return entries, nil
	}
	entries := l.tail[from-l.tailStart() : to-l.tailStart()]
	count := 0
	for size := uint64(0); count < len(entries); count++ {
		size += encodedBytes(entries[count].GetData())
		if size > maxBytes && count > 0 {
			break
		}
	}
	return entries[:count:count], nil
}

// Term implements raft.Storage.
func (l *Log) Term(index uint64) (uint64, error) {
	if index == l.Start.Index {
		return l.Start.Term, nil
	}
	entries, err := l.Entries(index, index+1, math.MaxUint64)
	if err != nil {
		return 0, err
	}
	return entries[0].GetTerm(), nil
}

// FirstIndex implements raft.Storage.
func (l *Log) FirstIndex() (uint64, error) { return l.Start.Index + 1, nil }

// LastIndex implements raft.Storage.
func (l *Log) LastIndex() (uint64, error) { return l.Last(), nil }

// InitialState implements raft.Storage.
func (l *Log) InitialState() (*pb.HardState, *pb.ConfState, error) {
	hard, members := l.Hard, l.Progress.Members
	return &pb.HardState{Term: &hard.Term, Vote: &hard.Vote, Commit: &hard.Commit},
		&pb.ConfState{Voters: members.Voters, Learners: members.Learners}, nil
}

// Snapshot implements raft.Storage. It is only a placeholder: what is streamed is at least as new.
func (l *Log) Snapshot() (*pb.Snapshot, error) {
	applied := l.Progress.Applied
	return &pb.Snapshot{Metadata: &pb.SnapshotMetadata{Index: &applied.Index, Term: &applied.Term}}, nil
}
