package host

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

// A raftLog is one replica's raft.Storage: the entries that are known to be synced.
// The newest are also kept in memory, so the loop reads the disk only for a
// replica that is catching up.
type raftLog struct {
	disk *disk.Disk
	keys logKeys
	hard hardState
	// progress is as the applier last reported it, but for Members, which runs ahead as Raft's own does.
	progress progress
	// start is the entry before the first.
	start position
	// tail ends with the last entry. It is empty only if the log is.
	tail                []*pb.Entry
	tailBytes, maxBytes int
}

type hardState struct{ term, vote, commit uint64 }

func (h hardState) encode() []byte { return encode(numbers{h.term, h.vote, h.commit}) }

// unreadable is the panic by which a failed read leaves Raft, which has no other way out.
type unreadable struct{}

// openLog reads the log of the replica whose progress is given, and brings it into line with that progress.
func openLog(d *disk.Disk, p paddock.Partition, state progress, maxBytes int) (*raftLog, error) {
	l := &raftLog{disk: d, keys: logKeysOf(p, state.Replica), progress: state, maxBytes: maxBytes}
	hard := make(numbers, 3)
	if err := errors.Join(load(d.Log, l.keys.hardState(), hard), load(d.Log, l.keys.truncation(), &l.start), l.loadLast()); err != nil {
		return nil, err
	}
	l.hard = hardState{hard[0], hard[1], hard[2]}
	if state.Applied.Index < l.start.Index {
		return nil, fmt.Errorf("partition %d: %w: the state ends at %d and the log starts after %d", p, paddock.ErrCorrupt, state.Applied.Index, l.start.Index)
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
	l.hard.commit = min(max(l.hard.commit, state.Applied.Index), l.last())
	if l.hard.term < state.Applied.Term {
		l.hard.term, l.hard.vote = state.Applied.Term, raft.None
	}
	return l, nil
}

func (l *raftLog) loadLast() error {
	iter, err := l.disk.Log.NewIter(&pebble.IterOptions{LowerBound: l.keys.entry(l.start.Index + 1), UpperBound: l.keys.entriesEnd()})
	if err != nil {
		return err
	}
	if iter.Last() {
		var e entry
		err = decode(bytes.Clone(iter.Value()), &e)
		l.append([]*pb.Entry{e.unpack()})
	}
	return errors.Join(err, iter.Close())
}

func (l *raftLog) contains(at position) (bool, error) {
	if at.Index == l.start.Index || at.Index > l.last() {
		return at == l.start, nil
	}
	entries, err := l.read(at.Index, at.Index+1, 0)
	return err == nil && entries[0].GetTerm() == at.Term, err
}

// restartAt empties a log that does not lead up to the state, as after a snapshot.
// The state is committed, so whatever disagrees with it can never be.
func (l *raftLog) restartAt(at position) error {
	batch := l.disk.Log.NewBatch()
	if len(l.tail) > 0 {
		batch.DeleteRange(l.keys.entry(0), l.keys.entriesEnd(), nil)
	}
	batch.Set(l.keys.truncation(), encode(&at), nil)
	l.start, l.tail, l.tailBytes = at, nil, 0
	// The log is written in order, so this is durable before any entry that follows it.
	return l.disk.Log.Commit(batch, pebble.NoSync)
}

func (l *raftLog) end() position {
	if len(l.tail) == 0 {
		return l.start
	}
	e := l.tail[len(l.tail)-1]
	return position{e.GetIndex(), e.GetTerm()}
}

func (l *raftLog) last() uint64 { return l.end().Index }

// tailStart returns the index of the first entry in memory.
func (l *raftLog) tailStart() uint64 { return l.last() + 1 - uint64(len(l.tail)) }

// entryOverhead is roughly what an entry costs besides its data.
const entryOverhead = 160

func sizeOf(e *pb.Entry) int { return entryOverhead + len(e.GetData()) }

// encodedBytes is no less than what Raft counts for an entry with that data.
func encodedBytes(data []byte) uint64 { return 32 + uint64(len(data)) }

// append notes entries that have been synced. They replace any with the same or greater indexes.
func (l *raftLog) append(entries []*pb.Entry) {
	for len(l.tail) > 0 && l.last() >= entries[0].GetIndex() {
		last := len(l.tail) - 1
		l.tailBytes -= sizeOf(l.tail[last])
		l.tail = l.tail[:last:last] // Raft may still hold the old array
	}
	l.tail = append(l.tail, entries...)
	for _, e := range entries {
		l.tailBytes += sizeOf(e)
	}
	for len(l.tail) > 1 && l.tailBytes > l.maxBytes {
		l.tailBytes -= sizeOf(l.tail[0])
		l.tail = l.tail[1:]
	}
}

// read returns entries from the disk: as many as fit in maxBytes, but at least one.
func (l *raftLog) read(from, to, maxBytes uint64) (entries []*pb.Entry, _ error) {
	iter, err := l.disk.Log.NewIter(&pebble.IterOptions{LowerBound: l.keys.entry(from), UpperBound: l.keys.entry(to)})
	if err != nil {
		return nil, err
	}
	defer iter.Close()
	iter.First()
	for index, size := from, uint64(0); index < to; index++ {
		var e entry
		if !iter.Valid() || decode(bytes.Clone(iter.Value()), &e) != nil || e.Index != index {
			// A read that failed shows no damage. Pebble has failed the disk already if a checksum was wrong.
			return nil, cmp.Or(iter.Error(), fmt.Errorf("entry %d of a log is missing: %w", index, paddock.ErrCorrupt))
		}
		size += encodedBytes(e.Data)
		if size > maxBytes && index > from {
			break
		}
		entries = append(entries, e.unpack())
		iter.Next()
	}
	return entries, nil
}

// Entries implements raft.Storage.
func (l *raftLog) Entries(from, to, maxBytes uint64) ([]*pb.Entry, error) {
	if from <= l.start.Index {
		return nil, raft.ErrCompacted
	}
	if to > l.last()+1 {
		return nil, raft.ErrUnavailable
	}
	if from < l.tailStart() {
		entries, err := l.read(from, to, maxBytes)
		if err != nil {
			l.disk.Fail(err)
			panic(unreadable{})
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
func (l *raftLog) Term(index uint64) (uint64, error) {
	if index == l.start.Index {
		return l.start.Term, nil
	}
	entries, err := l.Entries(index, index+1, math.MaxUint64)
	if err != nil {
		return 0, err
	}
	return entries[0].GetTerm(), nil
}

// FirstIndex implements raft.Storage.
func (l *raftLog) FirstIndex() (uint64, error) { return l.start.Index + 1, nil }

// LastIndex implements raft.Storage.
func (l *raftLog) LastIndex() (uint64, error) { return l.last(), nil }

// InitialState implements raft.Storage.
func (l *raftLog) InitialState() (*pb.HardState, *pb.ConfState, error) {
	hard, members := l.hard, l.progress.Members
	return &pb.HardState{Term: &hard.term, Vote: &hard.vote, Commit: &hard.commit},
		&pb.ConfState{Voters: members.Voters, Learners: members.Learners}, nil
}

// Snapshot implements raft.Storage. It is only a placeholder: what is streamed is at least as new.
func (l *raftLog) Snapshot() (*pb.Snapshot, error) {
	applied := l.progress.Applied
	return &pb.Snapshot{Metadata: &pb.SnapshotMetadata{Index: &applied.Index, Term: &applied.Term}}, nil
}
