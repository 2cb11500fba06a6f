package mount

import (
	"context"
	"fmt"
	"slices"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/mount/proc"
)

// The kernel gives a file's pages to whoever has it open, and does not ask. So a task that has lost a lock
// must not share them with the tasks that follow a rejoin. Those get the file under a new generation, for which the kernel
// makes a second inode. It then fails every call on the first by itself.

var errRetired = fmt.Errorf("the file was opened before a fence that took a lock on it: %w", paddock.ErrFenced)

// retireLostFiles must come between a fence and the rejoin.
func (fs *filesystem) retireLostFiles(ctx context.Context) error {
	for inode, takers := range fs.client.LostLocks() {
		var readers []*openFile
		for _, f := range fs.files.all() {
			if f.reads && f.Inode() == inode && !f.retired.Swap(true) {
				readers = append(readers, f)
			}
		}
		if len(readers) == 0 {
			continue
		}
		for _, t := range takers {
			t.(*taker).noteRetired()
		}
		if err := fs.renew(ctx, inode); err != nil {
			for _, f := range readers {
				f.retired.Store(false)
			}
			return fmt.Errorf("a process that has lost its lock of inode %d may still use that file's pages: %w", inode, err)
		}
	}
	return nil
}

// noteRetired prepares for HasClosed. The close of any descriptor ends a process's fcntl(2) lock, but the kernel sends no FLUSH for an inode
// that it has given up. The lock of an open file needs no such help, since RELEASE still comes.
func (t *taker) noteRetired() {
	if t.handle == nil {
		its := slices.DeleteFunc(t.Descriptors(t.file()), func(d proc.Descriptor) bool { return !d.DropsLocks() })
		t.retired.CompareAndSwap(nil, &its)
	}
}

// HasClosed implements client.Taker.
func (t *taker) HasClosed() bool {
	its := t.retired.Load()
	return its != nil && slices.ContainsFunc(*its, proc.Descriptor.IsClosed)
}

// A generation is one that is not 0.
type generation struct {
	number uint64
	taken  bool // the kernel is known to have given up the inode before it
}

func (fs *filesystem) renew(ctx context.Context, inode paddock.Inode) error {
	file := fs.inodes.Use(inode)
	defer file.Done()
	if err := file.Drop(ctx); err != nil {
		return err
	}
	fs.generations.Store(inode, generation{number: fs.generation(inode) + 1})
	fs.recallName(inode, "")
	return nil
}

// enforceGeneration must come before an open is answered. The kernel takes a new generation only from a look-up,
// which an open through /proc/self/fd or a bind mount does not make. So a visitor makes one.
func (fs *filesystem) enforceGeneration(inode paddock.Inode) error {
	found, _ := fs.generations.Load(inode)
	latest, renewed := found.(generation)
	if !renewed || latest.taken {
		return nil
	}
	if _, err := fs.peek(inode, fs.unchanged(inode), func(int) {}); err != nil {
		return fmt.Errorf("%v: %w", err, errRetired)
	}
	fs.generations.CompareAndSwap(inode, latest, generation{latest.number, true})
	return nil
}

func (fs *filesystem) generation(inode paddock.Inode) uint64 {
	found, _ := fs.generations.Load(inode)
	latest, _ := found.(generation)
	return latest.number
}
