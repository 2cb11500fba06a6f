package mount

import (
	"sync"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/client"
	"github.com/paddockfs/paddock/internal/mount/proc"
)

// A step into a directory that is lent may make no request (see dirLoans). This file lends them, and makes up for the steps that are not heard.

// checkedDir is for a request for a directory's ACL.
func (fs *filesystem) checkedDir(r *request, node uint64) {
	if fs.trails.of(r.thread()).within != node {
		fs.trails.step(r.thread(), node)
	}
}

// lendsDirs is false of a mount that cannot see what its callers do, and so needs every step.
// It is also false if there may be programs to refuse, which the kernel would answer from a loan. See admission.
var lendsDirs = sync.OnceValue(func() bool { return proc.ShowsStacks() && proc.InFirstNamespace() })

// lendDir readies a directory's attributes for a reply, and sets how long they last.
func (fs *filesystem) lendDir(node uint64, answer *client.Answer) {
	var last dirLoan
	if node == 0 || !lendsDirs() || !fs.dirLoans.update(answer.Inode, node, func(l *dirLoan) { last = *l }) {
		return
	}
	recalls := fs.dirLoans.recalls.Load()
	_, pinned := fs.pins.parents.Load(node)
	switch whole, still := fs.client.StillDir(answer.Inode); {
	case still && !pinned && !fs.isAstray(node, &whole.Attr):
		*answer = whole
		answer.AttrLasts = fs.dirLoans.lend(node, answer, recalls)
	case still:
		answer.Attr = whole.Attr
	case answer.Partial && last.attr.Inode != 0:
		// A stat that has just found the last loan good may yet read these.
		answer.Mtime, answer.Ctime, answer.Links = last.attr.Mtime, max(answer.Ctime, last.attr.Ctime), last.attr.Links
	}
}

// fillDir is fillFound for a directory. The reply replaces any loan, so it must make one too.
func (fs *filesystem) fillDir(r *request, at place, found *client.Answer, out *fuse.EntryOut) {
	had := fs.nodes.at(at)
	fs.dirLoans.noteChild(r.inode, at, found.Partial) // only the cache gives partial answers
	if had.inode == found.Inode {
		fs.lendDir(had.id, found)
	}
	fs.fillEntry(r, out, &found.Attr, at)
	needsStep := had.branched && had.steppedCtime != found.Ctime // see parkMoved
	if out.NodeId == had.id && r.prompt() && !needsStep {
		out.SetAttrTimeout(fs.loans.make(found.AttrLasts))
	}
}

func (fs *filesystem) recallAttributes(inode paddock.Inode) (heeded bool) {
	if known, heeded := fs.dirLoans.recall(inode); known {
		return heeded
	}
	return fs.device.ForgetAttributes(uint64(inode))
}

// hearSteps has every step into the directories make a request for a while, and gives those that have got past a moment to be heard from.
func (fs *filesystem) hearSteps(dirs ...uint64) {
	for _, node := range dirs {
		if fs.dirLoans.withhold(fs.nodes.inode(node), node) {
			time.Sleep(stragglerPause)
		}
	}
}
