package trash

import (
	"cmp"
	"errors"
	"path"
	"sync"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/paddockfs/paddock/internal/api"
)

// A walk goes by names, so a rename can take a directory past it, and past every later one. But each directory counts such departures.
// If no count has changed since before a walk began, that walk has met every directory that had trash at or below it then.

// A census is one walk through the live directories of a tree. It goes by open directories, so a rename above one does not disturb it.
type census struct {
	walk
	// spare has a value for each directory that is gone through beside the others.
	spare chan struct{}

	mu sync.Mutex
	// found has the directories by inode.
	found map[uint64]counted
}

type counted struct {
	path string
	// parent is zero at the top.
	parent     uint64
	departures int64
}

func (w walk) takeCensus(top string) (map[uint64]counted, error) {
	c := &census{walk: w, spare: make(chan struct{}, directoriesAtOnce), found: map[uint64]counted{}}
	var group errgroup.Group
	dir, err := w.fs.Open(top)
	err = c.enter(&group, dir, err, counted{path: top})
	return c.found, cmp.Or(err, group.Wait())
}

// count closes the directory.
func (c *census) count(dir Dir, at counted) error {
	defer dir.Close()
	inode, err := dir.Inode()
	if err != nil {
		return unlessClosed(at.path, err)
	}
	names, err := dir.Subdirectories()
	err = cmp.Or(c.ctx.Err(), unlessClosed(at.path, err))
	var below errgroup.Group
	for i := 0; i < len(names) && err == nil; i++ {
		opened, refusal := dir.Open(names[i])
		err = c.enter(&below, opened, refusal, counted{path: path.Join(at.path, names[i]), parent: inode})
	}
	if err := cmp.Or(err, below.Wait()); err != nil {
		return err
	}
	// It is read last, so that it covers the listing and the opening of each name. Any one name keeps the reply short.
	header, err := dir.List(api.ListTrashRequest{Only: "-"})
	if err == nil {
		at.departures = header.Departures
	}
	c.note(inode, at)
	return unlessClosed(at.path, err)
}

// enter is given the outcome of opening a directory.
func (c *census) enter(group *errgroup.Group, dir Dir, err error, at counted) error {
	if errors.Is(err, syscall.EACCES) { // it is still to be named
		var inode uint64
		if inode, err = c.fs.Inode(at.path); err == nil {
			c.note(inode, at)
			return nil
		}
	}
	if err != nil {
		return unlessClosed(at.path, err)
	}
	select {
	case c.spare <- struct{}{}:
		group.Go(func() error {
			defer func() { <-c.spare }()
			return c.count(dir, at)
		})
		return nil
	default:
		return c.count(dir, at)
	}
}

func (c *census) note(inode uint64, at counted) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.found[inode] = at
}

// unlessClosed is unlessOutOfSight for a directory that is opened by its name, or may have been removed since.
func unlessClosed(at string, err error) error {
	if errors.Is(err, ErrMountPoint) || errors.Is(err, syscall.ELOOP) || errors.Is(err, syscall.ESTALE) {
		return nil
	}
	return unlessOutOfSight(at, err)
}

// departures has the last count that any census found in each directory.
type departures map[uint64]int64

// update returns the paths of the directories whose count has changed. The census is complete if there are none.
func (known departures) update(found map[uint64]counted) (changed []string) {
	for inode, dir := range found {
		if dir.departures != known[inode] {
			known[inode], changed = dir.departures, append(changed, dir.path)
		}
	}
	return changed
}
