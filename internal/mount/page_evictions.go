package mount

import (
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/mount/proc"
	"github.com/paddockfs/paddock/internal/mount/vfs"
)

// A search for direct readers that takes longer than slowSearch is good for four times as long as it took.
const slowSearch = 5 * time.Millisecond

// directReaders are the mappers that have been seen with an O_DIRECT descriptor.
type directReaders struct {
	mu        sync.Mutex
	processes []proc.Thread
	goodUntil time.Time
}

func (ds *directReaders) among(mappers *sync.Map) []proc.Thread {
	asked := time.Now()
	ds.mu.Lock()
	defer ds.mu.Unlock()
	if asked.Before(ds.goodUntil) {
		return ds.processes
	}
	known, began := ds.processes, time.Now()
	ds.processes, ds.goodUntil = nil, began
	for key := range mappers.Range {
		if process := key.(proc.Thread); slices.Contains(known, process) || process.MayReadDirectly() {
			ds.processes = append(ds.processes, process)
		}
	}
	if took := time.Since(began); took > slowSearch {
		ds.goodUntil = time.Now().Add(4 * took)
	}
	return ds.processes
}

// An evicter completes vfs.Kernel.
type evicter struct {
	kernel
	directReaders directReaders
}

func (k *evicter) Evict(inode paddock.Inode, pages []uint64) (e vfs.Eviction) {
	file := proc.File{Device: k.number, Inode: uint64(inode)}
	all := k.mapsOfDirectReaders(file)
	for _, maps := range all {
		maps.PageOut()
	}
	if e.Needed = len(all) > 0; !e.Needed {
		return e
	}
	_ = k.reopen(inode, keepingVisit, func(fd int) { // the pages show what has come of it
		_ = unix.SyncFileRange(fd, 0, 0, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT)
		_ = unix.Fadvise(fd, 0, 0, unix.FADV_DONTNEED)
	})
	if e.Gone = k.Missing(inode, pages); !k.mapsDirectFiles && !k.hidesUnfilled.Load() {
		e.Gone = slices.DeleteFunc(slices.Clone(pages), func(index uint64) bool { return k.hasPage(inode, index) })
	}
	e.Reading = len(e.Gone) < len(pages) // nothing shows whether a read holds those that are left
	return e
}

func (k *evicter) hasPage(inode paddock.Inode, index uint64) bool {
	return k.ReadCache(inode, index*uint64(unix.Getpagesize()), make([]byte, 1)) > 0
}

func (k *evicter) IsReadInto(inode paddock.Inode) bool {
	return slices.ContainsFunc(k.mapsOfDirectReaders(proc.File{Device: k.number, Inode: uint64(inode)}), proc.Maps.AreReadInto)
}

func (k *evicter) mapsOfDirectReaders(file proc.File) (all []proc.Maps) {
	for _, process := range k.directReaders.among(&k.mappers) {
		if maps, has := proc.MapsOf(process, file); has {
			all = append(all, maps)
		}
	}
	return all
}
