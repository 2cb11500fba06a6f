package proc

import (
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock/internal/wait"
)

// searchPatience is how long a search waits for a process that keeps its maps locked, as in an mmap(2) that waits for a write-back.
const searchPatience = 20 * time.Millisecond

// Storers finds the processes of the machine that have a writable shared map of a file. Callers that come together share a search.
type Storers struct {
	searches wait.Rounds[File, *storerSearch]
	stuck    sync.Map // has each process whose maps are still being read for an earlier search
}

type storerSearch struct {
	mu     sync.Mutex
	byFile map[File][]Thread
	unread map[Thread]bool
}

// Of returns those that a search found which began after this call. It includes the processes whose maps it could not read, unless they are hidden.
func (s *Storers) Of(file File) (processes []Thread) {
	search := s.searches.Join(func([]File) *storerSearch {
		search := &storerSearch{byFile: map[File][]Thread{}, unread: map[Thread]bool{}}
		s.run(search)
		return search
	})
	search.mu.Lock()
	defer search.mu.Unlock()
	for process := range search.unread {
		processes = append(processes, process)
	}
	return append(processes, search.byFile[file]...)
}

// run goes on for as long as its workers get on. Each that is stuck is replaced.
func (s *Storers) run(search *storerSearch) {
	const workers = 4
	all := UserProcesses()
	for _, process := range all {
		search.unread[process] = true
	}
	var taken, finished atomic.Int64
	done := make(chan struct{})
	work := func() {
		for i := taken.Add(1) - 1; i < int64(len(all)); i = taken.Add(1) - 1 {
			if _, stuck := s.stuck.LoadOrStore(all[i], nil); !stuck {
				maps, known := all[i].writableMaps()
				s.stuck.Delete(all[i])
				if known || all[i].IsHidden() {
					search.note(all[i], maps)
				}
			}
			if finished.Add(1) == int64(len(all)) {
				close(done)
			}
		}
	}
	for before := int64(-1); before != finished.Load() || taken.Load() < int64(len(all)); {
		if now := finished.Load(); before < 0 || before == now {
			for range workers {
				go work()
			}
		}
		before = finished.Load()
		select {
		case <-done:
			return
		case <-time.After(searchPatience):
		}
	}
}

// UserProcesses returns the first thread of each process but the kernel's own, which are most of a machine's.
func UserProcesses() []Thread {
	const kthreadd Thread = 2
	all, kernels := leaders(), map[Thread]bool{}
	if InFirstNamespace() {
		for _, child := range kthreadd.children() { // a helper program that the kernel has started is among them, and has no mount's files
			kernels[child] = true
		}
	}
	return slices.DeleteFunc(all, func(process Thread) bool { return kernels[process] })
}

func (search *storerSearch) note(process Thread, maps []sharedMap) {
	search.mu.Lock()
	defer search.mu.Unlock()
	delete(search.unread, process)
	for _, m := range maps {
		search.byFile[m.File] = append(search.byFile[m.File], process)
	}
}

// A mapQuery is the argument of PROCMAP_QUERY, which Linux has from 6.11.
type mapQuery struct {
	size, flags, address, from, to, mode, pageBytes, offset, inode uint64
	major, minor                                                   uint32
	_                                                              [3]uint64
}

// The flags of a mapQuery.
const queryWritable, queryShared, queryOrNext, queryFileBacked = 0x2, 0x8, 0x10, 0x20

func queryMap(maps int, address, flags uint64) (q mapQuery, errno unix.Errno) {
	const request = 3<<30 | unsafe.Sizeof(q)<<16 | 'f'<<8 | 17
	q = mapQuery{size: uint64(unsafe.Sizeof(q)), flags: flags, address: address}
	_, _, errno = unix.Syscall(unix.SYS_IOCTL, uintptr(maps), request, uintptr(unsafe.Pointer(&q)))
	return q, errno
}

func (t Thread) openMaps() (int, error) {
	return unix.Open("/proc/"+strconv.Itoa(int(t))+"/maps", unix.O_RDONLY|unix.O_CLOEXEC, 0)
}

// writableMaps returns the shared ones.
func (t Thread) writableMaps() (maps []sharedMap, known bool) {
	found := t.askLiving(func(living Thread) Answer {
		if maps, known = living.sharedMaps(queryWritable); !known {
			return Unknown
		}
		return No
	})
	return maps, found != Unknown
}

// sharedMaps is for a living thread, and only is 0 or queryWritable. It asks for just those where it can, which takes a tenth of the time.
func (t Thread) sharedMaps(only uint64) (maps []sharedMap, known bool) {
	fd, err := t.openMaps()
	if err != nil {
		return nil, false
	}
	defer unix.Close(fd)
	for address := uint64(0); ; {
		switch q, errno := queryMap(fd, address, only|queryShared|queryOrNext|queryFileBacked); errno {
		case 0:
			maps, address = append(maps, sharedMap{File{unix.Mkdev(q.major, q.minor), q.inode}, q.from, q.to, q.offset}), q.to
		case unix.ENOENT, unix.ESRCH:
			return maps, errno == unix.ENOENT
		default:
			var lines strings.Builder
			all := string(t.read("maps"))
			for line := range strings.Lines(all) {
				if _, rest, _ := strings.Cut(line, " "); only == 0 || len(rest) > 3 && rest[1] == 'w' {
					lines.WriteString(line)
				}
			}
			return mapTable{text: lines.String()}.shared(), all != ""
		}
	}
}

// arePrivate reports whether the buffers are seen to lie outside of shared maps. Its cost does not grow with the number of maps.
func (t Thread) arePrivate(buffers []struct{ Address, Length uint64 }) (bool, error) {
	return unlessLocked(t, func() bool {
		fd, err := t.openMaps()
		if err != nil {
			return false
		}
		defer unix.Close(fd)
		for _, b := range buffers {
			for at := b.Address; at-b.Address < b.Length; {
				q, errno := queryMap(fd, at, 0)
				if errno != 0 || q.mode&queryShared != 0 {
					return false
				}
				at = q.to
			}
		}
		return true
	})
}
