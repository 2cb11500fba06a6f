package mount

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/client"
	"github.com/paddockfs/paddock/internal/client/cache"
)

// withheldFor is how long a directory is not lent after somebody has needed to hear every step into it.
const withheldFor = 10 * time.Second

// dirLoans knows which directories' attributes the kernel may be using without a request.
//
// The kernel asks for those at each step along a path, to check permissions, unless they are lent. They are while the directory lies still.
// A loan ends by itself before its grant does, and at once by a notice that needs no lock. See name_steps.go for what the mount then does not hear.
type dirLoans struct {
	// notify makes the kernel forget a node's attributes, and void those on their way. It reports false if the node is not known there.
	notify func(node uint64) bool
	// recalls counts them. Attributes are not lent if one has come since they were read.
	recalls atomic.Uint64

	mu    sync.Mutex
	byDir map[paddock.Inode]*dirLoan
}

// A dirLoan is for only one of its directory's nodes.
type dirLoan struct {
	node          uint64
	withheldUntil time.Time
	// busyUntil is the soonest that it can have come to lie still.
	busyUntil time.Time
	// unsure has since when the entry of each subdirectory has not been granted.
	unsure map[string]time.Time
	// attr was first lent at since. It is sure to be right until until, and the kernel has stopped using it by endsBy.
	attr                 api.Attr
	since, until, endsBy time.Time
}

// of returns the zero dirLoan if the node has none.
func (ls *dirLoans) of(dir paddock.Inode, node uint64) dirLoan {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	if l := ls.byDir[dir]; l != nil && l.node == node {
		return *l
	}
	return dirLoan{}
}

// update does nothing, and reports false, while another node of the directory is lent or withheld.
func (ls *dirLoans) update(dir paddock.Inode, node uint64, change func(*dirLoan)) bool {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	if ls.byDir == nil {
		ls.byDir = map[paddock.Inode]*dirLoan{}
	}
	if l := ls.byDir[dir]; l == nil || l.node != node && l.isIdle() {
		ls.byDir[dir] = &dirLoan{node: node}
	}
	l := ls.byDir[dir]
	if l.node == node {
		change(l)
	}
	return l.node == node
}

func (l *dirLoan) isIdle() bool {
	return time.Since(l.endsBy) > withheldFor && time.Now().After(l.withheldUntil)
}

// lend returns the timeout for a directory's attributes, which were read after so many recalls.
func (ls *dirLoans) lend(node uint64, answer *client.Answer, recalls uint64) time.Duration {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	l, now, lasts := ls.byDir[answer.Inode], time.Now(), answer.AttrLasts
	if l == nil || l.node != node || now.Before(l.withheldUntil) || lasts == 0 || ls.recalls.Load() != recalls {
		return 0
	}
	if l.attr != answer.Attr || l.until.IsZero() {
		l.attr, l.since = answer.Attr, now
	}
	if until := now.Add(lasts); until.After(l.until) {
		l.until, l.endsBy = until, until.Add(cache.Slack)
	}
	return lasts
}

// recall reports whether the inode is a directory that has a dirLoan, and if so whether the kernel has surely stopped using its attributes.
func (ls *dirLoans) recall(inode paddock.Inode) (known, heeded bool) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	ls.recalls.Add(1)
	l := ls.byDir[inode]
	return l != nil, l != nil && ls.end(l)
}

// withhold ends the node's loan, and makes no other for a while. It reports whether there was one.
func (ls *dirLoans) withhold(dir paddock.Inode, node uint64) (wasLent bool) {
	ls.update(dir, node, func(l *dirLoan) {
		wasLent, l.withheldUntil = time.Now().Before(l.endsBy), time.Now().Add(withheldFor)
		ls.end(l)
	})
	return wasLent
}

// end sends no needless notice, since a call whose reply that voids is checked by the mode from before.
func (ls *dirLoans) end(l *dirLoan) (heeded bool) {
	if !time.Now().Before(l.endsBy) {
		l.until = time.Time{}
		return true
	}
	if heeded = ls.notify(l.node); heeded {
		l.until, l.endsBy = time.Time{}, time.Now()
	}
	return heeded
}

// forget is for a node that the kernel no longer has.
func (ls *dirLoans) forget(dir paddock.Inode, node uint64) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	if l := ls.byDir[dir]; l != nil && l.node == node {
		delete(ls.byDir, dir)
	}
}
