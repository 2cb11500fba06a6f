package grant

import (
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/net/wire"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:limit arrays:65536
//msgp:vartuple PollRequest PollReply Position FetchRequest Wanted ShelfRequest FetchReply Granted

// These calls go to the leader of the request's partition. All are safe to repeat.
var (
	// Poll confirms recalls, waits up to PollHold for more, and extends the window.
	Poll = wire.Method[PollRequest, PollReply]{ID: 900, Name: "grant.Poll", Roles: paddock.AnyRole}
	// Fetch grants keys and returns their values. It leaves out those that are not worth caching now.
	Fetch = wire.Method[FetchRequest, FetchReply]{ID: 901, Name: "grant.Fetch", Roles: paddock.AnyRole}
	// FetchShelf is Fetch for a directory's inode and, if it lies still, for its ShelfKey, entries, and the inodes of their files.
	FetchShelf = wire.Method[ShelfRequest, FetchReply]{ID: 902, Name: "grant.FetchShelf", Roles: paddock.AnyRole}
)

const (
	// PollHold is how long a poll waits for something to recall.
	PollHold = time.Second
	// MaxFetch bounds the keys of one fetch, and MaxShelf the entries.
	MaxFetch, MaxShelf = 256, 256
	// MaxValueBytes bounds a value that is granted, so that a full shelf of them fits in a message. Only the record
	// of a file with hundreds of names is longer, and calls about such a file go to its server.
	MaxValueBytes = 48 << 10
)

// A WatchID is drawn at random by the mount.
type WatchID uint64

// A Stage says where in the life of its watch a poll comes.
type Stage uint8

// The stages.
const (
	Continue Stage = iota
	Begin          // the watch is new, and holds nothing
	End            // the mount, and its kernel, have dropped everything
)

// A Position counts one leader's recalls to one watch.
type Position struct{ Leader, Recalls uint64 }

// A PollRequest keeps a watch going.
type PollRequest struct {
	Partition paddock.Partition
	Watch     WatchID
	Stage     Stage
	// Done is that of the last reply whose recalls have all taken effect.
	Done Position
	// Unwanted asks for keys to be recalled. Simply handing them back could cross with a fetch of them.
	Unwanted []string
	// Hold, unless it is zero, shortens PollHold.
	Hold time.Duration
}

// A PollReply has keys to drop.
type PollReply struct {
	// Lapsed says that the watch is over.
	Lapsed   bool
	Recalled []string
	Position Position
	// Window is how long the grants stay good, counted from when the request was sent.
	Window time.Duration
}

// A FetchRequest asks for keys.
type FetchRequest struct {
	Partition paddock.Partition
	Watch     WatchID
	Keys      []Wanted
}

// A Wanted is a key to be granted.
type Wanted struct {
	Key string
	// EvenIfNew is for a key that is worth caching though it has just changed, such as one that paths lead through.
	EvenIfNew bool
}

// A ShelfRequest asks for all the entries of a directory, if there are no more than Most.
type ShelfRequest struct {
	Dir   paddock.Inode
	Watch WatchID
	Most  int
	// From, unless it is empty, is the name at which to begin if there are more.
	From string
	// Complete asks for word that there are no others.
	Complete bool
	// StillFor asks for no entries if the directory has changed as lately as this.
	StillFor time.Duration
	// Times asks for the directory's counters too, if it lies still, however many entries it has.
	Times bool
}

// A FetchReply has the keys that were granted. A recall may overtake it, and then wins.
type FetchReply struct {
	Granted []Granted
	// Complete says that the directory has no other entries, for as long as its CompleteKey is granted.
	Complete bool
	// Churning has the keys that were refused, and need not be asked for again within ChurnTime.
	Churning []string
}

// A Granted is a key and its value, which is empty if the key is absent.
type Granted struct {
	Key   string
	Value []byte
}
