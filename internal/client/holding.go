package client

import (
	"syscall"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/namespace"
	"github.com/paddockfs/paddock/internal/fs/schema"
)

// A directory that this mount has made is probably its own to fill. So the first question about it asks for all of it, as a holding
// (cache/holding.go). Its answers are those that a server would give, and are not lent to the kernel.

// lookUpHeld is a Lookup call, if a holding can answer that.
func (c *Client) lookUpHeld(who Caller, dir paddock.Inode, name string) (attr *api.Attr, hit bool, err error) {
	request := &api.LookupRequest{Dir: dir, Name: name}
	var subdirectory paddock.Inode
	rule := func(call *namespace.Call) error {
		child, err := call.Lookup(request)
		if err != nil {
			return err
		}
		if entry := schema.Get[schema.Entry](call.Tx, schema.EntryKey(dir, name)); entry != nil && entry.Type == syscall.S_IFDIR {
			subdirectory = child
		}
		attr, err = call.GetAttr(&api.InodeRequest{Inode: child, Link: request.Link()})
		return err
	}
	if hit, err = c.fromHolding(who, &request.Caller, dir, rule); !hit && subdirectory != 0 && c.holdIfMade(subdirectory) {
		hit, err = c.fromHolding(who, &request.Caller, dir, rule)
	}
	return attr, hit, err
}

// statHeld is a GetAttr call, if a holding can answer that.
func (c *Client) statHeld(request *api.InodeRequest) (attr *api.Attr, hit bool, err error) {
	hit, err = c.fromHolding(Caller{}, new(api.Caller), request.Inode, func(call *namespace.Call) (err error) {
		attr, err = call.GetAttr(request)
		return err
	})
	return attr, hit, err
}

// Holds reports whether a holding has the inode.
func (c *Client) Holds(inode paddock.Inode) bool {
	return c.cache.ReadHeld(inode, api.Caller{}, func(*namespace.Call) {})
}

// fromHolding is fromCache for a rule about an inode that may be held.
func (c *Client) fromHolding(who Caller, sent *api.Caller, inode paddock.Inode, rule func(*namespace.Call) error) (hit bool, err error) {
	attempt := func() (err error) {
		if hit = c.cache.ReadHeld(inode, c.countsAs(*sent), func(call *namespace.Call) { err = rule(call) }); !hit {
			return nil
		}
		return err
	}
	if err = as(who, sent, attempt); !hit && c.holdIfMade(inode) {
		err = as(who, sent, attempt)
	}
	if hit {
		c.metrics.cacheHits.Inc()
	}
	return hit, err
}

// holdAhead is for a look-up that needs a server. If that is of a new directory, a question about it is bound
// to follow, so its holding is asked for meanwhile. A directory that serves as a lock is spared that commit, and its recall.
func (c *Client) holdAhead(who Caller, at schema.Link) {
	dir, isNew := c.habits.takeMadeAt(at)
	if !isNew || c.cache == nil || !c.habits.of(dir).made || who.SystemCall != nil && who.SystemCall.RemovesName() {
		return
	}
	asked := c.cache.Hold(dir)
	c.habits.update(dir, func(h *habit) { h.asked = asked })
	c.want(at.Dir, schema.EntryKey(at.Dir, at.Name), &api.Attr{Inode: dir}, true) // as the answer would have it do
}

// awaitHolding comes before a change, which would recall a holding that is on its way.
func (c *Client) awaitHolding(subject paddock.Inode) {
	if c.habits.of(subject).asked != nil {
		c.holdIfMade(subject)
	}
}

// holdIfMade asks once for a directory that is new, and reports whether it has had an answer.
func (c *Client) holdIfMade(dir paddock.Inode) bool {
	made, asked := c.habits.takeMade(dir)
	if c.cache == nil || !made {
		return false
	}
	if asked == nil {
		asked = c.cache.Hold(dir)
	}
	select {
	case <-asked:
		return true
	case <-time.After(enterPatience):
		return false
	}
}
