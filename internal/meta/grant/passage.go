package grant

import (
	"slices"
	"sync/atomic"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
)

// Every change passes the gate, and few have anything to recall. If each took the ledger's lock, they would queue for it at every commit.
// So a change and a grant of the same key each announce themselves first, and only then look for the other. One at least sees the other.
//
//   - A change pushes its passage on a stack. If the filter lacks its keys, it goes ahead without the lock.
//   - A grant, which has the lock, adds its key to the filter. It then takes in the stack, and is refused if the key is changing.
//
// Invariant: the filter has every key that has a loan, and the token of every inode that a holding may have.

// leastFiltered is how many keys a new filter has room for, besides twice those that it begins with.
const leastFiltered = 1024

// A passage is the keys of one change, from when it enters the gate until it leaves.
type passage struct {
	keys  []kv.Key
	state atomic.Int32
	next  *passage
}

// A passage is pushed when it enters, and again when it leaves if it has been counted meanwhile.
const (
	uncounted = iota
	counted
	leftUncounted
	leftCounted
)

// passages is a ledger's record of the changes that have passed the gate, or wait at it.
type passages struct {
	stack atomic.Pointer[passage]
	// filter is nil until the ledger has inherited its loans. It is replaced, and added to, only under the lock.
	filter atomic.Pointer[kv.Filter]
	// waiters counts those who wait for left.
	waiters atomic.Int32

	// The ledger's lock guards the rest. Changing counts the keys of the passages that have been taken in.
	changing map[kv.Key]int
	left     event
	// misled counts the changes that the filter has sent to the lock for nothing.
	misled int
}

// tokenOf stands for all the cacheable keys of k's inode. It is shorter than any of them.
func tokenOf(k kv.Key) kv.Key { return k[min(len(k), tokenStart):min(len(k), tokenEnd)] }

var (
	tokenStart = len(schema.Inodes.In(0).From)
	tokenEnd   = len(schema.InodeKey(paddock.Root))
)

func (ps *passages) push(p *passage) *passage {
	for p.next = ps.stack.Load(); !ps.stack.CompareAndSwap(p.next, p); p.next = ps.stack.Load() {
	}
	return p
}

// mayBeOut must follow the push of the keys' passage.
func (ps *passages) mayBeOut(keys []kv.Key) bool {
	f := ps.filter.Load()
	return f == nil || slices.ContainsFunc(keys, func(k kv.Key) bool { return f.MayHave(k) || f.MayHave(tokenOf(k)) })
}

func (l *ledger) leave(p *passage) {
	if p.state.CompareAndSwap(uncounted, leftUncounted) {
		return
	}
	p.state.Store(leftCounted)
	if l.gate.push(p); l.gate.waiters.Load() > 0 {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.gate.takeIn()
	}
}

// takeIn brings changing up to date. It needs the lock.
func (ps *passages) takeIn() {
	if ps.stack.Load() == nil {
		return
	}
	for p, next := ps.stack.Swap(nil), (*passage)(nil); p != nil; p = next {
		next, p.next = p.next, nil // first, since it may be pushed again once it is counted
		if p.state.CompareAndSwap(uncounted, counted) {
			for _, k := range p.keys {
				ps.changing[k]++
			}
		} else if p.state.Load() == leftCounted {
			for _, k := range p.keys {
				if ps.changing[k]--; ps.changing[k] == 0 {
					delete(ps.changing, k)
				}
			}
			ps.left.fire()
		}
	}
}

// claim reports whether none of the keys is changing. If so, any later change to the filtered key, or to a key of that token, waits for the lock.
// It needs the lock, which must be kept until the loan or the cover has been recorded.
func (ps *passages) claim(filtered kv.Key, keys ...kv.Key) bool {
	if f := ps.filter.Load(); f != nil {
		f.Add(filtered)
	}
	ps.takeIn()
	return !slices.ContainsFunc(keys, func(k kv.Key) bool { return ps.changing[k] > 0 })
}

// tidyGate makes the filter anew if there is none, or once it has cost more than that does. A filter forgets no key.
func (l *ledger) tidyGate() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.gate.takeIn()
	size := len(l.loans) + len(l.dirs.covers) + len(l.dirs.inherited)
	if l.gate.filter.Load() != nil && l.gate.misled <= size/4 {
		return
	}
	f := kv.NewFilter(leastFiltered + 2*size)
	for k := range l.loans {
		f.Add(k)
	}
	for covered := range l.dirs.covers {
		f.Add(tokenOf(schema.InodeKey(covered)))
	}
	for inherited := range l.dirs.inherited {
		f.Add(tokenOf(schema.InodeKey(inherited)))
	}
	l.gate.filter.Store(&f)
	l.gate.misled = 0
}
