package mount

import (
	"errors"
	"slices"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/client/cache"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/wait"
)

const (
	// sourcesKept bounds the names that are remembered of one file, and sourceLasts how long a rename may be held up between its look-ups.
	sourcesKept = 4
	sourceLasts = time.Minute
	// promptRename is how long a rename takes between its look-ups if it is not held up.
	promptRename = time.Second
	// usePatience is how long most programs take over a file.
	usePatience = 250 * time.Millisecond
)

// disguiseUnseen is disguise for a caller that has no trail. Any name under which such a caller has found
// the file may be its source. But a rename holds on to the file, and to the lock of each of its directories.
//
// Only a refusal keeps the kernel from saying EEXIST under RENAME_NOREPLACE. mkdir(2) and link(2) hold
// a lock too, and pass a refusal on to their callers, so it is given only if the source was found just now, or last.
func (fs *filesystem) disguiseUnseen(r *request, now sighting, found *api.Attr) disguise {
	sources := fs.unseen.note(now)
	if found.IsDir() {
		return fs.disguiseUnseenDir(r, now, sources)
	}
	sources = slices.DeleteFunc(sources, func(other foundName) bool {
		return found.Links > 1 && fs.isLinkedAs(r, found, now.name, other.name)
	})
	if len(sources) == 0 || fs.letsGo(found.Inode) {
		return undisguised
	}
	locked := fs.isLocked(now.at.parent)
	still := fs.unseen.sources(now)
	sources = slices.DeleteFunc(sources, func(old foundName) bool {
		return !slices.ContainsFunc(still, func(n foundName) bool { return n.name == old.name })
	})
	if len(sources) == 0 || fs.provesNoRename(r, now) {
		return undisguised
	}
	fs.unseen.refused.Add(now.name, time.Now())
	// The kernel would use the twin of a FIFO or a socket without asking, and it would connect nobody.
	if source := sources[len(sources)-1]; locked && (source.isPrompt(r) || fs.noStepSince(source) || isSpecial(found)) {
		return refused
	}
	return twinned
}

// provesNoRename reports whether another call has had the directory's lock during the look-up, or the kernel lets go of the file.
// It waits a little for either if the look-up may be a call's last try, which a disguise would fail.
func (fs *filesystem) provesNoRename(r *request, now sighting) bool {
	last, _ := fs.unseen.refused.Peek(now.name)
	again := time.Since(last) < promptRename
	for began := time.Now(); !fs.unseen.wasClearSince(now.at.parent, r.ctx.began) && !fs.letsGo(now.inode); {
		if !again || time.Since(began) > usePatience || !wait.For(r.ctx, lookPause) {
			return false
		}
	}
	return true
}

// disguiseUnseenDir has only RENAME_NOREPLACE to mind, since a rename's target is never given the node of its source. See followMove.
// The kernel cannot be made to let go of one, so it takes more to suspect a rename: a second lock, or no step since the source.
func (fs *filesystem) disguiseUnseenDir(r *request, now sighting, sources []foundName) disguise {
	if len(sources) == 0 {
		return undisguised
	}
	source := sources[len(sources)-1]
	suspect := fs.noStepSince(source) || source.isPrompt(r) && source.parent != now.at.parent && fs.isLocked(source.parent)
	if suspect && fs.isLocked(now.at.parent) {
		return refused
	}
	return undisguised
}

// noStepSince is true between a rename's look-ups, unless other callers are at work. See trails.
func (fs *filesystem) noStepSince(source foundName) bool {
	return fs.trails.of(0).steppedAt.Before(source.when)
}

// letsGo reports whether the kernel forgets the file when it is asked to.
func (fs *filesystem) letsGo(file paddock.Inode) bool {
	if !fs.device.Prune(uint64(file)) || fs.device.ForgetAttributes(uint64(file)) {
		return false
	}
	fs.unseen.drop(file, cache.Slack) // a later answer may not have reached the kernel yet
	return true
}

