package api

import (
	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/net/wire"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple SetIntentRequest

// SetIntent goes to the leader of the inode's partition.
var SetIntent = fileMethod[SetIntentRequest, wire.Empty](439, "SetIntent")

// A SetIntentRequest stores or removes an intent of the calling epoch, where no create, truncation or publication can take that along.
type SetIntentRequest struct {
	Change
	Inode paddock.Inode
	// Writing says whether the epoch is writing the file.
	// Beside a Loss it changes no other intent, and says that the loss follows every change that the epoch has made so far.
	Writing bool
	// Loss reports writes that the mount has dropped. It replaces an earlier report with its Number.
	Loss *schema.Intent
	// Within, unless it is 0, promises that no write will pass that offset before the next such request. Level 1 ignores it, so the writes may then be anywhere.
	Within uint64
	// Late says that the Loss is of an earlier epoch, whose fence found no intent. Level 1 ignores it, and counts the loss only if the file has not changed.
	Late bool
}
