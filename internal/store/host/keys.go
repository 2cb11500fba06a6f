package host

// The keys of the log database:
//
//	m                              the mark that the witnesses know this disk by
//	b                              the boots that led to it
//	i                              the incarnation that its replicas belong to
//	j                              whether the restore that began that incarnation has yet to finish
//	g                              whether what is kept beside the note has a gap: see disk_gap.go
//	n                              the mark of the last start that the note has seen
//	w                              whether another server has shown that the disk went back: see disk_outsiders.go
//	x 0 or 1                       the servers that attestations may be doing without: see disk_seats.go
//	r                              the newest roster
//	a                              the founders' addresses, as described when it was saved
//	s partition                    the ID of this server's replica
//	l partition replica e index    an entry
//	l partition replica h          its term, vote and commit index
//	l partition replica t          the position before its first entry
//
// In the state database a partition's keys begin with its number, and one of them is its progress.
var (
	markKey   = []byte{'m'}
	rosterKey = []byte{'r'}

	describedKey   = []byte{'a'}
	lineageKey     = []byte{'b'}
	incarnationKey = []byte{'i'}
	restoringKey   = []byte{'j'}
	gapKey         = []byte{'g'}
	notedKey       = []byte{'n'}
	wentBackKey    = []byte{'w'}
)

func excusedKey(i byte) []byte { return []byte{'x', i} }
