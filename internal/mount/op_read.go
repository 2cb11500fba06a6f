package mount

import (
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

func (fs *filesystem) Read(cancel <-chan struct{}, in *fuse.ReadIn, buffer []byte) (fuse.ReadResult, fuse.Status) {
	if in.NodeId == probeNode {
		fs.showStack(&in.InHeader)
		return fuse.ReadResultData(buffer[:copy(buffer, probeBytes)]), fuse.OK
	}
	r := fs.begin(cancel, &in.InHeader)
	read := fs.readPages
	if isDirect(in) {
		read = fs.readInOneState
	}
	n, err := read(&r, fs.files.get(in.Fh), buffer[:in.Size], in.Offset)
	if err != nil {
		return nil, r.end(err) // given any result, go-fuse may report that result's status in place of ours
	}
	return fuse.ReadResultData(buffer[:n]), r.end(nil)
}

// isDirect reports whether a read is for its caller's memory, and not for the kernel's pages. Only such a one names an owner.
func isDirect(in *fuse.ReadIn) bool { return in.ReadFlags&fuse.READ_LOCKOWNER != 0 }

// Lseek is asked only for SEEK_DATA and SEEK_HOLE.
func (fs *filesystem) Lseek(cancel <-chan struct{}, in *fuse.LseekIn, out *fuse.LseekOut) fuse.Status {
	r := fs.begin(cancel, &in.InHeader)
	fs.between(r.inode, 0) // the kernel holds the inode's lock
	err := fs.takeStores(&r)
	if err != nil {
		return r.end(err)
	}
	if f := fs.files.get(in.Fh); in.Whence == unix.SEEK_DATA {
		out.Offset, err = f.NextData(r.ctx, in.Offset)
	} else {
		out.Offset, err = f.NextHole(r.ctx, in.Offset)
	}
	return r.end(err)
}
