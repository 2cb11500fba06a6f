package vfs_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/client/delegation"
	"github.com/paddockfs/paddock/internal/mount/vfs"
)

// In a transcript, each line at the margin is an event (see world.do). The indented lines after it are all that
// the record does in the next step of virtual time. Blank lines and those that start with # are left out.
const step = 300 * time.Millisecond

const inode, reader = 7, 2

var (
	pageBytes = uint64(os.Getpagesize())
	modeNames = map[delegation.Mode]string{delegation.Shared: "shared", delegation.Exclusive: "exclusive"}
)

func TestTranscripts(t *testing.T) {
	paths, _ := filepath.Glob("testdata/*.txt")
	if len(paths) == 0 {
		t.Fatal("there are none")
	}
	for _, path := range paths {
		text, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		want := slices.DeleteFunc(strings.Split(string(text), "\n"), func(line string) bool { return line == "" || line[0] == '#' })
		t.Run(filepath.Base(path), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				if got := play(t.Context(), want); !slices.Equal(got, want) {
					t.Errorf("it went:\n%s", strings.Join(got, "\n"))
				}
			})
		})
	}
}

func play(ctx context.Context, transcript []string) []string {
	w := &world{size: 10, kernelSize: 10, pages: map[uint64][]byte{}, locked: map[uint64]bool{}}
	w.changed = sync.NewCond(&w.mu)
	w.table = vfs.NewTable(w, w, step+step/2)
	w.table.Found(inode, w.size)
	w.file = w.table.Use(inode)
	for _, line := range transcript {
		if line[0] != '\t' {
			w.with(func() { w.log = append(w.log, line) })
			go w.do(ctx, append(strings.Fields(line), "", ""))
			if time.Sleep(step); line == "later" {
				time.Sleep(time.Minute)
			}
			synctest.Wait()
		}
	}
	return w.log
}

// A world is a kernel and a client, with one file of 10 bytes.
type world struct {
	table *vfs.Table
	file  *vfs.File

	mu      sync.Mutex
	changed *sync.Cond
	log     []string

	noted      vfs.Pages
	kernelSize uint64
	pages      map[uint64][]byte
	locked     map[uint64]bool
	lockers    int // who wait for the inode's lock
	stalled    bool
	returned   bool
	starved    bool   // the reader waits for a processor
	stored     bool   // to the first page
	pinned     *bool  // by a direct read; nil if no program makes those
	sending    bool   // by process_vm_writev
	landing    func() // of the reply whose caller holds the inode's lock

	size      uint64
	held      delegation.Mode
	elsewhere bool // another node has the delegation
	copying   bool
	silent    bool
	writers   int
}

func (w *world) NotePages(_ paddock.Inode, pages vfs.Pages) { w.with(func() { w.noted = pages }) }

func (w *world) with(do func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	do()
	w.changed.Broadcast()
}

func locked[T any](w *world, get func() T) (got T) {
	w.with(func() { got = get() })
	return got
}

func (w *world) until(ready func() bool) {
	for !ready() {
		w.changed.Wait()
	}
}

func (w *world) say(words ...any) {
	w.with(func() { w.log = append(w.log, "\t"+strings.TrimSpace(fmt.Sprintln(words...))) })
}

