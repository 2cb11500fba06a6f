package mount

import (
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/client"
)

// unsureFor is how long a subdirectory whose entry is not granted has its parent asked about.
const unsureFor = 2 * time.Second

// maxUnsure bounds the names of those that one directory remembers.
const maxUnsure = 256

// statDir spares a busy directory's server the checks of permissions.
//
// Only the server knows such a directory's times and count of links. A check needs neither, but makes the very request that stat(2) does.
// The caller's stack tells them apart. The server is asked anyway once the directory could have come to lie still, or it would never be lent.
// So it is if a directory that the kernel has in it may have left, since parkMoved goes by the times.
func (fs *filesystem) statDir(r *request, node uint64) (client.Answer, error) {
	if fs.dirLoans.needsNoTimes(r.inode, node) {
		if record, cached := fs.client.CachedRecord(r.inode); cached && fs.threads.Stack(r.thread()).ChecksPermission() {
			return client.Answer{Attr: record, Partial: true}, nil
		}
	}
	answer, err := fs.client.Stat(r.ctx, r.inode)
	if left := fs.client.SettlesIn(&answer.Attr); err == nil && left > 0 && lendsDirs() {
		fs.dirLoans.update(r.inode, node, func(l *dirLoan) { l.busyUntil = time.Now().Add(left) })
	}
	return answer, err
}

func (ls *dirLoans) needsNoTimes(dir paddock.Inode, node uint64) bool {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	l, now := ls.byDir[dir], time.Now()
	if l == nil || l.node != node || now.After(l.busyUntil) {
		return false
	}
	for name, since := range l.unsure {
		if now.Sub(since) < unsureFor {
			return false
		}
		delete(l.unsure, name)
	}
	return true
}

// noteChild says whether the mount will hear if a subdirectory leaves its name.
func (ls *dirLoans) noteChild(dir paddock.Inode, at place, granted bool) {
	if !lendsDirs() {
		return
	}
	ls.update(dir, at.parent, func(l *dirLoan) {
		if delete(l.unsure, at.name); granted {
			return
		}
		if l.unsure == nil {
			l.unsure = map[string]time.Time{}
		}
		if len(l.unsure) >= maxUnsure {
			l.unsure = map[string]time.Time{"": time.Now()} // which stands for them all
		}
		l.unsure[at.name] = time.Now()
	})
}

// recallName is for client.OnRecall.
func (fs *filesystem) recallName(dir paddock.Inode, name string) {
	node := fs.nodes.latestOf(dir).id
	if dir == paddock.Root {
		node = uint64(dir)
	}
	if at := (place{node, name}); fs.nodes.at(at).id != 0 {
		fs.dirLoans.noteChild(dir, at, false)
	}
}
