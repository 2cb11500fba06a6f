package mount

import (
	"maps"
	"slices"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/client/cache"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/mount/proc"
)

// longestTicks is how much longer than it was given a timeout may be.
const longestTicks = 20 * time.Millisecond

// nameLoans is the part of dirLoans that knows which directories' names the kernel may be using without a look-up. It does no I/O.
//
// The kernel checks a directory's attributes before it uses any name in it, so those are a gate. A name is owed if the kernel may
// have it and its grant may be gone. While one is, its parent's attributes are not lent, and whoever asks for them first ends the loan (see expiry.go).
// So a recall only shuts the gate, and waits for nothing. A paused mount's gates shut by themselves.
//
// A timeout starts when the reply lands, which is whenever its caller next runs. So a loan is not over until each of its replies is known to have landed.
type nameLoans struct {
	// byName has the latest loan of each name, until the kernel forgets its node. within has the same by their directories.
	byName map[string]map[paddock.Inode]*nameLoan
	within map[paddock.Inode]map[*nameLoan]bool
	// suspects has, for each parent node, those that are owed or may come to be without a recall.
	suspects map[uint64]map[*nameLoan]bool
	// landing has the loan in each thread's last reply, until that has landed.
	landing map[proc.Thread]*nameLoan
}

type nameLoan struct {
	lentName
	// ending holds a value while somebody sees to that.
	ending chan struct{}

	// until is how long it would be recalled if it changed. The kernel has stopped using it by endsBy, but for the replies to callers.
	until, endsBy time.Time
	callers       []proc.Thread
	longest       time.Duration // of its timeouts
	recalled      bool
}

// A lentName never changes.
type lentName struct {
	at    place
	link  schema.Link
	inode paddock.Inode
	node  uint64
}

func (n *nameLoan) isOver() bool {
	return n == nil || len(n.callers) == 0 && !time.Now().Before(n.endsBy)
}

func (n *nameLoan) isOwed() bool { return !n.isOver() && (n.recalled || !time.Now().Before(n.until)) }

// putIn and takeFrom keep a map of maps in which none is empty.
func putIn[K, L comparable, V any](m *map[K]map[L]V, outer K, inner L, value V) {
	if *m == nil {
		*m = map[K]map[L]V{}
	}
	if (*m)[outer] == nil {
		(*m)[outer] = map[L]V{}
	}
	(*m)[outer][inner] = value
}

func takeFrom[K, L comparable, V any](m map[K]map[L]V, outer K, inner L) {
	if delete(m[outer], inner); len(m[outer]) == 0 {
		delete(m, outer)
	}
}

// judge is for a loan that has changed.
func (ns *nameLoans) judge(n *nameLoan) {
	if !n.isOver() && (n.recalled || len(n.callers) > 0 || n.endsBy.After(n.until)) {
		putIn(&ns.suspects, n.at.parent, n, true)
	} else {
		takeFrom(ns.suspects, n.at.parent, n)
	}
}

// drop is for a loan, if any, that the kernel cannot be using.
func (ns *nameLoans) drop(n *nameLoan) {
	if n == nil {
		return
	}
	for _, by := range n.callers {
		delete(ns.landing, by)
	}
	n.callers, n.endsBy = nil, time.Time{}
	ns.judge(n)
	takeFrom(ns.within, n.link.Dir, n)
	if ns.byName[n.link.Name][n.link.Dir] == n {
		takeFrom(ns.byName, n.link.Name, n.link.Dir)
	}
}

// gateLasts cuts short a loan of a directory's attributes, so that it ends before any name in it can come to be owed.
func (ns *nameLoans) gateLasts(node uint64, lasts time.Duration) time.Duration {
	for n := range ns.suspects[node] {
		switch {
		case n.isOver():
			ns.judge(n)
		case n.recalled:
			return 0
		default:
			lasts = min(lasts, max(time.Until(n.until)-cache.Slack, 0))
		}
	}
	return lasts
}

