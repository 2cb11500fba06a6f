package witness

// Metadata servers that all start on a backup pass for current if no block server is up to say otherwise.
// One that starts later still has recorded marks in the gaps that they skipped, and arenas of that lost history.
// It is too late to call their disks old, but not to keep them from freeing those bytes.
//
// A rollback is named by the mark that its start skipped to, so a later one has a greater number.

// Evidence returns what this witness can show of a rollback: the latest that it has noticed, and its recorded marks.
func (w *Witness) Evidence() (rollback uint64, marks Recorded) {
	known := w.latest.Load()
	return known.Rollback, known.Recorded
}

// RollbackPast returns the latest rollback that this witness knows to have skipped one of the marks, or zero.
func (w *Witness) RollbackPast(marks Recorded) uint64 { return w.latest.Load().rollbackPast(marks) }

// rollbackPast differs from abandons in counting a start that was vouched for, since nobody may have known better.
func (t *testimony) rollbackPast(marks Recorded) uint64 {
	for i, g := range t.Gaps {
		if g.has(marks[g.Server]) && !anyUndoes(t.Gaps, i) {
			return g.Before
		}
	}
	return 0
}
