package client

import (
	"fmt"
	"syscall"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/paddockfs/paddock"
)

// Python's shutil.move and Perl's File::Copy answer any error of rename(2) by copying, which would put an incomplete file in place after all.
// So the thread that was refused a new name is also refused its next open of that file or directory. Everybody else can read it.

// watchedMovers is more threads than are between a refused rename and their next open.
const watchedMovers = 1024

// refusedMoves has the inode that each thread was last refused a name for.
type refusedMoves = *lru.Cache[uint32, paddock.Inode]

func newRefusedMoves() refusedMoves {
	moves, _ := lru.New[uint32, paddock.Inode](watchedMovers) // fails only for a size below 1
	return moves
}

// NoteMove takes the outcome of a rename or a link of the inode.
func (c *Client) NoteMove(who Caller, inode paddock.Inode, err error) {
	if errno := paddock.Errno(err); errno == syscall.EIO || errno == syscall.ENOSPC {
		c.refusedMoves.Add(who.Thread, inode)
	} else if c.refusedMoves.Contains(who.Thread) {
		c.refusedMoves.Remove(who.Thread)
	}
}

func (c *Client) checkNoCopy(who Caller, inode paddock.Inode) error {
	if refused, ok := c.refusedMoves.Peek(who.Thread); !ok || refused != inode || who.Thread == 0 {
		return nil
	}
	c.refusedMoves.Remove(who.Thread)
	return fmt.Errorf("inode %d may lack bytes, and this thread has just been refused its move: %w", inode, syscall.EIO)
}
