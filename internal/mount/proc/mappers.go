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
)

// searchPatience is how long a search waits for a process that keeps its maps locked, as in an mmap(2) that waits for a write-back.
const searchPatience = 20 * time.Millisecond

// Storers finds the processes of the machine that have a writable shared map of a file. Callers that come together share a search.
type Storers struct {
	mu      sync.Mutex
	next    *storerSearch // that has yet to begin
	running sync.Mutex
	stuck   sync.Map // has each process whose maps are still being read for an earlier search
}

type storerSearch struct {
	once   sync.Once
	mu     sync.Mutex
	byFile map[File][]Thread
	unread map[Thread]bool
}

// Of returns those that a search found which began after this call. It includes the processes whose maps it could not wait for.
func (s *Storers) Of(file File) (processes []Thread) {
	s.mu.Lock()
	if s.next == nil {
		s.next = &storerSearch{byFile: map[File][]Thread{}, unread: map[Thread]bool{}}
	}
	search := s.next
	s.mu.Unlock()
	search.once.Do(func() {
		s.running.Lock()
		defer s.running.Unlock()
		s.mu.Lock()
		s.next = nil
		s.mu.Unlock()
		s.run(search)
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
	all := userProcesses()
	for _, process := range all {
		search.unread[process] = true
	}
	var taken, finished atomic.Int64
	done := make(chan struct{})
	work := func() {
		for i := taken.Add(1) - 1; i < int64(len(all)); i = taken.Add(1) - 1 {
			if _, stuck := s.stuck.LoadOrStore(all[i], nil); !stuck {
				maps := all[i].writableMaps()
				s.stuck.Delete(all[i])
				search.note(all[i], maps)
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

// userProcesses leaves out the kernel's threads, which are most of a machine's.
func userProcesses() []Thread {
	const kthreadd Thread = 2
	all, kernels := Leaders(), map[Thread]bool{}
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

// writableMaps returns the shared ones. Where it can ask for just those, that takes a tenth of the time.
func (t Thread) writableMaps() (maps []sharedMap) {
	fd, err := t.openMaps()
	if err != nil {
		return nil
	}
	defer unix.Close(fd)
	for address := uint64(0); ; {
		switch q, errno := queryMap(fd, address, queryWritable|queryShared|queryOrNext|queryFileBacked); errno {
		case 0:
			maps, address = append(maps, sharedMap{File{unix.Mkdev(q.major, q.minor), q.inode}, q.from, q.to, q.offset}), q.to
		case unix.ENOENT, unix.ESRCH:
			return maps
		default:
			var lines strings.Builder
			for line := range strings.Lines(string(t.read("maps"))) {
				if _, rest, _ := strings.Cut(line, " "); len(rest) > 3 && rest[1] == 'w' {
					lines.WriteString(line)
				}
			}
			return parseSharedMaps([]byte(lines.String()))
		}
	}
}

// ReadsIntoPrivateMemory reports whether the call is seen to be a read with no buffer in a shared map. Its cost does not grow with the number of maps.
func (t Thread) ReadsIntoPrivateMemory(call Call) bool {
	buffers := t.readBuffers(call)
	return buffers != nil && t.unlessDeadlocked(func() []byte {
		fd, err := t.openMaps()
		if err != nil {
			return nil
		}
		defer unix.Close(fd)
		for _, b := range buffers {
			for at := b.Address; at-b.Address < b.Length; {
				q, errno := queryMap(fd, at, 0)
				if errno != 0 || q.mode&queryShared != 0 {
					return nil
				}
				at = q.to
			}
		}
		return []byte{}
	}) != nil
}
