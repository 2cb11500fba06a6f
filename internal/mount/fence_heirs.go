package mount

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/client"
	"github.com/paddockfs/paddock/internal/mount/proc"
)

const (
	// maxBlameless bounds the processes that need not be looked at again.
	maxBlameless = 1 << 14
	// strandedSweepEvery is how often the files of earlier mounts are looked for in all of /proc.
	strandedSweepEvery = time.Minute
)

// heirs finds the processes that share the open file of a lost lock. After "exec 9>lock; flock 9" it is the shell that
// counts on the lock, and any job that it starts. No request says who has an open file, so a caller's descriptors are looked at, and its ancestors'.
type heirs struct {
	device uint64
	// identify returns the handle behind a descriptor of this mount, or nil if it may not look.
	identify func(proc.Descriptor) *client.Handle

	mu sync.Mutex
	// lost has the locks by file. The inode 0 stands for every file of a mount.
	lost map[proc.File][]*taker
	// blameless has processes that have none of those files, nor have their ancestors. So they will inherit none.
	blameless *lru.Cache[proc.Process, struct{}]
	swept     time.Time
}

func (t *taker) file() proc.File { return proc.File{Device: t.device, Inode: uint64(t.inode)} }

func (h *heirs) add(t *taker) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if !slices.Contains(h.lost[t.file()], t) {
		h.lost[t.file()], h.blameless = append(h.lost[t.file()], t), nil
	}
}

func (h *heirs) remove(t *taker) {
	h.mu.Lock()
	defer h.mu.Unlock()
	rest := slices.DeleteFunc(h.lost[t.file()], func(other *taker) bool { return other == t })
	if delete(h.lost, t.file()); len(rest) > 0 {
		h.lost[t.file()] = rest
	}
}

// include reports whether the thread's process, or an ancestor of it, may have the open file of a lost lock.
// For a call that only adds a name, an ancestor does not count if it handed the file to the lock's taker,
// and has now closed that number and kept a copy, as a shell does for "{ ...; } 9>&-".
func (h *heirs) include(caller proc.Thread, onlyAdds bool) bool {
	blameless := h.beginInquiry()
	if blameless == nil {
		return false
	}
	var line []proc.Process
	withheld := false // by an ancestor, so only this call is spared
	for process := range caller.Lineage() {
		if blameless.Contains(process) {
			break
		}
		isLost := func(d proc.Descriptor) bool {
			return h.isLost(d, func(t *taker) bool {
				spares := onlyAdds && len(line) > 0 && d.IsSetAside(t.handedDown)
				withheld = withheld || spares
				return spares
			})
		}
		// One that is hidden stays so, and is barred as the taker or the opener.
		if has := process.HasDescriptor(isLost); has == proc.Yes || has == proc.Unknown && !proc.Thread(process.PID).IsHidden() {
			return true
		}
		line = append(line, process)
	}
	if withheld {
		return false
	}
	for _, process := range line {
		blameless.Add(process, struct{}{})
	}
	return false
}

// beginInquiry returns nil if no lock is lost.
func (h *heirs) beginInquiry() *lru.Cache[proc.Process, struct{}] {
	h.mu.Lock()
	defer h.mu.Unlock()
	if len(h.lost) == 0 {
		return nil
	}
	if h.blameless == nil {
		h.blameless, _ = lru.New[proc.Process, struct{}](maxBlameless) // fails only for a size below 1
	}
	if time.Since(h.swept) > strandedSweepEvery {
		h.swept = time.Now()
		go h.sweep()
	}
	return h.blameless
}

// isLost takes a descriptor of a lost lock's file for the lock's own, unless it is known to be another.
func (h *heirs) isLost(d proc.Descriptor, spares func(*taker) bool) bool {
	h.mu.Lock()
	var locks []*taker
	for file, its := range h.lost {
		if d.MayBeOf(file) {
			locks = append(locks, its...)
		}
	}
	h.mu.Unlock()
	locks = slices.DeleteFunc(locks, spares)
	if d.Device != h.device || len(locks) == 0 {
		return slices.ContainsFunc(locks, (*taker).isStranded)
	}
	handle := h.identify(d)
	return handle == nil && d.IsOpen() || slices.ContainsFunc(locks, func(t *taker) bool { return t.handle == handle })
}

// sweep forgets the locks of earlier mounts whose files nobody is seen to have open.
func (h *heirs) sweep() {
	h.mu.Lock()
	stranded := slices.DeleteFunc(slices.Concat(slices.Collect(maps.Values(h.lost))...), func(t *taker) bool { return t.device == h.device })
	h.swept = time.Now()
	h.mu.Unlock()
	for looks := 0; looks < 2 && len(stranded) > 0; looks++ { // one can miss a file whose holder forks and exits
		allHeld := func(d proc.Descriptor) bool {
			stranded = slices.DeleteFunc(stranded, func(t *taker) bool { return d.MayBeOf(t.file()) && t.isStranded() })
			return len(stranded) == 0
		}
		if proc.AnyoneHas(allHeld) != proc.No {
			return
		}
	}
	for _, t := range stranded {
		t.Forget()
	}
}

// noteFence must come between a fence and the rejoin.
func (ts *takers) noteFence() {
	for key := range ts.heritable.Range {
		t := key.(*taker)
		ts.heirs.add(t)
		if _, held := ts.heritable.Load(t); !held {
			ts.heirs.remove(t)
		}
	}
}

// strand bars whoever has a file of an earlier mount open.
func (ts *takers) strand(file proc.File) *taker {
	t := ts.write(&taker{device: file.Device, incarnation: incarnation(file.Device), inode: paddock.Inode(file.Inode), of: ts}, heritableSuffix)
	ts.heirs.add(t)
	return t
}

// suspectStranded is for a mount whose notes may lack some, as in a new container. Any file that
// is still open on a dead mount may have been locked. One that is silent counts as dead until it answers.
func (ts *takers) suspectStranded() (found bool) {
	asked := map[uint64]bool{ts.device: true}
	proc.AnyoneHas(func(d proc.Descriptor) bool {
		if asked[d.Device] || d.BlockBytes != client.BlockBytes {
			return false
		}
		t := ts.strand(proc.File{Device: d.Device})
		lives := unlessStuck(func() bool {
			if d.IsDisconnected() {
				return false
			}
			t.Forget()
			return true
		}, func() {})()
		asked[d.Device], found = d.IsOpen(), found || !lives
		return false
	})
	return found
}

func (fs *filesystem) handleBehind(d proc.Descriptor) (handle *client.Handle) {
	fs.borrow(d, func(_ int, its *client.Handle) { handle = its })
	return handle
}

// borrow runs use on a visitor, with a copy of the descriptor, if it can have one. It first tests a lock through that, since the request names the handle.
func (fs *filesystem) borrow(d proc.Descriptor, use func(fd int, handle *client.Handle)) {
	var handle atomic.Pointer[client.Handle]
	v, used := fs.unchanged(paddock.Inode(d.Inode)), make(chan error, 2)
	v.tested = handle.Store
	go func() {
		used <- fs.asVisitor(v, func() error {
			fd, err := d.Copy()
			if err != nil {
				return err
			}
			defer unix.Close(fd) // which may wait for the file's lock, whose holder may be waiting for us
			_ = unix.FcntlFlock(uintptr(fd), unix.F_GETLK, &unix.Flock_t{Type: unix.F_RDLCK})
			use(fd, handle.Load())
			used <- nil
			return nil
		})
	}()
	<-used
}
