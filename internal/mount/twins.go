package mount

import (
	"errors"
	"slices"
	"sync"
	"syscall"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/cache"
	"github.com/paddockfs/paddock/internal/mount/proc"
	"github.com/paddockfs/paddock/internal/schema"
)

// A rename looks up its source and then its target, and the kernel may answer it from those alone: with
// success if both are one file, or with EEXIST, EISDIR or ENOTDIR. If another mount has renamed the source
// in between, that answer was never true, and two nodes would both win. So the kernel must be made to ask us.
//
// For that the target is hidden, where that is known to be safe. Otherwise a file is given a twin, which is
// another node id for it. The next look-up of that name sets the id right.
type disguise int

const (
	undisguised disguise = iota
	hidden
	twinned
)

// disguise says how to answer a look-up that has found something.
func (fs *filesystem) disguise(r *request, source, now sighting, found *api.Attr) disguise {
	switch {
	case r.thread() == 0 && !found.IsDir() && fs.mayBeRenaming(r, now.name, found):
		return twinned
	case source.inode == 0:
		return undisguised
	case source.name == now.name && found.IsDir():
		return hidden // two aliases of one directory, and the kernel would take the second for replaced
	case found.IsDir() && found.Inode != source.inode && found.Inode == fs.nodes.at(now.at).inode:
		return undisguised // it was there before the source was found, so what the kernel says of the two was true then
	}
	return fs.disguiseTarget(r, source, found)
}

func (fs *filesystem) disguiseTarget(r *request, source sighting, target *api.Attr) disguise {
	call, _ := r.thread().AwaitBlocked()
	flags, seen := call.Args[4], call.Number == unix.SYS_RENAMEAT2
	same := source.inode == target.Inode
	if seen && flags&unix.RENAME_NOREPLACE == 0 && !same && (source.kind == syscall.S_IFDIR) == target.IsDir() {
		return undisguised // the kernel will ask
	}
	still, err := fs.client.Walk(r.ctx, r.caller, source.name.Dir, source.name.Name)
	switch {
	case errors.Is(err, syscall.ENOENT):
		return hidden // and if the kernel then refuses an exchange, that is true
	case err == nil && still.Inode == source.inode && (!same || hasBothNames(&still.Attr, target)):
		return undisguised
	case seen && flags&unix.RENAME_EXCHANGE == 0:
		return hidden
	case same && !target.IsDir():
		return twinned
	}
	return undisguised
}

// hasBothNames reports whether two look-ups found one file, and no rename came between them.
func hasBothNames(a, b *api.Attr) bool {
	return a.Inode == b.Inode && a.Links > 1 && a.Ctime == b.Ctime
}

// mayBeRenaming is for a caller that has no trail. Any name under which such a caller has found the file may
// be its source, unless the kernel can let go of the file, since a rename would hold on to it.
//
// It says no where a call may be on its last try, since a twin would fail that call.
func (fs *filesystem) mayBeRenaming(r *request, name schema.Link, found *api.Attr) bool {
	others := slices.DeleteFunc(fs.unseen.note(name, found.Inode), func(other schema.Link) bool {
		return found.Links > 1 && fs.isLinkedAs(r, found, name, other)
	})
	if len(others) == 0 || fs.unseen.awaitsRetry(name) {
		return false
	}
	if node := uint64(found.Inode); fs.device.Prune(node) && !fs.device.ForgetAttributes(node) {
		fs.unseen.drop(found.Inode, cache.Slack) // a later answer may not have reached the kernel yet
		return false
	}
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

// refusesTwin is for a request that counts on the kernel having one node for the file. If it
// names a twin, the caller was not renaming after all, and ESTALE makes the kernel look again.
func (fs *filesystem) refusesTwin(node uint64, by proc.Thread) bool {
	if !isTwin(node) {
		return false
	}
	twin := fs.nodes.get(node)
	fs.unseen.drop(twin.inode, 0)
	if by == 0 {
		fs.unseen.expectRetry(schema.Link{Dir: fs.nodes.inode(twin.place.parent), Name: twin.place.name})
	}
	fs.retries.spend(by)
	return true
}

const (
	// sourcesKept bounds the names that are remembered of one file, and sourceLasts how long a rename may be held up between its look-ups.
	sourcesKept = 4
	sourceLasts = time.Minute
	// retryLasts is how long a call may be held up between its first try's end and its second's look-up.
	retryLasts = time.Second
)

// unseen has the names under which files were lately found by callers that the mount cannot tell apart.
type unseen struct {
	mu    sync.Mutex
	names *lru.Cache[paddock.Inode, []foundName]
	files *lru.Cache[schema.Link, paddock.Inode]
	// refused has when a call that went by each name was last given ESTALE.
	refused *lru.Cache[schema.Link, time.Time]
}

type foundName struct {
	schema.Link
	when time.Time
}

func newUnseen() *unseen {
	names, _ := lru.New[paddock.Inode, []foundName](watchedRenamers) // fails only for a size below 1
	files, _ := lru.New[schema.Link, paddock.Inode](watchedRenamers)
	refused, _ := lru.New[schema.Link, time.Time](watchedRetries)
	return &unseen{names: names, files: files, refused: refused}
}

func (u *unseen) expectRetry(name schema.Link) { u.refused.Add(name, time.Now()) }

// expectRetryOf is for a call that was given ESTALE, and may have found the file by any of its names.
func (u *unseen) expectRetryOf(inode paddock.Inode) {
	u.mu.Lock()
	defer u.mu.Unlock()
	names, _ := u.names.Peek(inode)
	for _, name := range names {
		u.expectRetry(name.Link)
	}
}

// awaitsRetry goes by time alone, since a second try cannot be told from its neighbours' first.
func (u *unseen) awaitsRetry(name schema.Link) bool {
	when, refused := u.refused.Peek(name)
	return refused && time.Since(when) < retryLasts
}

// note returns the file's other names.
func (u *unseen) note(name schema.Link, inode paddock.Inode) (others []schema.Link) {
	u.mu.Lock()
	defer u.mu.Unlock()
	names := u.without(inode, func(n foundName) bool { return n.Link == name || time.Since(n.when) > sourceLasts })
	for _, other := range names {
		others = append(others, other.Link)
	}
	u.names.Add(inode, append(names[max(len(names)+1-sourcesKept, 0):], foundName{name, time.Now()}))
	u.files.Add(name, inode)
	return others
}

// drop forgets the file's names that were found at least so long ago.
func (u *unseen) drop(inode paddock.Inode, age time.Duration) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.names.Add(inode, u.without(inode, func(n foundName) bool { return time.Since(n.when) >= age }))
}

// changed is for a rename or an unlink. That holds the directory's lock, so no other rename has the name for its source.
func (u *unseen) changed(name schema.Link) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if inode, known := u.files.Peek(name); known {
		u.names.Add(inode, u.without(inode, func(n foundName) bool { return n.Link == name }))
	}
}

func (u *unseen) without(inode paddock.Inode, drop func(foundName) bool) []foundName {
	names, _ := u.names.Peek(inode)
	return slices.DeleteFunc(names, drop)
}
