package client

import (
	"context"
	"fmt"
	"syscall"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/schema"
)

// Python's shutil.move and Perl's File::Copy answer any error of rename(2) by copying, which would put an incomplete file in place after all.
// So the thread that was refused a new name is also refused the first step of such a copy, once: a read-only open of the file,
// or a mkdir of the new name. That ends when the source is emptied or removed. Everybody else can read it.
//
// The kernel refuses some renames itself, as with EACCES. Those show only as a look-up of the source that no request follows,
// so the servers judge the file at the copy's first step. For mv(1) that is an unlink of the new name.

// watchedMovers is more threads than are between a refused rename and their next step.
const watchedMovers = 1024

type refusedMove struct {
	source paddock.Inode
	to     schema.Link
	// emptiedAt is the source's at the refusal. It is unknown if the servers did not answer.
	emptiedAt uint64
	isKnown   bool
	// from is set if only the kernel has judged the move. Of to, only the name is then known.
	from schema.Link
}

// refusedMoves has each thread's last one.
type refusedMoves = *lru.Cache[uint32, refusedMove]

func newRefusedMoves() refusedMoves {
	moves, _ := lru.New[uint32, refusedMove](watchedMovers) // fails only for a size below 1
	return moves
}

// ExpectMove is for the look-up of a rename's source that may be incomplete. The rename counts as refused until NoteMove.
// If the two names are alike the look-up may be the target's, which isTarget is asked only where that matters.
func (c *Client) ExpectMove(who Caller, from schema.Link, source paddock.Inode, toName string, isTarget func() bool) {
	if last, _ := c.refusedMoves.Peek(who.Thread); from.Name == toName && last.from.Name == toName && last.from != from && isTarget() {
		return
	}
	c.refusedMoves.Add(who.Thread, refusedMove{source: source, from: from, to: schema.Link{Name: toName}})
}

// NoteMove takes the outcome of a rename or a link of the source.
func (c *Client) NoteMove(ctx context.Context, who Caller, source paddock.Inode, to schema.Link, err error) {
	if errno := paddock.Errno(err); errno == syscall.EIO || errno == syscall.ENOSPC {
		ctx, cancel := context.WithTimeout(ctx, reportPatience)
		defer cancel()
		attr, err := c.GetAttr(ctx, source)
		c.refusedMoves.Add(who.Thread, refusedMove{source: source, to: to, emptiedAt: attr.EmptiedAt, isKnown: err == nil})
	} else if c.refusedMoves.Contains(who.Thread) {
		c.refusedMoves.Remove(who.Thread)
	}
}

// CheckReplacement fails if the file with that name is incomplete, as its rename over another would, or if the servers cannot say.
func (c *Client) CheckReplacement(ctx context.Context, who Caller, name schema.Link, file paddock.Inode) error {
	waiting, cancel := c.patiently(ctx)
	defer cancel()
	err := c.awaitReports(waiting, file)
	if err == nil {
		err = c.Rename(ctx, who, api.RenameRequest{FromDir: name.Dir, FromName: name.Name, ToDir: name.Dir, ToName: name.Name, Source: file, AsReplacement: true})
	}
	if errno := paddock.Errno(err); errno != syscall.EIO && errno != syscall.ENOSPC {
		return nil // as when the name has gone
	}
	return err
}

// checkNoCopy fails if the caller's call would begin a copy in the place of its refused move.
func (c *Client) checkNoCopy(ctx context.Context, who Caller, begins func(refusedMove) bool) error {
	move, ok := c.refusedMoves.Peek(who.Thread)
	if !ok || !begins(move) || who.Thread == 0 {
		return nil
	}
	if c.refusedMoves.Remove(who.Thread); move.from.Dir != 0 {
		return c.CheckReplacement(ctx, who, move.from, move.source)
	}
	attr, err := c.GetAttr(ctx, move.source)
	if paddock.Errno(err) == syscall.ESTALE || err == nil && (attr.Links == 0 || move.isKnown && attr.EmptiedAt != move.emptiedAt) {
		return nil
	}
	return fmt.Errorf("inode %d may lack bytes, and this thread has just been refused its move: %w", move.source, syscall.EIO)
}
