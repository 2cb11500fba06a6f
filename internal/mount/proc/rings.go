package proc

import (
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
)

// opReadMultishot is IORING_OP_READ_MULTISHOT, the only read of a file that runs while it is on its ring's list of polls.
const opReadMultishot = "49"

// ringMayRead reports whether an io_uring has a request outstanding that may have pinned memory. Each call of fdinfo reads the ring's file of that name.
//
// A request that waits for a descriptor to become ready holds no page. An event loop always has some of those.
func ringMayRead(fdinfo func() string) bool {
	const tries = 3
	info := []byte(fdinfo())
	for try := 1; try < tries && field(info, "SqTail") == ""; try++ { // another look may have the ring's lock
		time.Sleep(time.Millisecond)
		info = []byte(fdinfo())
	}
	if len(info) == 0 { // the descriptor has gone, as with its process
		return false
	}
	submitted, err := strconv.ParseUint(field(info, "SqTail"), 10, 32)
	completed, _ := strconv.ParseUint(field(info, "CqTail"), 10, 32)
	polls := waitingPolls(string(info))
	if err != nil || uint32(submitted-completed) != polls { // the counts are not shown while the ring is locked
		return true
	}
	// The kernel lists the polls after the counts. One that was submitted in between must not be taken for an earlier request.
	return polls > 0 && field([]byte(fdinfo()), "SqTail") != field(info, "SqTail")
}

func waitingPolls(info string) (polls uint32) {
	_, list, _ := strings.Cut(info, "\nPollList:\n")
	for line := range strings.Lines(list) {
		rest, isPoll := strings.CutPrefix(line, "  op=")
		if !isPoll {
			break
		}
		if op, _, _ := strings.Cut(rest, ","); op != opReadMultishot {
			polls++
		}
	}
	return polls
}

// HeldRings are copies of a process's descriptors of io_urings, which show how far it had got even once it has gone.
type HeldRings struct {
	mu    sync.Mutex
	files []*os.File
	// posted has, by inode, how many results each ring had posted when it was taken, if that was shown. It outlasts Close.
	posted map[string]uint32
}

// HoldBusyRings returns those that have a request outstanding. They keep their requests and files alive, so they must soon be closed.
func (t Thread) HoldBusyRings() *HeldRings {
	held := &HeldRings{posted: map[string]uint32{}}
	for _, name := range t.ringsAmong(namesIn(t.path("fd"))) {
		number, _ := strconv.Atoi(name)
		fd, err := Descriptor{holder: t, number: number}.Copy()
		if err != nil {
			held.Close()
			break
		}
		ring, info := os.NewFile(uintptr(fd), "io_uring"), ""
		if !ringMayRead(func() string { info = ownInfo(ring); return info }) {
			ring.Close()
			continue
		}
		held.files = append(held.files, ring)
		if posted, err := strconv.ParseUint(field([]byte(info), "CqTail"), 10, 32); err == nil {
			held.posted[field([]byte(info), "ino")] = uint32(posted)
		}
	}
	return held
}

func ownInfo(f *os.File) string { return "\n" + glance(fmt.Sprint("/proc/self/fdinfo/", f.Fd())) }

// AreReaped reports whether the process has taken the result of each request that is not a poll. It is false if no ring is held.
func (h *HeldRings) AreReaped() bool {
	if h == nil {
		return false
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, ring := range h.files {
		if ringMayRead(func() string { return ownInfo(ring) }) {
			return false
		}
		if info := []byte(ownInfo(ring)); field(info, "CqHead") == "" || field(info, "CqHead") != field(info, "CqTail") {
			return false
		}
	}
	return len(h.files) > 0
}

// HavePostedSince says whether one of the rings has posted a result between an earlier hold and this one.
func (h *HeldRings) HavePostedSince(earlier *HeldRings) Answer {
	found := Unknown
	for ring, before := range earlier.posted {
		if now, held := h.posted[ring]; held && now != before {
			return Yes
		} else if held {
			found = No
		}
	}
	return found
}

// HaveGivenResult reports whether the process has taken a result that was posted after they were held.
func (h *HeldRings) HaveGivenResult() bool {
	if h == nil {
		return false
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	return slices.ContainsFunc(h.files, func(ring *os.File) bool {
		info := []byte(ownInfo(ring))
		taken, err := strconv.ParseUint(field(info, "CqHead"), 10, 32)
		posted, known := h.posted[field(info, "ino")]
		return err == nil && known && int32(uint32(taken)-posted) > 0
	})
}

// Close may be called again, and on nil.
func (h *HeldRings) Close() {
	if h == nil {
		return
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, ring := range h.files {
		ring.Close()
	}
	h.files = nil
}
