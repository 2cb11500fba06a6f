package client

import (
	"syscall"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/client/cache"
	"github.com/paddockfs/paddock/internal/fs/namespace"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/meta/grant"
)

const (
	// youngFor is how long after a change a file is taken for output.
	youngFor = 2 * time.Second
	// longStill is how long a directory must have lain for its entries to be fetched on the way in.
	longStill = 10 * time.Second
	// enterPatience is how long a look-up waits for that, before it asks for its own name after all.
	enterPatience = 100 * time.Millisecond
)

// consider caches the answer to a look-up if it is worth it. Attr is nil for a missing name.
//
// Caching output does harm: it is looked at once or twice, and its delete must then
// recall it, from a mount that may have died. So a file's name has to prove itself, by
// getting the same answer twice. After that its neighbours are taken on trust,
// until this mount makes or removes something among them. In a directory that lies
// still, which only its server can tell, they are fetched before they are needed.
func (c *Client) consider(dir paddock.Inode, entry kv.Key, attr *api.Attr) {
	switch {
	case attr != nil && attr.IsDir():
		c.want(dir, entry, attr, true)
		if c.servesKernel.Load() && c.isSettled(attr) {
			c.wantTimes(attr.Inode)
		}
		if c.Age(attr.Ctime) > longStill {
			c.habits.update(attr.Inode, func(h *habit) { h.ahead = h.found+h.missing == 0 && !h.written })
		}
	case attr == nil || c.isSettled(attr):
		repeats := c.cache.Repeats(entry, fingerprint(attr))
		h := c.habits.lookedUp(dir, attr != nil, repeats)
		if request, ok := h.shelf(dir, entry, attr != nil); ok {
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

// enter is for a look-up that the cache could not answer. If the path is about to lead into
// a new directory, it fetches that in place of the one name, and reports whether that was granted.
func (c *Client) enter(dir paddock.Inode, name string) bool {
	if c.cache == nil {
		return false
	}
	var next paddock.Inode
	c.habits.update(dir, func(h *habit) {
		if h.ahead {
			next, h.ahead = dir, false
		}
	})
	c.cache.Read(func(tx *cache.Tx) {
		entry := schema.Get[schema.Entry](tx, schema.EntryKey(dir, name))
		if entry != nil && entry.Type == syscall.S_IFDIR && tx.Get(schema.InodeKey(entry.Inode)) == nil {
			next = entry.Inode
		}
	})
	if next == 0 {
		return false
	}
	select {
	case <-c.cache.WantShelf(grant.ShelfRequest{Dir: next, Most: entriesPerLookup, StillFor: longStill, Times: c.servesKernel.Load()}):
		return c.cache.Read(func(tx *cache.Tx) { tx.Get(schema.InodeKey(next)) })
	case <-time.After(enterPatience):
		return false
	}
}

func (c *Client) want(dir paddock.Inode, entry kv.Key, attr *api.Attr, evenIfNew bool) {
	c.cache.Want(schema.InodeKey(dir), true)
	c.cache.Want(entry, evenIfNew)
	if attr != nil {
		c.cache.Want(schema.InodeKey(attr.Inode), evenIfNew)
	}
}

// considerStat caches a directory's record, since a kernel checks that at every step along a path. It also caches the rest of an inode that lies still, and has been
// asked about twice with no look-up: a directory, or a file that is open here for reading. The mount looks at those now and then, to see whether they have grown.
func (c *Client) considerStat(attr *api.Attr) {
	if c.cache != nil && attr.IsDir() && attr.Links > 0 && c.servesKernel.Load() {
		c.cache.Want(schema.InodeKey(attr.Inode), true)
	}
	isWorthIt := attr.IsDir() || c.files.find(attr.Inode) != nil && !c.Writes(attr.Inode)
	if !isWorthIt || !c.isSettled(attr) || !c.cache.Repeats(schema.ChangeTimeKey(attr.Inode), uint64(attr.Ctime)) {
		return
	}
	if c.cache.Want(schema.InodeKey(attr.Inode), attr.IsDir()); attr.IsDir() {
		c.wantTimes(attr.Inode)
	}
}

// considerHeld is for a stat that a holding has answered. Nothing of that is lent, so a directory that paths keep leading through is asked for as any other, once it lies still.
func (c *Client) considerHeld(attr *api.Attr) {
	if attr.IsDir() && c.servesKernel.Load() && c.isSettled(attr) && c.habits.checked(attr.Inode) {
		c.cache.Want(schema.InodeKey(attr.Inode), false)
		c.wantTimes(attr.Inode)
	}
}

// KnowsTimes reports whether a stat of the directory would probably need no server.
func (c *Client) KnowsTimes(dir paddock.Inode) bool {
	return c.Holds(dir) || c.cache.Read(func(tx *cache.Tx) { tx.Get(schema.ChangeTimeKey(dir)); tx.Get(schema.SubdirectoriesKey(dir)) })
}

// NoteCheck is for a check of a directory's permissions that a loan to the kernel would have spared. That needs its times, which are granted only if it lies still.
func (c *Client) NoteCheck(dir paddock.Inode) {
	if c.cache.Churns(schema.ChangeTimeKey(dir)) {
		return
	}
	if c.habits.checked(dir) {
		c.wantTimes(dir)
	}
	if c.habits.passed(dir) {
		c.spawn(func() { c.wantTimesIfQuiet(dir) })
	}
}

// wantTimesIfQuiet is for a directory of inputs in which one has just been replaced, so this mount has lately had to give its times back.
// Any other may be changed again at once, and its writers would wait for the recall, for a whole window if this mount dies.
func (c *Client) wantTimesIfQuiet(dir paddock.Inode) {
	if attr, err := c.GetAttr(c.ctx, dir); err == nil && c.Age(attr.Ctime) > briefStill && c.cache.WasSteady(schema.ChangeTimeKey(dir)) {
		c.cache.Want(schema.ChangeTimeKey(dir), true)
		c.cache.Want(schema.SubdirectoriesKey(dir), true)
	}
}

// wantTimes is for what a stat of a directory needs besides its record. A kernel asks for that at every step along a path.
func (c *Client) wantTimes(dir paddock.Inode) {
	c.cache.Want(schema.ChangeTimeKey(dir), false)
	c.cache.Want(schema.SubdirectoriesKey(dir), false)
}

func fingerprint(attr *api.Attr) uint64 {
	if attr == nil {
		return 0
	}
	return uint64(attr.Inode) ^ uint64(attr.Ctime)
}

func (c *Client) isSettled(attr *api.Attr) bool { return c.Age(attr.Ctime).Abs() > youngFor }

// Age returns how long ago one of an inode's times was, whatever this machine's clock says.
func (c *Client) Age(stamp int64) time.Duration {
	current := c.latest()
	return current.lease.Now().Sub(time.Unix(0, stamp))
}

// IsPutInPlace reports whether a file has been renamed, or the like, since it was last written. It is then probably finished.
func IsPutInPlace(attr *api.Attr) bool { return attr.Ctime > attr.Mtime }

// WouldAskBeforeChange reports whether this mount has been changing names in dir, and would need a server to look this one up.
func (c *Client) WouldAskBeforeChange(dir paddock.Inode, name string) bool {
	if h := c.habits.of(dir); !h.written || h.made {
		return false
	}
	entry := schema.EntryKey(dir, name)
	return !c.cache.ReadHeld(dir, api.Caller{}, func(call *namespace.Call) { call.Tx.Get(entry) }) && !c.cache.Read(func(tx *cache.Tx) { tx.Get(entry) })
}
