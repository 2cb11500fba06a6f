package store

import (
	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/net/wire"
	"github.com/paddockfs/paddock/internal/store/host"
)

//go:generate go tool msgp -io=false -tests=false -unexported
//msgp:limit arrays:8388608
//msgp:vartuple part read change ticket txID decision pair readRequest readReply partRequest commitRequest verdict outcome ServerChange
//msgp:replace paddock.Partition with:uint16
//msgp:replace host.Seq with:uint64
//msgp:replace kv.Key with:string
//msgp:replace kv.Pair with:pair

// What one metadata server asks of a partition's leader, for a transaction that it runs or coordinates.
var (
	readCall     = wire.Method[readRequest, readReply]{ID: 120, Name: "store.Read", Roles: paddock.RoleServer}
	validateCall = wire.Method[partRequest, verdict]{ID: 121, Name: "store.Validate", Roles: paddock.RoleServer}
	commitCall   = wire.Method[commitRequest, verdict]{ID: 122, Name: "store.Commit", Roles: paddock.RoleServer}
	clearCall    = wire.Method[partRequest, verdict]{ID: 123, Name: "store.Clear", Roles: paddock.RoleServer}
	prepareCall  = wire.Method[partRequest, verdict]{ID: 124, Name: "store.Prepare", Roles: paddock.RoleServer}
	finishCall   = wire.Method[outcome, wire.Empty]{ID: 125, Name: "store.Finish", Roles: paddock.RoleServer}
	inquireCall  = wire.Method[txID, outcome]{ID: 126, Name: "store.Inquire", Roles: paddock.RoleServer}
	releaseCall  = wire.Method[partRequest, wire.Empty]{ID: 127, Name: "store.Release", Roles: paddock.RoleServer}
)

// A part is all that a transaction has to do with one partition.
type part struct {
	Partition paddock.Partition
	// Term is the one that the reads were made in. They mean nothing in any other.
	Term    uint64
	Reads   []read
	Changes []change
}

// A read compares that a key, or the range up to To if that is set, has not been written since the entry At.
type read struct {
	From, To kv.Key
	At       host.Seq
}

type op uint8

const (
	opPut op = iota // of nothing, for a delete
	opAdd
	opMax
)

type change struct {
	Key    kv.Key
	Op     op
	Value  []byte
	Number int64
}

// A ticket is a place in line, taken by a transaction that keeps losing. The zero ticket is last in every line.
type ticket struct {
	Since int64
	Nonce uint64
}

// A txID names one attempt to commit across partitions. Only the leader of Home in that Term can commit it.
type txID struct {
	Home         paddock.Partition
	Term, Number uint64
}

// A decision is stored at home from the moment of commit until every other partition has finished.
type decision struct{ Others []paddock.Partition }

type readRequest struct {
	Partition paddock.Partition
	From, To  kv.Key
	Limit     int
	Ticket    ticket
	// KeysOnly lets a scan leave out the values.
	KeysOnly bool
}

type readReply struct {
	Term uint64
	// Read is what was covered, which for a range may stop short of what was asked.
	Read  read
	Pairs []kv.Pair
}

// A pair is how a kv.Pair is sent.
type pair struct {
	Key   kv.Key
	Value []byte
}

type partRequest struct {
	Part   part
	Ticket ticket
	Origin uint64
	// ID is set only to prepare.
	ID txID
}

type commitRequest struct {
	// Parts begins with home's.
	Parts  []part
	Ticket ticket
	Origin uint64
}

// A verdict that is a Conflict means that nothing was done, and the transaction should run again.
type verdict struct{ Conflict bool }

type outcome struct {
	Partition paddock.Partition
	ID        txID
	Committed bool
}

// A ServerAction is something that an operator does to the list of metadata servers.
type ServerAction uint8

// The actions.
const (
	// AddServer gives a server its share of replicas. It also calls off a drain.
	AddServer ServerAction = iota + 1
	// DrainServer moves all of a server's replicas elsewhere. The server need not be up.
	DrainServer
	// RemoveServer forgets a server that has been drained.
	RemoveServer
)

// A ServerChange is safe to repeat. Addr is only for AddServer.
type ServerChange struct {
	Action     ServerAction
	Name, Addr string
}

// Salvaged lists the partitions that a server has taken over alone.
type Salvaged struct{ Partitions []paddock.Partition }
