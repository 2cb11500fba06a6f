package client

import (
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/grant"
	"github.com/paddockfs/paddock/internal/schema"
	"github.com/paddockfs/paddock/internal/store"
)

const (
	// youngFor is how long after a change a file is taken for output.
	youngFor = 2 * time.Second
	// knownDirs bounds the directories whose habits are remembered.
	knownDirs = 1 << 13
	// Each look-up that needs a server pays for this many entries to be fetched unasked.
	// That bounds the waste in a directory of any size, whatever the order of its look-ups.
	entriesPerLookup = 32
	lookupsPerShelf  = grant.MaxShelf / entriesPerLookup
)

// consider caches the answer to a look-up if it is worth it. Attr is nil for a missing name.
//
// Caching output does harm: it is looked at once or twice, and its delete must then
// recall it, from a mount that may have died. So a file's name has to prove itself, by
// getting the same answer twice. After that its neighbours are taken on trust,
// until this mount makes or removes something among them. In a directory that lies
// still, which only its server can tell, they are fetched before they are needed.
func (c *Client) consider(dir paddock.Inode, entry store.Key, attr *api.Attr) {
	switch {
	case attr != nil && attr.IsDir():
		c.want(dir, entry, attr, true)
	case attr == nil || isSettled(attr):
		repeats := c.cache.Repeats(entry, fingerprint(attr))
		h := c.habits.lookedUp(dir, attr != nil, repeats)
		if request, ok := h.shelf(dir, entry, attr != nil); ok {
			c.cache.Want(schema.InodeKey(dir), true)
			c.cache.WantShelf(request)
		}
		if h.proven {
			c.want(dir, entry, attr, false)
		}
	case IsPutInPlace(attr) && c.cache.WasSteady(entry):
		c.want(dir, entry, attr, true) // an input has been replaced
	default:
		c.cache.Repeats(entry, fingerprint(attr))
	}
}

func (c *Client) want(dir paddock.Inode, entry store.Key, attr *api.Attr, evenIfNew bool) {
	c.cache.Want(schema.InodeKey(dir), true)
	c.cache.Want(entry, evenIfNew)
	if attr != nil {
		c.cache.Want(schema.InodeKey(attr.Inode), evenIfNew)
	}
}

func fingerprint(attr *api.Attr) uint64 {
	if attr == nil {
		return 0
	}
	return uint64(attr.Inode) ^ uint64(attr.Ctime)
}

func isSettled(attr *api.Attr) bool { return time.Since(time.Unix(0, attr.Ctime)).Abs() > youngFor }

// IsPutInPlace reports whether a file has been renamed, or the like, since it was last written. It is then probably finished.
func IsPutInPlace(attr *api.Attr) bool { return attr.Ctime > attr.Mtime }

// A habit is what this mount has done in a directory since it last wrote there.
type habit struct {
	written bool
	// proven says that a name has got the same answer twice.
	proven bool
	// These count the look-ups that needed a server.
	found, missing int
}

// shelf says what to fetch after the latest look-up. One missing name means nothing, as every create begins with one.
func (h habit) shelf(dir paddock.Inode, entry store.Key, found bool) (_ grant.ShelfRequest, ok bool) {
	switch {
	case !found:
		return grant.ShelfRequest{Dir: dir, Most: grant.MaxShelf, Complete: true}, h.missing == 2 && !h.written || h.missing%lookupsPerShelf == 0
	case h.found == 1:
		return grant.ShelfRequest{Dir: dir, Most: entriesPerLookup}, !h.written
	}
	return grant.ShelfRequest{Dir: dir, Most: grant.MaxShelf, From: schema.Name(entry)}, h.found%lookupsPerShelf == 0
}

type habits struct {
	mu    sync.Mutex
	byDir *simplelru.LRU[paddock.Inode, habit]
}

func newHabits() *habits {
	byDir, _ := simplelru.NewLRU[paddock.Inode, habit](knownDirs, nil) // fails only for a size below 1
	return &habits{byDir: byDir}
}

func (hs *habits) wrote(dir paddock.Inode) {
	hs.mu.Lock()
	defer hs.mu.Unlock()
	hs.byDir.Add(dir, habit{written: true})
}

// listed has the second look-up that follows fetch a shelf. After the first, a recursive delete writes.
func (hs *habits) listed(dir paddock.Inode) {
	hs.mu.Lock()
	defer hs.mu.Unlock()
	h, _ := hs.byDir.Get(dir)
	h.found = lookupsPerShelf - 2
	hs.byDir.Add(dir, h)
}

func (hs *habits) lookedUp(dir paddock.Inode, found, repeats bool) habit {
	hs.mu.Lock()
	defer hs.mu.Unlock()
	h, _ := hs.byDir.Get(dir)
	if h.proven = h.proven || repeats; found {
		h.found++
	} else {
		h.missing++
	}
	hs.byDir.Add(dir, h)
	return h
}
