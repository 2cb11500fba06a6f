package mount

import (
	"fmt"

	"github.com/paddockfs/paddock"
)

// A direct read takes its caller's pages in hand before it asks us, and fills them with our answer. They may belong to a
// shared map of another file here. If that file's pages are dropped in between, as by a recall, the kernel fills
// pages that are no longer the file's, and the bytes are lost. So the mount first stores them through the map itself.

// fillMaps must come before a direct read is answered with the data.
func (fs *filesystem) fillMaps(r *request, offset uint64, data []byte) error {
	if len(data) == 0 || !fs.inodes.HasStorableMaps() {
		return nil
	}
	call, err := fs.callIn(r)
	if err != nil {
		return err
	}
	targets := r.thread().Targets(call, uint64(r.inode), offset, data)
	if len(targets) == 0 {
		return nil
	}
	for _, target := range r.thread().InSharedMaps(targets, fs.number) {
		// A fault is a request of our own.
		if err := fs.device.AsOutsider(func() error { return r.thread().Fill(target) }); err != nil {
			return fmt.Errorf("%v: %w", err, paddock.ErrUnavailable)
		}
	}
	return nil
}
