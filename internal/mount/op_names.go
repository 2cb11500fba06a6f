package mount

import (
	"cmp"
	"errors"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/client"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/mount/dentry"
	"github.com/paddockfs/paddock/internal/mount/proc"
	"github.com/paddockfs/paddock/internal/mount/vfs"
)

func (fs *filesystem) Lookup(cancel <-chan struct{}, in *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	if name == "." || name == ".." {
		return fs.lookUpByHandle(cancel, in, name, out)
	}
	if fs.permits.lookUpRemoval(in, name, out) {
		return fuse.OK
	}
	status := fs.lookUp(cancel, in, name, out)
	if status == fuse.Status(errTryAgain) && fs.visitors.of(in) == nil {
		fs.hearSteps(in.NodeId) // only a step shows that the next try began later
	}
	return status
}

func (fs *filesystem) lookUp(cancel <-chan struct{}, in *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	at := dentry.Place{Parent: in.NodeId, Name: name}
	if v := fs.visitors.of(in); v != nil {
		return fs.lookUpVisited(v, at, out)
	}
	if c := fs.carriageOf(in); c != nil {
		r := fs.begin(cancel, in)
		return r.end(fs.lookUpCarried(&r, c, at, out))
	}
	if at.IsHidden() {
		return refuseLobby()
	}
	if fs.isEchoed(in) {
		return fuse.Status(paddock.Errno(fs.lookUpEchoed(at, out)))
	}
	had := fs.nodes.At(at)
	r := fs.begin(cancel, in)
	fs.leases.Heard(r.thread())
	fs.gateway.noteLookup(&r)
	if !fs.listings.isOpen(r.inode) { // a listing must learn which names are new
		if deferred, err := fs.deferLookUp(&r, in, at, out); deferred {
			fs.trails.Leave(r.thread())
			return r.end(err)
		}
	}
	hadLink := fs.nodes.LinkAt(at)
	answer, err := fs.find(&r, name)
	fs.noteFinding(&r, &answer)
	if p := fs.pins.crossed(at, fs.pickedAfter(&r, at)); p != nil {
		fs.trails.Leave(r.thread())
		return r.end(fs.spareCrossed(p, at, &answer.Attr, out))
	}
	if dir := fs.checksDeparted(&r, at, answer.Inode); dir.ID != 0 {
		fs.trails.Leave(r.thread())
		return r.end(fs.spareDeparted(&r, at, dir, out))
	}
	now := dentry.Sighting{At: at, Name: schema.Link{Dir: r.inode, Name: name}, Inode: answer.Inode, Kind: answer.Mode & syscall.S_IFMT, Target: answer.Target, When: r.ctx.began}
	if answer.MayLackBytes {
		fs.watchDoubtful(&r, &now)
	}
	source, refusal := fs.renameSource(&r, now)
	if refusal != nil {
		return r.end(refusal)
	}
	if answer.IsDir() {
		lift, failure := fs.withdrawMoved(&r, had, now)
		defer lift()
		if failure != nil {
			return r.end(errTryAgain)
		}
	}
	how := undisguised
	if err == nil {
		how = fs.disguise(&r, source, now, &answer.Attr)
	}
	if how == hidden {
		answer, err = client.Answer{}, syscall.ENOENT
	}
	if err = cmp.Or(fs.spareCovers(&r, at, &answer.Attr, err), fs.spareBearers(&r, at, had, answer.Inode, err), err); err != nil {
		if errors.Is(err, syscall.ENOENT) {
			err = fs.fillListed(&r, name, out)
		}
		if errors.Is(err, syscall.ENOENT) && now.Inode == 0 {
			if fs.lease(&r, now, out); out.EntryTimeout() > 0 {
				err = nil // node 0 says that it is missing
			}
		}
		return r.end(err)
	}
	filled := false
	if answer.IsDir() {
		if filled, err = fs.fillMoved(&r, had, source, now, &answer.Attr, out); err != nil {
			return r.end(err)
		}
	}
	if !filled {
		again := hadLink.File == answer.Inode || fs.acls.wasJustShown(answer.Inode)
		fs.fillFound(&r, at, &answer, how == twinned, out)
		// Only a name that is looked up a second time is leased, and only if nothing else rests on hearing the next look-up.
		if answer.IsDir() && out.NodeId == had.ID && !had.Roams && !had.Pinned || again && out.AttrTimeout() > 0 && answer.Links == 1 {
			fs.lease(&r, now, out)
		}
	}
	return r.end(nil)
}

