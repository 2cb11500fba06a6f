package mount

import (
	"slices"
	"time"

	"github.com/paddockfs/paddock/internal/mount/dentry"
)

// A directory becomes a bearer when one is brought beneath it (see submounts). If it has moved too, a look-up may
// just then be told that it has gone, and the kernel would detach the mounts that have arrived by the time that it acts.
//
// So one side marks the directories and then looks for such look-ups, and the other notes its look-up and then looks for the mark.

// expectBearer is for a look-up that is about to bring one into a directory.
func (fs *filesystem) expectBearer(r *request, parent uint64) {
	above := fs.nodes.Expect(parent)
	deadline := time.Now().Add(asidePatience)
	for _, walker := range fs.trails.Threads.Keys() {
		seen := fs.trails.Of(walker).Latest
		missed := func(dir dentry.Alias) bool {
			return seen.Inode != dir.Inode && (seen.At == dir.Place || seen.At == dir.Former)
		}
		if walker != r.thread() && time.Since(seen.When) < dentry.StepLasts && slices.ContainsFunc(above, missed) {
			fs.awaitThread(walker, deadline, func() bool { return fs.trails.Of(walker).Latest != seen })
		}
	}
}
