package client

import "github.com/paddockfs/paddock"

// LostHandles returns, by file, the handles through which a lock was taken that a fence has ended, and that its owner still believes in.
func (c *Client) LostHandles() map[paddock.Inode]map[*Handle]bool {
	lost := map[paddock.Inode]map[*Handle]bool{}
	for _, f := range c.files.all() {
		for _, l := range c.lockers.matching(f.inode, (*locker).isLost) {
			if lost[f.inode] == nil {
				lost[f.inode] = map[*Handle]bool{}
			}
			lost[f.inode][l.handle.Load()] = true
		}
	}
	return lost
}