// find is Walk, but for a guide or a call's second try.
func (fs *filesystem) find(r *request, name string) (answer client.Answer, err error) {
	link := schema.Link{Dir: r.inode, Name: name}
	if guide := fs.helperOf(r.thread()); guide != nil {
		return fs.findGuided(r, guide.way, link)
	}
	if fs.retries.underWay(r.thread()) {
		answer, err = fs.walkAndKeep(r, r.caller, name)
	} else {
		answer, err = fs.client.Walk(r.ctx, r.caller, r.inode, name)
	}
	if errors.Is(err, syscall.ENOENT) {
		fs.listings.missed(r.inode, name, r.ctx.began)
	}
	if occupant := fs.retries.follow(r.thread(), link, answer.IsDir()); occupant != nil && errors.Is(err, syscall.ENOENT) {
		return client.Answer{Attr: *occupant}, nil
	}
	return answer, err
}

// fillFound gives no timeouts to an answer that is bent for one thread, since the kernel would give it to others.
func (fs *filesystem) fillFound(r *request, at dentry.Place, answer *client.Answer, twin bool, out *fuse.EntryOut) {
	if !fs.tell(&answer.Attr) {
		answer.AttrLasts = 0
	}
	if answer.IsDir() {
		fs.fillDir(r, at, answer, out)
		return
	}
	fs.fillEntry(r, out, &answer.Attr, at)
	switch {
	case twin:
		fs.holds.forget(out.NodeId, 1)
		fs.acls.modes.forget(out.NodeId, 1)
		out.NodeId = fs.nodes.Twin(answer.Inode)
	case fs.linked.needsSpare(r.asker(), &answer.Attr):
		out.Nlink++
	case r.prompt():
		out.SetAttrTimeout(fs.attrLasts(answer))
	}
}

// tell readies attributes for a reply that cannot wait, and reports whether the kernel will have their size.
func (fs *filesystem) tell(attr *api.Attr) (isTrue bool) {
	if attr.Mode&syscall.S_IFMT != syscall.S_IFREG {
		return true
	}
	attr.Size, isTrue = fs.inodes.Found(attr.Inode, attr.Size)
	return isTrue
}

// fillEntry leaves the timeouts at zero, so the kernel asks again at each use.
func (fs *filesystem) fillEntry(r *request, out *fuse.EntryOut, attr *api.Attr, at dentry.Place) {
	out.NodeId, out.Generation = fs.nodes.Found(attr, at), fs.generation(attr.Inode)
	if !attr.IsDir() && at != (dentry.Place{}) {
		fs.foundLink(attr, at)
	}
	fs.holds.found(attr, r.ctx.began)
	fs.acls.modes.note(out.NodeId, attr, 1)
	fs.acls.note(attr, r.ctx.began)
	fillAttr(&out.Attr, attr)
}

func (fs *filesystem) Forget(node, replies uint64) {
	fs.holds.forget(node, replies)
	inode := fs.nodes.Inode(node)
	fs.nodes.Forget(node, replies)
	if fs.nodes.Inode(node) == 0 {
		fs.dirLoans.Forget(inode, node)
	}
	if fs.acls.modes.forget(node, replies); fs.acls.modes.of(node).lookups == 0 {
		fs.nodes.ForgetFile(paddock.Inode(node))
	}
	fs.admission.looped.Delete(node)
}

func (fs *filesystem) Mkdir(cancel <-chan struct{}, in *fuse.MkdirIn, name string, out *fuse.EntryOut) fuse.Status {
	return fs.make(cancel, &in.InHeader, in.Umask, api.MakeRequest{Name: name, Mode: syscall.S_IFDIR | in.Mode&0o7777}, out)
}

func (fs *filesystem) Mknod(cancel <-chan struct{}, in *fuse.MknodIn, name string, out *fuse.EntryOut) fuse.Status {
	return fs.make(cancel, &in.InHeader, in.Umask, api.MakeRequest{Name: name, Mode: in.Mode, Rdev: in.Rdev}, out)
}

func (fs *filesystem) Symlink(cancel <-chan struct{}, in *fuse.InHeader, target, name string, out *fuse.EntryOut) fuse.Status {
	return fs.make(cancel, in, 0, api.MakeRequest{Name: name, Mode: syscall.S_IFLNK | 0o777, Target: target}, out)
}

func (fs *filesystem) make(cancel <-chan struct{}, in *fuse.InHeader, umask uint32, node api.MakeRequest, out *fuse.EntryOut) fuse.Status {
	r := fs.begin(cancel, in)
	node.Dir, r.caller.Umask = r.inode, umask
	if fs.permits.grant(&node) {
		return r.end(errPermitted)
	}
	attr, err := fs.client.Make(r.ctx, r.caller, node)
	if err == nil {
		fs.fillEntry(&r, out, &attr, dentry.Place{Parent: in.NodeId, Name: node.Name})
	}
	return r.endChange(err)
}

