package mount

import (
	"sync"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/client"
	"github.com/paddockfs/paddock/internal/mount/dentry"
	"github.com/paddockfs/paddock/internal/mount/proc"
)

// A step into a directory that is lent may make no request (see dentry.DirLoans). This file lends them, and makes up for the steps that are not heard.

// checkedDir is for a request for a directory's ACL.
func (fs *filesystem) checkedDir(r *request, node uint64) {
	if !fs.trails.IsWithin(r.thread(), node) {
		fs.trails.Step(r.thread(), node)
	}
}

// lendsDirs is false of a mount that cannot tell a step by its caller's stack, and so needs every step.
// It is also false if there may be programs to refuse, which the kernel would answer from a loan. See admission.
func (fs *filesystem) lendsDirs() bool { return fs.seesSteps.Load() && inFirstNamespace() }

var inFirstNamespace = sync.OnceValue(proc.InFirstNamespace)

// lendDir readies a directory's attributes for a reply, and sets how long they last.
func (fs *filesystem) lendDir(node uint64, answer *client.Answer) {
	var last dentry.DirLoan
	if node == 0 || !fs.lendsDirs() || !fs.dirLoans.Update(answer.Inode, node, func(l *dentry.DirLoan) { last = *l }) {
		return
	}
	recalls := fs.dirLoans.Recalls.Load()
	_, pinned := fs.pins.parents.Load(node)
	switch whole, still := fs.client.StillDir(answer.Inode); {
	case still && !pinned && len(fs.leases.OwedIn(node)) == 0 && !fs.isAstray(node, &whole.Attr):
		*answer = whole
		fs.acls.modes.noteACLs(node, &whole.Attr)
		answer.AttrLasts = fs.dirLoans.Lend(node, answer, recalls)
	case still:
		answer.Attr = whole.Attr
	case answer.Partial && last.Attr.Inode != 0:
		// A stat that has just found the last loan good may yet read these.
		answer.Mtime, answer.Ctime, answer.Links = last.Attr.Mtime, max(answer.Ctime, last.Attr.Ctime), last.Attr.Links
	}
}

// fillDir is fillFound for a directory. The reply replaces any loan, so it must make one too.
func (fs *filesystem) fillDir(r *request, at dentry.Place, found *client.Answer, out *fuse.EntryOut) {
	had := fs.nodes.At(at)
	if had.Inode == found.Inode {
		fs.lendDir(had.ID, found)
	}
	fs.fillEntry(r, out, &found.Attr, at)
	needsStep := had.Branched && had.SteppedCtime != found.Ctime // see parkMoved
	if out.NodeId == had.ID && r.prompt() && !needsStep {
		out.SetAttrTimeout(fs.attrLasts(found))
	}
}

func (fs *filesystem) recallAttributes(inode paddock.Inode) (heeded bool) {
	if known, heeded := fs.dirLoans.Recall(inode); known {
		return heeded
	}
	return fs.device.ForgetAttributes(uint64(inode))
}

// hearSteps has every step into the directories make a request for a while, and gives those that have got past a moment to be heard from.
func (fs *filesystem) hearSteps(dirs ...uint64) {
	for _, node := range dirs {
		if fs.dirLoans.Withhold(fs.nodes.Inode(node), node) {
			time.Sleep(stragglerPause)
		}
	}
}
