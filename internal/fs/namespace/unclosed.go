package namespace

import (
	"syscall"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/kv"
)

// A mount that is killed or cut off cannot mark the files whose writes it lost. So a new file names its Maker until that
// has published something, or has said that there is nothing. If the maker is fenced first, the file may be empty by accident.

// An UnclosedError says that a rename must wait to hear whether the maker of its file still lives.
type UnclosedError struct {
	Inode paddock.Inode
	Maker paddock.Epoch
}

func (UnclosedError) Error() string { return "the file's maker has yet to close it" }

// checkClosed keeps such a file from replacing one that has bytes. It is refused once, since it may be meant to be empty.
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

// ForgetMaker leaves it to a maker that has not been fenced to mark the file, should it lose writes.
func ForgetMaker(tx kv.Tx, inode paddock.Inode, maker paddock.Epoch) {
	if file, err := loadFile(tx, inode); err == nil && file.Maker == maker && !StandingOf(tx, inode.Partition(), maker).Fenced {
		file.Maker = 0
		file.save(tx)
	}
}
