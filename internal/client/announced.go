package client

// A database writes to its log, and then says so in a map of its index. No other node may see that map before those writes.

// noteWrite remembers a draft that is written under its delegation, as such a log is.
func (d *draft) noteWrite() {
	d.file.mu.Lock()
	defer d.file.mu.Unlock()
	if len(d.pieces) > 0 && d.life.delegations.Guards(d.file.inode) {
		d.file.client.ordered.Store(d, nil)
	}
}

// announced returns the other drafts of whose writes a map of this file may tell.
func (d *draft) announced() (others []*draft) {
	d.file.mu.Lock()
	defer d.file.mu.Unlock()
	if !d.mapped {
		return nil
	}
	for other := range d.file.client.ordered.Range {
		if other != d {
			others = append(others, other.(*draft))
		}
	}
	return others
}

// publishAnnounced comes before the release of the file's delegation. A map that tells of writes which are lost is as bad as one that has gone back.
func (d *draft) publishAnnounced() error {
	for _, other := range d.announced() {
		err := other.publishThrough(other.partsSoFar())
		other.file.mu.Lock()
		lost := other.failure() != nil
		other.file.mu.Unlock()
		if lost {
			d.life.delegations.LoseStores(d.file.inode)
		} else if err != nil {
			return err
		}
	}
	return nil
}
