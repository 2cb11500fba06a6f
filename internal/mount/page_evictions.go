package mount

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/mount/proc"
	"github.com/paddockfs/paddock/internal/mount/vfs"
	"github.com/paddockfs/paddock/internal/wait"
)

const (
	// mapsPatience is how long a look at a process's maps may take. One that is in mmap(2) holds their lock while it waits for a write-back.
	mapsPatience = 100 * time.Millisecond
	// mostMapsPauses is how many times that is allowed while no such wait is seen. Another process may be holding the lock.
	mostMapsPauses = 50
	// readersPatience is how long the running threads of a process whose maps are locked may take to show that they are in no read.
	readersPatience = 250 * time.Millisecond
)

// An evicter completes vfs.Kernel with what concerns direct reads into shared maps.
type evicter struct {
	kernel
	readers *lru.Cache[proc.Thread, *directReader]
	mappers proc.Storers
}

func newEvicter(fs *filesystem) *evicter {
	readers, _ := lru.New[proc.Thread, *directReader](readersKept) // fails only for a size below 1
	fs.device.AnnouncePresence(fs.number)
	return &evicter{kernel: kernel{fs}, readers: readers}
}

// A directReader is a process that may have a shared map.
type directReader struct {
	proc.Reader
	able    atomic.Bool  // it has been seen with an O_DIRECT descriptor, or to read asynchronously
	overdue atomic.Int32 // looks at its maps
	late    sync.Map     // has the inodes for which a look for AIO is overdue

	looks       wait.Rounds[struct{}, proc.Sources]
	looksForAIO wait.Rounds[struct{}, bool]
	aioLooker   atomic.Uint32 // our thread that makes such a look just now
}

// look is shared by those who ask together, as all the write-backs of a recall do. It costs as much as the process has threads.
func (d *directReader) look() proc.Sources {
	return d.looks.Join(func([]struct{}) proc.Sources { return d.Look() })
}

// lookAtMaps returns what the look does, or Unknown if the process keeps its maps locked. A look that is only short of a processor is waited for.
func (d *directReader) lookAtMaps(look func() proc.Answer) proc.Answer {
	if d.overdue.Load() > 0 && d.Process.MayHoldMaps() {
		return proc.Unknown
	}
	seen := make(chan proc.Answer, 1)
	go func() { seen <- look() }()
	for range mostMapsPauses {
		select {
		case found := <-seen:
			return found
		case <-time.After(mapsPatience):
		}
		if len(seen) == 0 && d.Process.MayHoldMaps() {
			break
		}
	}
	d.overdue.Add(1)
	go func() {
		<-seen
		d.overdue.Add(-1)
	}()
	return proc.Unknown
}

func (fs *filesystem) readerOf(process proc.Thread) proc.Reader {
	return proc.Reader{Process: process, Device: fs.number, Spares: fs.device.IsNeighbour}
}

// lookForAIO returns once the look has ended, or is seen to wait for a lock. One that is only short of a processor is waited for.
func (d *directReader) lookForAIO(look func() bool) (_ <-chan bool, inTime bool) {
	seen, ended := make(chan bool, 1), make(chan struct{})
	go func() { // with one thread at most that waits for the process
		defer close(ended)
		seen <- d.looksForAIO.Join(func([]struct{}) bool {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			d.aioLooker.Store(uint32(proc.Self()))
			defer d.aioLooker.Store(0)
			return look()
		})
	}()
	for range mostMapsPauses {
		select {
		case <-ended:
			return seen, true
		case <-time.After(mapsPatience):
		}
		if looker := proc.Thread(d.aioLooker.Load()); looker != 0 && looker.Uninterruptible() {
			break
		}
	}
	return seen, len(seen) > 0
}

// usesAIO says false of a process that keeps its maps locked, as in an mmap(2) that is dropping the pages. If that proves wrong, the file's next sync fails.
func (k *evicter) usesAIO(d *directReader, inode paddock.Inode) bool {
	if _, late := d.late.Load(inode); late {
		return false
	}
	seen, inTime := d.lookForAIO(func() bool { return d.Process.HasAIO() != proc.No && !d.Process.IsHidden() })
	if inTime {
		return <-seen
	}
	d.late.Store(inode, nil)
	go func() {
		defer d.late.Delete(inode)
		if !<-seen {
			return
		}
		if _, has := proc.MapsOf(d.Process, proc.File{Device: k.number, Inode: uint64(inode)}); has != proc.No {
			k.client.LosePage(inode)
		}
	}()
	return false
}

// anyDirectReader reports whether the test holds for one that may store to the file, and is able to read directly.
func (k *evicter) anyDirectReader(inode paddock.Inode, test func(*directReader, proc.Sources) bool) bool {
	return k.anyOf(k.storers(inode), inode, func(reader *directReader, sources proc.Sources) bool {
		return reader.able.Load() && test(reader, sources)
	})
}

