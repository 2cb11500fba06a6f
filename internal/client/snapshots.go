package client

import (
	"context"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/net/wire"
)

// This is all that package snapshots needs of a client.

// Ask makes a call that changes nothing, and whose request names its caller in *sent.
func Ask[Request, Reply any](ctx context.Context, c *Client, who Caller, p paddock.Partition, m wire.Method[Request, Reply], request *Request, sent *api.Caller) (*Reply, error) {
	if who.IsLimited {
		*sent = who.Claim()
	}
	return askAs(ctx, c, who, p, m, request, sent)
}

// Claim returns the caller as a request names it, without its groups.
func (who Caller) Claim() api.Caller {
	return api.Caller{UID: who.UID, GID: who.GID, UserNamespace: who.userNamespace()}
}

// Partitions returns how many the filesystem has.
func (c *Client) Partitions() int { return c.router.Partitions() }

// Exclude takes one step in making a directory scratch.
func (c *Client) Exclude(ctx context.Context, who Caller, dir paddock.Inode, after string) (*api.ExcludeReply, error) {
	return change(ctx, c, who, dir.Partition(), api.Exclude, &api.ExcludeRequest{Dir: dir, After: after})
}
