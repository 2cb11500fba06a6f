package mount

import (
	"fmt"

	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/mount/vfs"
)

// A pipedPage is a pipe to which a page has been spliced, and not copied.
type pipedPage [2]int

func (k kernel) Keep(inode paddock.Inode, pages []uint64) []vfs.PageRef {
	refs := make([]vfs.PageRef, len(pages))
	pipes := make([]pipedPage, len(pages))
	for i := range pipes {
		if unix.Pipe2(pipes[i][:], unix.O_CLOEXEC) != nil {
			pipes = pipes[:i]
			break
		}
	}
	_ = k.reopen(inode, keepingVisit, func(fd int) {
		_ = unix.Fadvise(fd, 0, 0, unix.FADV_RANDOM)
		for i, p := range pipes {
			// A visitor has descriptors of its own.
			end, _ := unix.Open(fmt.Sprintf("/proc/self/fd/%d", p[1]), unix.O_WRONLY, 0)
			if n, _ := unix.Splice(fd, new(int64(pages[i])*int64(unix.Getpagesize())), end, nil, unix.Getpagesize(), 0); n > 0 {
				refs[i] = p
			}
			unix.Close(end)
		}
	})
	for i, p := range pipes {
		if refs[i] == nil {
			p.Close()
		}
	}
	return refs
}

func (p pipedPage) Bytes() []byte {
	var second pipedPage
	if unix.Pipe2(second[:], unix.O_CLOEXEC|unix.O_NONBLOCK) != nil {
		return nil
	}
	defer second.Close()
	page := make([]byte, unix.Getpagesize())
	_, _ = unix.Tee(p[0], second[1], len(page), 0)
	n, _ := unix.Read(second[0], page)
	return page[:max(n, 0)]
}

func (p pipedPage) Close() {
	unix.Close(p[0])
	unix.Close(p[1])
}
