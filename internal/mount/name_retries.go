package mount

import (
	"errors"
	"strings"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/client"
	"github.com/paddockfs/paddock/internal/client/cache"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/mount/dentry"
	"github.com/paddockfs/paddock/internal/mount/proc"
	"github.com/paddockfs/paddock/internal/wait"
)

const (
	watchedRetries = 1024
	// A link that has outlasted linkPatience is taken to be there to stay. Until then it is tried after each linkPause.
	linkPatience = 100 * time.Millisecond
	linkPause    = time.Millisecond
	// newLinkPatience is for a link that has appeared since the call looked its name up. It outlasts a slow removal.
	newLinkPatience = 2 * time.Second
	// maxLinks bounds the links that one create meets.
	maxLinks = 40
	// keptFor is how long a second try may be held up between finding a file and using it.
	keptFor = 10 * time.Second
)

// retries makes the kernel's one retry of a call count.
//
// ESTALE has the kernel start a call again, and a second ESTALE goes to the program. So a request
// that may be part of a second try does without it: see walkAndKeep, createPastLink, awaitCreatedSize and Link.
//
// A create that finds a symbolic link at its name cannot say so. It gives ESTALE, and the retry
// is shown the link that the create found, even if it has gone. That is a right answer only within the
// same system call. It is therefore kept only if a retry is sure to follow, and only while the thread
// walks straight back to the name.
type retries struct {
	// threads has those that were given ESTALE since they last opened or linked a file.
	threads *lru.Cache[proc.Thread, retry]
	// emptying has the name that each thread's last rmdir or rename was to empty, if that gave ESTALE.
	emptying *lru.Cache[proc.Thread, schema.Link]
	// made has the file that each thread has just created, until it first asks for its attributes.
	made *lru.Cache[proc.Thread, paddock.Inode]
	// admitted is for name_deferred.go. It says whether the process could gain no privileges then, which tells it from what it may be after entering a sandbox.
	admitted *lru.Cache[admitted, bool]
	// findings is for name_found.go.
	findings *lru.Cache[proc.Thread, finding]
}

type retry struct {
	name     schema.Link
	occupant *api.Attr
	at       time.Time
}

func newRetries() retries {
	threads, _ := lru.New[proc.Thread, retry](watchedRetries) // fails only for a size below 1
	emptying, _ := lru.New[proc.Thread, schema.Link](watchedRetries)
	made, _ := lru.New[proc.Thread, paddock.Inode](watchedRetries)
	changers, _ := lru.New[admitted, bool](watchedRetries)
	findings, _ := lru.New[proc.Thread, finding](watchedRetries)
	return retries{threads, emptying, made, changers, findings}
}

// spend is for a thread that is given ESTALE.
func (rs retries) spend(by proc.Thread) { rs.threads.Add(by, retry{at: time.Now()}) }

// underWay reports whether the thread was given ESTALE just now.
func (rs retries) underWay(by proc.Thread) bool {
	r, spent := rs.threads.Peek(by)
	return spent && time.Since(r.at) < cache.Slack
}

// patienceForLink is for a thread that is about to create. No look-up is left to a create that may be a second try, so a link that it finds is new.
func (rs retries) patienceForLink(by proc.Thread) time.Duration {
	if rs.underWay(by) {
		return newLinkPatience
	}
	return linkPatience
}

// renew is for a thread whose open or link is over. It reports whether that was certainly on its first try.
func (rs retries) renew(by proc.Thread) (first bool) { return !rs.threads.Remove(by) }

func (rs retries) expect(by proc.Thread, name schema.Link, occupant *api.Attr) {
	rs.threads.Add(by, retry{name, occupant, time.Now()})
}

// follow notes a look-up, and returns what the thread's create has just found at that name, if anything.
func (rs retries) follow(by proc.Thread, name schema.Link, foundDir bool) *api.Attr {
	r, _ := rs.threads.Peek(by)
	if r.occupant == nil || foundDir && name.Name != r.name.Name {
		return nil
	}
	if rs.spend(by); name != r.name || time.Since(r.at) > cache.Slack {
		return nil
	}
	return r.occupant
}