func (w *world) do(ctx context.Context, words []string) {
	const thread = 1
	n, _ := strconv.ParseUint(words[1], 10, 64)
	reads, writes := strings.Contains(words[1], "r"), strings.Count(words[1], "w")
	var err error
	switch words[0] {
	case "open":
		w.with(func() { w.writers += writes })
		var keep bool
		keep, err = w.file.Open(ctx, reads, writes > 0)
		w.say("opened, and", map[bool]string{true: "keeps", false: "drops"}[keep], "pages")
	case "input":
		var keep bool
		keep, err = w.file.Open(ctx, true, false)
		is := w.file.OpenInput(ctx, func() func(context.Context) (map[uint32]vfs.Read, error) {
			return func(context.Context) (map[uint32]vfs.Read, error) {
				w.say("find unheard reads")
				return map[uint32]vfs.Read{9: w}, nil
			}
		})
		w.say("input:", is, "and keeps pages:", keep)
	case "lend":
		w.say(w.file.Lend(10))
	case "rest":
		w.file.Rest()
	case "flush":
		w.file.Flush()
	case "release":
		w.with(func() { w.writers -= writes })
		w.file.Close(reads)
	case "lookup":
		told, _ := w.table.Found(inode, locked(w, func() uint64 { return w.size }))
		w.say("size", told)
	case "stat":
		n, err = w.file.Stat(ctx, thread+1, 0)
		w.say("size", n)
	case "fault":
		err = w.fault(ctx, n)
	case "read": // through the pages, which it finds
		w.file.ExpectCachedReads()
		_, err = w.file.Settle(ctx, reader+1)
		_, lent := w.table.Found(inode, locked(w, func() uint64 { return w.size }))
		w.say("attributes lent:", lent)
	case "pread": // which goes on until "returned"
		w.file.ExpectCachedReads()
		err = w.file.BeginRead(ctx, uint32(n), w)
		w.say("reads")
	case "returned":
		w.with(func() { w.returned = true })
	case "stall", "resume": // the dropping of pages
		w.with(func() { w.stalled = words[0] == "stall" })
	case "silence", "answers": // of the block servers
		w.with(func() { w.silent = words[0] == "silence" })
	case "starve", "run":
		w.with(func() { w.starved = words[0] == "starve" })
	case "pin", "unpin": // the first page
		w.with(func() { w.pinned, w.stored = new(words[0] == "pin"), w.stored || words[0] == "pin" })
	case "send", "sent": // to the first page
		w.with(func() { w.sending, w.pinned, w.stored = words[0] == "send", new(false), true })
	case "writeback":
		w.WriteBack(inode)
	case "mmap": // of a direct descriptor
		w.Invalidate(inode)
	case "later":
	case "noted": // for the guard
		pages := locked(w, func() vfs.Pages { return w.noted })
		w.say("pages:", pages.Count, modeNames[pages.Held])
	case "unlock", "msync":
		w.file.HandBack(ctx, words[0] == "msync")
		w.say("goes on")
	case "store":
		w.with(func() { w.pages[0][0], w.stored = 's', true })
	case "sync":
		err = w.file.TakeStores(ctx, 0, math.MaxInt64)
		w.say("synced")
	case "write":
		err = w.file.Write(ctx, vfs.Write{Thread: thread, Offset: n, Data: []byte("w"), Ordered: words[2] != "", Copies: words[3] == "copy", Unfinished: words[3] == "part", Begun: words[2] == "continued"}, func() error {
			w.with(func() { w.copying = words[3] == "copy" })
			w.with(func() { w.size, w.landing = max(w.size, n+1), func() { w.kernelSize = max(w.kernelSize, n+1) } })
			w.say("written")
			return nil
		})
	case "copier": // a descriptor that writes through the pages
		w.file.ExpectCopies(vfs.Quirks{ClearsGaps: words[1] == "clears", ShowsUnfilled: words[1] == "shows"})
	case "fsync":
		w.file.Locked()
	case "lock": // by a write that has yet to ask
		w.with(func() { w.landing = func() {} })
	case "cached": // a write through the pages
		abandon := func() error { return errors.New("abandoned") }
		if words[2] == "regardless" {
			abandon = nil
		}
		data := []byte("w")
		err = w.file.Write(ctx, vfs.Write{Thread: thread, Offset: n, Data: data, Appends: words[2] == "append", Cached: true, Abandon: abandon}, func() error {
			if words[2] == "full" {
				return syscall.ENOSPC
			}
			w.say("written", strings.TrimPrefix(string(data), "w"))
			return nil
		})
	case "chmod", "truncate":
		err = w.file.Change(ctx, vfs.Change{Thread: thread, Resizes: words[0] == "truncate"}, func() (uint64, error) {
			if words[0] == "chmod" {
				n, _ = w.Size(inode)
			}
			w.with(func() { w.size, w.landing = n, func() { w.kernelSize = n } })
			w.say("changed, with size", n)
			return n, nil
		})
	case "reply": // lands
		w.with(func() { w.landing(); w.landing = nil })
	case "recall":
		w.table.Recall(inode)
	case "fence":
		w.with(func() { w.held = delegation.None })
	case "taken": // by another node
		w.with(func() { w.elsewhere = true })
	case "resized": // by another node, which then lets go
		w.with(func() { w.size, w.elsewhere = n, false })
	default:
		w.say("there is no such event")
	}
	if err != nil {
		w.say(err)
	}
}

func (w *world) fault(ctx context.Context, index uint64) error {
	w.with(func() { w.locked[index] = true })
	page := make([]byte, pageBytes)
	_, err := w.file.Load(ctx, reader, index*pageBytes, page, func() (int, error) {
		time.Sleep(time.Nanosecond) // a real load takes time, so a recall that it has begun gets under way first
		w.say("load", index, "at size", locked(w, func() uint64 { return w.kernelSize }))
		w.with(func() { w.until(func() bool { return !w.silent }) })
		return copy(page, "bytes"), nil
	})
	w.with(func() {
		if delete(w.locked, index); err == nil {
			w.pages[index] = page
		}
	})
	return err
}

func (w *world) Returned() bool { return locked(w, func() bool { return w.returned }) }

func (w *world) Mend(context.Context) error {
	w.say("mend the read")
	return nil
}

func (w *world) HasBytes(context.Context, paddock.Inode, uint64, []byte) bool { return false }

func (w *world) Expire(paddock.Inode) { w.say("expire") }

func (w *world) Raise(_ paddock.Inode, size uint64, maySleep bool) bool {
	w.say("raise to", size, map[bool]string{true: "under guard"}[maySleep])
	w.with(func() { w.kernelSize = max(w.kernelSize, size) })
	return true
}

func (w *world) Offer(_ paddock.Inode, size uint64) uint64 {
	w.say("offer", size)
	w.with(func() {
		if w.kernelSize != size {
			w.kernelSize = size
			w.until(func() bool { return !w.locked[size/pageBytes] })
		}
	})
	return size
}

