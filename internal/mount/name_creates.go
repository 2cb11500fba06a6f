package mount

import (
	"errors"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/client"
)

// The kernel takes the file in a create's reply for a new one. It skips some of its checks, and makes the others too late
// to stop a truncation. So a create that finds its name taken has the kernel look again, and make an ordinary open. See retries.

// create makes a file. It opens one that has the name already only if the kernel may have no try left.
func (fs *filesystem) create(r *request, name string, mode uint32, flags int, first bool) (*client.Handle, error) {
	fs.noteAdmitted(r, created)
	maker, walker := r.caller, r.caller
	maker.OnlyAdds, walker.LooksAgain = true, first
	for {
		handle, err := fs.client.Create(r.ctx, maker, r.inode, name, mode, flags|syscall.O_EXCL)
		if err == nil {
			fs.retries.made.Add(r.thread(), handle.Inode())
		}
		if flags&syscall.O_EXCL != 0 || !errors.Is(err, syscall.EEXIST) {
			return handle, err
		}
		fs.noteAdmitted(r, foundTaken)
		switch found, err := fs.walkAndKeep(r, walker, name); {
		case errors.Is(err, syscall.ENOENT) && time.Since(r.ctx.began) > fs.client.Patience():
			return nil, paddock.ErrUnavailable
		case errors.Is(err, syscall.ENOENT):
		case err != nil:
			return nil, err
		case found.IsDir():
			return nil, syscall.EISDIR
		case first || found.Mode&syscall.S_IFMT != syscall.S_IFREG:
			return nil, client.OccupiedError{By: found.Attr}
		default:
			if err := fs.checkTaken(r, &found.Attr, flags); err != nil {
				return nil, err
			}
			// It was empty, if it was to be emptied. Whatever it has by now was written after this open found it.
			return fs.client.Open(r.ctx, r.caller, found.Inode, flags&^syscall.O_TRUNC)
		}
	}
}

// statUnlessJustCreated answers the check of permissions with which the kernel ends a create from the create's own reply, which is of the same call.
func (fs *filesystem) statUnlessJustCreated(r *request) (client.Answer, error) {
	if made, _ := fs.retries.made.Peek(r.thread()); made == r.inode && !fs.client.Holds(r.inode) && fs.seesOpener(r) {
		if attr, open := fs.client.OpenAttr(r.inode); open {
			return client.Answer{Attr: attr}, nil
		}
	}
	return fs.statUnlessJustFound(r)
}

// outlastCreate passes on the outcome of a stat, unless that ends a create and finds its file freed, as it can after a fence.
// ESTALE would have the kernel make the create a second time.
func (fs *filesystem) outlastCreate(r *request, attr api.Attr, err error) (api.Attr, error) {
	if made, _ := fs.retries.made.Peek(r.thread()); made != r.inode {
		return attr, err
	}
	fs.retries.made.Remove(r.thread())
	if last, open := fs.client.OpenAttr(r.inode); open && errors.Is(err, syscall.ESTALE) {
		last.Links = 0
		return last, nil
	}
	return attr, err
}

// checkTaken gives ESTALE for an open that the kernel might refuse, though the servers would not.
// Only the kernel knows what a security module allows, so no create empties a file.
func (fs *filesystem) checkTaken(r *request, found *api.Attr, flags int) error {
	if r.caller.UID == 0 && !r.asker().Has(unix.CAP_DAC_OVERRIDE) { // to the servers, user 0 has every capability
		return syscall.ESTALE
	}
	if flags&syscall.O_TRUNC != 0 && found.Size > 0 {
		return syscall.ESTALE
	}
	if found.UID == r.caller.UID {
		return nil
	}
	dir, err := fs.client.GetAttr(r.ctx, r.inode)
	if protected := dir.Mode&syscall.S_ISVTX != 0 && dir.UID != found.UID; protected || flags&syscall.O_NOATIME != 0 {
		return syscall.ESTALE
	}
	return err
}
