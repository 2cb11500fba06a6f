package client

import (
	"context"
	"errors"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/net/route"
)

// OnOwnerSearch names the function that says whether a thread with that ID may have a map of a file which is open here.
func (c *Client) OnOwnerSearch(mayHave func(api.MutexOwner) bool) {
	c.lockers.mayHaveOwner.Store(&mayHave)
}

func (c *Client) mayHaveOwner(owner api.MutexOwner) bool {
	mayHave := c.lockers.mayHaveOwner.Load()
	return c.files.find(owner.Inode) != nil && (mayHave == nil || (*mayHave)(owner))
}

// IsGone reports whether every node, this one too, has since denied having the thread, or has been fenced. Any failure is a no.
func (c *Client) IsGone(ctx context.Context, owner api.MutexOwner) bool {
	reply, err := route.Call(ctx, c.router, paddock.Control, api.FindOwner, &owner)
	return err == nil && reply.Gone
}

// IsLocked reports whether the file has a lock here, under an epoch that stands.
func (c *Client) IsLocked(inode paddock.Inode) bool {
	f := c.files.find(inode)
	return f != nil && f.isLocked()
}

// RefusesPages reports whether the file's maps get no more pages here, since stores have been lost.
func (c *Client) RefusesPages(ctx context.Context, inode paddock.Inode) bool {
	f := c.files.find(inode)
	return f != nil && errors.Is(f.refuseIfTorn(ctx, true), errLostStores)
}
