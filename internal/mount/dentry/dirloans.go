package dentry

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

// maxRecalled bounds the recalled entries that one directory remembers.
const maxRecalled = 8

// DirLoans knows which directories' attributes the kernel may be using without a request.
//
// The kernel asks for those at each step along a path, to check permissions, unless they are lent. They are while the directory lies still.
// A loan ends by itself before its grant does, and at once by a notice that needs no lock. See mount/name_steps.go for what the mount then does not hear.
type DirLoans struct {
	// Notify makes the kernel forget a node's attributes, and void those on their way. It reports false if the node is not known there.
	Notify func(node uint64) bool
	// Guard sends that notice for ACLs that are not recalled, since they have no timeout.
	Guard Guard
	// Recalls counts them. Attributes are not lent if one has come since they were read.
	Recalls atomic.Uint64

	mu    sync.Mutex
	byDir map[paddock.Inode]*DirLoan
}

// A Guard is a guard.Table.
type Guard interface {
	KeepACLs(node uint64, until time.Time)
	Keeps(node uint64) bool
	Remove(node uint64)
}

// A DirLoan is for only one of its directory's nodes.
type DirLoan struct {
	node          uint64
	withheldUntil time.Time
	// recalled has the latest names of subdirectories whose entries have been recalled.
	recalled []string
	// Attr was first lent at since. It is sure to be right until until, and the kernel has stopped using it by endsBy.
	Attr                 api.Attr
	Since, Until, EndsBy time.Time
}

// Of returns the zero dirLoan if the node has none.
func (ls *DirLoans) Of(dir paddock.Inode, node uint64) DirLoan {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	if l := ls.byDir[dir]; l != nil && l.node == node {
		return *l
	}
	return DirLoan{}
}

// Update does nothing, and reports false, while another node of the directory is lent or withheld.
func (ls *DirLoans) Update(dir paddock.Inode, node uint64, change func(*DirLoan)) bool {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	if ls.byDir == nil {
		ls.byDir = map[paddock.Inode]*DirLoan{}
	}
	if l := ls.byDir[dir]; l == nil || l.node != node && l.isIdle() {
		ls.byDir[dir] = &DirLoan{node: node}
	}
	l := ls.byDir[dir]
	if l.node == node {
		change(l)
	}
	return l.node == node
}

func (l *DirLoan) isIdle() bool {
	return time.Since(l.EndsBy) > withheldFor && time.Now().After(l.withheldUntil)
}

// Lend returns the timeout for a directory's attributes, which were read after so many recalls.
func (ls *DirLoans) Lend(node uint64, answer *client.Answer, recalls uint64) time.Duration {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	l, now, lasts := ls.byDir[answer.Inode], time.Now(), answer.AttrLasts
	if l == nil || l.node != node || now.Before(l.withheldUntil) || lasts == 0 || ls.Recalls.Load() != recalls {
		return 0
	}
	if l.Attr != answer.Attr || l.Until.IsZero() {
		l.Attr, l.Since = answer.Attr, now
	}
	if until := now.Add(lasts); until.After(l.Until) {
		l.Until, l.EndsBy = until, until.Add(cache.Slack)
	}
	return lasts
}

// LendNoACL reports whether the kernel may remember that a directory lacks an ACL, which it may only while those attributes are lent.
// It is then told to forget that at a recall, or else by the guard before the grant ends.
func (ls *DirLoans) LendNoACL(node uint64, attr *api.Attr) bool {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	l := ls.byDir[attr.Inode]
	if l == nil || l.node != node || l.Attr.ACL != attr.ACL || l.Attr.DefaultACL != attr.DefaultACL {
		return false
	}
	until := l.Until.Add(cache.Slack / 2) // a directory that is in use has been lent again by then
	if !time.Now().Before(until) {
		return false
	}
	ls.Guard.KeepACLs(node, until)
	return true
}

// Recall reports whether the inode is a directory that has a dirLoan, and if so whether the kernel has surely stopped using its attributes.
func (ls *DirLoans) Recall(inode paddock.Inode) (known, heeded bool) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	ls.Recalls.Add(1)
	l := ls.byDir[inode]
	return l != nil, l != nil && ls.end(l)
}

// Withhold ends the node's loan, and makes no other for a while. It reports whether there was one.
func (ls *DirLoans) Withhold(dir paddock.Inode, node uint64) (wasLent bool) {
	ls.Update(dir, node, func(l *DirLoan) {
		wasLent, l.withheldUntil = time.Now().Before(l.EndsBy), time.Now().Add(withheldFor)
		ls.end(l)
	})
	return wasLent
}

// end sends no needless notice, since a call whose reply that voids is checked by the mode from before.
func (ls *DirLoans) end(l *DirLoan) (heeded bool) {
	if !time.Now().Before(l.EndsBy) {
		l.Until = time.Time{}
		if ls.Guard.Keeps(l.node) {
			ls.Notify(l.node)
		}
		ls.Guard.Remove(l.node)
		return true
	}
	if heeded = ls.Notify(l.node); heeded {
		l.Until, l.EndsBy = time.Time{}, time.Now()
		ls.Guard.Remove(l.node)
	}
	return heeded
}

// Forget is for a node that the kernel no longer has.
func (ls *DirLoans) Forget(dir paddock.Inode, node uint64) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	if l := ls.byDir[dir]; l != nil && l.node == node {
		delete(ls.byDir, dir)
	}
}

// NoteRecalled is for the entry of a subdirectory that the kernel has.
func (ls *DirLoans) NoteRecalled(dir paddock.Inode, at Place) {
	ls.Update(dir, at.Parent, func(l *DirLoan) { l.recalled = append(l.recalled[max(len(l.recalled)+1-maxRecalled, 0):], at.Name) })
}

// TakeRecalled returns each such name once.
func (ls *DirLoans) TakeRecalled(dir paddock.Inode, node uint64) (names []string) {
	ls.Update(dir, node, func(l *DirLoan) { names, l.recalled = l.recalled, nil })
	return names
}
