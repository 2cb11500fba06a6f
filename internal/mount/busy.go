package mount

import (
	"time"

	"github.com/paddockfs/paddock/internal/client"
)

// statDir spares a busy directory's server the checks of permissions.
//
// Only the server knows such a directory's times and count of links. A check needs neither, but makes the very request that stat(2) does.
// The caller's stack tells them apart. The server is asked anyway once the directory could have come to lie still, or it would never be lent.
// So it is if the kernel may have directories in it, since only the times show that one has left. See parkMoved.
func (fs *filesystem) statDir(r *request, node uint64) (client.Answer, error) {
	if dir := fs.nodes.get(node); dir.id != 0 && !dir.branched && time.Now().Before(fs.dirLoans.of(r.inode, node).busyUntil) {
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
