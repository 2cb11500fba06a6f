package mount

import (
	"slices"
	"time"
)

// A directory becomes a bearer when one is brought beneath it (see submounts). If it has moved too, a look-up may
// just then be told that it has gone, and the kernel would detach the mounts that have arrived by the time that it acts.
//
// So one side marks the directories and then looks for such look-ups, and the other notes its look-up and then looks for the mark.

// expectBearer is for a look-up that is about to bring one into a directory.
func (fs *filesystem) expectBearer(r *request, parent uint64) {
	above := fs.nodes.expect(parent)
	deadline := time.Now().Add(asidePatience)
	for _, walker := range fs.trails.threads.Keys() {
		seen := fs.trails.of(walker).latest
		missed := func(dir alias) bool {
			return seen.inode != dir.inode && (seen.at == dir.place || seen.at == dir.former)
		}
		if walker != r.thread() && time.Since(seen.when) < stepLasts && slices.ContainsFunc(above, missed) {
			fs.awaitThread(walker, deadline, func() bool { return fs.trails.of(walker).latest != seen })
		}
	}
}

// expect marks a directory and those above it, and returns them.
func (n *nodes) expect(node uint64) (above []alias) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for a := n.aliases[node]; a != nil && len(above) < len(n.aliases); a = n.aliases[a.place.parent] {
		a.expected = time.Now()
		above = append(above, *a)
	}
	return above
}

// expects reports whether a bearer may be on its way to somewhere beneath the directory.
func (n *nodes) expects(dir alias) bool { return time.Since(n.get(dir.id).expected) < stepLasts }
