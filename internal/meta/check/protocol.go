package check

import (
	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/block"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/net/wire"
)

//go:generate go tool msgp -io=false -tests=false -unexported
//msgp:limit arrays:1048576
//msgp:vartuple Subject Finding Salvage slice sliceReply share planRequest planReply mendRequest mendReply releaseRequest doubtsRequest doubtsReply ScrubRequest State

const operators = paddock.RoleServer | paddock.RoleAdmin

// These calls go to the leader of the partition that they name. All are safe to repeat.
var (
	planMethod    = wire.Method[planRequest, planReply]{ID: 600, Name: "check.Plan", Roles: operators}
	examineMethod = wire.Method[slice, sliceReply]{ID: 601, Name: "check.Examine", Roles: operators}
	mendMethod    = wire.Method[mendRequest, mendReply]{ID: 602, Name: "check.Mend", Roles: operators}
	releaseMethod = wire.Method[releaseRequest, wire.Empty]{ID: 604, Name: "check.Release", Roles: operators}
	doubtsMethod  = wire.Method[doubtsRequest, doubtsReply]{ID: 605, Name: "check.Doubts", Roles: operators}
	// GetState goes to any metadata server, which asks every partition.
	GetState = wire.Method[wire.Empty, State]{ID: 606, Name: "check.GetState", Roles: paddock.RoleAdmin}
	// Scrub changes the scrubber's settings, if it is asked to, and says how the scrubber stands. It goes to the control partition.
	Scrub = wire.Method[ScrubRequest, schema.Scrub]{ID: 603, Name: "check.Scrub", Roles: paddock.RoleAdmin}
)

// A State says whether the filesystem needs fsck.
type State struct {
	// AwaitsRepair says that some partition has gone back in time since the last repair.
	AwaitsRepair bool
}

// A Kind names a way in which the filesystem can be wrong.
//
// Kinds are in the order in which they are repaired, and none is repaired while
// an earlier one remains. Evidence is used before it is tidied away: an extent is
// restored from the reverse map before that is corrected from the extents, and
// space is freed last of all.
type Kind uint8

// The kinds.
const (
	BadRecord             Kind = iota // a key or a value makes no sense
	MissingInode                      // rows belong to an inode that has no record
	WrongType                         // a record's type does not suit its rows
	MisplacedExtent                   // extents overlap, or pass the end of their file
	MissingExtent                     // the reverse map has bytes that the file has lost
	WrongOwner                        // an extent is not in the reverse map, or not rightly
	DoubleOwned                       // two files claim the same bytes of an arena
	StrayOwner                        // the reverse map has a piece that no extent uses
	WrongAllocation                   // a file's extents do not add up to its Allocated
	WrongEntry                        // an entry contradicts the inode that links to it
	DanglingEntry                     // an entry leads nowhere, or is in no directory
	MissingLink                       // an inode does not know one of its names
	Unreachable                       // an inode has no name, and was not unlinked
	StrayLink                         // an inode claims a name that it lacks, or a directory has two
	DetachedCycle                     // directories are each other's ancestors
	WrongCount                        // of subdirectories or attributes
	WronglyCondemned                  // something in use is listed as unlinked or dead
	UnfinishedFence                   // a fence is recorded, but not in force everywhere
	UnfinishedTransaction             // a transaction is half done, and no leader can finish it
	UnrecordedArena                   // files use an arena that only block servers know
	WrongIndex                        // the healer's indexes differ from an arena's record
	BadCopy                           // a copy of a piece is missing or corrupt, and another is sound
	LostData                          // no copy of a piece is sound
	StrayArena                        // only block servers know an arena, and nothing uses it
	LeakedSpace                       // sealed bytes belong to nothing, and nobody is about to free them
	WrongAccount                      // a partition's counter, or a directory's usage, differs from what it counts
	LostHistory                       // a snapshot has an extent whose piece has no Owner
	UnusedHolder                      // a piece is kept for snapshots, and none has it
	// KnownLoss is no problem. It is a loss about which a repair can do no more.
	KnownLoss
	// StaleSetting is a copy of a trash policy, a scratch mark or a quota's state that differs from its source.
	StaleSetting
)

type rule uint8

const (
	recordRule rule = iota
	contentsRule
	namesRule
	ancestryRule
	entryRule
	ownerRule
	fenceRule
	transactionRule
	// The evidence for these lies partly outside any one transaction.
	pieceRule
	arenaRule
	accountRule
	// These are decided in one transaction, like the first.
	chargeRule
	totalRule
	inheritanceRule
	quotaRule
)

// A Subject is a rule, and the key to apply it to.
type Subject struct {
	Rule rule
	Key  string
}

// A Finding is one thing that is wrong.
type Finding struct {
	Kind   Kind   `json:"kind"`
	Detail string `json:"detail"`
	// Inode is the file concerned, if there is one, and Path is where it is.
	Inode paddock.Inode `json:"inode,omitempty"`
	Path  string        `json:"path,omitempty"`
	// Bytes is how much space is concerned.
	Bytes uint64 `json:"bytes,omitempty"`
	// Loss says that some of the file's bytes are gone.
	Loss bool `json:"-"`

	Subject Subject      `json:"-"`
	Piece   schema.Piece `json:"-"`
	// Sound and Unsound name block servers.
	Sound, Unsound []string `json:"-"`
	// Origins are those of a Piece that is lost.
	Origins schema.Origins `json:"-"`
	// Rivals have as good a claim to the Piece, so a repair lists them all.
	Rivals []paddock.Inode `json:"-"`
	// InUse has the parts that the file uses of a lost Piece, if a salvage may have forgotten its split.
	InUse []block.Range `json:"-"`
	// SnapshotPaths are the earlier versions of the file that have the lost Piece too.
	SnapshotPaths []string `json:"-"`
	// MayHaveMoved says that the Piece seems lost after a salvage, and that no repair has searched for it.
	MayHaveMoved bool `json:"-"`
}

