package dentry

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/client/cache"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/mount/proc"
)

const (
	// maxLeases bounds those that are remembered.
	maxLeases = 1 << 16
	// rounding is what the kernel may add to a timeout: two ticks at 100 a second, and five more by which its count of them can lag.
	rounding = 100 * time.Millisecond
	// margin is how long a lease is backed beyond its end, unless it is a suspect.
	margin = cache.Slack / 2
)

// Leases has the names that the kernel may use without a look-up. model/leases.pml checks the rules.
//
// A timeout starts whenever its caller next runs, and no notice ends one safely. But the kernel checks a directory's
// permissions before it uses any name in it, and one notice, which takes no lock, has it ask the mount for those. So:
//
//   - A lease runs from its first reply until a term after the last is known to have been taken, or until it is ended.
//   - It is backed for as long as a change of the name, or of its inode's record, would be recalled first.
//   - A lease that runs, and is recalled or no longer backed, is owed.
//   - While a lease is owed, its directory's attributes are not lent, and no path goes through that directory,
//     unless the lease is of a missing name that has been found missing since the path began.
//
// So a recall waits for one notice, and only this node's paths wait for the lease's end. If the mount stops,
// the directory's attributes expire before its grants do, since an entry is in its directory's partition.
type Leases struct {
	mu sync.Mutex
	// resting has each lease under what its recall may name: its name, and either RecordOf its inode or MissingIn its directory.
	resting sets[schema.Link]
	count   int
	// suspects has, under their directories' nodes, those that are owed or may come to be without a recall.
	suspects sets[uint64]
	// untaken has the lease in each thread's last reply, until the thread is known to have taken that.
	untaken  map[proc.Thread]*Reply
	awaiting atomic.Int32 // the length of untaken
	// barred counts the moves under way for each key of resting.
	barred map[schema.Link]int
	// owed counts the suspects that are. spoiled is when a lease was last recalled, or ceased to be owed.
	owed    int
	spoiled time.Time
}

// A Lease is for one inode, or none, at one place. Its exported fields never change.
type Lease struct {
	Sighting
	Node uint64

	// ends is that of the replies which have been taken. untaken counts the others.
	ends, backed time.Time
	untaken      int
	isOwed       bool
}

// A Reply is one that has a timeout.
type Reply struct {
	To    proc.Thread
	Lease *Lease
	Sent  time.Time
	term  time.Duration
	// HasRun is the thread's WatchRunning, from the first time that anybody looks.
	HasRun func() func() bool
}

// RecordOf stands for the name that an inode is leased under.
func RecordOf(inode paddock.Inode) schema.Link { return schema.Link{Dir: inode} }

// MissingIn stands for all the names that are leased as missing in a directory.
func MissingIn(dir paddock.Inode) schema.Link { return schema.Link{Dir: dir, Name: "/"} }

func keysOf(s *Sighting) [2]schema.Link {
	if s.Inode == 0 {
		return [2]schema.Link{s.Name, MissingIn(s.Name.Dir)}
	}
	return [2]schema.Link{s.Name, RecordOf(s.Inode)}
}

func (l *Lease) runs(now time.Time) bool { return l.untaken > 0 || now.Before(l.ends) }

// NewLeases returns a table that has none.
func NewLeases() *Leases {
	return &Leases{resting: sets[schema.Link]{}, suspects: sets[uint64]{}, untaken: map[proc.Thread]*Reply{}, barred: map[schema.Link]int{}}
}

