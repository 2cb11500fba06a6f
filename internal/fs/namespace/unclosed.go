package namespace

import (
	"slices"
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

// checkClosed keeps such a file from replacing one that has bytes, and from any rename if it is empty and its maker has been fenced.
// It is refused once, since it may be whole.
func (c *Call) checkClosed(source node, replacedBytes uint64, caller paddock.Epoch) error {
	for _, maker := range source.makers() {
		if maker == caller || replacedBytes == 0 && source.Size > 0 {
			continue
		}
		if !StandingOf(c.Tx, source.id.Partition(), maker).Fenced {
			if replacedBytes == 0 {
				continue
			}
			return UnclosedError{source.id, maker}
		}
		source.forgetMakersBeside(caller)
		source.save(c.Tx)
		return Notice{syscall.EIO}
	}
	return nil
}

// makers returns a list that the caller may change.
func (n node) makers() []paddock.Epoch {
	if n.Maker == 0 {
		return nil
	}
	return append([]paddock.Epoch{n.Maker}, n.LaterMakers...)
}

func (n node) setMakers(makers []paddock.Epoch) {
	n.Maker, n.LaterMakers = 0, nil
	if len(makers) > 0 {
		n.Maker, n.LaterMakers = makers[0], makers[1:]
	}
}

func (n node) hasMaker(epoch paddock.Epoch) bool { return slices.Contains(n.makers(), epoch) }

func (n node) forgetMakersBeside(epoch paddock.Epoch) {
	n.setMakers(slices.DeleteFunc(n.makers(), func(e paddock.Epoch) bool { return e != epoch }))
}

// SetUnclosed makes the caller one of the file's makers, if it may write the file, or ends that.
func (c *Call) SetUnclosed(r *api.SetUnclosedRequest) {
	if !r.Unclosed {
		ForgetMaker(c.Tx, r.Inode, r.ID.Epoch)
		return
	}
	file, err := loadFile(c.Tx, r.Inode)
	if err != nil || file.hasMaker(r.ID.Epoch) || c.Squashed && access.WriteSquashed(file.attr()) != nil {
		return
	}
	makers := file.makers()
	isFenced := func(e paddock.Epoch) bool { return StandingOf(c.Tx, r.Inode.Partition(), e).Fenced }
	if at := slices.IndexFunc(makers, isFenced); at >= 0 { // one that is fenced speaks for all
		makers = append(makers[:at+1], slices.DeleteFunc(makers[at+1:], isFenced)...)
	}
	file.setMakers(append(makers, r.ID.Epoch))
	file.save(c.Tx)
}

// ForgetMaker leaves it to a maker that has not been fenced to mark the file, should it lose writes.
func ForgetMaker(tx kv.Tx, inode paddock.Inode, maker paddock.Epoch) {
	if file, err := loadFile(tx, inode); err == nil && file.hasMaker(maker) && !StandingOf(tx, inode.Partition(), maker).Fenced {
		file.setMakers(slices.DeleteFunc(file.makers(), func(e paddock.Epoch) bool { return e == maker }))
		file.save(tx)
	}
}
