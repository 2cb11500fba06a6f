package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock/internal/mount"
	"github.com/paddockfs/paddock/internal/wait"
)

const (
	removalsAtOnce = 16
	namesPerRead   = 200
)

func newRmCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "rm PATH",
		Short: "Remove a tree, many directories at once",
		Long: `Rm acts with your own permissions, and what it removes goes to the trash if there is one. It follows no symbolic link, and enters
no mount point. It names what it cannot remove, removes the rest, and then exits with 1.`,
		Example: `  paddock rm /mnt/farm/scratch/sh010`,
		Args:    cobra.ExactArgs(1),
		RunE:    func(command *cobra.Command, args []string) error { return removeTree(command.Context(), args[0]) },
	}
}

// A removal goes by descriptors, so nobody can lead it elsewhere by putting a symbolic link in a directory's place.
type removal struct {
	ctx           context.Context
	stop          context.CancelCauseFunc
	workers       *semaphore.Weighted
	removed, left atomic.Int64
}

func removeTree(ctx context.Context, path string) error {
	above, name := filepath.Split(strings.TrimRight(path, "/"))
	if name == "" || name == "." || name == ".." {
		return usagef("%q does not end in a name that can be removed", path)
	}
	parent, err := os.OpenFile(above+".", unix.O_PATH|unix.O_DIRECTORY, 0)
	if err != nil {
		return err
	}
	defer parent.Close()
	info, err := os.Lstat(above + name)
	if err != nil {
		return err
	}
	if !info.IsDir() && strings.HasSuffix(path, "/") {
		return fmt.Errorf("%q: %w", path, unix.ENOTDIR)
	}
	if err := mount.IsPaddock(parent.Name()); err != nil {
		return fmt.Errorf("the directory that holds %q: %w", path, err)
	}
	r := &removal{workers: semaphore.NewWeighted(removalsAtOnce)}
	r.ctx, r.stop = context.WithCancelCause(ctx)
	defer r.stop(nil)
	count := func(n *atomic.Int64) string { return english.Plural(int(n.Load()), "entry", "entries") }
	go func() {
		for wait.For(r.ctx, 2*time.Second) {
			fmt.Fprintf(os.Stderr, "%s so far\n", count(&r.removed))
		}
	}()
	if info.IsDir() {
		r.removeDir(parent, name)
	} else {
		r.unlink(parent, name)
	}
	fmt.Printf("Removed %s.\n", count(&r.removed))
	if err := context.Cause(r.ctx); err != nil || r.left.Load() == 0 {
		return err
	}
	return fmt.Errorf("%s could not be removed", count(&r.left))
}

func (r *removal) removeDir(parent *os.File, name string) {
	unread := r.empty(parent, name)
	if r.ctx.Err() != nil {
		return
	}
	err := unlinkat(parent, name, unix.AT_REMOVEDIR)
	if err != nil && unread != nil && unread != unix.EXDEV {
		err = unread
	}
	r.note(parent, name, err)
}

// empty fails only if the directory cannot be read.
func (r *removal) empty(parent *os.File, name string) error {
	dir, err := mount.OpenSubdirectory(parent, name)
	if err != nil {
		return err
	}
	defer dir.Close()
	var below sync.WaitGroup
	defer below.Wait()
	for r.ctx.Err() == nil {
		entries, err := dir.ReadDir(namesPerRead)
		if err == io.EOF {
			break
		} else if err != nil {
			return errors.Unwrap(err)
		}
		for _, entry := range entries {
			switch {
			case !entry.IsDir():
				r.unlink(dir, entry.Name())
			case r.workers.TryAcquire(1):
				below.Go(func() {
					defer r.workers.Release(1)
					r.removeDir(dir, entry.Name())
				})
			default:
				r.removeDir(dir, entry.Name())
			}
		}
	}
	return nil
}

// unlink is one system call for each name, since only the kernel knows the caller's sandbox and mount points.
func (r *removal) unlink(dir *os.File, name string) {
	if r.ctx.Err() == nil {
		r.note(dir, name, unlinkat(dir, name, 0))
	}
}

func unlinkat(dir *os.File, name string, flags int) error {
	for {
		if err := unix.Unlinkat(int(dir.Fd()), name, flags); err != unix.EINTR {
			return err
		}
	}
}

// note stops the removal at a failure that is not about the one name.
func (r *removal) note(dir *os.File, name string, err error) {
	switch path := filepath.Join(dir.Name(), name); err {
	case nil:
		r.removed.Add(1)
	case unix.ENOENT:
	case unix.EACCES, unix.EPERM, unix.ENOTEMPTY, unix.EBUSY, unix.EISDIR, unix.ENOTDIR, unix.ELOOP, unix.ESTALE:
		r.left.Add(1)
		fmt.Fprintf(os.Stderr, "%q is not removed: %v\n", path, err)
	default:
		r.stop(fmt.Errorf("%q: %w", path, err))
	}
}
