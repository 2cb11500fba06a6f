package mount

import (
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
// So is one that cannot be traced. Its stat(2) is not misled, since the kernel asks again for that.
type linked struct {
	*lru.Cache[paddock.Inode, struct{}]
}

func newLinked() linked {
	files, _ := lru.New[paddock.Inode, struct{}](rememberedLinks) // fails only for a size below 1
	return linked{files}
}

// needsSpare notes a look-up, and reports whether its count of names must be raised.
func (l linked) needsSpare(by proc.Thread, attr *api.Attr) bool {
	if attr.Links > 1 && attr.Mode&unix.S_IFMT != unix.S_IFDIR {
		l.Add(attr.Inode, struct{}{})
	}
	return l.mayBeShort(attr) && by.MayBeIn(unix.SYS_LINKAT)
}

// mayBeShort reports whether one subtraction too many would leave the kernel with a count of zero.
func (l linked) mayBeShort(attr *api.Attr) bool { return attr.Links == 1 && l.Contains(attr.Inode) }
