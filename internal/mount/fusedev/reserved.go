package fusedev

import (
	"bytes"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// go-fuse answers by itself every request whose first name is reservedName, in the root, and cannot be told not to.
// So that name gets past it with a slash for its dot, which no other name has.
const (
	reservedName = ".go-fuse-epoll-hack"
	escapedName  = "/go-fuse-epoll-hack"
)

// nameOffset returns where a request's first name starts, counted from the end of its header.
func nameOffset(opcode uint32) (offset int, named bool) {
	switch opcode {
	case opLookup, opSymlink, opUnlink, opRmdir, opRemoveXattr:
		return 0, true
	case opMkdir, opRename, opLink, opGetXattr:
		return 8, true
	case opMknod, opCreate, opRename2:
		return 16, true
	}
	return 0, false
}

func escapeReservedName(r request) {
	offset, named := nameOffset(r.header().Opcode)
	if !named || r.header().NodeId != fuse.FUSE_ROOT_ID {
		return
	}
	if name := r.frame[inHeaderBytes+offset:]; bytes.HasPrefix(name, []byte(reservedName+"\x00")) {
		copy(name, escapedName)
	}
}

func unescape(name string) string {
	if name == escapedName {
		return reservedName
	}
	return name
}

// unescaping gives a filesystem the names that the kernel sent. No extended attribute can have either spelling.
type unescaping struct{ fuse.RawFileSystem }

func (u unescaping) Lookup(cancel <-chan struct{}, in *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	return u.RawFileSystem.Lookup(cancel, in, unescape(name), out)
}

func (u unescaping) Create(cancel <-chan struct{}, in *fuse.CreateIn, name string, out *fuse.CreateOut) fuse.Status {
	return u.RawFileSystem.Create(cancel, in, unescape(name), out)
}

func (u unescaping) Mknod(cancel <-chan struct{}, in *fuse.MknodIn, name string, out *fuse.EntryOut) fuse.Status {
	return u.RawFileSystem.Mknod(cancel, in, unescape(name), out)
}

func (u unescaping) Mkdir(cancel <-chan struct{}, in *fuse.MkdirIn, name string, out *fuse.EntryOut) fuse.Status {
	return u.RawFileSystem.Mkdir(cancel, in, unescape(name), out)
}

func (u unescaping) Symlink(cancel <-chan struct{}, in *fuse.InHeader, target, name string, out *fuse.EntryOut) fuse.Status {
	return u.RawFileSystem.Symlink(cancel, in, target, unescape(name), out)
}

func (u unescaping) Link(cancel <-chan struct{}, in *fuse.LinkIn, name string, out *fuse.EntryOut) fuse.Status {
	return u.RawFileSystem.Link(cancel, in, unescape(name), out)
}

func (u unescaping) Unlink(cancel <-chan struct{}, in *fuse.InHeader, name string) fuse.Status {
	return u.RawFileSystem.Unlink(cancel, in, unescape(name))
}

func (u unescaping) Rmdir(cancel <-chan struct{}, in *fuse.InHeader, name string) fuse.Status {
	return u.RawFileSystem.Rmdir(cancel, in, unescape(name))
}

func (u unescaping) Rename(cancel <-chan struct{}, in *fuse.RenameIn, name, newName string) fuse.Status {
	return u.RawFileSystem.Rename(cancel, in, unescape(name), newName)
}