// A Salvage is a readable piece with the bytes of a finding's Piece. It is zero if they could not be read.
type Salvage struct {
	Piece schema.Piece
	// Token is what it was written under, if it is a fresh copy.
	Token paddock.Token
	// IsUnchecked says that the first writer's checksums do not vouch for all of it.
	IsUnchecked bool
}

// A part is one of the scans that make up a pass.
type part uint8

const (
	nodesPart    part = iota // by inode: records, entries and extents
	ownersPart               // by arena: the partition's reverse map
	ledgerPart               // whole: the partition's other tables
	dataPart                 // by inode: every copy of every piece, against its checksums
	accountsPart             // whole: the partition's counters
	arenasPart               // by arena: all partitions' reverse maps, against the block servers
	straysPart               // whole: the block servers' lists, against the arenas' records
	sizesPart                // by inode: the charges, against the directories' totals
	settingsPart             // by inode: the copies of settings, against their sources
)

// A slice is as much of a part as one call examines.
type slice struct {
	Partition paddock.Partition
	Part      part
	// It runs from the number From towards To, and stops after about Limit inodes, pieces or arenas.
	From, To uint64
	Limit    int
	// Salt, unless it is zero, asks for a tally.
	Salt uint64
	// Doubted has a bit for each bucket of the tally whose references are to be looked up one by one.
	Doubted []byte
	// Share, unless it is zero, limits dataPart and sizesPart to the inodes that leave Turn when divided by it.
	Share, Turn uint64
	// Divisible lets dataPart stop within a file, which older callers would not understand.
	// Offset, unless it is zero, is where in the file From it begins.
	Divisible bool
	Offset    uint64
	// FinishCuts has nodesPart give back the space that truncations and punches have left hidden, if it finds nothing wrong.
	FinishCuts bool
	// Unexplained has arenasPart look only for leaked bytes, a piece at a time.
	Unexplained bool
	// Suspects has sizesPart put these directories to the rule for totals, and scan nothing.
	Suspects []paddock.Inode
	// After, unless it is empty, has nodesPart go on with the entries of the directory From that follow this key.
	After string
}

type sliceReply struct {
	// Next is where the next slice begins. It is To when nothing is left.
	Next     uint64
	Findings []Finding
	Tally    []uint64
	// Examined counts what Limit does. Files counts the regular files that have a name.
	Examined, Files int64
	// PendingBytes belong to no file, and are on their way to being freed.
	PendingBytes uint64
	// Untidy arenas are empty, worth compacting or due for a sweep. That is no problem, and a sweep sets it right.
	Untidy []paddock.ArenaID
	// Silent names block servers whose copies could not be examined.
	Silent []string
	// These are the next slice's Offset and After.
	NextOffset uint64
	NextAfter  string
	// Shares are what sizesPart has seen of each directory's usage. More than maxSizeShares means that some are missing.
	Shares []share
	// SizesTally stands for them in a first tally of nodesPart. DoubtsSizes says that a charge or a total may be wrong by itself.
	SizesTally  uint64
	DoubtsSizes bool
	// Unreadable pieces are corrupt on some server, and sound on none that answered. They cannot be mended or called lost while any is away.
	Unreadable []Finding
	// OfSettings says that settingsPart was examined. A server of level 1 takes that for another part, and finds nothing.
	OfSettings bool
}

// A share is one slice's part in the sum that a directory's usage must satisfy.
type share struct {
	Dir paddock.Inode
	// Excess is what is stored for the directory, less what it holds. The shares of a sound directory add up to zero.
	Excess schema.Usage
	// Parent is the directory that its record is charged to, and Keepers are those that have a total for it.
	Parent  paddock.Inode
	Keepers []paddock.Inode
}

type planRequest struct{ Partition paddock.Partition }

// A planReply has the counters by which a pass is cut into slices. They may be wrong: that only makes the cut uneven.
type planReply struct {
	Inodes, OwnedBytes, LastSerial, LastArena int64
	// FirstSerial and FirstArena are where most of the numbers in use begin.
	FirstSerial, FirstArena int64
	// Salvaged says that the partition keeps orphans from being freed, until a releaseRequest.
	Salvaged bool
	// Doubts says that a doubtsRequest has something to list.
	Doubts bool
}

// A doubtsRequest asks for a page of the files that repairs have changed and not reported, from the one that follows After.
type doubtsRequest struct {
	Partition paddock.Partition
	After     string
	// Checker, unless it is zero, has reported them, and they are forgotten.
	Checker paddock.Epoch
}

type doubtsReply struct {
	// Files have only an Inode and a Path.
	Files []Finding
	// Last is the next request's After. It is empty if there is no more.
	Last string
}

type releaseRequest struct {
	Partition paddock.Partition
	Checker   paddock.Epoch
	// OfSettings says that the checker has compared the settings with their copies. One of level 1 does not.
	OfSettings bool
}

type mendRequest struct {
	Finding Finding
	Salvage Salvage
	// Checker is the offline checker's epoch. Without one, only the safe kinds are mended.
	Checker paddock.Epoch
}

type mendReply struct {
	// Blocked says that the finding must wait for another repair. If neither is set, it no longer held.
	Mended, Blocked bool
	FreedBytes      uint64
	// Risky says that the finding's file may not be as it was written.
	Risky bool
}

// A ScrubRequest changes the settings that it has.
type ScrubRequest struct {
	Paused *bool
	Rate   *int64
	// FoundLoss is the outcome of a whole pass that was made apart from the scrubber.
	FoundLoss *bool
	// LossesBefore is as in schema.ScrubPass.
	LossesBefore uint64
}
