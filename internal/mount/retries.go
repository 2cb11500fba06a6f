package mount

import (
	"errors"
	"strings"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/cache"
	"github.com/paddockfs/paddock/internal/client"
	"github.com/paddockfs/paddock/internal/mount/proc"
	"github.com/paddockfs/paddock/internal/schema"
	"github.com/paddockfs/paddock/internal/wait"
)

const (
	watchedRetries = 1024
	// A link that has outlasted linkPatience is taken to be there to stay. Until then it is tried after each linkPause.
	linkPatience = 100 * time.Millisecond
	linkPause    = time.Millisecond
	// maxLinks bounds the links that one create meets.
	maxLinks = 40
)

// retries makes the one retry of an open count.
//
// A create that finds a symbolic link at its name cannot say so. It gives ESTALE, and the kernel
// walks the path again, once. If the link has gone by then and is back for the next create, the
// program gets that error. So the retry is shown the link that the create found, even if it has gone.
//
// That is a right answer only within the same system call. It is therefore kept only if a retry is
// sure to follow, and only while the thread walks straight back to the name. Where that is not
// enough, the second create must do without the kernel: see createPastLink.
type retries struct {
	// threads has those that were given ESTALE since they last opened a file.
	threads *lru.Cache[proc.Thread, retry]
}

type retry struct {
	name     schema.Link
	occupant *api.Attr
	at       time.Time
}

func newRetries() retries {
	threads, _ := lru.New[proc.Thread, retry](watchedRetries) // fails only for a size below 1
	return retries{threads}
}

// spend is for a thread that is given ESTALE.
func (rs retries) spend(by proc.Thread) { rs.threads.Add(by, retry{}) }

// renew is for a thread whose open is over. It reports whether that was certainly on its first try.
func (rs retries) renew(by proc.Thread) (first bool) { return !rs.threads.Remove(by) && by != 0 }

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
func (fs *filesystem) createPastLink(r *request, in *fuse.CreateIn, name string, link *api.Attr) (*client.Handle, error) {
	if in.Flags&syscall.O_NOFOLLOW != 0 {
		return nil, syscall.ELOOP
	}
	for met, since := 1, time.Now(); met <= maxLinks; {
		follows := fs.mayFollow(r, link)
		if follows {
			name = link.Target
		} else if time.Since(since) > linkPatience || !wait.For(r.ctx, linkPause) {
			break
		}
		handle, err := fs.client.Create(r.ctx, r.caller, r.inode, name, in.Mode, int(in.Flags))
		found := linkIn(err)
		if found == nil {
			return handle, err
		}
		if follows || found.Inode != link.Inode {
			met, since = met+1, time.Now()
		}
		link = found
	}
	return nil, syscall.ESTALE
}

// mayFollow leaves another user's link in a sticky directory to the kernel, which may refuse to follow it.
func (fs *filesystem) mayFollow(r *request, link *api.Attr) bool {
	if strings.Contains(link.Target, "/") || link.Target == "." || link.Target == ".." {
		return false
	}
	if link.UID == r.caller.UID {
		return true
	}
	dir, err := fs.client.GetAttr(r.ctx, r.inode)
	return err == nil && dir.Mode&syscall.S_ISVTX == 0
}
