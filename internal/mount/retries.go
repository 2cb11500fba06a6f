package mount

import (
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/cache"
	"github.com/paddockfs/paddock/internal/mount/proc"
	"github.com/paddockfs/paddock/internal/schema"
)

const watchedRetries = 1024

// retries makes the one retry of an open count.
//
// A create that finds a symbolic link at its name cannot say so. It gives ESTALE, and the kernel
// walks the path again, once. If the link has gone by then and is back for the next create, the
// program gets that error. So the retry is shown the link that the create found, even if it has gone.
//
// That is a right answer only within the same system call. It is therefore kept only if a retry is
// sure to follow, and only while the thread walks straight back to the name.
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
