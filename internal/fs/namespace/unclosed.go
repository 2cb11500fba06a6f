package namespace

import (
	"syscall"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/access"
	"github.com/paddockfs/paddock/internal/kv"
)

// A mount that is killed or cut off cannot mark the files whose writes it lost. So a file that is being written names its Maker
// until that has closed or synced it. If the maker is fenced first, the file may lack bytes.

// An UnclosedError says that a rename must wait to hear whether the maker of its file still lives.
type UnclosedError struct {
	Inode paddock.Inode
	Maker paddock.Epoch
}

func (UnclosedError) Error() string { return "the file's maker has yet to close it" }

// checkClosed keeps such a file from replacing one that has bytes. It is refused once, since it may be whole.
func (c *Call) checkClosed(source, target node, caller paddock.Epoch) error {
	if source.Maker == 0 || source.Maker == caller || target.Size == 0 {
		return nil
	}
	if !StandingOf(c.Tx, source.id.Partition(), source.Maker).Fenced {
		return UnclosedError{source.id, source.Maker}
	}
	source.Maker = 0
	source.save(c.Tx)
	return Notice{syscall.EIO}
}

// SetUnclosed makes the caller the file's Maker, if it may write the file, or ends that. An open alone does not take another's place.
func (c *Call) SetUnclosed(r *api.SetUnclosedRequest) {
	if !r.Unclosed {
		ForgetMaker(c.Tx, r.Inode, r.ID.Epoch)
		return
	}
	file, err := loadFile(c.Tx, r.Inode)
	if err != nil || file.Maker != 0 || c.Squashed && access.WriteSquashed(file.attr()) != nil {
		return
	}
	file.Maker = r.ID.Epoch
	file.save(c.Tx)
}

// ForgetMaker leaves it to a maker that has not been fenced to mark the file, should it lose writes.
func ForgetMaker(tx kv.Tx, inode paddock.Inode, maker paddock.Epoch) {
	if file, err := loadFile(tx, inode); err == nil && file.Maker == maker && !StandingOf(tx, inode.Partition(), maker).Fenced {
		file.Maker = 0
		file.save(tx)
	}
}
