package mount

import (
	"errors"
	"time"
)

// ErrPagesLeft means that the epoch must be left to expire.
var ErrPagesLeft = errors.New("the kernel may still have pages of the mount's files")

// end is the one way in which a mount ends, unless its process is killed. It stops lending, takes what was stored to maps,
// has the pages dropped, and ends the connection. Only then may the epoch be given back, since that ends the grants and the delegations.
func (fs *filesystem) end() (err error) {
	if lapse := fs.loans.stop(); !fs.destroyed.Load() {
		time.Sleep(time.Until(lapse))
	}
	fs.loans.forget()
	if !fs.device.Severed() {
		err = fs.takeAllStores()
		fs.client.NoteReturnedCalls()
		fs.device.EndSyncs()
	}
	fs.sever()
	return errors.Join(err, fs.dropLastPages())
}

// awaitLastPages is for a mount whose connection has ended, or is ending.
func (fs *filesystem) awaitLastPages() error {
	select {
	case <-fs.device.Guard.Done():
	case <-time.After(fs.client.Patience()):
		return ErrPagesLeft
	}
	if fs.device.IsDeaf() && !fs.destroyed.Load() {
		return fs.evictUnheard()
	}
	return nil
}
