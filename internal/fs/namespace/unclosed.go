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
	for _, maker := range [...]paddock.Epoch{source.Maker, source.NextMaker} {
		if maker == 0 || maker == caller || target.Size == 0 {
			continue
		}
		if !StandingOf(c.Tx, source.id.Partition(), maker).Fenced {
			return UnclosedError{source.id, maker}
		}
		source.forgetMakersBeside(caller)
		source.save(c.Tx)
		return Notice{syscall.EIO}
	}
	return nil
}

func (n node) hasMaker(epoch paddock.Epoch) bool { return n.Maker == epoch || n.NextMaker == epoch }

func (n node) forgetMakersBeside(epoch paddock.Epoch) {
	if !n.hasMaker(epoch) {
		epoch = 0
	}
	n.Maker, n.NextMaker = epoch, 0
}

// SetUnclosed makes the caller one of the file's two makers, if it may write the file, or ends that.
// A third takes the place of one, but never of the only one that is fenced.
func (c *Call) SetUnclosed(r *api.SetUnclosedRequest) {
	if !r.Unclosed {
		ForgetMaker(c.Tx, r.Inode, r.ID.Epoch)
		return
	}
	file, err := loadFile(c.Tx, r.Inode)
	if err != nil || file.hasMaker(r.ID.Epoch) || c.Squashed && access.WriteSquashed(file.attr()) != nil {
		return
	}
	if file.NextMaker != 0 && !StandingOf(c.Tx, r.Inode.Partition(), file.Maker).Fenced {
		file.Maker = file.NextMaker
	}
	if file.Maker == 0 {
		file.Maker = r.ID.Epoch
	} else {
		file.NextMaker = r.ID.Epoch
	}
	file.save(c.Tx)
}

// ForgetMaker leaves it to a maker that has not been fenced to mark the file, should it lose writes.
func ForgetMaker(tx kv.Tx, inode paddock.Inode, maker paddock.Epoch) {
	if file, err := loadFile(tx, inode); err == nil && file.hasMaker(maker) && !StandingOf(tx, inode.Partition(), maker).Fenced {
		if file.Maker == maker {
			file.Maker = file.NextMaker
		}
		file.NextMaker = 0
		file.save(tx)
	}
}
