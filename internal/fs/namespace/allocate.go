package namespace

import (
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/schema"
)

// Allocate is fallocate(2). Zeroing makes a hole, and reserves room for it. It may fail with a RoomError.
func (c *Call) Allocate(r *api.AllocateRequest) (*api.Attr, error) {
	file, err := loadFile(c.Tx, r.Inode)
	if err = firstOf(err, checkAllocation(r)); err != nil {
		return nil, err
	}
	if c.hasCut() {
		return c.resumeCut(file)
	}
	if err := file.mayChangeBytes(c.Tx, r.ID.Epoch); err != nil {
		return nil, err
	}
	if err := c.markWritten(file); err != nil {
		return nil, err
	}
	span := schema.Span{From: r.Offset, To: r.Offset + r.Length}
	if r.Mode&unix.FALLOC_FL_PUNCH_HOLE != 0 {
		file.unreserve(c.Tx, span)
	} else if err := c.reserve(file, span, r.Mode&unix.FALLOC_FL_ZERO_RANGE != 0); err != nil {
		return nil, err
	}
	if r.Mode&(unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_ZERO_RANGE) != 0 {
		file.Cut = &schema.Cut{From: span.From, To: span.To}
		file.narrowCut(c.Tx)
	}
	if r.Mode&unix.FALLOC_FL_KEEP_SIZE == 0 {
		file.Size = max(file.Size, span.To)
	}
	return c.endStep(file)
}

func checkAllocation(r *api.AllocateRequest) error {
	switch mode := r.Mode &^ unix.FALLOC_FL_KEEP_SIZE; {
	case mode != 0 && mode != unix.FALLOC_FL_ZERO_RANGE && r.Mode != unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE:
		return syscall.EOPNOTSUPP
	case r.Length == 0:
		return syscall.EINVAL
	case r.Offset > maxFileBytes || r.Length > maxFileBytes-r.Offset:
		return syscall.EFBIG
	}
	return nil
}
