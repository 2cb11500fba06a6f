package mount

import (
	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/client"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/mount/dentry"
	"github.com/paddockfs/paddock/internal/mount/proc"
)

// statDir spares a busy directory's server the checks of permissions.
//
// Only the server knows such a directory's times and count of links. A check needs neither, but makes the very request that stat(2) does.
// The caller's call or stack tells them apart. Whether the directory has come to lie still, and can be lent, is found out in the background.
func (fs *filesystem) statDir(r *request) (client.Answer, error) {
	if record, cached := fs.client.CachedRecord(r.inode); cached && fs.lendsDirs() && !fs.client.KnowsTimes(r.inode) && fs.onlyChecks(r.asker()) {
		fs.client.NoteCheck(r.inode)
		return client.Answer{Attr: record, Partial: true}, nil
	}
	return fs.statUnlessJustFound(r)
}

// onlyChecks reports whether a request for a directory's attributes, or for an ACL, is for a check of permissions.
// These calls make no other, except through an overlay. A stack costs more to read than a call.
func (fs *filesystem) onlyChecks(by *proc.Caller) bool {
	switch by.Call().Number {
	case unix.SYS_OPENAT, unix.SYS_RENAMEAT2, unix.SYS_UNLINKAT, unix.SYS_MKDIRAT:
		if fs.lendsDirs() && !fs.leases.stopped.Load() {
			return true
		}
	}
	return by.Stack().ChecksPermission()
}

// recallInode is for client.OnRecall. With a directory's times goes the word that it has no other entries.
func (fs *filesystem) recallInode(inode paddock.Inode) (heeded bool) {
	fs.recallLeases(dentry.MissingIn(inode))
	return fs.takeBackLoan(inode)
}

// recallName is for client.OnRecall.
func (fs *filesystem) recallName(dir paddock.Inode, name string) {
	fs.recallLeases(schema.Link{Dir: dir, Name: name})
	if at := (dentry.Place{Parent: fs.nodes.NodeOf(dir), Name: name}); fs.lendsDirs() && fs.nodes.At(at).ID != 0 {
		fs.dirLoans.NoteRecalled(dir, at)
	}
}
