package mount

import (
	"context"

	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/client"
)

// flushingVisit marks a visitor's open whose close the kernel is to treat as a writer's. It means nothing else to a reader.
const flushingVisit = unix.O_DSYNC

// clearRefusal is for a program that is opening the file.
//
// When a page of a memory map has been refused, the kernel fails the file's next read, write or close, whoever
// makes it and however much later. A visitor takes that error with a close. The kernel's separate note for the next fsync stays.
func (fs *filesystem) clearRefusal(ctx context.Context, handle *client.Handle) error {
	if _, refused := fs.refused.LoadAndDelete(handle.Inode()); !refused {
		return nil
	}
	visited := make(chan error, 1)
	go func() {
		visited <- fs.visit(handle.Inode(), fs.latest(handle), func(open route) error {
			fd, err := open(unix.O_RDONLY | flushingVisit)
			if err != nil {
				return err
			}
			return unix.Close(fd)
		})
	}()
	select {
	case <-visited: // with the error that it went to fetch
		return nil
	case <-ctx.Done():
		return paddock.ErrUnavailable
	}
}
