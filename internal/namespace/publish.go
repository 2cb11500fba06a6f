package namespace

import (
	"fmt"
	"math"
	"syscall"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/access"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/schema"
)

// extentsPerPublication bounds the extents that one transaction overwrites.
const extentsPerPublication = 16 << 10

var errPublished = fmt.Errorf("piece is published already: %w", syscall.EINVAL)

// Publish makes writes visible, all together. Permission was checked at open.
//
// Writes over more extents than one transaction can drop go in steps, each of
// which shows a longer prefix of them. The cursor counts a whole piece for each
// write that is done, and then the bytes of the next.
func (c *Call) Publish(r *api.PublishRequest) (*api.Attr, error) {
	if len(r.Writes) > api.MaxWrites {
		return nil, syscall.EINVAL
	}
	file, err := loadFile(c.Tx, r.Inode)
	if err != nil {
		return nil, err
	}
	if err := c.markWritten(file); err != nil {
		return nil, err
	}
	budget, skip := extentsPerPublication, uint32(c.Cursor%schema.MaxPieceBytes)
	for i := c.Cursor / schema.MaxPieceBytes; i < uint64(len(r.Writes)); i, skip = i+1, 0 {
		done, err := c.write(file, &r.Writes[i], skip, &budget)
		if err != nil {
			return nil, err
		}
		if done < r.Writes[i].Piece.Length {
			return nil, c.pauseAt(file, i*schema.MaxPieceBytes+uint64(done))
		}
	}
	file.save(c.Tx)
	return file.attr(), nil
}

// write puts the piece's bytes from skip on in the file, and returns how far into the piece the budget took it.
func (c *Call) write(file node, w *api.Write, skip uint32, budget *int) (uint32, error) {
	if err := c.checkPiece(w); err != nil {
		return 0, err
	}
	start, length := w.Start, uint64(w.Piece.Length)
	if w.Append {
		start = file.Size
	}
	if start > maxFileBytes-length {
		return 0, syscall.EFBIG
	}
	key := schema.OwnerKey(file.id.Partition(), w.Piece.Arena, w.Piece.Offset)
	owner := schema.Get[schema.Owner](c.Tx, key)
	switch {
	case skip == 0 && owner != nil:
		return 0, errPublished
	case skip > 0 && (owner == nil || owner.Inode != file.id || owner.Start != start || skip >= w.Piece.Length):
		return 0, fmt.Errorf("piece was dropped between two steps: %w", syscall.EIO)
	}
	from := start + uint64(skip)
	end := file.punch(c.Tx, from, start+length, budget)
	if end == from {
		return skip, nil
	}
	if owner == nil {
		owner = &schema.Owner{Inode: file.id, Start: start, Length: w.Piece.Length}
		c.Tx.Add(schema.OwnedBytes.Key(file.id.Partition()), int64(length))
	}
	file.insert(c.Tx, &schema.Extent{Start: from, Skip: skip, Length: uint32(end - from), Piece: w.Piece}, owner)
	return uint32(end - start), nil
}

// checkPiece refuses a piece that is misshapen or sealed.
func (c *Call) checkPiece(w *api.Write) error {
	switch piece := &w.Piece; {
	case piece.Length == 0, piece.Length > schema.MaxPieceBytes, piece.Offset > math.MaxInt64,
		len(piece.Sums) != schema.SumCount(int(piece.Length)):
		return fmt.Errorf("misshapen piece: %w", syscall.EINVAL)
	case w.Token <= c.SealedThrough:
		// Whatever was not published before the seal may have been discarded since.
		return fmt.Errorf("token %d is sealed: %w: %w", w.Token, paddock.ErrBadToken, syscall.EIO)
	}
	return nil
}

// markWritten does to a file's record what every change to its bytes does.
func (c *Call) markWritten(file node) (err error) {
	file.Version++
	file.Mtime, file.Ctime = c.Now, c.Now
	file.Mode, err = access.AfterWrite(file.attr(), &c.Caller)
	return err
}
