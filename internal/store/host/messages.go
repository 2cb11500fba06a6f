package host

import (
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/net/wire"
	"github.com/paddockfs/paddock/internal/net/witness"
	"github.com/paddockfs/paddock/internal/store/host/raftlog"
	"github.com/paddockfs/paddock/internal/store/host/roster"
)

// The limit on arrays is also the limit on the bytes of an entry.
//
//go:generate go tool msgp -io=false -tests=false -unexported
//msgp:limit arrays:16777216 maps:65536
//msgp:vartuple envelope message report holding claim probe question chunk chunkReceipt digestRequest digest endings HighWater foundRequest restoreRequest takeOverRequest
//msgp:replace paddock.Partition with:uint16
//msgp:replace pb.MessageType with:int32

var (
	deliver    = wire.Method[envelope, wire.Empty]{ID: 110, Name: "host.Deliver", Roles: paddock.RoleServer}
	askTerms   = wire.Method[probe, wire.Empty]{ID: 111, Name: "host.AskTerms", Roles: paddock.RoleServer}
	tellTerms  = wire.Method[probe, wire.Empty]{ID: 112, Name: "host.TellTerms", Roles: paddock.RoleServer}
	sendChunk  = wire.Method[chunk, chunkReceipt]{ID: 113, Name: "host.SendChunk", Roles: paddock.RoleServer}
	askEndings = wire.Method[wire.Empty, endings]{ID: 114, Name: "host.AskEndings", Roles: paddock.RoleServer | paddock.RoleAdmin}
	askDigest  = wire.Method[digestRequest, digest]{ID: 119, Name: "host.AskDigest", Roles: paddock.RoleServer}

	orderFound    = wire.Method[foundRequest, wire.Empty]{ID: 140, Name: "host.Found", Roles: paddock.RoleAdmin}
	orderRestore  = wire.Method[restoreRequest, wire.Empty]{ID: 141, Name: "host.Restore", Roles: paddock.RoleAdmin}
	orderTakeOver = wire.Method[takeOverRequest, wire.Empty]{ID: 142, Name: "host.TakeOver", Roles: paddock.RoleAdmin}
)

// An envelope is all that one server has to say to another in one turn of its loop.
type envelope struct {
	// Founding tells a server that was given other founders, and so would be of other groups.
	Founding uint64
	From     roster.ServerID
	Messages []message
	Report   *report
	// Roster is there only if the receiver may lack it.
	Roster *roster.Roster
	// Attested is news of how far the sender's replicas have attested.
	Attested []holding
	// Origin is the sender's witness.Founding.
	Origin, Incarnation uint64
	// Addr is the sender's, in its roster of that version.
	Addr          string
	RosterVersion uint64
	// Seen is the receiver's last recorded mark, as the sender's witness has it.
	Seen witness.Mark
	// View is that witness's. Its marks go with each report, and its lineages once a second, or to a server that has been silent.
	View      witness.View
	WholeView bool
	// Renumbered goes with the whole view, and has the servers that have changed their own addresses.
	Renumbered []roster.Server
	// Recorded is the sender's last recorded mark. Upheld is one of the receiver's, which must stand by if it has lost that.
	// Reached is the last such mark from the receiver that is in the sender's lineage. See disk_outsiders.go.
	Recorded, Upheld, Reached witness.Mark
}

// A holding says where a replica's log ends.
type holding struct {
	Partition paddock.Partition
	Replica   uint64
	End       raftlog.Position
}

// A message is a Raft message.
type message struct {
	Partition                    paddock.Partition
	Type                         pb.MessageType
	From, To                     uint64
	Term, LogTerm, Index, Commit uint64
	Reject                       bool
	RejectHint                   uint64
	Context                      []byte
	Entries                      []raftlog.Entry
}

// A report is what each server tells every other at each tick. It stands in for
// the heartbeats of all the groups that are idle.
type report struct {
	RosterVersion uint64
	// Held is the ID of its replica of each partition, or zero. It is empty until the witnesses have spoken.
	Held   []uint64
	Claims []claim
	// Hears is how many other servers it hears from.
	Hears int
	// Full means that the disk is short of room, and Unwell that the server is not to be offered leads.
	Full, Unwell bool
	// Ends has the last entry of each replica in Held, or zero while that is not known.
	Ends []raftlog.Position
	// WantsAttestations means that one of the server's leaders is short of followers.
	WantsAttestations bool
	// Hung is as in MemberStatus.
	Hung bool
	// WantedPatience is how many ticks of silence the server's load could explain. See strain.go.
	WantedPatience int64
	// SpareBytes is what the disk has free beyond twice its reserve, and Sizes what each partition's state takes of it.
	SpareBytes int64
	Sizes      []int64
	// Mark is the newest on its disk, or zero. See disk_outsiders.go.
	Mark uint64
	// Ailment says why it is Unwell, and HeardLeaders has the servers that it hears leading. See health.go.
	// Level says whether they are there, so they do not wait for level 2.
	Ailment      uint8
	HeardLeaders []uint16
	// Level is the program's, or zero for level 1.
	Level int
	// Unheard has the servers that it does not hear.
	Unheard []uint16
	// ReserveBytes is what the disk must have free not to be Full.
	ReserveBytes int64
}