// lendName reports whether a reply may lend a name, which was read after that time, and after so many recalls.
func (ls *dirLoans) lendName(name lentName, to proc.Thread, read time.Time, lasts time.Duration, recalls uint64) bool {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	ns, l := &ls.names, ls.byDir[name.inode]
	if l == nil || l.node != name.node || time.Now().Before(l.withheldUntil) || ls.recalls.Load() != recalls || ns.landing[to] != nil {
		return false
	}
	n := ns.byName[name.link.Name][name.link.Dir]
	if n == nil || n != l.name || n.lentName != name {
		if !n.isOver() || !l.name.isOver() {
			return false
		}
		ns.drop(n)
		ns.drop(l.name)
		n = &nameLoan{lentName: name, ending: make(chan struct{}, 1)}
		putIn(&ns.byName, name.link.Name, name.link.Dir, n)
		putIn(&ns.within, name.link.Dir, n, true)
	}
	if l.name = n; n.isOwed() || len(n.ending) > 0 {
		return false
	}
	if until := read.Add(lasts + cache.Slack); until.After(n.until) || n.recalled {
		n.until = until
	}
	if ns.landing == nil {
		ns.landing = map[proc.Thread]*nameLoan{}
	}
	n.longest = max(n.longest, lasts)
	n.recalled, n.callers, ns.landing[to] = false, append(n.callers, to), n
	ns.judge(n)
	return true
}

// landed is for a thread that has acted on its last look-up's reply. If only is not nil, it says nothing of other loans.
func (ls *dirLoans) landed(by proc.Thread, only *nameLoan) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	n := ls.names.landing[by]
	if n == nil || only != nil && n != only {
		return
	}
	delete(ls.names.landing, by)
	n.callers = slices.DeleteFunc(n.callers, func(t proc.Thread) bool { return t == by })
	n.endsBy = time.Now().Add(n.longest + longestTicks)
	ls.names.judge(n)
}

// recallName is for a directory's entry. If name is empty it is for its record, which takes its own name and those in it.
// A path must look those up again: the kernel decides some things by the attributes that it has, and ignores one reply if an older one lands meanwhile.
func (ls *dirLoans) recallName(dir paddock.Inode, name string) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	ls.recalls.Add(1)
	if name != "" {
		ls.owe(ls.names.byName[name][dir])
		return
	}
	for n := range ls.names.within[dir] {
		ls.owe(n)
	}
	if l := ls.byDir[dir]; l != nil {
		ls.owe(l.name)
	}
}

func (ls *dirLoans) owe(n *nameLoan) {
	if n.isOver() {
		return
	}
	n.recalled = true
	ls.names.judge(n)
	if gate := ls.byDir[n.link.Dir]; gate != nil && gate.node == n.at.parent {
		ls.end(gate) // a kernel that does not know the parent has no name in it
	}
}

// owedIn returns the loans that must end before anybody steps into a directory.
func (ls *dirLoans) owedIn(node uint64) (owed []*nameLoan) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	for n := range ls.names.suspects[node] {
		if n.isOwed() {
			ls.owe(n)
			owed = append(owed, n)
		} else if n.isOver() {
			ls.names.judge(n)
		}
	}
	return owed
}

// stillOwed reports whether a loan is, and whose replies have yet to land.
func (ls *dirLoans) stillOwed(n *nameLoan) (owed bool, callers []proc.Thread) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	return n.isOwed(), slices.Clone(n.callers)
}

// expired is for a loan whose replies had all landed before one that has no timeout did.
func (ls *dirLoans) expired(n *nameLoan) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	n.endsBy = time.Now()
	ls.names.judge(n)
}

// withholdName lends nothing of a directory for a while. It returns the loan of its name, if any, which is now owed.
func (ls *dirLoans) withholdName(dir paddock.Inode, node uint64) (n *nameLoan) {
	ls.update(dir, node, func(l *dirLoan) {
		n, l.withheldUntil = l.name, time.Now().Add(withheldFor)
		ls.owe(n)
	})
	return n
}

// nameOf returns the latest loan of a directory's name, and when that ended, which is zero if it has not.
func (ls *dirLoans) nameOf(dir paddock.Inode) (name lentName, ended time.Time) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	l := ls.byDir[dir]
	if l == nil || l.name == nil {
		return name, ended
	}
	if l.name.isOver() {
		ended = l.name.endsBy.Add(1)
	}
	return l.name.lentName, ended
}

// lentAs returns the latest loans of a name, by their directories.
func (ls *dirLoans) lentAs(name string) map[paddock.Inode]*nameLoan {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	return maps.Clone(ls.names.byName[name])
}
