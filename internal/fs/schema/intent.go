package schema

import (
	"cmp"
	"slices"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/kv"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:limit arrays:65536
//msgp:vartuple Intents Intent

// Intents are the reasons why a file may lack bytes. See fs/namespace/intent.go.
type Intents struct{ List []Intent }

// An Intent says that an epoch began to write the file, and has not finished with a good close or sync.
type Intent struct {
	Epoch paddock.Epoch
	// Number tells apart the losses that the epoch's mount has reported. It is 0 in any other intent.
	Number uint64
	// Version is the file's, as the epoch left it. That of a broken intent follows the file's until nothing is Missing.
	Version uint64
	// NoRoom says that the writes found the disks full.
	NoRoom bool
	// Lasting says that the intent counts for later versions too, until the file is emptied.
	Lasting bool
	State   IntentState
	// Missing has the bytes that were lost, and have not been overwritten or cut off since. If it is empty they may be anywhere, so level 1 can drop it.
	// While the epoch is Writing, it has those that its death could lose.
	Missing []Span
	// WasAnywhere says that Missing is what overwrites have left of every offset. Level 1 drops the two together.
	WasAnywhere bool
}

// MaxMissing bounds the spans that a mount reports for one loss.
const MaxMissing = 16

// JoinSpans returns at most so many spans, in order and apart, that cover all the given ones.
func JoinSpans(most int, spans ...[]Span) (joined []Span) {
	byStart := func(a, b Span) int { return cmp.Compare(a.From, b.From) }
	for _, span := range slices.SortedFunc(slices.Values(slices.Concat(spans...)), byStart) {
		if last := len(joined) - 1; last >= 0 && (span.From <= joined[last].To || len(joined) == most) {
			joined[last].To = max(joined[last].To, span.To)
		} else {
			joined = append(joined, span)
		}
	}
	return joined
}

// An IntentState says what has become of an intent's writes.
type IntentState uint8

const (
	// Lost says that the mount has dropped writes which it had accepted. Formats 1 to 5 stored no other state.
	Lost IntentState = iota
	// Writing says that the mount may hold writes which it has accepted and not published.
	Writing
	// Unfinished says that the mount was fenced while it was Writing, or that each writer has had the error of a loss.
	Unfinished
	// Refused is Unfinished, after a rename or a link has failed for it.
	Refused
)

// IntentKey names the row by which the fence of an epoch finds a file that it is Writing.
func IntentKey(e paddock.Epoch, file paddock.Inode) kv.Key {
	return OpenIntents.key(file.Partition(), "", uint64(e), uint64(file))
}

// IntentsOf returns the epoch's rows in p.
func IntentsOf(p paddock.Partition, e paddock.Epoch) kv.Range {
	return kv.Prefix(OpenIntents.key(p, "", uint64(e)))
}

// IncompleteKey names the row which says that a file beneath dir has been incomplete. Only its own record says if it still is.
func IncompleteKey(dir, file paddock.Inode) kv.Key {
	return IncompleteFiles.key(dir.Partition(), "", uint64(dir), uint64(file))
}
