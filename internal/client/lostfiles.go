package client

import "github.com/paddockfs/paddock"

// LostLocks returns the files that had a lock which a fence has ended, and which its owner still believes in.
func (c *Client) LostLocks() map[paddock.Inode]bool {
	lost := map[paddock.Inode]bool{}
	for _, f := range c.files.all() {
		if len(c.lockers.matching(f.inode, (*locker).isLost)) > 0 {
			lost[f.inode] = true
		}
	}
	return lost
}

// HasLostLock reports whether the file is one of those.
func (c *Client) HasLostLock(inode paddock.Inode) bool {
	return len(c.lockers.matching(inode, (*locker).isLost)) > 0
}
