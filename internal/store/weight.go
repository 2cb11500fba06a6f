package store

// readWeight is about what a read adds to a message, and costs beside a byte that is written.
const readWeight = 64

// Weight implements kv.Weigher.
func (t *tx) Weight() int {
	weight := t.changeBytes
	for i := range t.parts {
		weight += readWeight * len(t.parts[i].Reads)
	}
	return weight
}
