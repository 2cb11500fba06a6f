package namespace

import (
	"slices"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
)

// A file lacks the bytes of a broken intent for as long as the two have the same version. So each change takes those intents along to the
// version that it makes, and leaves one behind only when all that it was Missing has been overwritten or cut off.

// maxGaps bounds the spans to which overwrites may split all that one file is Missing.
const maxGaps = 1024

// missing returns where the file may lack the intent's bytes.
func missing(intent schema.Intent) []schema.Span {
	if len(intent.Missing) == 0 {
		return []schema.Span{{To: maxFileBytes}}
	}
	return intent.Missing
}

// barsOnlyWhileEmpty is true of a fenced epoch's intent from before the file was last emptied. See breakIntent.
func barsOnlyWhileEmpty(intent schema.Intent) bool {
	return intent.Epoch != 0 && intent.Number == 0 && !intent.Lasting
}

// advanceIntents follows a change that the epoch has made to the file's bytes.
func (n node) advanceIntents(epoch paddock.Epoch) {
	intents := n.intents()
	for i, intent := range intents {
		if intent.State == schema.Writing && intent.Epoch == epoch ||
			intent.State != schema.Writing && intent.Version+1 == n.Version && !barsOnlyWhileEmpty(intent) {
			intents[i].Version = n.Version
		}
	}
	n.setIntents(intents)
}

// noteWrites follows markWritten in a publication. An append replaces nothing, and nor does a copy of the file's own bytes.
func (c *Call) noteWrites(file node, r *api.PublishRequest) {
	if len(r.OrIfExtents) > 0 || !file.hasIntentsBeside(c.Epoch) {
		return
	}
	var written, pages []schema.Span
	for _, w := range r.Writes {
		if span := (schema.Span{From: w.Start, To: w.Start + uint64(w.Piece.Length-w.Unused)}); w.Mapped {
			pages = append(pages, span)
		} else if !w.Append {
			written = append(written, span)
		}
	}
	overwrites := len(written) + len(pages)
	if overwrites > 0 {
		c.replaceMissing(file, written, pages)
	}
	if overwrites < len(r.Writes) {
		file.goOnAsLog()
	}
}

// hasIntentsBeside is false if the file has only the one which says that the epoch is writing it.
func (n node) hasIntentsBeside(epoch paddock.Epoch) bool {
	return n.Intents != nil && slices.ContainsFunc(n.Intents.List, func(intent schema.Intent) bool { return intent.State != schema.Writing || intent.Epoch != epoch })
}

// goOnAsLog lets a file that has been appended to since a loss take a free name, after one refusal. It still replaces nothing.
// Otherwise a log that once lost a line could never be put away, nor any directory above it.
func (n node) goOnAsLog() {
	intents := n.intents()
	for i := range intents {
		if intents[i].State == schema.Lost {
			intents[i].State = schema.Unfinished
		}
	}
	n.setIntents(intents)
}

// replaceMissing follows markWritten in a change that overwrites the spans, or cuts them off.
// That is nothing to a living writer, whose bytes may land later. A fenced one's intent may have yet to be broken.
//
// Nothing says which bytes of a map's pages were stored to. So those count only for a loss whose bytes no mount has named:
// one that may itself have been of stores, or a dead writer's, of which only a bound is known.
func (c *Call) replaceMissing(file node, spans, pages []schema.Span) {
	intents, room := file.intents(), maxGaps
	for _, intent := range intents {
		room -= len(intent.Missing)
	}
	var kept []schema.Intent
	for _, intent := range intents {
		lacks := intent.Version == file.Version
		if intent.State == schema.Writing {
			lacks = intent.Epoch != c.Epoch && intent.Version != unknownVersion && StandingOf(c.Tx, file.id.Partition(), intent.Epoch).Fenced
		}
		if lacks {
			cuts := spans
			if intent.WasAnywhere = intent.WasAnywhere || len(intent.Missing) == 0 || intent.Number == 0; intent.WasAnywhere {
				cuts = slices.Concat(spans, pages)
			}
			room += len(intent.Missing)
			intent.Missing = spansWithout(missing(intent), cuts, room)
			room -= len(intent.Missing)
		}
		if !lacks || len(intent.Missing) > 0 {
			kept = append(kept, intent)
		}
	}
	file.setIntents(kept)
}

// holesIn returns the parts of the spans that no extent has. It reads extentsPerStep at most, and takes the file's other bytes for written.
func (n node) holesIn(tx kv.Tx, spans []schema.Span) []schema.Span {
	var written []schema.Span
	for _, s := range spans {
		limit := extentsPerStep / len(spans)
		rows := n.scanExtents(tx, s.From, s.To, limit)
		for _, row := range rows {
			written = append(written, schema.Span{From: row.Record.Start, To: row.Record.End()})
		}
		if len(rows) == limit {
			written[len(written)-1].To = max(written[len(written)-1].To, min(s.To, n.Size))
		}
	}
	return spansWithout(spans, written, maxGaps)
}

// spansWithout returns what the cuts leave of the spans. It passes over a cut that would split one when there are so many already.
func spansWithout(spans, cuts []schema.Span, most int) (left []schema.Span) {
	spans, cuts = schema.JoinSpans(len(spans), spans), schema.JoinSpans(len(cuts), cuts)
	for i, s := range spans {
		for ; len(cuts) > 0 && cuts[0].From < s.To; cuts = cuts[1:] {
			cut := cuts[0]
			if cut.To >= s.To {
				s.To = cut.From
				break // it may reach the next span
			}
			if cut.From <= s.From {
				s.From = max(s.From, cut.To)
			} else if len(left)+len(spans)-i < most {
				left, s.From = append(left, schema.Span{From: s.From, To: cut.From}), cut.To
			}
		}
		if s.From < s.To {
			left = append(left, s)
		}
	}
	return left
}
