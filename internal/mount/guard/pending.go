package guard

import (
	"os"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// A notice sleeps at a page that is being loaded, written or written back. So the mount shows the guard which such requests it has in hand.

const (
	opSetAttr = 4
	opRead    = 15
	opWrite   = 16

	// HeadBytes is the start of a request that says which pages it is for.
	HeadBytes = int(unsafe.Sizeof(fuse.ReadIn{}))
	// maxPending is twice what the kernel sends in the background. The guard finds out about any more by trial.
	maxPending = 1 << 17
)

// A head is a copy of a request's first bytes, or zeros. It has the layout of fuse.WriteIn too.
type head struct{ fuse.ReadIn }

func headOf(frame []byte) (h head) {
	copy(h.bytes(), frame)
	return h
}

func (h *head) bytes() []byte { return unsafe.Slice((*byte)(unsafe.Pointer(h)), HeadBytes) }

// isLoad reports whether the request is a read into pages. They are locked and empty until it is answered.
func (h *head) isLoad() bool { return h.Opcode == opRead && h.ReadFlags&fuse.READ_LOCKOWNER == 0 }

func (h *head) isWriteBack() bool { return h.Opcode == opWrite && h.ReadFlags&fuse.WRITE_CACHE != 0 }

// isPagedWrite reports whether the request is a write through the page cache. Its last page is either up to date, or locked until it is answered.
func (h *head) isPagedWrite() bool {
	return h.Opcode == opWrite && h.ReadFlags&(fuse.WRITE_CACHE|fuse.WRITE_LOCKOWNER) == 0 && h.Size > 0
}

func (h *head) holdsPages() bool { return h.isLoad() || h.isWriteBack() || h.isPagedWrite() }

func (h *head) pages() span {
	pageBytes := uint64(os.Getpagesize())
	return span{h.Offset / pageBytes, (h.Offset + uint64(h.Size) + pageBytes - 1) / pageBytes}
}

// load copies a head that the other process may be changing. No two requests have one number.
func (h *head) load() (_ head, whole bool) {
	unique := atomic.LoadUint64(&h.Unique)
	copied := *h
	return copied, unique != 0 && atomic.LoadUint64(&h.Unique) == unique
}

func (h *head) clear() {
	atomic.StoreUint64(&h.Unique, 0)
	*h = head{}
}

// pending is the shared part.
type pending struct {
	// latest is filled by the kernel, since a stop takes hold just as the mount's read returns.
	latest head
	used   atomic.Int64
	heads  [maxPending]head
}

// each visits the mount's requests that hold pages.
func (p *pending) each(visit func(*head)) {
	if h, whole := p.latest.load(); whole && h.holdsPages() {
		visit(&h)
	}
	for i := range p.used.Load() {
		if h, whole := p.heads[i].load(); whole {
			visit(&h)
		}
	}
}

// Pending is the mount's side.
type Pending struct {
	shared *pending

	mu   sync.Mutex
	free []*head
}

// Latest is where the first HeadBytes of each request must be read to. ClearLatest must come before the next is.
func (p *Pending) Latest() []byte { return p.shared.latest.bytes() }

// ClearLatest says that the request which was read last has been shown.
func (p *Pending) ClearLatest() { p.shared.latest.clear() }

// A Shown is a request that the guard can see. Most are not shown, and have the zero value.
type Shown struct {
	of   *Pending
	head *head
}

// Show lists a request if it holds pages, and takes it out of Latest. A load that stayed there once it was answered would keep the guard from its pages.
func (p *Pending) Show(frame []byte) Shown {
	h := headOf(frame)
	if !h.holdsPages() {
		return Shown{}
	}
	place, unique := p.take(), h.Unique
	if place != nil {
		h.Unique = 0
		*place = h
		atomic.StoreUint64(&place.Unique, unique)
	}
	if p.shared.latest.Unique == unique {
		p.ClearLatest()
	}
	return Shown{p, place}
}

func (p *Pending) take() (place *head) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if last := len(p.free) - 1; last >= 0 {
		place, p.free = p.free[last], p.free[:last]
	} else if p.shared.used.Load() < maxPending {
		place = &p.shared.heads[p.shared.used.Add(1)-1]
	}
	return place
}

// Reply runs send, which answers the request. Wherever the mount is stopped, a load that is listed has its pages
// locked, so that the guard may pass them over, and a write-back that is not listed needs no answer.
func (s Shown) Reply(send func()) {
	switch {
	case s.head == nil:
		send()
	case s.head.isLoad():
		s.withdraw()
		send()
	default:
		send()
		s.withdraw()
	}
}

func (s Shown) withdraw() {
	s.head.clear()
	s.of.mu.Lock()
	defer s.of.mu.Unlock()
	s.of.free = append(s.of.free, s.head)
}