// Grant returns the timeout for a reply to a look-up. It asks lasts under its lock, so that a later recall finds the lease.
// A name has one lease at most, and so has an inode.
func (ls *Leases) Grant(to proc.Thread, found Sighting, node uint64, lasts func(Sighting) time.Duration) time.Duration {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	now, keys := time.Now(), keysOf(&found)
	term := lasts(found)
	if term < rounding || ls.barred[keys[0]]+ls.barred[keys[1]] > 0 {
		return 0
	}
	ls.take(to)
	var l *Lease
	for _, key := range keys {
		if key == MissingIn(found.Name.Dir) {
			break
		}
		for other := range ls.resting[key] {
			switch ls.judge(other, now); {
			case other.isOwed:
				return 0
			case other.At == found.At && other.Node == node:
				l = other
			case other.runs(now):
				return 0
			case other.Name == found.Name:
				ls.remove(other)
			}
		}
	}
	if l == nil {
		if ls.count >= maxLeases {
			return 0
		}
		l, ls.count = &Lease{Sighting: found, Node: node}, ls.count+1
		ls.resting.add(keys[0], l)
		ls.resting.add(keys[1], l)
	}
	l.untaken++
	l.back(now, term)
	ls.untaken[to] = &Reply{To: to, Lease: l, Sent: now, term: term, HasRun: sync.OnceValue(to.WatchRunning)}
	ls.awaiting.Add(1)
	ls.judge(l, now)
	return term
}

func (l *Lease) back(asked time.Time, lasts time.Duration) {
	if until := asked.Add(lasts + cache.Slack); until.After(l.backed) {
		l.backed = until
	}
}

// Heard is for a request that its thread waits for, and so makes only once it has taken its last reply.
func (ls *Leases) Heard(by proc.Thread) {
	if ls.awaiting.Load() > 0 {
		ls.mu.Lock()
		defer ls.mu.Unlock()
		ls.take(by)
	}
}

// Taken is for a reply that its thread is seen to have acted on.
func (ls *Leases) Taken(reply *Reply) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	if ls.untaken[reply.To] == reply {
		ls.take(reply.To)
	}
}

// Untaken returns the replies that may have yet to be taken.
func (ls *Leases) Untaken() (replies []*Reply) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	for _, reply := range ls.untaken {
		replies = append(replies, reply)
	}
	return replies
}

// Recall returns the leases that it has made owed, or found so. Their directories' attributes must be taken back before the recall is confirmed.
// It spares a missing name that still lasts after a recall of MissingIn, and so has a grant of its own.
func (ls *Leases) Recall(key schema.Link, lasts func(Sighting) time.Duration) (owed []*Lease) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	now := time.Now()
	for l := range ls.resting[key] {
		if key == MissingIn(key.Dir) && (!l.runs(now) || lasts(l.Sighting) > 0) {
			continue
		}
		if l.backed, ls.spoiled = (time.Time{}), now; ls.judge(l, now) {
			owed = append(owed, l)
		}
	}
	return owed
}

// Bar grants no lease under the key until lift is called.
func (ls *Leases) Bar(key schema.Link) (lift func()) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	ls.barred[key]++
	return func() {
		ls.mu.Lock()
		defer ls.mu.Unlock()
		if ls.barred[key]--; ls.barred[key] == 0 {
			delete(ls.barred, key)
		}
	}
}

// OwedIn returns the leases that must end before a path goes through a directory.
func (ls *Leases) OwedIn(node uint64) (owed []*Lease) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	for l := range ls.suspects[node] {
		if ls.judge(l, time.Now()) {
			owed = append(owed, l)
		}
	}
	return owed
}

// Due reports whether a lease is still owed. If so, and all its replies have been taken, it also returns what to call if the kernel is from now on seen to lose its timeout.
func (ls *Leases) Due(l *Lease) (owed bool, ended func()) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	if owed = ls.judge(l, time.Now()); !owed || l.untaken > 0 {
		return owed, nil
	}
	ends := l.ends
	return true, func() {
		ls.mu.Lock()
		defer ls.mu.Unlock()
		if now := time.Now(); l.untaken == 0 && l.ends.Equal(ends) && now.Before(ends) { // or else it has lapsed, and may have been granted again
			l.ends = now
			ls.judge(l, now)
		}
	}
}

