package client

import (
	"context"
	"sync"

	"github.com/paddockfs/paddock"
)

// A mount keeps writes waiting while it has no memory for them. Those that have it may be waiting for another node, and that node's for this one.
// So a write that a recall waits for is never kept waiting.

// urges has the files whose writes are urged, or are being kept waiting.
type urges struct {
	mu sync.Mutex
	of map[paddock.Inode]*urge
}

type urge struct {
	urgers, uses int
	urged        context.Context // is done while there are urgers
	begin        context.CancelFunc
}

// Urge says that a recall waits for the file's writes, until end is called.
func (c *Client) Urge(inode paddock.Inode) (end func()) {
	return c.urges.use(inode, func(u *urge) func() {
		u.urgers++
		u.begin()
		return func() {
			if u.urgers--; u.urgers == 0 {
				u.urged, u.begin = context.WithCancel(context.Background())
			}
		}
	})
}

// WhenUrged has goOn called if the file's writes are urged now, or before stop is called.
func (c *Client) WhenUrged(inode paddock.Inode, goOn func()) (stop func()) {
	return c.urges.use(inode, func(u *urge) func() {
		stop := context.AfterFunc(u.urged, goOn)
		return func() { stop() }
	})
}

// use keeps the file's record until end is called. It runs do, and later what that returns, under mu.
func (us *urges) use(inode paddock.Inode, do func(*urge) (undo func())) (end func()) {
	us.mu.Lock()
	defer us.mu.Unlock()
	if us.of == nil {
		us.of = map[paddock.Inode]*urge{}
	}
	u := us.of[inode]
	if u == nil {
		u = new(urge)
		u.urged, u.begin = context.WithCancel(context.Background())
		us.of[inode] = u
	}
	u.uses++
	undo := do(u)
	return func() {
		us.mu.Lock()
		defer us.mu.Unlock()
		undo()
		if u.uses--; u.uses == 0 {
			delete(us.of, inode)
		}
	}
}
