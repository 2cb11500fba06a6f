package client

import (
	"maps"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/paddockfs/paddock"
)

// A report of over 1<<20 files is refused, and its lease is not renewed. The rest is for the opens that are under way. Tests lower these.
var maxOpenFiles, maxOpenFilesForRoot = 1_000_000, 1_016_000

// openFiles counts the uses of each file on this mount, and reports them so that none is freed.
//
// A file is counted before the servers are asked to open it, so a report cannot
// miss it. A file that is being created has no number yet, though another mount
// may already have unlinked it. Until the number comes, a report says that it is incomplete.
type openFiles struct {
	mu        sync.Mutex
	byInode   map[paddock.Inode]*file
	kept      map[paddock.Inode]keptFile
	creations map[*time.Time]paddock.Partition // when each create that is under way began, and where
}

func newOpenFiles() *openFiles {
	return &openFiles{byInode: map[paddock.Inode]*file{}, kept: map[paddock.Inode]keptFile{}, creations: map[*time.Time]paddock.Partition{}}
}

// admit fails with ENFILE if there are too many to hold the inode as well, or a new one if that is 0.
func (o *openFiles) admit(who Caller, inode paddock.Inode) error {
	most := maxOpenFiles
	if who.UID == 0 {
		most = maxOpenFilesForRoot
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	if len(o.byInode)+len(o.creations) >= most && o.byInode[inode] == nil {
		return syscall.ENFILE
	}
	return nil
}

// hold counts one more use of the inode.
func (o *openFiles) hold(c *Client, inode paddock.Inode) *file {
	o.mu.Lock()
	defer o.mu.Unlock()
	f := o.byInode[inode]
	if f == nil {
		f = &file{client: c, inode: inode}
		o.byInode[inode] = f
	}
	f.uses++
	return f
}

func (o *openFiles) release(f *file) {
	f.client.noteClosed(f)
	o.mu.Lock()
	defer o.mu.Unlock()
	if f.uses--; f.uses == 0 {
		delete(o.byInode, f.inode)
		f.client.losses.closed(f.inode)
	}
}

func (o *openFiles) isShared(f *file) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return f.uses > 1
}

// creating notes that a create has begun in p. Call held once its file is counted, or it has failed.
func (o *openFiles) creating(p paddock.Partition) (held func()) {
	began := new(time.Now())
	o.mu.Lock()
	defer o.mu.Unlock()
	o.creations[began] = p
	return func() {
		o.mu.Lock()
		defer o.mu.Unlock()
		delete(o.creations, began)
	}
}

// find returns the inode's file, or nil if it is not open.
func (o *openFiles) find(inode paddock.Inode) *file {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.byInode[inode]
}

func (o *openFiles) all() []*file {
	o.mu.Lock()
	defer o.mu.Unlock()
	return slices.Collect(maps.Values(o.byInode))
}

// report is as lease.Request.Open.
func (o *openFiles) report(asOf time.Time) (open []paddock.Inode, complete bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	complete = true
	for began := range o.creations {
		complete = complete && began.After(asOf)
	}
	open = slices.Collect(maps.Keys(o.byInode))
	for inode := range o.kept {
		if o.byInode[inode] == nil && len(open) < maxOpenFilesForRoot {
			open = append(open, inode)
		}
	}
	return open, complete
}

// unsure is as lease.Request.Unsure.
func (o *openFiles) unsure(asOf time.Time) (partitions []paddock.Partition) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for began, p := range o.creations {
		if !began.After(asOf) && !slices.Contains(partitions, p) {
			partitions = append(partitions, p)
		}
	}
	return partitions
}