// Review backs the suspects for longer. It returns those that it cannot, which must be recalled, and whether any suspect is left.
func (ls *Leases) Review(lasts func(Sighting) time.Duration) (unbacked []*Lease, more bool) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	for _, within := range ls.suspects {
		for l := range within {
			now := time.Now()
			if ls.judge(l, now) && l.backed.IsZero() || !l.runs(now) || l.backed.Sub(now) > cache.Slack {
				continue
			}
			if term := lasts(l.Sighting); term > 0 && !l.isOwed {
				l.back(now, term)
			} else {
				unbacked = append(unbacked, l)
			}
		}
	}
	return unbacked, len(ls.suspects) > 0
}

// Purge forgets the leases that are over: at once if they were of missing names, and otherwise after so long.
func (ls *Leases) Purge(after time.Duration) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	now := time.Now()
	for _, leases := range ls.resting {
		for l := range leases {
			if !l.runs(now.Add(-after)) || l.Inode == 0 && !l.runs(now) {
				ls.remove(l)
			}
		}
	}
}

// PlaceOf returns where a lease of the inode runs, or the zero Place.
func (ls *Leases) PlaceOf(inode paddock.Inode) Place {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	for l := range ls.resting[RecordOf(inode)] {
		if l.runs(time.Now()) {
			return l.At
		}
	}
	return Place{}
}

// Contradicts reports whether the kernel may have used the name, unheard, for another inode than this one.
func (ls *Leases) Contradicts(name schema.Link, inode paddock.Inode) bool {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	for l := range ls.resting[name] {
		return l.Inode != inode
	}
	return false
}

// InDoubt reports whether a name that the kernel has used unheard since then may have changed by now.
func (ls *Leases) InDoubt(since time.Time) bool {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	return ls.count > 0 && (ls.owed > 0 || !ls.spoiled.Before(since) || time.Since(since) >= margin)
}

// RanSince returns the chosen names that the kernel may have found unheard since then.
func (ls *Leases) RanSince(since time.Time, chosen func(schema.Link) bool) (found []Sighting) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	for key, leases := range ls.resting {
		if key.Name != "" {
			continue
		}
		for l := range leases {
			if l.runs(since) && chosen(l.Name) {
				found = append(found, l.Sighting)
			}
		}
	}
	return found
}

// The methods below need the lock.

func (ls *Leases) take(by proc.Thread) {
	reply := ls.untaken[by]
	if reply == nil {
		return
	}
	delete(ls.untaken, by)
	ls.awaiting.Add(-1)
	l, now := reply.Lease, time.Now()
	if ends := now.Add(reply.term + rounding); ends.After(l.ends) {
		l.ends = ends
	}
	l.untaken--
	ls.judge(l, now)
}

// judge brings a lease's state up to date, and reports whether it is owed.
func (ls *Leases) judge(l *Lease, now time.Time) (owed bool) {
	switch owed = l.runs(now) && !now.Before(l.backed); {
	case owed && !l.isOwed:
		ls.owed++
	case l.isOwed && !owed:
		ls.owed, ls.spoiled = ls.owed-1, now
	}
	if l.isOwed = owed; l.untaken > 0 || l.runs(now) && l.ends.Add(margin).After(l.backed) {
		ls.suspects.add(l.At.Parent, l)
	} else {
		ls.suspects.remove(l.At.Parent, l)
	}
	return owed
}

// remove is for a lease that does not run.
func (ls *Leases) remove(l *Lease) {
	ls.judge(l, time.Now())
	for _, key := range keysOf(&l.Sighting) {
		ls.resting.remove(key, l)
	}
	ls.count--
}

// sets has none that is empty.
type sets[K comparable] map[K]map[*Lease]struct{}

func (s sets[K]) add(key K, l *Lease) {
	if s[key] == nil {
		s[key] = map[*Lease]struct{}{}
	}
	s[key][l] = struct{}{}
}

func (s sets[K]) remove(key K, l *Lease) {
	if delete(s[key], l); len(s[key]) == 0 {
		delete(s, key)
	}
}
