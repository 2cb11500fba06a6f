package mount

import (
	"context"
	"slices"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/mount/proc"
)

// A process that has closed its descriptor and kept its map makes no close when it ends. Its last stores would be published
// whenever the servers allow, though it may have been run again elsewhere by then. So the mount makes that close for it.
//
// No write-back says whose stores it has. But a fault names its thread, and a process that ends waits for the
// write-back of its maps. So each write-back looks for the end of those that have faulted, and so does a release.

const (
	// maxMappers bounds the processes that are looked at for one file.
	maxMappers = 256
	// lookPatience is how long that may take, and exitPatience how long a write-back holds up a process that was not killed.
	lookPatience = time.Second
	exitPatience = 2 * time.Second
)

// noteMapper must come before a thread's read of pages is answered. The handle's opener may share its map.
func (fs *filesystem) noteMapper(f *openFile, faulter proc.Thread) {
	if !f.stores || proc.Thread(f.faulter.Swap(uint32(faulter))) == faulter {
		return
	}
	if fs.addMapper(f.Inode(), faulter) && !f.known.Load() && fs.addMapper(f.Inode(), f.opener) && !f.known.Swap(true) {
		fs.addStrangers(f.Inode(), -1)
	}
}

func (fs *filesystem) addMapper(inode paddock.Inode, thread proc.Thread) (listed bool) {
	pid, added := thread.Program(), false
	fs.growth.update(inode, func(f *paddedFile) {
		listed = slices.Contains(f.mappers, pid)
		if added = pid != 0 && !listed && len(f.mappers) < maxMappers; added {
			f.mappers = append(f.mappers, pid)
		}
	})
	if added {
		fs.exits.Watch(pid)
	}
	return listed || added
}

func (fs *filesystem) addStrangers(inode paddock.Inode, n int) {
	fs.growth.update(inode, func(f *paddedFile) { f.strangers += n })
}

// awaitLastStores must come before a write-back is answered. A mapper that had ended before it did not make these stores.
func (fs *filesystem) awaitLastStores(f *openFile) {
	fates := fs.fatesOfMappers(f.Inode())
	killed, exiting := fates[proc.Fate{Ending: true, Killed: true}], fates[proc.Fate{Ending: true}]
	switch {
	case len(killed) > 0 && fs.allWereKilled(f.Inode(), fates) && !f.HasWriteOnlyNeighbour():
		within(uninterruptibleFor, f.FlushStores) // as long as its own close would wait
	case fs.anyLacksDescriptor(killed, f.Inode()):
		f.AwaitStores(context.Background()) // the draft cannot be given up, since a healthy neighbour shares it
	case fs.anyLacksDescriptor(exiting, f.Inode()):
		within(exitPatience, f.AwaitStores)
	}
}

// releaseStores must come before a release. It is for the stores that were written back before their process was killed.
func (fs *filesystem) releaseStores(f *openFile) {
	if !f.stores {
		return
	}
	if fs.allWereKilled(f.Inode(), fs.fatesOfMappers(f.Inode())) {
		f.DisownStores() // nothing holds the rerun back
	} else if f.HasStores() {
		fs.addStrangers(f.Inode(), 1)
	}
	if !f.known.Load() {
		fs.addStrangers(f.Inode(), -1)
	}
}

// allWereKilled reports whether the file's unpublished stores are owed to nobody.
func (fs *filesystem) allWereKilled(inode paddock.Inode, fates map[proc.Fate][]uint32) (all bool) {
	for fate := range fates {
		if !fate.Killed {
			return false
		}
	}
	fs.growth.update(inode, func(f *paddedFile) { all = len(fates) > 0 && f.strangers == 0 })
	return all
}

func (fs *filesystem) anyLacksDescriptor(pids []uint32, inode paddock.Inode) bool {
	return slices.ContainsFunc(pids, func(pid uint32) bool { return !proc.Process{PID: pid}.HasOpen(fs.number, uint64(inode)) })
}

func within(patience time.Duration, work func(context.Context)) {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	work(ctx)
}

// fatesOfMappers forgets those that have ended, once it has returned them.
func (fs *filesystem) fatesOfMappers(inode paddock.Inode) map[proc.Fate][]uint32 {
	var mappers []uint32
	fs.growth.update(inode, func(f *paddedFile) { mappers = slices.Clone(f.mappers) })
	if len(mappers) == 0 {
		return nil
	}
	seen := make(chan map[proc.Fate][]uint32, 1)
	go func() { // it may come to wait for the write-back in hand
		fates := map[proc.Fate][]uint32{}
		for _, pid := range mappers {
			fate := fs.exits.Fate(pid)
			fates[fate] = append(fates[fate], pid)
			if fate.Ended {
				fs.growth.update(inode, func(f *paddedFile) {
					f.mappers = slices.DeleteFunc(f.mappers, func(other uint32) bool { return other == pid })
				})
			}
		}
		seen <- fates
	}()
	select {
	case fates := <-seen:
		return fates
	case <-time.After(lookPatience):
		return nil
	}
}
