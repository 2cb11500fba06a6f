package check

import (
	"slices"

	"github.com/paddockfs/paddock/internal/fs/schema"
)

// reservation is the rule that a file's reserved spans are in order, and that its reserved bytes are the holes in them.
// Either cure may leave the partition's sum wrong, which recount then finds.
func (q *inquiry) reservation(n *node) {
	r := n.record.Reserved
	if r == nil {
		return
	}
	holes, end := uint64(0), uint64(0)
	for i, span := range r.Spans {
		if span.From >= span.To || i > 0 && span.From <= end {
			q.find(WrongCount, func() {
				r.Spans = slices.Delete(r.Spans, i, i+1)
				q.save(n.id, &n.record)
			}, "its reserved span from %d to %d is out of order", span.From, span.To).Inode = n.id
			return
		}
		holes, end = holes+span.Length(), span.To
	}
	for _, e := range n.extents {
		holes -= min(holes, r.Overlap(schema.Span{From: e.Start, To: e.End()}))
	}
	if holes != r.Bytes {
		q.find(WrongCount, func() {
			if r.Bytes = holes; holes == 0 {
				n.record.Reserved = nil
			}
			q.save(n.id, &n.record)
		}, "it has %d reserved bytes, not %d", holes, r.Bytes).Inode = n.id
	}
}
