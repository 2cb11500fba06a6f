package proc

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock/internal/wait"
)

// mostBuffers is the kernel's limit for one call.
const mostBuffers = 1024

// A Reading is what can be told of a read whose memory is not seen.
type Reading struct {
	// Buffers is no less than the number that it has. A read by a thread of the kernel counts as having one.
	Buffers int
	ByRing  bool
	// IsFirstTry says that an io_uring is seen to submit it just now.
	IsFirstTry bool
}

// Reading is for the caller of a READ or a GETATTR. The numbers of 32-bit calls are those of no 64-bit call that reads.
func (ts *Threads) Reading(caller Thread) Reading {
	const readv32, preadv386, preadvARM, preadv2i386, preadv2ARM = 145, 333, 361, 378, 392
	call, _ := ts.Call(caller)
	stack := ts.Stack(caller)
	switch {
	case stack.has(" io_submit_sqes") && call.Number == unix.SYS_IO_URING_ENTER:
		return Reading{caller.mostSubmittedBuffers(call), true, true}
	case stack.has(" io_read") || stack.has("io_issue_sqe") || call.Number == unix.SYS_IO_URING_ENTER || stack == nil && call.Number < 0:
		return Reading{mostBuffers, true, stack.has(" io_submit_sqes")}
	case call.Number == unix.SYS_IO_SUBMIT:
		if vectors, all := caller.submitted(call, aioPreadv); len(vectors) > 0 || !all {
			return Reading{Buffers: mostBuffers}
		}
	case slices.Contains([]int{unix.SYS_READV, unix.SYS_PREADV, unix.SYS_PREADV2, readv32, preadv386, preadvARM, preadv2i386, preadv2ARM}, call.Number):
		return Reading{Buffers: int(min(uint32(call.Args[2]), mostBuffers))}
	}
	return Reading{Buffers: 1}
}

// Seeks reports whether a call that asks for an open file's size is lseek(2), on amd64 or arm64.
func (c Call) Seeks() bool {
	const lseek32, llseek32 = 19, 140 // the first is readv(2) on amd64, which is taken for a read
	return c.Number == unix.SYS_LSEEK || c.Number == llseek32 || c.Number == lseek32 && !c.IsRead()
}

// HasLeftPages reports whether the thread has ended, or is seen to sleep where it takes no pages of a file.
func (t Thread) HasLeftPages() bool {
	turns := t.read("schedstat")
	stack := Stack(t.read("stack"))
	return t.HasEnded() || stack.has("+0x") && !stack.TakesPages() && !stack.has(" fuse_do_getattr") && !t.IsRunnable() && string(t.read("schedstat")) == string(turns)
}

// TakesPages reports whether the thread is in a read or a splice from the page cache, and past the GETATTR with which that may begin.
func (s Stack) TakesPages() bool {
	return s.has(" filemap_read+") || s.has(" filemap_get_pages") || s.has(" filemap_splice_read") || s.has("generic_file_buffered_read")
}

// readsLocalFile reports whether the pages are seen to be those of a disk's filesystem. The lack of FUSE's frames proves nothing, since a tail call leaves none.
// Nor do that filesystem's other frames, since the buffer may be a map of one of its files.
func (s Stack) readsLocalFile() bool {
	return !s.has(" fuse_") && slices.ContainsFunc([]string{" ext4_file_read_iter", " xfs_file_read_iter", " xfs_file_buffered_read", " btrfs_file_read_iter"}, s.has)
}

// MayReadPagesOf is for a thread that sleeps in a read of some file's pages. A splice that the kernel serves unasked does not count.
func (t Thread) MayReadPagesOf(call Call, inode uint64) bool {
	if call.IsRead() {
		its := field(t.fdinfo(uint32(call.Args[0])), "ino")
		return its == "" || its == fmt.Sprint(inode)
	}
	return !Stack(t.read("stack")).has(" filemap_splice_read")
}

// AwaitsNextPage reports whether a thread that sleeps in a read of pages has copied all that it had in hand.
func (t Thread) AwaitsNextPage() bool {
	stack := Stack(t.read("stack"))
	return stack.TakesPages() && !stack.has("_fault") && (t.AwaitsPage() || stack.has("request_wait_answer") || t.AwaitsAnswer())
}