// empty makes a change after which the kernel marks the directory that it has at a place as removed, so that it lists as empty for good.
// If that is the wrong one, the server says ESTALE, which has the kernel look again.
//
// A second try has no such way out, so it is not checked, unless the kernel's directory is open. It then gets EBUSY.
func (fs *filesystem) empty(r *request, at dentry.Place, change func(believed paddock.Inode) error) error {
	name, believed := schema.Link{Dir: fs.nodes.Inode(at.Parent), Name: at.Name}, fs.nodes.At(at).Inode
	if found := fs.foundAt(r, at); fs.nodes.IsOpen(found) { // it may have been taken to be gone since
		believed = found
	}
	last, _ := fs.retries.emptying.Peek(r.thread())
	fs.retries.emptying.Remove(r.thread())
	second := fs.retries.underWay(r.thread()) || last == name
	if second && !fs.nodes.IsOpen(believed) {
		return change(0)
	}
	err := change(believed)
	switch {
	case believed == 0 || !errors.Is(err, syscall.ESTALE):
	case second:
		return syscall.EBUSY
	default:
		fs.retries.emptying.Add(r.thread(), name)
	}
	return err
}

// foundAt returns what the caller's rmdir or rename has found at the name that it is to empty.
func (fs *filesystem) foundAt(r *request, at dentry.Place) paddock.Inode {
	if last := fs.trails.Of(r.thread()).Latest; last.At == at && !fs.leases.Contradicts(last.Name, last.Inode) {
		return last.Inode
	}
	return dentry.Unknown
}

// walkAndKeep is the look-up of a second try. It holds a file open for a while, so that the rest of the call cannot find it freed.
func (fs *filesystem) walkAndKeep(r *request, walker client.Caller, name string) (client.Answer, error) {
	for vanished := paddock.Inode(0); ; {
		answer, err := fs.client.Walk(r.ctx, walker, r.inode, name)
		if err != nil || answer.Mode&syscall.S_IFMT != syscall.S_IFREG || answer.Inode == vanished {
			return answer, err
		}
		handle, err := fs.client.Open(r.ctx, r.caller, answer.Inode, client.OpenToKeep)
		if err == nil {
			time.AfterFunc(keptFor, handle.Release)
		}
		if !errors.Is(err, syscall.ESTALE) {
			return answer, err
		}
		vanished = answer.Inode
	}
}

// linkIn returns the symbolic link that stopped a create, if one did.
func linkIn(err error) *api.Attr {
	if occupied, ok := errors.AsType[client.OccupiedError](err); ok && occupied.By.Mode&syscall.S_IFMT == syscall.S_IFLNK {
		return &occupied.By
	}
	return nil
}

// createPastLink is for a create that has found a symbolic link on what may be the kernel's last try.
//
// It follows a link to another name in the same directory. Only the kernel knows where any other leads,
// so it waits a little for that to go. Either way the answer is one that a server gave during the call.
func (fs *filesystem) createPastLink(r *request, in *fuse.CreateIn, name string, link *api.Attr, patience time.Duration) (*client.Handle, error) {
	if in.Flags&syscall.O_NOFOLLOW != 0 {
		return nil, syscall.ELOOP
	}
	for met, since := 1, time.Now(); met <= maxLinks; {
		follows := fs.mayFollow(r, in.NodeId, link)
		if follows {
			name = link.Target
		} else if time.Since(since) > patience || !wait.For(r.ctx, linkPause) {
			break
		}
		handle, err := fs.create(r, name, in.Mode, int(in.Flags), false)
		found := linkIn(err)
		if found == nil {
			return handle, err
		}
		if follows || found.Inode != link.Inode {
			met, since = met+1, time.Now()
		}
		if link = found; follows && met > maxLinks {
			return nil, syscall.ELOOP
		}
	}
	return nil, syscall.ESTALE
}

// mayFollow leaves to the kernel what it may refuse to follow, or would follow elsewhere: another user's link in a
// sticky directory, any link under nosymfollow or in openat2(2), and one to a name that has something mounted on it.
func (fs *filesystem) mayFollow(r *request, parent uint64, link *api.Attr) bool {
	if strings.Contains(link.Target, "/") || link.Target == "." || link.Target == ".." {
		return false
	}
	if !r.thread().FollowsLinksOn(fs.number) || r.asker().IsIn(unix.SYS_OPENAT2) || fs.bears(dentry.Place{Parent: parent, Name: link.Target}) {
		return false
	}
	if link.UID == r.caller.UID {
		return true
	}
	dir, err := fs.client.GetAttr(r.ctx, r.inode)
	return err == nil && dir.Mode&syscall.S_ISVTX == 0
}
