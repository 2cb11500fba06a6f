package client

import (
	"time"

	"github.com/paddockfs/paddock"
)

const (
	// maxKept bounds what kept files add to a report.
	maxKept = 1 << 17
	// keepWithin is less than the servers wait between a file's last unlink and their census.
	keepWithin = 400 * time.Millisecond
)

// A keptFile is reported as open, though it has no handle.
type keptFile struct {
	since time.Time
	// under is the life whose reports are known to have had the file since before it lost its last name, or nil.
	under *life
}

// Keep keeps a regular file from being freed until LetGo, so that it can be opened even without a name.
// The file must have had a name at some time since asked.
func (c *Client) Keep(inode paddock.Inode, asked time.Time) {
	under, o := c.latest(), c.files
	o.mu.Lock()
	defer o.mu.Unlock()
	file, already := o.kept[inode]
	if !already {
		if len(o.kept) >= maxKept {
			return
		}
		file.since = time.Now()
	}
	if file.since.Sub(asked) < keepWithin {
		file.under = under
	}
	o.kept[inode] = file
}

// LetGo undoes every Keep of the file.
func (c *Client) LetGo(inode paddock.Inode) {
	c.files.mu.Lock()
	defer c.files.mu.Unlock()
	delete(c.files.kept, inode)
}

func (o *openFiles) isKept(inode paddock.Inode, under *life) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.kept[inode].under == under
}
