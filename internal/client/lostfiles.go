package client

import "github.com/paddockfs/paddock"

// LostLocks returns the files that had a lock which a fence has ended, and which its owner still believes in.
// Each has the takers of those locks, as far as they are known.
func (c *Client) LostLocks() map[paddock.Inode][]Taker {
	lost := map[paddock.Inode][]Taker{}
	for _, f := range c.files.all() {
		for _, l := range c.lockers.matching(f.inode, (*locker).isLost) {
			takers := lost[f.inode]
			if taker, _ := l.holding.takenBy(); taker != nil {
				takers = append(takers, taker)
			}
			lost[f.inode] = takers
		}
	}
	return lost
}

// HasLostLock reports whether the file is one of those.
func (c *Client) HasLostLock(inode paddock.Inode) bool {
	return len(c.lockers.matching(inode, (*locker).isLost)) > 0
}

// dropUnheardCloses ends the caller's lost locks whose files have been closed with no call of DropLocks.
func (c *Client) dropUnheardCloses(who Caller) {
	fenced := c.lockers.fenced.Load()
	if fenced == nil {
		return
	}
	for _, l := range *fenced {
		if taker, _ := l.holding.takenBy(); taker == nil || !l.isOf(who) || !taker.HasClosed() {
			continue
		}
		c.lockers.remove(l.file.inode, func(other *locker) bool { return other == l })
		l.hold(nil)
		c.spawn(l.retire)
	}
}
