package client

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/access"
	"github.com/paddockfs/paddock/internal/api"
)

// freshFor is how long an open file is read on the strength of a server's last
// word about it. An open always learns the present state, so this delays only those who follow a file.
const freshFor = 100 * time.Millisecond

// A file is what all the handles on one inode share: the newest published state
// that this mount has heard of, and the draft of what it has written since.
type file struct {
	client *Client
	inode  paddock.Inode
	uses   int // guarded by openFiles.mu
	// waitingReads counts the reads that wait for appends to be published.
	waitingReads atomic.Int32

	mu        sync.Mutex
	attr      api.Attr // its Version never falls
	checkedAt time.Time
	windows   []window // of the extent map, all as of attr.Version
	draft     *draft   // nil unless it has been opened for writing, and after a failure
	written   bool     // it has been opened for writing
	// heldUnder is the life whose reports have kept the file from being freed.
	heldUnder *life
}

// see takes note of a server's answer, and returns the attributes as this mount should show them.
func (f *file) see(attr *api.Attr) api.Attr {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.learn(attr)
	return f.visible()
}

// learn needs f.mu. An answer that was overtaken by a later one is ignored.
func (f *file) learn(attr *api.Attr) (newest bool) {
	if attr.Version < f.attr.Version {
		return false
	}
	if attr.Version > f.attr.Version {
		f.windows = nil
	}
	f.attr, f.checkedAt = *attr, time.Now()
	return true
}

// visible returns the published attributes with the draft laid over them. It needs f.mu.
func (f *file) visible() api.Attr {
	attr := f.attr
	if d := f.draft; d != nil && len(d.pieces) > 0 {
		attr.Size = max(attr.Size, d.end)
		attr.Allocated = min(attr.Allocated+d.length, attr.Size)
		attr.Mtime, attr.Ctime = d.writtenAt, max(attr.Ctime, d.writtenAt)
	}
	return attr
}

// recent returns attributes that are no older than freshFor.
func (f *file) recent(ctx context.Context) (api.Attr, error) {
	f.mu.Lock()
	attr, fresh := f.visible(), time.Since(f.checkedAt) < freshFor
	f.mu.Unlock()
	if fresh {
		return attr, nil
	}
	return f.client.GetAttr(ctx, f.inode)
}

// open asks whether the caller may use the file, and learns its present state.
func (f *file) open(ctx context.Context, under *life, who Caller, want uint32) error {
	if attr, ok := f.client.cachedRecord(f.inode); ok && want&access.Write == 0 {
		f.see(&attr) // the extents can wait: the kernel may well have the bytes
		return f.client.May(who, &attr, want)
	}
	f.mu.Lock()
	request := &api.OpenRequest{Inode: f.inode, Want: want, Held: f.heldUnder == under, TrustClocks: !f.client.config.NoCache}
	f.mu.Unlock()
	reply, err := askAs(ctx, f.client, who, f.inode.Partition(), api.Open, request, &request.Caller)
	if err == nil {
		f.addWindow(0, reply)
	}
	return err
}

// flush publishes whatever this mount has written to the file.
func (f *file) flush(ctx context.Context) error {
	f.mu.Lock()
	d := f.draft
	clean := d == nil || len(d.pieces) == 0
	f.mu.Unlock()
	if clean {
		return nil
	}
	return d.flush(ctx)
}

// dropDraft forgets the unpublished writes of an epoch that has ended.
func (f *file) dropDraft(cause error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.draft != nil {
		f.draft.fail(cause)
	}
}
