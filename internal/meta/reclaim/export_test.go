package reclaim

// AgeServers has the servers that are running seem to be of a release that takes no notes, until undo is called.
func AgeServers() (undo func()) {
	id := takesNotes.ID
	takesNotes.ID = 799
	return func() { takesNotes.ID = id }
}
