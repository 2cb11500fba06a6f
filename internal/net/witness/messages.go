package witness

//go:generate go tool msgp -io=false -tests=false -unexported
//msgp:limit maps:65536 arrays:65536
//msgp:vartuple statement Mark Boot View gap

// testimony is what a witness knows, and what its ledger holds.
type testimony struct {
	// Format is zero in a ledger of format 1, and in a message.
	Format   int `msg:",omitempty"`
	Founding uint64
	// Incarnation rises with each restore, which makes every earlier mark void.
	Incarnation uint64 `msg:",omitempty"`
	// Marks has the highest known mark of each metadata server, by name.
	Marks map[string]uint64

	// The rest is evidence against whoever has it, so no other witness takes it over. See recorded.go.

	// Seen and Lineages are as in View, and are never changed in place.
	Seen     Recorded           `msg:",omitempty"`
	Lineages map[string]Lineage `msg:",omitempty"`
	// Rollback is the last boot that said it had lost a mark in Seen, and Abandoned says that one has abandoned such a mark.
	Rollback  uint64 `msg:"LostBy,omitempty"`
	Abandoned bool   `msg:",omitempty"`

	Format1Seen map[string]uint64 `msg:"Recorded,omitempty"`

	// Overheard is as Seen, for the servers to which this one is an outsider. A program of level 1 drops it, and so only knows less.
	Overheard Recorded `msg:",omitempty"`
}

// A statement is either side's part in an exchange.
type statement struct {
	Testimony testimony
	// Teller is a metadata server that has judged its disk, and Recorded its own last recorded mark.
	Teller   string
	Recorded Mark
	// Lineage is the end of the teller's. It comes only with an introduction.
	Lineage Lineage
	// Judged is a mark of the teller's earlier boots, which the witness has shown it. Lost and Abandons are as in Lineage.
	// In a reply, Abandons is about the mark that the caller has Seen.
	Judged         Mark
	Lost, Abandons bool
	// Asker is a server that is judging its disk. A reply says whether the witness has Outlived it: see neighbours.go.
	Asker    string
	Outlived bool
}

// A Mark is a point in one metadata server's history. Two copies of a disk reach the same counts, but never in the same boot.
type Mark struct{ Boot, Count uint64 }

// Recorded has a recorded mark of some metadata servers, by name. See recorded.go.
type Recorded map[string]Mark

// A Lineage lists the boots that led to a disk, the oldest first. It is kept on that disk, so it goes back with a copy.
type Lineage []Boot

// A Boot is one start of a metadata server.
type Boot struct {
	// ID is random.
	ID uint64
	// Last is the mark that the next boot found.
	Last uint64
	// Vouched means that it did not wait for its witnesses.
	Vouched bool
	// First is the mark that it began with, if it was of format 1. Those boots all have the ID zero.
	First uint64
}

// A format1Ledger is what a ledger of format 1 knows of the servers' starts.
type format1Ledger struct {
	Marks map[string]uint64
	// Gaps has the newest first.
	Gaps []gap
}

// A gap is the marks between two, which a server skipped at a start.
type gap struct {
	Server        string
	After, Before uint64
}

// A View is what a witness has been told first hand: each server's last recorded mark, and the boots that led to it. See forks.go.
type View struct {
	Seen     Recorded
	Lineages map[string]Lineage
}

// A Sighting is what a Bystander has seen.
type Sighting struct {
	Founding, Incarnation uint64
	Marks                 Recorded
}

// A Verdict says whether the servers have abandoned what was seen. If not, it may bring that up to date.
type Verdict struct {
	WentBack bool
	Newer    Sighting
}
