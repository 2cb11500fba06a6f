package client

import "slices"

// A database writes to its log, and then says so in a map of its index. No other node may see that map before those writes.

// noteWrite remembers a draft that is written under its delegation, as such a log is.
func (d *draft) noteWrite() {
	d.file.mu.Lock()
	defer d.file.mu.Unlock()
	if len(d.pieces) > 0 && d.life.delegations.Guards(d.file.inode) {
		d.ordered = true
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

// heedDroppedLogs does the same for writes that were dropped before anybody came to publish them for the map's sake.
// A writer that has had the error tells of none.
func (d *draft) heedDroppedLogs() {
	d.file.mu.Lock()
	defer d.file.mu.Unlock()
	if d.mapped && d.life.delegations.Guards(d.file.inode) && d.file.client.losses.anyOrderedUnheard(&d.heeded) {
		d.life.delegations.LoseStores(d.file.inode)
	}
}

// anyOrderedUnheard looks at the losses that are later than *through, which it moves on.
func (ls *losses) anyOrderedUnheard(through *uint64) bool {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	since := *through
	if *through = ls.numbered; since == *through {
		return false
	}
	for _, its := range ls.byInode {
		if slices.ContainsFunc(its, func(l *loss) bool { return l.number > since && l.ordered && !l.isTold() }) {
			return true
		}
	}
	return false
}
