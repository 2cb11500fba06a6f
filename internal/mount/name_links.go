package mount

import (
	"errors"
	"syscall"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/mount/proc"
)

const rememberedLinks = 4096

// linked remembers the files that had several names lately.
//
// When an unlink returns, the kernel takes one from its count of the file's names. If
// a look-up has meanwhile given it the count after that unlink, it subtracts twice, and
// at zero it refuses link(2) without asking us. So a thread that is about to link is told of one name more.
// So is one whose call is hidden. Its stat(2) is not misled, since the kernel asks again for that.
type linked struct {
	*lru.Cache[paddock.Inode, struct{}]
}

func newLinked() linked {
	files, _ := lru.New[paddock.Inode, struct{}](rememberedLinks) // fails only for a size below 1
	return linked{files}
}

// needsSpare notes a look-up, and reports whether its count of names must be raised.
func (l linked) needsSpare(by *proc.Caller, attr *api.Attr) bool {
	if attr.Links > 1 && attr.Mode&unix.S_IFMT != unix.S_IFDIR {
		l.Add(attr.Inode, struct{}{})
	}
	return l.mayBeShort(attr) && by.MayBeIn(unix.SYS_LINKAT)
}

// mayBeShort reports whether one subtraction too many would leave the kernel with a count of zero.
func (l linked) mayBeShort(attr *api.Attr) bool { return attr.Links == 1 && l.Contains(attr.Inode) }

// looksUnlinked reports whether the kernel might refuse link(2) by these attributes, and not ask.
func (l linked) looksUnlinked(attr *api.Attr) bool {
	return l.mayBeShort(attr) || attr.Links == 0 && attr.Mode&unix.S_IFMT == unix.S_IFREG
}

// link gives the name to the source or, if that has been replaced since it was looked up, to what has replaced it.
// The kernel would look again only once. It takes any regular file for the answer.
func (fs *filesystem) link(r *request, source paddock.Inode, name string) (api.Attr, error) {
	attr, err := fs.client.Link(r.ctx, r.caller, source, r.inode, name)
	found := fs.trails.Of(r.thread()).File
	if !errors.Is(err, syscall.ESTALE) || found.Inode != source || !linksByName(r.asker()) {
		return attr, err
	}
	for errors.Is(err, syscall.ESTALE) && time.Since(r.ctx.began) < fs.client.Patience() {
		next, failure := fs.client.Walk(r.ctx, r.caller, found.Name.Dir, found.Name.Name)
		if failure != nil || next.Inode == source || next.Mode&unix.S_IFMT != unix.S_IFREG {
			break
		}
		source = next.Inode
		attr, err = fs.client.Link(r.ctx, r.caller, source, r.inode, name)
	}
	return attr, err
}

// linksByName reports whether the thread is seen to link a path's last name. With flags it may mean a descriptor's file.
func linksByName(by *proc.Caller) bool {
	call := by.Call()
	return call.Number == unix.SYS_LINKAT && uint32(call.Args[4]) == 0
}
