package client

import (
	"context"

	"github.com/paddockfs/paddock/internal/api"
)

// SetTrash sets a directory's trash policy, and reports whether all that inherit it have it yet.
func (c *Client) SetTrash(ctx context.Context, who Caller, request api.SetTrashRequest) (settled bool, err error) {
	request.Change = api.Change{} // the request comes from a user, who must not say who it is
	reply, err := change(ctx, c, who, request.Dir.Partition(), api.SetTrash, &request)
	return err == nil && reply.Settled, err
}

// ListTrash returns a page of a directory's trash, which is empty only at the end. It names no entry that the caller may not see.
func (c *Client) ListTrash(ctx context.Context, who Caller, request api.ListTrashRequest) (*api.ListTrashReply, error) {
	for withheld := int64(0); ; {
		reply, err := c.listTrashPage(ctx, who, request)
		if err != nil {
			return nil, err
		}
		withheld = max(withheld, reply.WithheldThrough)
		reply.WithheldThrough = withheld
		request.After, reply.Last = reply.Last, api.TrashName{}
		if len(reply.Entries) > 0 || request.After.Name == "" {
			return reply, nil
		}
	}
}

func (c *Client) listTrashPage(ctx context.Context, who Caller, request api.ListTrashRequest) (*api.ListTrashReply, error) {
	request.Caller = api.Caller{UserNamespace: who.userNamespace()} // at once, since entries are left out with no refusal
	return askAs(ctx, c, who, request.Dir.Partition(), api.ListTrash, &request, &request.Caller)
}

// Restore takes one entry out of the trash.
func (c *Client) Restore(ctx context.Context, who Caller, request api.RestoreRequest) error {
	request.Change = api.Change{} // as in SetTrash
	_, err := c.seen(change(ctx, c, who, request.Dir.Partition(), api.Restore, &request))
	return err
}