func (w *world) Invalidate(paddock.Inode) {
	w.with(func() { w.until(func() bool { return !w.stalled }) })
	indices := locked(w, func() []uint64 { return slices.AppendSeq(slices.Collect(maps.Keys(w.pages)), maps.Keys(w.locked)) })
	for _, index := range slices.Sorted(slices.Values(indices)) {
		w.with(func() { w.until(func() bool { return !w.locked[index] }) })
		w.WriteBack(inode)
		w.with(func() { delete(w.pages, index) })
	}
	w.say("dropped")
}

func (w *world) AnnounceMaps(bool) {}

func (w *world) Urge(paddock.Inode) func() { return func() {} }

func (w *world) MaySeek(uint32) bool { return false }

func (w *world) WriteBack(paddock.Inode) {
	if locked(w, func() bool { return w.stored }) {
		w.say("written back")
		w.file.WriteBack(vfs.WriteBack{Data: locked(w, func() []byte { w.stored = false; return w.pages[0] }), Take: func() bool { return true }, Abandon: func() { w.say("abandoned") }})
	}
}

func (w *world) AwaitWriteBacks(context.Context, paddock.Inode) error { return nil }

func (w *world) Missing(_ paddock.Inode, pages []uint64) []uint64 {
	return locked(w, func() []uint64 {
		return slices.DeleteFunc(pages, func(index uint64) bool { return w.locked[index] || w.pages[index] != nil })
	})
}

func (w *world) ReadCache(_ paddock.Inode, offset uint64, into []byte) int {
	return locked(w, func() int {
		if offset >= w.kernelSize {
			return 0
		}
		page := w.pages[offset/pageBytes]
		return copy(into, page[min(offset%pageBytes, uint64(len(page))):])
	})
}

func (w *world) Lock(_ paddock.Inode, held func()) bool {
	var turn time.Duration
	w.with(func() {
		turn, w.lockers = time.Duration(w.lockers), w.lockers+1
		w.until(func() bool { return w.landing == nil })
		w.lockers--
	})
	time.Sleep(time.Microsecond + turn) // so that the call that began the recall returns first, and those who have waited go in order
	if !w.IsCopying(inode) {
		w.say("locked")
	}
	held()
	return true
}

func (w *world) IsLocked(_ paddock.Inode, offset uint64) bool {
	return locked(w, func() bool { return w.locked[offset/pageBytes] })
}

func (w *world) HasLeft(uint32, time.Time) bool { return false }

func (w *world) HasEnded(uint32) bool { return false }

func (w *world) AwaitReaders(_ context.Context, _ paddock.Inode, threads []uint32) bool {
	if locked(w, func() bool { return w.starved }) {
		w.say("await", threads)
	}
	w.with(func() { w.until(func() bool { return !w.starved }) })
	return true
}

func (w *world) Acquire(_ context.Context, _ paddock.Inode, mode delegation.Mode) error {
	w.say("acquire", modeNames[mode])
	w.with(func() {
		w.until(func() bool { return !w.elsewhere })
		w.held = mode
	})
	return nil
}

func (w *world) Delegation(paddock.Inode) delegation.Mode {
	return locked(w, func() delegation.Mode { return w.held })
}

func (w *world) Return(paddock.Inode) {
	w.say("return")
	w.with(func() { w.held = delegation.None })
}

func (w *world) Size(paddock.Inode) (uint64, bool) {
	return locked(w, func() uint64 { return w.size }), true
}

func (w *world) Writes(paddock.Inode) bool              { return locked(w, func() bool { return w.writers > 0 }) }
func (w *world) IsCopying(paddock.Inode) bool           { return locked(w, func() bool { return w.copying }) }
func (w *world) IsDirty(paddock.Inode) bool             { return false }
func (w *world) Publish(context.Context, paddock.Inode) { w.say("publish") }
func (w *world) Between(paddock.Inode, uint32)          { w.say("end the call") }
func (w *world) Patience() time.Duration                { return time.Minute }

func (w *world) MapsDropPages() bool { return true }

func (w *world) ReadsAlone(paddock.Inode) bool { return true }

func (w *world) IsBeingSentTo(paddock.Inode) bool { return locked(w, func() bool { return w.sending }) }

func (w *world) MayBeReadInto(_ paddock.Inode, landed func() bool) bool {
	pinned := locked(w, func() *bool { return w.pinned })
	return pinned != nil && (*pinned || landed())
}

func (w *world) Evict(_ paddock.Inode, pages []uint64) vfs.Eviction {
	if locked(w, func() bool { return w.pinned != nil }) {
		w.WriteBack(inode)
	}
	return locked(w, func() vfs.Eviction {
		if w.pinned == nil || *w.pinned {
			return vfs.Eviction{Needed: w.pinned != nil}
		}
		clear(w.pages)
		return vfs.Eviction{Needed: true, Gone: pages}
	})
}

func (w *world) LosePage(paddock.Inode) { w.say("fail the next sync") }