// isLinkedAs reports whether a file that was found under one name has the other as well.
func (fs *filesystem) isLinkedAs(r *request, found *api.Attr, name, other schema.Link) bool {
	still, err := fs.client.Walk(r.ctx, r.caller, other.Dir, other.Name)
	if err != nil || still.Inode != found.Inode {
		return false
	}
	if still.Mtime == found.Mtime {
		return hasBothNames(&still.Attr, found)
	}
	// A write moves the ctime as a rename does, but leaves the first name.
	again, err := fs.client.Walk(r.ctx, r.caller, name.Dir, name.Name)
	return err == nil && again.Inode == found.Inode && again.Links > 1
}

// knockName is too long to be any file's, so the kernel never has it, and looks it up under a share in the directory's lock.
var knockName = lobbyName + "?"

// isLocked reports whether a call is seen to hold a directory's lock, or to wait for it.
// If it does, the knock still arrives before the lock's next holder can make a request.
func (fs *filesystem) isLocked(dir uint64) bool {
	knock := func() error { return touch(fs.pathTo(place{dir, knockName})) }
	return errors.Is(fs.attempt(lockedLooks, fs.echoing(knock)), errLocked)
}

// unseen has the names under which files were lately found by callers that the mount cannot tell apart.
type unseen struct {
	mu    sync.Mutex
	names *lru.Cache[paddock.Inode, []foundName]
	// clear has when each node was last known to have no rename between its look-ups.
	clear *lru.Cache[uint64, time.Time]
	// refused has when each name was last disguised.
	refused *lru.Cache[schema.Link, time.Time]
}

type foundName struct {
	name   schema.Link
	parent uint64
	when   time.Time
}

func (n foundName) isPrompt(r *request) bool { return r.ctx.began.Sub(n.when) < promptRename }

func newUnseen() *unseen {
	names, _ := lru.New[paddock.Inode, []foundName](watchedRenamers) // fails only for a size below 1
	cleared, _ := lru.New[uint64, time.Time](watchedRenamers)
	refusals, _ := lru.New[schema.Link, time.Time](watchedRetries)
	return &unseen{names: names, clear: cleared, refused: refusals}
}

// note remembers what a look-up has found, and returns its sources.
func (u *unseen) note(now sighting) []foundName {
	u.mu.Lock()
	names := u.without(now.inode, func(n foundName) bool { return n.name == now.name || time.Since(n.when) > sourceLasts })
	u.names.Add(now.inode, append(names[max(len(names)+1-sourcesKept, 0):], foundName{now.name, now.at.parent, time.Now()}))
	u.mu.Unlock()
	if len(names) == 0 {
		return nil
	}
	return u.sources(now)
}

// sources returns the names that the file may be being renamed from, oldest first.
func (u *unseen) sources(target sighting) []foundName {
	u.mu.Lock()
	defer u.mu.Unlock()
	names, _ := u.names.Peek(target.inode)
	to, _ := u.clear.Peek(target.at.parent)
	return slices.DeleteFunc(slices.Clone(names), func(n foundName) bool {
		from, _ := u.clear.Peek(n.parent)
		return n.name == target.name || n.when.Before(from) || n.when.Before(to)
	})
}

// drop forgets the file's names that were found at least so long ago.
func (u *unseen) drop(inode paddock.Inode, age time.Duration) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.names.Add(inode, u.without(inode, func(n foundName) bool { return time.Since(n.when) >= age }))
}

// noRenameIn is for a request that is made under the lock of each of the nodes, which a rename that is yet to be asked for would hold.
func (u *unseen) noRenameIn(dirs ...uint64) {
	for _, dir := range dirs {
		u.clear.Add(dir, time.Now())
	}
}

// wasClearSince reports whether another call has had the node's lock since then. If so, a request that has waited since then does not hold it.
func (u *unseen) wasClearSince(dir uint64, then time.Time) bool {
	when, _ := u.clear.Peek(dir)
	return when.After(then)
}

func (u *unseen) without(inode paddock.Inode, drop func(foundName) bool) []foundName {
	names, _ := u.names.Peek(inode)
	return slices.DeleteFunc(names, drop)
}
