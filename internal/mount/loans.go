package mount

import (
	"sync"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/client"
	"github.com/paddockfs/paddock/internal/client/cache"
)

// loans knows how long the kernel may go on answering from the attributes that it was given.
// It does so even after a forced unmount, when nobody can recall them, so a mount that stops waits for them first.
type loans struct {
	mu      sync.Mutex
	lapse   time.Time
	stopped bool
}

// make returns the timeout for a reply, which is none once the mount is stopping.
func (l *loans) make(timeout time.Duration) time.Duration {
	if timeout == 0 {
		return 0
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.stopped {
		return 0
	}
	if lapse := time.Now().Add(timeout + cache.Slack); lapse.After(l.lapse) {
		l.lapse = lapse
	}
	return timeout
}

// stop returns when the last loan lapses.
func (l *loans) stop() time.Time {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.stopped = true
	return l.lapse
}

func (l *loans) lastLapse() time.Time {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.lapse
}

// forget is for a kernel that has no loans left.
func (l *loans) forget() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.lapse = time.Time{}
}

// attrLasts returns the timeout for attributes. An NFS server that goes by the mode must be shown another for what has an ACL; see perm_gateway.go.
func (fs *filesystem) attrLasts(answer *client.Answer) time.Duration {
	if answer.MayLackBytes || answer.ACL != "" && fs.leases.stopped.Load() {
		return 0
	}
	return fs.loans.make(answer.AttrLasts)
}

// takeBackLoan returns once the kernel will ask for the inode's attributes, unless it reports that the kernel does not know the inode.
func (fs *filesystem) takeBackLoan(inode paddock.Inode) (heeded bool) {
	if heeded = fs.recallAttributes(inode); !fs.device.Severed() {
		return heeded
	}
	time.Sleep(time.Until(fs.loans.stop()))
	return true
}