// A busyProcess has threads that are not idle.
type busyProcess struct {
	threads []Thread
	// inodes has the numbers of its open files, since an overlay shows another device. It is nil if the process may be reading any file.
	inodes map[uint64]bool
}

var busyProcesses wait.Rounds[File, []busyProcess]

// PossibleReaders returns the threads of the machine that may be in a read of the file: those that are not idle, and may have it open.
// Callers that come together share a search, as the recalls of all inputs do after an outage.
func PossibleReaders(file File) (threads []Thread) {
	for _, process := range busyProcesses.Join(findBusyProcesses) {
		if process.inodes == nil || process.inodes[file.Inode] {
			threads = append(threads, process.threads...)
		}
	}
	return threads
}

func findBusyProcesses([]File) (found []busyProcess) {
	var mu sync.Mutex
	var all errgroup.Group
	all.SetLimit(runtime.GOMAXPROCS(0))
	for _, process := range leaders() {
		all.Go(func() error {
			threads := threadsOf(strconv.Itoa(int(process)))
			looks.Add(uint64(len(threads)))
			busy := busyProcess{slices.DeleteFunc(threads, Thread.sleepsIdly), map[uint64]bool{}}
			if len(busy.threads) == 0 || int(process) == os.Getpid() {
				return nil
			}
			if process.askLiving(func(t Thread) Answer { return t.mayReadBeyond(busy.inodes) }) != No {
				busy.inodes = nil
			}
			mu.Lock()
			defer mu.Unlock()
			found = append(found, busy)
			return nil
		})
	}
	_ = all.Wait()
	return found
}

// PageReaders finds the threads that sleep in reads of pages. Callers that come together share the wait for all their suspects.
type PageReaders struct {
	rounds wait.Rounds[Thread, map[Thread]bool]
}

// Of is AwaitPageReaders for the PossibleReaders of the file. It reports false if they have not settled within the patience.
func (p *PageReaders) Of(file File, patience time.Duration) (asleep []Thread, settled bool) {
	suspects := PossibleReaders(file)
	if len(suspects) == 0 {
		return nil, true
	}
	found := p.rounds.Join(func(all []Thread) map[Thread]bool {
		ctx, cancel := context.WithTimeout(context.Background(), patience)
		defer cancel()
		asleep, err := AwaitPageReaders(ctx, slices.Compact(slices.Sorted(slices.Values(all))))
		if err != nil {
			return nil
		}
		found := map[Thread]bool{}
		for _, t := range asleep {
			found[t] = true
		}
		return found
	}, suspects...)
	return slices.DeleteFunc(suspects, func(t Thread) bool { return !found[t] }), found != nil
}

// Families returns every thread of the threads' processes, and of their descendants.
func Families(roots []Thread) (threads []Thread) {
	seen := map[Thread]bool{0: true, Thread(os.Getpid()): true}
	for pending := slices.Clone(roots); len(pending) > 0; pending = pending[1:] {
		process := pending[0].Leader()
		if seen[process] {
			continue
		}
		seen[process] = true
		for _, thread := range threadsOf(strconv.Itoa(int(process))) {
			threads, pending = append(threads, thread), append(pending, thread.children()...)
		}
	}
	return threads
}

func (t Thread) children() (children []Thread) {
	for word := range strings.FieldsSeq(glance(t.path("children"))) {
		child, _ := strconv.ParseUint(word, 10, 32)
		children = append(children, Thread(child))
	}
	return children
}

// mayReadBeyond adds the inodes of the thread's descriptors, and says whether it may read others. A ring can have a file under none, as can the kernel's NFS server.
func (t Thread) mayReadBeyond(inodes map[uint64]bool) Answer {
	names, err := listNames(t.path("fd"))
	if err != nil {
		return Unknown
	}
	return answer(strings.HasPrefix(glance(t.path("comm")), "nfsd") || len(t.ringsAmong(names)) > 0 || slices.ContainsFunc(names, func(name string) bool {
		_, inode, err := Identify(t.path("fd/" + name))
		if err == nil {
			inodes[inode] = true
		}
		return errors.Is(err, os.ErrPermission)
	}))
}

func (t Thread) sleepsIdly() bool {
	place := glance(t.path("wchan"))
	return place == "" || slices.ContainsFunc(idlePlaces, func(idle string) bool { return strings.Contains(place, idle) })
}