// anyStorer is anyOf for the storers, and then for those that were sent a descriptor or have lost their parent. Only the maps of every process show them.
func (k *evicter) anyStorer(inode paddock.Inode, test func(*directReader, proc.Sources) bool) bool {
	seen := map[proc.Thread]bool{0: true}
	return k.anyNewOf(k.storers(inode), seen, inode, test) || k.anyNewOf(k.mappers.Of(proc.File{Device: k.number, Inode: uint64(inode)}), seen, inode, test)
}

// anyOf reports whether the test holds for one of the processes, or of their descendants.
func (k *evicter) anyOf(processes []proc.Thread, inode paddock.Inode, test func(*directReader, proc.Sources) bool) bool {
	return k.anyNewOf(processes, map[proc.Thread]bool{0: true}, inode, test)
}

func (k *evicter) anyNewOf(processes []proc.Thread, seen map[proc.Thread]bool, inode paddock.Inode, test func(*directReader, proc.Sources) bool) bool {
	for pending := processes; len(pending) > 0; pending = pending[1:] {
		process := pending[0]
		if seen[process] {
			continue
		}
		reader, known := k.readers.Get(process)
		if !known {
			reader = &directReader{Reader: k.readerOf(process)}
			k.readers.Add(process, reader)
		}
		sources := reader.look()
		sources.UsesAIO = sources.MayUseAIO && k.usesAIO(reader, inode)
		if seen[process], pending = true, append(pending, sources.Children...); sources.Any() {
			reader.able.Store(true)
		}
		if sources.Sending {
			k.noteSender(inode, process)
		}
		if test(reader, sources) {
			return true
		}
	}
	return false
}

func (k *evicter) MayBeReadInto(inode paddock.Inode, landed func() bool) bool {
	return k.anyStorer(inode, func(reader *directReader, sources proc.Sources) bool {
		mapped := func(test func(proc.Maps) bool) proc.Answer {
			return reader.lookAtMaps(func() proc.Answer {
				maps, has := proc.MapsOf(reader.Process, proc.File{Device: k.number, Inode: uint64(inode)})
				if has == proc.Yes && !test(maps) {
					return proc.No
				}
				return has
			})
		}
		if !reader.able.Load() {
			return false
		}
		if sources.MayBeRead() {
			// A thread that was running may since have gone into mmap(2), or may only compute. If it had been in a read, that has landed.
			if into := mapped(sources.MayBeReadInto); into == proc.Yes || into == proc.Unknown && (sources.UsesAIO || reader.look().MayStillBeRead(readersPatience)) {
				return true
			}
		}
		return landed() && mapped(func(proc.Maps) bool { return true }) != proc.No
	})
}

func (k *evicter) MapsDropPages() bool { return k.mapsDirectFiles }

func (k *evicter) ReadsAlone(inode paddock.Inode) bool {
	if !k.mapsDirectFiles || !k.anyDirectReader(inode, func(*directReader, proc.Sources) bool { return true }) {
		return false
	}
	users := 0
	return !k.anyStorer(inode, func(reader *directReader, sources proc.Sources) bool {
		file := proc.File{Device: k.number, Inode: uint64(inode)}
		if proc.Find(uint32(reader.Process)).HasOpen(file) != proc.No || reader.lookAtMaps(func() proc.Answer {
			_, has := proc.MapsOf(reader.Process, file)
			return has
		}) != proc.No {
			users++
			return users > 1 || !sources.WaitsForItsReads()
		}
		return false
	})
}

func (k *evicter) Evict(inode paddock.Inode, pages []uint64) (e vfs.Eviction) {
	_, isSentTo := k.senders(inode)
	mapped := false
	k.anyOf(k.storers(inode), inode, func(reader *directReader, _ proc.Sources) bool {
		if maps, has := proc.MapsOf(reader.Process, proc.File{Device: k.number, Inode: uint64(inode)}); has == proc.Yes { // in doubt, MayBeReadInto has the sync fail
			mapped, e.Needed = true, e.Needed || isSentTo || reader.able.Load()
			maps.PageOut()
		}
		return false
	})
	if !mapped {
		return e
	}
	_ = k.reopen(inode, keepingVisit, func(fd int) { // the pages show what has come of it
		_ = unix.SyncFileRange(fd, 0, 0, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT)
		_ = unix.Fadvise(fd, 0, 0, unix.FADV_DONTNEED)
	})
	if e.Gone = k.Missing(inode, pages); !k.mapsDirectFiles && !k.hidesUnfilled.Load() {
		e.Gone = slices.DeleteFunc(slices.Clone(pages), func(index uint64) bool { return k.hasPage(inode, index) })
	}
	if !isSentTo && len(e.Gone) < len(pages) { // a stranger may have pinned the rest
		for _, sender := range proc.Senders() {
			k.noteSender(inode, sender)
		}
		_, isSentTo = k.senders(inode)
		e.Needed = e.Needed || isSentTo
	}
	return e
}

func (k *evicter) hasPage(inode paddock.Inode, index uint64) bool {
	return k.ReadCache(inode, index*uint64(unix.Getpagesize()), make([]byte, 1)) > 0
}
