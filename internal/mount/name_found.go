package mount

import (
	"time"

	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/client"
	"github.com/paddockfs/paddock/internal/client/cache"
	"github.com/paddockfs/paddock/internal/mount/proc"
)

// The kernel may not keep the attributes that a server gave for a look-up, so the same system call asks for them again: to check a permission, or for a stat.
// The look-up's answer is as new as that call, and serves once more.
//
// A call with the same arguments and path as one that made a look-up makes that look-up too, unless the name is cached. So it is not mistaken for the earlier one.

// A finding is a server's answer to a thread's latest look-up.
type finding struct {
	attr  api.Attr
	asked time.Time
	call  proc.PathCall
}

// noteFinding is for the outcome of any look-up.
func (fs *filesystem) noteFinding(r *request, answer *client.Answer) {
	fs.retries.findings.Remove(r.thread())
	if !answer.IsServers || fs.isOwn(r.thread()) {
		return
	}
	if call, ok := r.asker().PathCall(); ok {
		fs.retries.findings.Add(r.thread(), finding{answer.Attr, r.ctx.began, call})
	}
}

// statUnlessJustFound is client.Stat.
func (fs *filesystem) statUnlessJustFound(r *request) (client.Answer, error) {
	if f, ok := fs.retries.findings.Peek(r.thread()); ok && f.attr.Inode == r.inode {
		fs.retries.findings.Remove(r.thread())
		if call, _ := r.asker().PathCall(); call == f.call && time.Since(f.asked) < cache.Slack {
			return fs.client.StatAfter(r.ctx, f.attr, f.asked)
		}
	}
	return fs.client.Stat(r.ctx, r.inode)
}
