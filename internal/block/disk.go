package block

import "io"

// A Disk is the storage of one block server. Its methods may be called concurrently.
type Disk interface {
	// ReadAt gives zeros for what was never written.
	io.ReaderAt
	// WriteAt fails with ENOSPC or EDQUOT when there is no room.
	io.WriterAt
	// Sync makes every write that has returned survive a loss of power.
	Sync() error
	// DropCache makes reads forget the writes whose sync failed, even in an earlier process. No later Sync would store them.
	DropCache() error

	// Size is the offset that writes must stay below.
	Size() int64
	// Sparse reports whether only what is written takes up room, as in a file.
	Sparse() bool
	// Free returns how much more a sparse disk can take.
	Free() (int64, error)
	// Trim gives back the room of some whole pages of a sparse disk.
	Trim(offset, length int64) error
}

// A boundedDisk has room for less than its Size. If it is not sparse, it is used like a device of that capacity.
type boundedDisk interface {
	// Capacity returns the room that it has taken, and could yet take.
	Capacity() (int64, error)
}

// A cachedDisk serves some reads from memory.
type cachedDisk interface {
	// IsCached reports whether it would so serve that one. It asks nothing of the storage.
	IsCached(offset int64, length int) bool
}
