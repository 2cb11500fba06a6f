package mount

import (
	"errors"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/mount/dentry"
	"github.com/paddockfs/paddock/internal/mount/proc"
)

// A rename looks up its source and then its target, and the kernel may answer it from those alone: with
// success if both are one file, or with EEXIST, EISDIR or ENOTDIR. If another mount has renamed the source
// in between, that answer was never true, and two nodes would both win. So the kernel must be made to ask us.
//
// For that the target is hidden, where that is known to be safe. Otherwise a file is given a twin, which is
// another node id for it. The next look-up of that name sets the id right.
type disguise int

const (
	undisguised disguise = iota
	hidden
	twinned
)

// disguise says how to answer a look-up that has found something.
func (fs *filesystem) disguise(r *request, source, now dentry.Sighting, found *api.Attr) disguise {
	switch {
	case source.Inode == 0:
		return undisguised
	case source.Name == now.Name && found.IsDir():
		return hidden // two aliases of one directory, and the kernel would take the second for replaced
	case found.IsDir() && found.Inode != source.Inode && found.Inode == fs.nodes.At(now.At).Inode:
		return undisguised // it was there before the source was found, so what the kernel says of the two was true then
	}
	return fs.disguiseTarget(r, source, found)
}

func (fs *filesystem) disguiseTarget(r *request, source dentry.Sighting, target *api.Attr) disguise {
	call := r.asker().Call()
	flags, seen := call.Args[4], call.Number == unix.SYS_RENAMEAT2
	same := source.Inode == target.Inode
	if seen && flags&unix.RENAME_NOREPLACE == 0 && !same && (source.Kind == syscall.S_IFDIR) == target.IsDir() {
		return undisguised // the kernel will ask
	}
	still, err := fs.client.Walk(r.ctx, r.caller, source.Name.Dir, source.Name.Name)
	switch {
	case errors.Is(err, syscall.ENOENT):
		return hidden // and if the kernel then refuses an exchange, that is true
	case err == nil && still.Inode == source.Inode && (!same || hasBothNames(&still.Attr, target)):
		return undisguised
	case seen && flags&unix.RENAME_EXCHANGE == 0:
		return hidden
	case same && !target.IsDir():
		return twinned
	}
	return undisguised
}

// hasBothNames reports whether two look-ups found one file, and no rename came between them.
func hasBothNames(a, b *api.Attr) bool {
	return a.Inode == b.Inode && a.Links > 1 && a.Ctime == b.Ctime
}

// refusesTwin is for a request that counts on the kernel having one node for the file. If it
// names a twin, the caller was not renaming after all, and ESTALE makes the kernel look again.
func (fs *filesystem) refusesTwin(node uint64, by proc.Thread) bool {
	if !dentry.IsTwin(node) {
		return false
	}
	fs.retries.spend(by)
	return true
}
