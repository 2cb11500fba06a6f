package namespace

import (
	"slices"
	"syscall"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/access"
	"github.com/paddockfs/paddock/internal/kv"
)

// A mount that is killed or cut off cannot mark the files whose writes it lost. So a file names its makers: the epochs that
// may hold writes which they have accepted and not published. If one is fenced, the file may lack bytes. See client/intent_unclosed.go.

// An UnclosedError says that a rename or a link must wait to hear whether these makers of its file still live.
type UnclosedError struct {
	Inode  paddock.Inode
	Makers []paddock.Epoch
}

func (UnclosedError) Error() string { return "the file's makers have yet to close it" }

// checkClosed refuses a new name to a file whose maker has been fenced. It does so once, since the file may be whole.
func (c *Call) checkClosed(file node, caller paddock.Epoch) error {
	if live := slices.DeleteFunc(file.makers(), file.isFenced(c.Tx)); len(live) < len(file.makers()) {
		file.setMakers(live)
		file.save(c.Tx)
		return Notice{syscall.EIO}
	}
	unheard := slices.DeleteFunc(file.makers(), func(e paddock.Epoch) bool { return e == caller || slices.Contains(c.Heard, e) })
	if len(unheard) > 0 {
		return UnclosedError{file.id, unheard}
	}
	return nil
}

func (n node) isFenced(tx kv.Tx) func(paddock.Epoch) bool {
	return func(e paddock.Epoch) bool { return StandingOf(tx, n.id.Partition(), e).Fenced }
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

// setMaker reports whether it has changed the record.
func (n node) setMaker(tx kv.Tx, epoch paddock.Epoch, is bool) (changed bool) {
	makers := n.makers()
	switch {
	case slices.Contains(makers, epoch) == is:
		return false
	case !is:
		makers = slices.DeleteFunc(makers, func(e paddock.Epoch) bool { return e == epoch })
	default:
		if at := slices.IndexFunc(makers, n.isFenced(tx)); at >= 0 { // one that is fenced speaks for all
			makers = append(makers[:at+1], slices.DeleteFunc(makers[at+1:], n.isFenced(tx))...)
		}
		makers = append(makers, epoch)
	}
	n.setMakers(makers)
	return true
}

// forgetMakersBeside is for the epoch that empties the file, which then lacks nothing that others wrote before.
func (n node) forgetMakersBeside(epoch paddock.Epoch) {
	n.setMakers(slices.DeleteFunc(n.makers(), func(e paddock.Epoch) bool { return e != epoch }))
}

// SetUnclosed makes the caller one of the file's makers, if it may write the file, or ends that.
func (c *Call) SetUnclosed(r *api.SetUnclosedRequest) {
	file, err := loadFile(c.Tx, r.Inode)
	if err != nil || r.Unclosed && c.Squashed && access.WriteSquashed(file.attr()) != nil {
		return
	}
	if file.setMaker(c.Tx, r.ID.Epoch, r.Unclosed) {
		file.save(c.Tx)
	}
}
