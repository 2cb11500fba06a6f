package store

// Config returns what the store was opened with.
func (s *Store) Config() Config { return s.config }