// idlePlaces are parts of the names of functions that no read of pages sleeps in. They spare most threads the reading of their stacks.
var idlePlaces = []string{"futex", "poll", "select", "nanosleep", "pipe_", "do_wait", "sig", "_thread", "kthread"}

// AwaitPageReaders returns once each of the threads has slept, or has been in its own code. No read runs for long once its next page is missing,
// so a second of processor time counts too, as it must for a thread that stays in the kernel or that may not be sampled.
// It returns those that sleep in a read of some file's pages.
func AwaitPageReaders(ctx context.Context, threads []Thread) (asleep []Thread, _ error) {
	const firstPause, lastPause = 50 * time.Microsecond, 2 * time.Millisecond
	// One whose time stands still over several ticks has no processor, so its stack is true.
	const starvedAfter = 25 * time.Millisecond
	type watch struct {
		since      time.Time // for which it has had no processor
		first, ran time.Duration
		timer      *userTimer
	}
	watched := map[Thread]watch{}
	defer func() {
		for _, w := range watched {
			w.timer.stop()
		}
	}()
	settled := func(t Thread) bool {
		if t.sleepsIdly() {
			return true
		}
		if !t.IsRunnable() {
			turns := t.read("schedstat")
			stack := Stack(t.read("stack"))
			if !t.IsRunnable() && string(t.read("schedstat")) == string(turns) {
				if stack.TakesPages() {
					asleep = append(asleep, t)
				}
				return true
			}
		}
		w, known := watched[t]
		if !known {
			ran := t.hasRun()
			watched[t] = watch{time.Now(), ran, ran, t.startUserTimer()}
			return false
		}
		if ran := t.hasRun(); ran != w.ran {
			w.since, w.ran = time.Now(), ran
			watched[t] = w
		}
		if time.Since(w.since) < starvedAfter || w.timer.hasFired() {
			return w.timer.hasFired() || w.ran-w.first > time.Second
		}
		stack := Stack(t.read("stack"))
		return stack.has("+0x") && (!stack.TakesPages() || stack.readsLocalFile()) && t.hasRun() == w.ran
	}
	threads = slices.Clone(threads)
	for pause := firstPause; ; pause = min(2*pause, lastPause) {
		if threads = slices.DeleteFunc(threads, settled); len(threads) == 0 {
			return asleep, nil
		}
		if !wait.For(ctx, pause) {
			return nil, ctx.Err()
		}
	}
}

// ringEntriesAt is the offset at which a process maps the submissions of an io_uring.
const ringEntriesAt = 0x10000000

// mappedEntries returns the submission entries of each ring that the process has mapped, by its inode. Older kernels let no other process read those.
func (t Thread) mappedEntries() map[string][]byte {
	const mostEntries = 1 << 16
	rings := map[string][]byte{}
	table, _ := t.maps()
	for line := range strings.Lines(table.text) {
		var from, to, at uint64
		var permissions, device, inode string
		if !strings.Contains(line, "[io_uring]") {
			continue
		}
		if fmt.Sscanf(line, "%x-%x %s %x %s %s", &from, &to, &permissions, &at, &device, &inode); at != ringEntriesAt {
			continue
		}
		if memory := make([]byte, min(to-from, mostEntries*ringEntryBytes)); t.readMemory(from, memory) {
			rings[inode] = memory
		}
	}
	return rings
}

// mostSubmittedBuffers is for a thread that is submitting to a ring. No program may reuse an entry until that is done.
func (t Thread) mostSubmittedBuffers(call Call) (buffers int) {
	const registeredRing, lengthAt = 1 << 4, 24
	const opReadv, opReadvFixed = 1, 60
	entries := t.mappedEntries()[field(t.fdinfo(uint32(call.Args[0])), "ino")]
	if entries == nil || call.Args[3]&registeredRing != 0 {
		return mostBuffers
	}
	buffers = 1
	for entry := range slices.Chunk(entries, ringEntryBytes) {
		if entry[0] == opReadv || entry[0] == opReadvFixed {
			buffers = max(buffers, int(min(binary.NativeEndian.Uint32(entry[lengthAt:]), mostBuffers)))
		}
	}
	return buffers
}
