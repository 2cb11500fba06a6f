package block

import (
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/net/wire"
	"github.com/paddockfs/paddock/internal/net/witness"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:limit arrays:2097152 maps:65536
//msgp:vartuple WriteRequest Credit Waiver ReadRequest ReadReply RegisterRequest Description OpenRequest CloseRequest CloseReply
//msgp:vartuple DiscardRequest ArenaRanges DiscardReply DropRequest ListRequest ListReply Listed SurveyRequest SurveyReply
//msgp:vartuple FetchRequest FetchReply MergeRequest MergeReply VerifyRequest VerifyReply MendRequest MendReply SurveyPageRequest SurveyPageReply
//msgp:vartuple Arenas DigestReply
//msgp:tuple Range
//msgp:replace Purpose with:int

// ArenaBytes is the length of every arena. Only what is written takes up room.
const ArenaBytes = 256 << 20

// The calls that move file data.
var (
	// Write appends a piece, and returns once it is synced. It fails with ErrBadToken
	// outside the caller's tenure, and with ENOSPC on a full disk. It must not be repeated.
	Write = wire.Method[WriteRequest, Credit]{ID: 200, Name: "block.Write", Roles: paddock.AnyRole}
	// Read returns all the bytes asked for, or fails with ErrGone.
	Read = wire.Method[ReadRequest, ReadReply]{ID: 201, Name: "block.Read", Roles: paddock.AnyRole}
	// Waive gives back credit that the caller's tenure will not need. It never waits for the disk.
	Waive = wire.Method[Waiver, wire.Empty]{ID: 202, Name: "block.Waive", Roles: paddock.AnyRole}
)

// The calls by which the cluster looks after its block servers. All are safe to repeat.
var (
	// Register goes from a block server to the leader of the control partition, at each start.
	Register = upkeep[RegisterRequest, wire.Empty](210, "Register")
	// Describe says how the server is. It never waits for the disk.
	Describe = upkeep[wire.Empty, Description](211, "Describe")
	// Open begins a tenure. It fails with ErrBadToken if the server has restarted or the token is closed.
	Open = upkeep[OpenRequest, Credit](212, "Open")
	// Close refuses a token and every lesser one, and returns once the writes that they let in are synced.
	Close = upkeep[CloseRequest, CloseReply](213, "Close")

	// Discard durably makes ranges dead, whether or not they were ever written.
	Discard = upkeep[DiscardRequest, DiscardReply](220, "Discard")
	// Drop forgets the server's copy of an arena.
	Drop = upkeep[DropRequest, wire.Empty](221, "Drop")
	// List describes the server's copies, a page at a time.
	List = upkeep[ListRequest, ListReply](222, "List")
	// Survey says exactly which bytes of an arena the server holds, or fails with EMSGSIZE. Call it through FullSurvey.
	Survey = upkeep[SurveyRequest, SurveyReply](223, "Survey")
	// SurveyPage is Survey for as long a stretch of the arena as fits in a page.
	SurveyPage = upkeep[SurveyPageRequest, SurveyPageReply](224, "SurveyPage")
	// Digest says, in one number for each arena, which of its bytes the server holds. It reads nothing from the disk.
	Digest = upkeep[Arenas, DigestReply](225, "Digest")

	// Fetch returns whatever the server holds of some ranges, which are MaxReadBytes long at most in all.
	Fetch = upkeep[FetchRequest, FetchReply](230, "Fetch")
	// Merge brings the server's copy of an arena up to what others hold and have discarded. If it
	// fails with ErrCorrupt over bytes that no source could read, it has brought all the rest.
	Merge = upkeep[MergeRequest, MergeReply](231, "Merge")
	// Verify checks pieces against their checksums, beside the data.
	Verify = upkeep[VerifyRequest, VerifyReply](232, "Verify")
	// Mend replaces a missing or damaged piece with a copy that matches its checksums.
	// It fails with ErrCorrupt if no source has one, and with ErrGone if the piece is dead.
	Mend = upkeep[MendRequest, MendReply](233, "Mend")
	// ClearDamage takes arenas off the Damaged of the server's Description.
	ClearDamage = upkeep[Arenas, wire.Empty](234, "ClearDamage")
)

func upkeep[Request, Reply any](id uint16, name string) wire.Method[Request, Reply] {
	return wire.Method[Request, Reply]{ID: id, Name: "block." + name, Roles: paddock.RoleServer | paddock.RoleAdmin}
}

// A Range is the bytes of an arena from From up to, but not including, To.
type Range struct{ From, To uint64 }

// A WriteRequest carries one piece. Pieces may arrive in any order, but must not overlap.
type WriteRequest struct {
	Arena  paddock.ArenaID
	Token  paddock.Token
	Offset uint64
	Data   []byte `msg:",zerocopy"`
	// Sums is schema.Sums(Data).
	Sums []uint32
	// OnCredit has the tenure's credit pay for the piece, in whole pages.
	OnCredit bool
	// InKeptRoom lets it take the room that is Kept, since its file has reserved that.
	InKeptRoom bool

	wire.Buffer `msg:"-"`
}

// A Credit is all the room that a server has set aside for a tenure so far, spent or not.
type Credit struct{ Bytes uint64 }

// A Waiver cuts a tenure's Credit to KeptBytes, for good.
type Waiver struct {
	Arena     paddock.ArenaID
	Token     paddock.Token
	KeptBytes uint64
}

// MaxReadBytes bounds one read.
const MaxReadBytes = schema.MaxPieceBytes

// A ReadRequest asks for bytes.
type ReadRequest struct {
	Arena  paddock.ArenaID
	Offset uint64
	Length uint32
}

// A ReadReply has them, unchecked: only the reader knows their checksums.
type ReadReply struct {
	Data []byte `msg:",zerocopy"`

	wire.Buffer `msg:"-"`
}

// A RegisterRequest introduces a server.
type RegisterRequest struct {
	Name, Addr, Domain string
	Disk               uint64
	// Origin is the witness.Founding that the disk belongs to. The leader answers EXDEV if it is of another.
	Origin uint64
	// DomainGiven is as in schema.BlockServer.
	DomainGiven bool
	// Level is the program's paddock.Level. The leader answers ErrVersion if that is below the one in force.
	Level int
}

// A Description is a server's account of itself.
type Description struct {
	Name string
	// Boot is drawn at random at each start, and Disk when a disk is first used.
	Boot, Disk           uint64
	UsedBytes, FreeBytes uint64
	// Tenures is how many are open.
	Tenures int
	// Stalled says that the disk has been busy with one sync for too long.
	Stalled bool
	// Origin is as in RegisterRequest.
	Origin uint64
	// ReserveBytes are free beyond FreeBytes, for compaction and for copies from other servers.
	ReserveBytes uint64
	// Rollback and Marks are the Evidence of the server's witness.
	Rollback uint64
	Marks    witness.Recorded
	// Floor is the greatest token that the server would refuse for a new arena.
	Floor paddock.Token
	// Backup is the one that the disk is pinned for, or zero.
	Backup uint64
	// CreditBytes are free beyond FreeBytes, and set aside for open tenures.
	CreditBytes uint64
	// PinnedBytes belong to no file any more, and will be free once Backup ends.
	PinnedBytes uint64
	// Path is where the server's file is, and MountPoint where the filesystem that has it is mounted. They are empty for a device.
	Path, MountPoint string
	// Tally counts the syncs that have added bytes to the disk, and FirstTally those before this start.
	Tally, FirstTally uint64
	// MountRoot is the directory of its filesystem that shows at MountPoint. It is "/" unless that is a bind mount.
	MountRoot string
	// Kept is free beyond FreeBytes.
	Kept Kept
	// File tells the server's file from any copy of it. It is zero for a device.
	File uint64
	// FailedSample says that one of the few pieces that were read at this start was damaged.
	FailedSample bool
	// OldestToken is the least that is open, or zero.
	OldestToken paddock.Token
	// Damaged has some of the arenas in which the server has found a piece that fails its checksum.
	Damaged []paddock.ArenaID
	// GrainBytes is the least room that the disk gives back.
	GrainBytes uint64
}

// An OpenRequest lets the credential named Holder append from Start on.
type OpenRequest struct {
	Boot   uint64
	Arena  paddock.ArenaID
	Token  paddock.Token
	Holder string
	Start  uint64
	// WithCredit sets room aside, for a writer that accepts bytes before it sends them.
	WithCredit bool
	// Purpose says which room its writer may take.
	Purpose Purpose
}

// A CloseRequest ends a tenure, even one whose Open has yet to arrive.
type CloseRequest struct {
	Arena paddock.ArenaID
	Token paddock.Token
}

// A CloseReply confirms that nothing more will be written under the token.
type CloseReply struct {
	// Length is the offset beyond which the copy is untouched.
	Length uint64
	// Uninterrupted says that the server has run since the tenure began. If it has not,
	// its disk may be an old one, and Length proves nothing.
	Uninterrupted bool
}

// ArenaRanges are some ranges of one arena.
type ArenaRanges struct {
	Arena  paddock.ArenaID
	Ranges []Range
}

// A DiscardRequest names bytes that no file has or ever will have.
type DiscardRequest struct{ Arenas []ArenaRanges }

// A DiscardReply says how many of them the server held, and what is left of each arena that was named.
type DiscardReply struct {
	FreedBytes uint64
	Copies     []Listed
	// Boot is the run of the server that answers.
	Boot uint64
	// Backup is the one that the disk was pinned for, or zero.
	Backup uint64
}

// A DropRequest names an arena. If the arena's record is deleted, that is all it needs.
type DropRequest struct {
	Arena paddock.ArenaID
	// If only this copy is to go, Version is that of a record which does not list it, read
	// after Boot was learnt. The request is refused if the server may have been listed since.
	Boot, Version uint64
}

// A ListRequest asks for the copies of arenas that follow After.
type ListRequest struct{ After paddock.ArenaID }

// A ListReply has copies in rising order.
type ListReply struct {
	Copies []Listed
	More   bool
}

// A Listed describes one copy.
type Listed struct {
	Arena paddock.ArenaID
	// Length is the offset that follows its last held byte.
	Length uint64
	// LiveBytes are held. AllocatedBytes is the room that they take, which compaction can lessen.
	LiveBytes, AllocatedBytes uint64
}

// A SurveyRequest names an arena.
type SurveyRequest struct{ Arena paddock.ArenaID }

// A SurveyReply has ranges in order. Both lists are empty if the server has no copy.
type SurveyReply struct{ Held, Dead []Range }

// A SurveyPageRequest says where the stretch begins.
type SurveyPageRequest struct {
	Arena paddock.ArenaID
	From  uint64
}

// A SurveyPageReply has all the ranges up to Next, which is ArenaBytes on the last page.
type SurveyPageReply struct {
	Held, Dead []Range
	Next       uint64
	// PinnedTo is where the last of the arena's chunks that a backup pins ends, or zero.
	PinnedTo uint64
}

// Arenas are some arenas.
type Arenas struct{ IDs []paddock.ArenaID }

// A DigestReply has a number for each of them, which is zero if no byte is held.
type DigestReply struct{ Digests []uint64 }

// A FetchRequest names ranges of an arena.
type FetchRequest struct {
	Arena  paddock.ArenaID
	Ranges []Range
	// Paced has the bytes count against the server's rate for rebuilds.
	Paced bool
}

// A FetchReply has the bytes of Ranges, end to end, and their checksums.
type FetchReply struct {
	Ranges []Range
	Data   []byte `msg:",zerocopy"`
	Sums   []uint32
	// Unreadable has the ranges that are held, and that the disk would not give.
	Unreadable []Range
	// ReadTime is how long the disk took. A server of level 1 does not say, and so is never taken for slow.
	ReadTime time.Duration
}

// A MergeRequest names the addresses of other copies, the preferred one first. All must answer.
type MergeRequest struct {
	Arena paddock.ArenaID
	// Version and Token are from the arena's record.
	Version uint64
	Token   paddock.Token
	Sources []string
	// InKeptRoom lets it take the room that is kept for reservations.
	InKeptRoom bool
}

// A MergeReply says how much was missing.
type MergeReply struct {
	CopiedBytes uint64
	// Unburied says that some bytes are dead on a source, and not here.
	Unburied bool
}

// A VerifyRequest has pieces, as extents record them.
type VerifyRequest struct {
	Pieces []schema.Piece
	// ByStoredSums has a piece count as sound, unread, if the server has stored the same checksums for it.
	ByStoredSums bool
}

// A VerifyReply has the indexes of those that are not held, and of those that fail their checksums.
type VerifyReply struct{ Missing, Corrupt []int }

// A MendRequest names a piece, and the addresses of its other copies.
type MendRequest struct {
	Piece   schema.Piece
	Sources []string
}

// A MendReply says whether the piece needed mending.
type MendReply struct{ Mended bool }
