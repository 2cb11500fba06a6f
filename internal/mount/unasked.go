package mount

import (
	"sync"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/paddockfs/paddock"
)

// unasked forestalls two things that the kernel decides without a request.
type unasked struct {
	*filesystem
	// released has a channel for each open file's handle.
	released sync.Map
}

// Open opens the file once more, so that the kernel refuses a write lease.
func (u *unasked) Open(cancel <-chan struct{}, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	status := u.filesystem.Open(cancel, in, out)
	if status.Ok() && out.Fh != 0 {
		held, released := make(chan error, 2), make(chan struct{})
		u.released.Store(out.Fh, released)
		inode := u.nodes.inode(in.NodeId)
		go func() {
			held <- u.reopen(inode, keepingVisit, func(int) {
				held <- nil
				<-released
			})
		}()
		<-held
	}
	return status
}

func (u *unasked) Release(cancel <-chan struct{}, in *fuse.ReleaseIn) {
	if released, ok := u.released.LoadAndDelete(in.Fh); ok {
		close(released.(chan struct{}))
	}
	u.filesystem.Release(cancel, in)
}

// takeBackLoan has the kernel take in the owner that follows a recall.
func (u *unasked) takeBackLoan(inode paddock.Inode) bool {
	heeded, node := u.filesystem.takeBackLoan(inode), max(uint64(inode), u.nodes.latestOf(inode).id)
	go func() {
		r := u.begin(nil, &fuse.InHeader{NodeId: node})
		r.end(u.offerMode(&r, node))
	}()
	return heeded
}
