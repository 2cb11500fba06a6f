package schema

//go:generate go tool msgp -io=false -tests=false
//msgp:limit arrays:65536
//msgp:vartuple Scrub ScrubCursor ScrubPass

// A Scrub is the scrubber's settings, and how far it has come.
type Scrub struct {
	Paused bool
	// Rate is in inodes a second. Zero asks for whatever covers the filesystem in a day.
	Rate int64
	// Passes counts those that are finished, of which Last is the latest.
	Passes        uint64
	Last, Current ScrubPass
	// Cursors has one for each partition and then one for the arenas. It is empty between passes.
	Cursors []ScrubCursor
	// FoundLoss says that some file has lost data. It stays set until a later pass reads all the data, and finds none.
	FoundLoss bool
	// Losses counts the times that it has been set.
	Losses uint64
}

// A ScrubCursor is the scan that is under way, and the number that it has reached.
type ScrubCursor struct {
	Part uint8
	From uint64
	// Offset is how far into the file From its data has been read.
	Offset uint64
	// After is the last key that has been looked up in the directory From.
	After string
}

// A ScrubPass sums up one pass, or as much of it as is done.
type ScrubPass struct {
	Began, Ended    int64
	Files           int64
	ReclaimedBytes  uint64
	RepairedExtents int64
	// Mended and Unmended count findings. LostPieces are those that no copy has.
	Mended, Unmended, LostPieces int64
	// Tangled says that metadata is wrong in a way that makes it unsafe to free leaked space.
	Tangled bool
	// Partial says that some block server was not examined, so a loss may have gone unseen.
	Partial bool
	// LossesBefore is what Scrub.Losses was when it began.
	LossesBefore uint64
}
