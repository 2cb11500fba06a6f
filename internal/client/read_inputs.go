package client

import (
	"context"
	"unsafe"

	"golang.org/x/sync/singleflight"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/client/cache"
	"github.com/paddockfs/paddock/internal/client/diskcache"
	"github.com/paddockfs/paddock/internal/client/slru"
	"github.com/paddockfs/paddock/internal/fs/namespace"
	"github.com/paddockfs/paddock/internal/fs/schema"
)

// inputs is what a mount keeps of files and directories from one open to the next.
//
// None of it is granted or recalled. Maps and listings are kept with the attributes that they were read at, and are used only
// by a caller that has learnt the same attributes from a grant or a server. Bytes are reached only through a map (read_chunks.go).
type inputs struct {
	maps     *slru.Cache[paddock.Inode, *extentMap]
	listings *slru.Cache[api.ListRequest, *listingPage]
	chunks   *slru.Cache[chunkID, []byte]
	fetching *singleflight.Group // of the chunks that several extents share
	disk     *diskcache.Cache    // may be nil; see read_disk.go
}

func newInputs(limitBytes int64) inputs {
	return inputs{
		maps:     slru.New[paddock.Inode, *extentMap](limitBytes / 16 * 2),
		fetching: new(singleflight.Group),
		listings: slru.New[api.ListRequest, *listingPage](limitBytes / 16),
		chunks:   slru.New[chunkID, []byte](limitBytes / 16 * 13),
	}
}

// A fileState has more than the version, because a salvage can give one version twice, and a repair leaves it as it is.
type fileState struct {
	version, size, allocated uint64
	ctime                    int64
}

func stateOf(attr *api.Attr) fileState {
	return fileState{attr.Version, attr.Size, attr.Allocated, attr.Ctime}
}

// An extentMap is all of a file's extents. Compaction may have moved them, which a read finds out as it would in a file that had stayed open.
type extentMap struct {
	state   fileState
	extents []schema.Extent
}

// IsInput reports whether the file lies still, so that the kernel's pages of it would last. A log does not, since each append would recall them.
func (h *Handle) IsInput() bool {
	c, attr := h.file.client, h.LastAttr()
	still := c.isSettled(&attr) && (IsPutInPlace(&attr) || c.Age(attr.Mtime) > longStill)
	return still && attr.Size > 0 && !attr.Mapped && attr.Writer == 0 && c.cache != nil && !c.Held() && !c.SquashesRoot() && !c.lockers.any(attr.Inode)
}

// WantRecord has an input's attributes cached, so that they can be lent.
func (h *Handle) WantRecord() { h.file.client.cache.Want(schema.InodeKey(h.Inode()), false) }

// isGranted reports whether the file has proved to be an input: see worth.go.
func (f *file) isGranted() bool {
	return f.client.cache.Read(func(tx *cache.Tx) { tx.Get(schema.InodeKey(f.inode)) })
}

// keepMap takes a reply that starts at the file's first byte. It leaves out extents that do not add up, since a repair may change those.
func (f *file) keepMap(reply *api.ExtentsReply) {
	c, state := f.client, stateOf(&reply.Attr)
	mapped, bytes := uint64(0), 0
	for _, e := range reply.Extents {
		mapped, bytes = mapped+uint64(e.Length), bytes+int(unsafe.Sizeof(e))+4*cap(e.Piece.Sums)
	}
	if mapped == 0 || mapped != state.allocated || reply.Through < state.size || !c.isSettled(&reply.Attr) && !f.isGranted() {
		return
	}
	c.inputs.maps.Add(f.inode, &extentMap{state, reply.Extents}, bytes)
}

// wantsWholeMap reports whether a first read, wherever it is, should ask for the extents from the start, so that they can be kept.
func (f *file) wantsWholeMap() bool {
	const mayFitOneReply = 1 << 30
	f.mu.Lock()
	first := len(f.windows) == 0 && f.attr.Allocated < mayFitOneReply
	f.mu.Unlock()
	return first && f.isGranted()
}

// keptMap returns the one for those attributes, or nil.
func (f *file) keptMap(attr *api.Attr) *extentMap {
	if kept, ok := f.client.inputs.maps.Get(f.inode); ok && kept.state == stateOf(attr) {
		return kept
	}
	return nil
}

// reuseMap reports whether it has given the file a window on all of its extents.
func (f *file) reuseMap() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	kept := f.keptMap(&f.attr)
	if kept != nil {
		f.windows = []window{{through: f.attr.Size, version: f.attr.Version, extents: kept.extents}}
	}
	return kept != nil
}

// A listingPage is of one state of its directory, since every change of an entry moves that directory's times.
type listingPage struct {
	dir   api.Attr
	reply *api.ListReply
}

// list returns a reply that must not be changed. It keeps one if the directory's times were granted, and the same, before and after the call.
func (c *Client) list(ctx context.Context, request api.ListRequest) (*api.ListReply, error) {
	before, granted := c.grantedStat(request.Dir)
	if page, ok := c.inputs.listings.Get(request); ok && granted && page.dir == before {
		c.metrics.cacheHits.Inc()
		return page.reply, nil
	}
	reply, err := ask(ctx, c, request.Dir.Partition(), api.List, &request)
	if after, still := c.grantedStat(request.Dir); err == nil && granted && still && after == before {
		bytes := int(unsafe.Sizeof(before)) + len(request.After)
		for _, entry := range reply.Entries {
			bytes += int(unsafe.Sizeof(entry)) + len(entry.Name)
		}
		c.inputs.listings.Add(request, &listingPage{before, reply}, bytes)
	}
	return reply, err
}

func (c *Client) grantedStat(dir paddock.Inode) (api.Attr, bool) {
	var attr *api.Attr
	hit := c.cache.Read(func(tx *cache.Tx) { attr, _ = (&namespace.Call{Tx: tx}).GetAttr(&api.InodeRequest{Inode: dir}) })
	if !hit || attr == nil {
		return api.Attr{}, false
	}
	return *attr, true
}
