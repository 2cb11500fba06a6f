package raftlog

import (
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/paddockfs/paddock/internal/store/host/roster"
)

// The limit on arrays is also the limit on the bytes of an entry.
//
//go:generate go tool msgp -io=false -tests=false
//msgp:limit arrays:16777216
//msgp:vartuple Entry Position Progress
//msgp:replace pb.EntryType with:int32

// An Entry is one of a log, as it is stored and sent.
type Entry struct {
	Term, Index uint64
	Type        pb.EntryType
	Data        []byte `msg:",zerocopy"`
}

// Unpack returns the entry as Raft has it.
func (e *Entry) Unpack() *pb.Entry {
	return &pb.Entry{Term: &e.Term, Index: &e.Index, Type: &e.Type, Data: e.Data}
}

// A Position names an entry of a log.
type Position struct{ Index, Term uint64 }

// IsAfter orders the ends of logs as an election does.
func (a Position) IsAfter(b Position) bool {
	return a.Term > b.Term || a.Term == b.Term && a.Index > b.Index
}

// Progress is stored among a partition's keys, and changes in the same batch as they do.
type Progress struct {
	// Replica is whose state this is. Any other replica on this server must take it to be empty.
	Replica uint64
	Applied Position
	Members roster.Membership
	// Transplanted means that the state did not come from the replica's own log, as after a snapshot.
	Transplanted bool
}