func (fs *filesystem) Link(cancel <-chan struct{}, in *fuse.LinkIn, name string, out *fuse.EntryOut) fuse.Status {
	if fs.refusesTwin(in.Oldnodeid, proc.Thread(in.Pid)) {
		return stale
	}
	r := fs.begin(cancel, &in.InHeader)
	second := !fs.retries.renew(r.thread())
	source := fs.nodes.Inode(in.Oldnodeid)
	if err := fs.checkNFSLink(&r, source); err != nil {
		return r.endChange(err)
	}
	attr, err := api.Attr{}, fs.publishLocked(&r, source)
	if err == nil {
		attr, err = fs.change(&r, source, vfs.Change{}, func() (api.Attr, error) { return fs.link(&r, source, name) })
	}
	fs.client.NoteMove(r.ctx, r.caller, source, schema.Link{Dir: r.inode, Name: name}, err)
	if second && errors.Is(err, syscall.ESTALE) {
		err = syscall.ENOENT // as a local filesystem says of a source that lost its last name after it was looked up
	}
	if err == nil {
		fs.fillEntry(&r, out, &attr, dentry.Place{Parent: in.NodeId, Name: name})
	}
	return r.endChange(err)
}

func (fs *filesystem) Unlink(cancel <-chan struct{}, in *fuse.InHeader, name string) fuse.Status {
	r := fs.begin(cancel, in)
	if fs.permits.grantRemoval(r.inode, name) {
		return r.end(errPermitted)
	}
	fs.noteAdmitted(&r, unlinked)
	if err := fs.checkUnlinkForCopy(&r, dentry.Place{Parent: in.NodeId, Name: name}); err != nil {
		return r.endChange(err)
	}
	err := fs.client.Unlink(r.ctx, r.caller, r.inode, name)
	if err == nil {
		fs.nodes.PutLink(dentry.HardLink{}, dentry.Place{Parent: in.NodeId, Name: name})
	}
	return r.endChange(err)
}

func (fs *filesystem) Rmdir(cancel <-chan struct{}, in *fuse.InHeader, name string) fuse.Status {
	r := fs.begin(cancel, in)
	if fs.permits.grantRemoval(r.inode, name) {
		return r.end(errPermitted)
	}
	at := dentry.Place{Parent: in.NodeId, Name: name}
	err := fs.empty(&r, at, func(believed paddock.Inode) error { return fs.client.Rmdir(r.ctx, r.caller, r.inode, name, believed) })
	if err == nil {
		fs.nodes.Removed(at, fs.foundAt(&r, at))
	}
	return r.endChange(err)
}

func (fs *filesystem) Rename(cancel <-chan struct{}, in *fuse.RenameIn, from, to string) fuse.Status {
	if c := fs.carriageOf(&in.InHeader); c != nil {
		fs.arrive(c)
		return fuse.OK
	}
	if in.NodeId != in.Newdir {
		fs.crossings.Add(1)
		defer fs.crossings.Add(1)
	}
	r := fs.begin(cancel, &in.InHeader)
	request := api.RenameRequest{FromDir: r.inode, FromName: from, ToDir: fs.nodes.Inode(in.Newdir), ToName: to, Flags: in.Flags}
	source, target := dentry.Place{Parent: in.NodeId, Name: from}, dentry.Place{Parent: in.Newdir, Name: to}
	fs.leases.Heard(r.thread())
	if err := fs.checkBackupForCopy(&r, source, target); err != nil {
		return r.endChange(err)
	}
	request.Source = fs.uncheckedAt(&r, source)
	moving := []schema.Link{{Dir: request.FromDir, Name: from}, {Dir: request.ToDir, Name: to}}
	if in.Flags&unix.RENAME_EXCHANGE == 0 {
		moving = moving[:1]
	}
	for _, name := range moving {
		lift, err := fs.withdraw(r.ctx, r.thread(), name)
		defer lift()
		if err != nil {
			return r.endChange(err)
		}
	}
	moved, err := fs.publishRenamed(&r, &request)
	if err == nil && in.Flags != 0 {
		err = fs.rename(&r, source, target, request)
	} else if err == nil {
		err = fs.empty(&r, target, func(believed paddock.Inode) error {
			request.Believed = believed
			return fs.rename(&r, source, target, request)
		})
	}
	fs.client.NoteMove(r.ctx, r.caller, moved, schema.Link{Dir: request.ToDir, Name: to}, err)
	return r.endChange(err)
}

func (fs *filesystem) Readlink(cancel <-chan struct{}, in *fuse.InHeader) ([]byte, fuse.Status) {
	r := fs.begin(cancel, in)
	attr, err := fs.client.GetAttr(r.ctx, r.inode)
	if seen := fs.trails.Of(r.thread()).Latest; errors.Is(err, syscall.ESTALE) && seen.Inode == r.inode {
		attr.Target, err = seen.Target, nil // it was freed while the thread was held up, and a target never changes
	}
	return []byte(attr.Target), r.end(err)
}
