package namespace

import (
	"slices"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/schema"
)

// A file lacks the bytes of a broken intent for as long as the two have the same version. So each change takes those intents along to the
// version that it makes, and leaves one behind only when all that it was Missing has been overwritten or cut off.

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
	var spans []schema.Span
	for _, w := range r.Writes {
		if !w.Append {
			spans = append(spans, schema.Span{From: w.Start, To: w.Start + uint64(w.Piece.Length-w.Unused)})
		}
	}
	if len(spans) > 0 {
		c.replaceMissing(file, spans...)
	}
	if len(spans) < len(r.Writes) {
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
func (c *Call) replaceMissing(file node, spans ...schema.Span) {
	var kept []schema.Intent
	for _, intent := range file.intents() {
		lacks := intent.Version == file.Version
		if intent.State == schema.Writing {
			lacks = intent.Epoch != c.Epoch && intent.Version != unknownVersion && StandingOf(c.Tx, file.id.Partition(), intent.Epoch).Fenced
		}
		if lacks {
			intent.Missing = spansWithout(missing(intent), spans)
		}
		if lacks && len(intent.Missing) == 0 {
			if intent.State == schema.Writing || !intent.Lasting {
				continue
			}
			intent.Version-- // it still owes one refusal, since a writer has not heard
		}
		kept = append(kept, intent)
	}
	file.setIntents(kept)
}

// spansWithout returns what the cuts leave of the spans. It passes over a cut that would leave too many.
func spansWithout(spans, cuts []schema.Span) []schema.Span {
	for _, cut := range cuts {
		var left []schema.Span
		for _, s := range spans {
			if s.From < cut.From {
				left = append(left, schema.Span{From: s.From, To: min(s.To, cut.From)})
			}
			if s.To > cut.To {
				left = append(left, schema.Span{From: max(s.From, cut.To), To: s.To})
			}
		}
		if len(left) <= schema.MaxMissing {
			spans = left
		}
	}
	return spans
}
