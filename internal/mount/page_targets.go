package mount

import "github.com/paddockfs/paddock/internal/mount/proc"

// A direct read takes its caller's pages in hand before it asks us, and fills them with our answer. They may belong to a
// shared map of another file, here or on another mount. If that file's pages are dropped in between, as by a recall, the kernel fills
// pages that are no longer the file's, and the bytes are lost. So the mount first stores them through the map itself.

// fillMaps must come before a direct read is answered with the data.
func (fs *filesystem) fillMaps(r *request, offset uint64, data []byte) error {
	if len(data) == 0 || !fs.mayHaveStorableMaps() {
		return nil
	}
	call, err := fs.callIn(r)
	if err != nil {
		return err
	}
	dropsPages := func(device uint64) bool { return device == fs.number || fs.device.NeighbourHasMaps(device) }
	var targets []proc.Target
	err = r.awaitMemory(func() (err error) {
		targets, err = r.thread().MappedTargets(call, uint64(r.inode), offset, data, dropsPages)
		return err
	})
	if err != nil {
		return err
	}
	return fs.reach(targets, r.thread().Fill)
}

func (fs *filesystem) mayHaveStorableMaps() bool {
	return fs.inodes.HasStorableMaps() || fs.device.NeighbourHasMaps(0)
}

// reach uses a caller's memory. A fault there may be a request of our own.
func (fs *filesystem) reach(targets []proc.Target, use func(proc.Target) error) error {
	if len(targets) == 0 {
		return nil
	}
	return asUnavailable(fs.device.AsOutsider(func() error {
		for _, target := range targets {
			if err := use(target); err != nil {
				return err
			}
		}
		return nil
	}))
}
