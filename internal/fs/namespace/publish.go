package namespace

import (
	"fmt"
	"math"
	"slices"
	"syscall"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/access"
	"github.com/paddockfs/paddock/internal/fs/schema"
)

// extentsPerPublication bounds the extents that one transaction overwrites.
const extentsPerPublication = 16 << 10

var errPublished = fmt.Errorf("piece is published already: %w", syscall.EINVAL)

// Publish makes writes visible, all together or not at all. The user's permission was checked at open.
func (c *Call) Publish(r *api.PublishRequest) (*api.Attr, error) {
	if len(r.Writes) > api.MaxWrites {
		return nil, syscall.EINVAL
	}
	file, err := loadFile(c.Tx, r.Inode)
	if err != nil {
		return nil, err
	}
	if err := file.mayChangeBytes(c.Tx, r.ID.Epoch); err != nil {
		return nil, err
	}
	if !c.meetsCondition(file, r) {
		return nil, api.ErrChanged
	}
	mtime := file.Mtime
	if err := c.markWritten(file); err != nil {
		return nil, err
	}
	if len(r.OrIfExtents) > 0 { // a copy of the file's own bytes
		file.Mtime = mtime
	}
	budget := extentsPerPublication
	for i := range r.Writes {
		if err := c.write(file, &r.Writes[i], &budget); err != nil {
			return nil, err
		}
	}
	if r.IfNoSliver && budget < extentsPerPublication && file.hasSliverBeside(c.Tx, r.Writes) {
		return nil, api.ErrSliver
	}
	if len(r.Writes) > 0 {
		c.noteWrites(file, r)
		file.setWriting(c.Tx, r.ID.Epoch, r.Unclosed)
	}
	if r.SetTimes&api.SetMtime != 0 && access.SetTimes(file.attr(), &c.Caller) == nil {
		c.setTimes(file, &api.SetAttrRequest{Set: r.SetTimes, Atime: r.Atime, Mtime: r.Mtime})
	}
	if r.Release {
		file.Writer = 0
	}
	file.save(c.Tx)
	return file.attr(), nil
}

func (c *Call) meetsCondition(file node, r *api.PublishRequest) bool {
	switch {
	case r.IfVersion == 0 && !r.IfUnwritten, r.IfVersion == file.Version:
		return true
	case r.OrIfNotEmptied:
		return file.EmptiedAt <= r.IfVersion
	}
	return c.coversExpectedExtents(file, r)
}

// coversExpectedExtents reports whether the bytes that r would replace are still those that its sender read.
func (c *Call) coversExpectedExtents(file node, r *api.PublishRequest) bool {
	if len(r.OrIfExtents) == 0 || len(r.Writes) != 1 {
		return false
	}
	w := &r.Writes[0]
	if w.Append || w.Start > file.Size || uint64(w.Piece.Length) > file.Size-w.Start {
		return false
	}
	rows := file.scanExtents(c.Tx, w.Start, w.Start+uint64(w.Piece.Length), len(r.OrIfExtents)+1)
	if r.OrIfExtents[0].Length == api.NoExtents.Length {
		return len(rows) == 0
	}
	return slices.EqualFunc(rows, r.OrIfExtents, func(row schema.Row[schema.Extent], expected schema.Extent) bool {
		e := row.Record
		return e.Start == expected.Start && e.Skip == expected.Skip && e.Length == expected.Length && e.Piece.Equal(&expected.Piece)
	})
}

// write puts the piece in the file, and takes the extents that it overwrites from the budget.
func (c *Call) write(file node, w *api.Write, budget *int) error {
	if err := c.checkPiece(w); err != nil {
		return err
	}
	start, length := w.Start, uint64(w.Piece.Length-w.Unused)
	if w.Append {
		start = file.Size
	}
	switch {
	case start > maxFileBytes-length:
		return syscall.EFBIG
	case c.Tx.Get(schema.OwnerKey(file.id.Partition(), w.Piece.Arena, w.Piece.Offset)) != nil:
		return errPublished
	case file.punch(c.Tx, start, start+length, budget) < start+length:
		return api.ErrFragmented
	}
	file.insert(c.Tx, start, &w.Piece, uint32(length))
	return nil
}

// checkPiece refuses a piece that is misshapen or sealed.
func (c *Call) checkPiece(w *api.Write) error {
	switch piece := &w.Piece; {
	case piece.Length <= w.Unused, piece.Length > schema.MaxPieceBytes, piece.Offset > math.MaxInt64,
		len(piece.Sums) != schema.SumCount(int(piece.Length)):
		return fmt.Errorf("misshapen piece: %w", syscall.EINVAL)
	case w.Token <= c.SealedThrough:
		// Whatever was not published before the seal may have been discarded since.
		return fmt.Errorf("token %d is sealed: %w: %w", w.Token, paddock.ErrBadToken, syscall.EIO)
	}
	return nil
}

// markWritten does to a file's record what every change to its bytes does, unless the caller's credential forbids the change.
// If an earlier change has left a Cut, it takes a step of that instead, and returns ErrUnfinished.
func (c *Call) markWritten(file node) (err error) {
	if c.Squashed {
		if err := access.WriteSquashed(file.attr()); err != nil {
			return err
		}
	}
	if file.Cut != nil {
		file.narrowCut(c.Tx)
		return c.pauseAt(file, c.Cursor)
	}
	file.Version++
	file.advanceIntents(c.Epoch)
	file.Mtime, file.Ctime = c.Now, c.Now
	file.Mode, err = access.AfterWrite(file.attr(), &c.Caller)
	return err
}
