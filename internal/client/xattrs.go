package client

import (
	"bytes"
	"context"
	"strings"
	"syscall"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/access"
	"github.com/paddockfs/paddock/internal/fs/acl"
)

// GetXattr is getxattr(2), but not of an ACL, which comes with the attributes. The kernel, ls and cp
// ask after capabilities and labels all the time. No inode has those, so no server is asked.
func (c *Client) GetXattr(ctx context.Context, who Caller, inode paddock.Inode, name string) ([]byte, error) {
	if !access.StoredXattr(name) {
		return nil, syscall.EOPNOTSUPP
	}
	request := &api.XattrRequest{Inode: inode, Name: name}
	reply, err := askAs(ctx, c, who, inode.Partition(), api.GetXattr, request, &request.Caller)
	if err != nil {
		return nil, err
	}
	return reply.Value, nil
}

// ListXattrs is listxattr(2).
func (c *Client) ListXattrs(ctx context.Context, who Caller, inode paddock.Inode) ([]string, error) {
	request := &api.XattrRequest{Inode: inode}
	reply, err := askAs(ctx, c, who, inode.Partition(), api.ListXattrs, request, &request.Caller)
	if err != nil {
		return nil, err
	}
	return reply.Names, nil
}

// SetXattr is setxattr(2) or removexattr(2).
func (c *Client) SetXattr(ctx context.Context, who Caller, request api.SetXattrRequest) error {
	if !access.StoredXattr(request.Name) && !acl.IsName(request.Name) {
		return syscall.EOPNOTSUPP
	}
	request.Name, request.Value = strings.Clone(request.Name), bytes.Clone(request.Value) // see changeUnder
	_, err := c.seen(change(ctx, c, who, request.Inode.Partition(), api.SetXattr, &request))
	return err
}