// A claim says that a replica leads its partition.
type claim struct {
	Partition    paddock.Partition
	Leader, Term uint64
	Members      roster.Membership
	// Lagging are the members that lack entries which were committed a while ago.
	Lagging   []uint64
	Undecided int
}

// endings is what a server holds, for a format, a salvage or a restore.
type endings struct {
	// Last has the last entry of its copy of each partition, whether or not that copy still votes.
	Last []raftlog.Position
	// Runs has, for each partition, the last entry that is known to be committed, and then the last entry of each term that follows.
	Runs [][]raftlog.Position
	// Salvaging says that the server has begun a salvage, and not finished it.
	Salvaging bool
	// Voters are each partition's, as of its last entry.
	Voters [][]uint64

	Name string
	// Site is as in route.Map.
	Site   []string
	Roster *roster.Roster
	// Judged says that the witnesses have spoken, and Current that the disk takes part as it is.
	Judged, Current bool
	// These are on the disk.
	Mark, Incarnation uint64
	Lineage           witness.Lineage
	// These are what the server's witness knows.
	Founding, LatestIncarnation uint64
	Heard                       map[string]uint64
	Seen                        witness.Recorded

	HighWater HighWater
	// Backup is the one whose manifest the disk has, or nil. SealedHere says that this very process wrote that.
	Backup     *Manifest
	SealedHere bool
	// SeemsWhole says that a disk with a backup is that of a stopped server, or the very one that the server last ran on.
	SeemsWhole bool
	// Unchanged says that its logs show that no user has changed anything since that backup.
	Unchanged bool
	// Renumbered has the servers that have told this one of their new addresses, whether or not its roster has them.
	Renumbered []roster.Server
	// OnSets says that Heard has the marks of servers in other sets, which Seen lacks.
	OnSets bool
	// Uneven says that the disk has taken part in an unfinished restore from disks of different moments.
	Uneven bool
}

// A HighWater says how far a server has got. It is zero for one that has never run. See disk_highwater.go.
type HighWater struct {
	Founding, Incarnation, Mark uint64
	// Backup is the last one that the server had a part of, and Removed says that it has that no longer.
	Backup  uint64
	Removed bool
	// Unbroken says that the server ran from the backup's beginning to its end, or that an operator has gone back to it.
	Unbroken bool
}

type foundRequest struct{ Founding uint64 }

type restoreRequest struct {
	Incarnation uint64
	Roster      *roster.Roster
	// Backup, unless it is zero, takes the place of the databases.
	Backup uint64
	// Uneven says that the disks are of different moments.
	Uneven bool
}

type takeOverRequest struct {
	Incarnation uint64
	Partitions  []paddock.Partition
	Uneven      bool
}

// A probe asks whether replicas have seen later terms. It comes back with only the questions whose answer is no.
type probe struct {
	From      roster.ServerID
	Serial    uint64
	Questions []question
}

type question struct {
	Partition            paddock.Partition
	Replica, Term, Round uint64
}

// A chunk is part of a snapshot.
type chunk struct {
	Partition paddock.Partition
	// Progress is what the receiving replica's will be.
	Progress raftlog.Progress
	// Stream is the same for all chunks of a snapshot, and Number counts them from 0.
	Stream, Number uint64
	Writes         []byte `msg:",zerocopy"`
	Last           bool
}

// A chunkReceipt says whether the replica now has all that the snapshot holds.
type chunkReceipt struct{ CaughtUp bool }

type digestRequest struct {
	Partition paddock.Partition
	// Awaited means that something waits for the outcome.
	Awaited bool
}

// A digest is the hash of a replica's state as of an entry.
type digest struct {
	Replica uint64
	At      raftlog.Position
	Sum     uint64
	// Unfinished, unless it is zero, says that there is no Sum yet. It rises as the hashing goes on.
	Unfinished uint64
}

func pack(p paddock.Partition, m *pb.Message) message {
	packed := message{
		Partition: p, Type: m.GetType(), From: m.GetFrom(), To: m.GetTo(),
		Term: m.GetTerm(), LogTerm: m.GetLogTerm(), Index: m.GetIndex(), Commit: m.GetCommit(),
		Reject: m.GetReject(), RejectHint: m.GetRejectHint(), Context: m.GetContext(),
		Entries: make([]raftlog.Entry, len(m.GetEntries())),
	}
	for i, e := range m.GetEntries() {
		packed.Entries[i] = raftlog.Entry{Term: e.GetTerm(), Index: e.GetIndex(), Type: e.GetType(), Data: e.GetData()}
	}
	return packed
}

func (m *message) unpack() *pb.Message {
	entries := make([]*pb.Entry, len(m.Entries))
	for i := range m.Entries {
		entries[i] = m.Entries[i].Unpack()
	}
	return &pb.Message{
		Type: &m.Type, From: &m.From, To: &m.To,
		Term: &m.Term, LogTerm: &m.LogTerm, Index: &m.Index, Commit: &m.Commit,
		Reject: &m.Reject, RejectHint: &m.RejectHint, Context: m.Context, Entries: entries,
	}
}
