package proc

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sys/unix"
)

const (
	// A reading is given up once it has been seen to be deadlocked deadlockLooks times running.
	deadlockPause = 100 * time.Millisecond
	deadlockLooks = 3
	// maxReadings bounds the threads that one process's memory can keep waiting.
	maxReadings = 16
	// gatesKept is more processes than have their memory read at once.
	gatesKept = 1 << 12
)

// ErrLocked says that a process keeps its memory locked, so that nothing is known of it. A later reading may succeed.
var ErrLocked = errors.New("the caller keeps its memory locked")

// A gate admits the readings of one process's memory.
type gate struct {
	admitted chan struct{}
	stuck    atomic.Int32 // that have been given up, and have yet to return
}

var (
	gates, _  = lru.New[Thread, *gate](gatesKept) // fails only for a size below 1
	gateUsers = NewThreads()
)

func (t Thread) gate() *gate {
	process := gateUsers.Leader(t)
	g, known := gates.Get(process)
	if !known {
		g = &gate{admitted: make(chan struct{}, maxReadings)}
		if earlier, had, _ := gates.PeekOrAdd(process, g); had {
			return earlier
		}
	}
	return g
}

func (g *gate) enter() bool {
	if g.stuck.Load() > 0 {
		return false
	}
	select {
	case g.admitted <- struct{}{}: // with no timer
		return true
	default:
	}
	select {
	case g.admitted <- struct{}{}:
		return true
	case <-time.After(deadlockLooks * deadlockPause):
		return false
	}
}

// unlessLocked returns what read does, or ErrLocked if that may be waiting for the request in hand. It then ends by itself later.
//
// To read a thread's memory takes the lock of its process's maps. Another thread with that memory may hold it in mmap(2),
// and be waiting for a page that stays locked until we answer.
func unlessLocked[T any](t Thread, read func() T) (none T, _ error) {
	g := t.gate()
	if !g.enter() {
		return none, ErrLocked
	}
	var reader atomic.Int32
	result := make(chan T, 1)
	go func() {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		reader.Store(int32(unix.Gettid()))
		result <- read()
		<-g.admitted
	}()
	for looks := 0; looks < deadlockLooks; looks++ {
		select {
		case got := <-result:
			return got, nil
		case <-time.After(deadlockPause):
		}
		awaitsLock := func(r Thread) bool { return r.Uninterruptible() && !r.AwaitsPage() && !r.AwaitsAnswer() }
		if !awaitsLock(Thread(reader.Load())) || !t.memorySharerAwaitsPage() {
			looks = -1
		}
	}
	g.stuck.Add(1)
	go func() {
		<-result
		g.stuck.Add(-1)
	}()
	return none, ErrLocked
}

// A mapTable is the text of a process's maps, and the thread that showed it. Both are empty if the process has ended.
type mapTable struct {
	text   string
	living Thread
}

var errUnseen = errors.New("the process cannot be seen")

// awaitMaps waits for a process that keeps them locked.
func (t Thread) awaitMaps() (table mapTable, _ error) {
	found := t.askLiving(func(living Thread) Answer {
		looks.Add(1)
		text, err := os.ReadFile(living.path("maps"))
		if table = (mapTable{string(text), living}); err != nil || len(text) == 0 {
			table = mapTable{}
			return Unknown
		}
		return No
	})
	if found == Unknown {
		return mapTable{}, errUnseen
	}
	return table, nil
}

// maps does not.
func (t Thread) maps() (mapTable, error) {
	type outcome struct {
		mapTable
		err error
	}
	got, err := unlessLocked(t, func() (o outcome) {
		o.mapTable, o.err = t.awaitMaps()
		return o
	})
	return got.mapTable, cmp.Or(err, got.err)
}

// link returns the path in /proc that leads to the file of one of the maps.
func (table mapTable) link(m sharedMap) string {
	return fmt.Sprintf("/proc/%d/map_files/%x-%x", table.living, m.from, m.to)
}

// memorySharerAwaitsPage looks at the thread's own process, and then at those that CLONE_VM has given its memory.
func (t Thread) memorySharerAwaitsPage() bool {
	awaitsPage := func(process string) bool { return slices.ContainsFunc(threadsOf(process), Thread.AwaitsPage) }
	if awaitsPage(strconv.Itoa(int(t))) {
		return true
	}
	size := field(t.read("status"), "VmSize")
	return size != "" && slices.ContainsFunc(processes(), func(process string) bool {
		pid, _ := strconv.ParseUint(process, 10, 32)
		// The size comes first, since kcmp(2) waits for a process that is in execve(2).
		return field(Thread(pid).read("status"), "VmSize") == size && !t.hasOtherMemoryThan(Thread(pid)) && awaitsPage(process)
	})
}

// hasOtherMemoryThan is false if the kernel will not say.
func (t Thread) hasOtherMemoryThan(other Thread) bool {
	const kcmpVM = 1
	order, _, errno := unix.Syscall(unix.SYS_KCMP, uintptr(t), uintptr(other), kcmpVM)
	return errno == 0 && order != 0
}
