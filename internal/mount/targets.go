package mount

import (
	"fmt"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/client"
)

// A direct read takes its caller's pages in hand before it asks us, and fills them with our answer. They may belong to a
// shared map of another file here. If that file's pages are dropped in between, as by any open of it, the kernel fills
// pages that are no longer the file's, and the bytes are lost. So the mount first stores them through the map itself.

// fillMaps must come before a direct read is answered with the data.
func (fs *filesystem) fillMaps(r *request, offset uint64, data []byte) error {
	if len(data) == 0 || fs.growth.storable.Load() == 0 {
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

// noteStorable must come before pages are loaded, so that fillMaps knows whether any map could be stored to.
func (fs *filesystem) noteStorable(inode paddock.Inode) {
	if !fs.client.Writes(inode) {
		return
	}
	fs.growth.update(inode, func(f *paddedFile) {
		if !f.storable {
			f.storable = true
			fs.growth.storable.Add(1)
		}
	})
}

// readsThroughPages reports whether a file that is being opened only to read is better read through the kernel's pages.
// It is if fillMaps could not see the opener's reads, unless the file may yet change, which pages are slow to follow (see growth).
func (fs *filesystem) readsThroughPages(r *request, handle *client.Handle) bool {
	const longestSeconds = 60
	attr := handle.LastAttr()
	// The more often a file has changed, the longer it must lie still to be taken as finished.
	still := client.IsPutInPlace(&attr) || fs.client.Age(attr.Mtime) >= time.Duration(min(attr.Version+1, longestSeconds))*time.Second
	return still && fs.client.Caches() && !fs.client.Writes(attr.Inode) && handle.MayLoad() == nil && !fs.seesOpener(r)
}
