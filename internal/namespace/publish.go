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

// Publish makes writes visible, all together. Permission was checked at open.
func (c *Call) Publish(r *api.PublishRequest) (*api.Attr, error) {
	file, err := loadFile(c.Tx, r.Inode)
	if err != nil {
		return nil, err
	}
	if len(r.Writes) > api.MaxWrites {
		return nil, syscall.EINVAL
	}
	for i := range r.Writes {
		if err := c.write(file, &r.Writes[i]); err != nil {
			return nil, err
		}
	}
	if err := c.markWritten(file); err != nil {
		return nil, err
	}
	file.save(c.Tx)
	return file.attr(), nil
}

func (c *Call) write(file node, w *api.Write) error {
	if err := c.checkPiece(file.id.Partition(), w); err != nil {
		return err
	}
	start, length := w.Start, uint64(w.Piece.Length)
	if w.Append {
		start = file.Size
	}
	if start > maxFileBytes-length {
		return syscall.EFBIG
	}
	for e := range file.extents(c.Tx, start, start+length) {
		file.cut(c.Tx, e, start, start+length)
	}
	file.insert(c.Tx, start, w.Piece)
	return nil
}

// checkPiece refuses a piece that is misshapen, sealed or already published.
func (c *Call) checkPiece(p paddock.Partition, w *api.Write) error {
	switch piece := &w.Piece; {
	case piece.Length == 0, piece.Length > schema.MaxPieceBytes, piece.Offset > math.MaxInt64,
		len(piece.Sums) != schema.SumCount(int(piece.Length)):
		return fmt.Errorf("misshapen piece: %w", syscall.EINVAL)
	case w.Token <= c.SealedThrough:
		// Whatever was not published before the seal may have been discarded since.
		return fmt.Errorf("token %d is sealed: %w: %w", w.Token, paddock.ErrBadToken, syscall.EIO)
	case c.Tx.Get(schema.OwnerKey(p, piece.Arena, piece.Offset)) != nil:
		return fmt.Errorf("piece is published already: %w", syscall.EINVAL)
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
