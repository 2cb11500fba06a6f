package mount

import (
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// The servers clear the setuid and setgid bits in the kernel's stead, so they must know if root lacks CAP_FSETID.
// The kernel says so of a write and of a truncation, and of nothing else.
// The NFS server truncates as root, for a client that is not.

func (r *request) findFsetid() {
	r.caller.LacksFsetid = r.caller.UID == 0 && !r.asker().Has(unix.CAP_FSETID)
}

// noteFsetid leaves out chmod(2), whose mode the kernel has limited already.
func (r *request) noteFsetid(in *fuse.SetAttrIn) {
	switch {
	case in.Valid&fuse.FATTR_SIZE != 0:
		r.caller.LacksFsetid = in.Valid&fuse.FATTR_KILL_SUIDGID != 0 || r.isNFSServers()
	case in.Valid&(fuse.FATTR_UID|fuse.FATTR_GID) != 0, fields(in.Valid) == 0:
		r.findFsetid()
	}
}
