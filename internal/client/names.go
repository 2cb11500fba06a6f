package client

import (
	"cmp"
	"context"
	"errors"
	"syscall"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/access"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/net/wire"
)

// Lookup returns what a name in dir refers to.
func (c *Client) Lookup(ctx context.Context, who Caller, dir paddock.Inode, name string) (api.Attr, error) {
	answer, err := c.Walk(ctx, who, dir, name)
	if err != nil || !answer.Partial {
		return answer.Attr, err
	}
	attr, err := c.GetAttr(ctx, answer.Inode)
	if errors.Is(err, syscall.ESTALE) {
		return c.Lookup(ctx, who, dir, name) // it was removed just now
	}
	return attr, err
}

// GetAttr is stat(2).
func (c *Client) GetAttr(ctx context.Context, inode paddock.Inode) (api.Attr, error) {
	answer, err := c.Stat(ctx, inode)
	return answer.Attr, err
}

// HasLink reports whether the file still has the link with that serial, under any name.
func (c *Client) HasLink(ctx context.Context, file paddock.Inode, serial uint64) (bool, error) {
	attr, err := ask(ctx, c, file.Partition(), api.GetAttr, &api.InodeRequest{Inode: file, TrustClocks: !c.config.NoCache, Serial: serial})
	if errors.Is(err, syscall.ESTALE) {
		return false, nil
	}
	return err == nil && serial != 0 && attr.Serial == serial, err
}

// seen takes note of a server's answer, and adds to it what this mount has written but not published.
func (c *Client) seen(attr *api.Attr, err error) (api.Attr, error) {
	if err != nil {
		return api.Attr{}, err
	}
	if f := c.files.find(attr.Inode); f != nil {
		seen := f.see(attr)
		seen.Serial = attr.Serial // an open file's attributes may have come by another link
		return seen, nil
	}
	return *attr, nil
}

// Access is access(2). Want has the bits of package access.
func (c *Client) Access(ctx context.Context, who Caller, inode paddock.Inode, want uint32) error {
	attr, ok := c.CachedRecord(inode)
	if !ok {
		var err error
		if attr, err = c.GetAttr(ctx, inode); err != nil {
			return err
		}
	}
	return c.May(who, &attr, want)
}

// May returns EACCES unless the attributes give the caller all that it wants.
func (c *Client) May(who Caller, attr *api.Attr, want uint32) error {
	var known api.Caller
	return as(who, &known, func() error { return access.Check(attr, new(c.countsAs(known)), want) })
}

// Make is mkdir(2), mknod(2) or symlink(2), by the type in the request's mode.
func (c *Client) Make(ctx context.Context, who Caller, request api.MakeRequest) (api.Attr, error) {
	if request.Mode&syscall.S_IFMT == syscall.S_IFDIR {
		if err := c.checkNoCopy(ctx, who, func(move refusedMove) bool { return move.to == schema.Link{Dir: request.Dir, Name: request.Name} }); err != nil {
			return api.Attr{}, err
		}
	}
	request.Umask = who.Umask
	who.OnlyAdds = true
	reply, err := change(ctx, c, who, request.Dir.Partition(), api.Make, &request)
	if err != nil {
		return api.Attr{}, err
	}
	if reply.Attr.IsDir() {
		c.habits.made(reply.Attr.Inode, schema.Link{Dir: request.Dir, Name: request.Name})
	}
	return c.seen(&reply.Attr, nil)
}

// Link gives the inode another name.
func (c *Client) Link(ctx context.Context, who Caller, inode, dir paddock.Inode, name string) (api.Attr, error) {
	return c.seen(change(ctx, c, who, dir.Partition(), api.Link, &api.LinkRequest{Dir: dir, Name: name, Inode: inode}))
}

// Unlink is unlink(2).
func (c *Client) Unlink(ctx context.Context, who Caller, dir paddock.Inode, name string) error {
	if err := c.checkNoCopy(ctx, who, func(move refusedMove) bool {
		return move.to == schema.Link{Name: name} && move.from != schema.Link{Dir: dir, Name: name}
	}); err != nil {
		return err
	}
	c.habits.wrote(dir)
	_, err := change(ctx, c, who, dir.Partition(), api.Remove, &api.RemoveRequest{Dir: dir, Name: name})
	return err
}

// Rmdir is rmdir(2). Believed is as in api.RemoveRequest.
func (c *Client) Rmdir(ctx context.Context, who Caller, dir paddock.Inode, name string, believed paddock.Inode) error {
	_, err := change(ctx, c, who, dir.Partition(), api.Remove, &api.RemoveRequest{Dir: dir, Name: name, IsDir: true, Believed: believed})
	return err
}

// Rename is renameat2(2).
func (c *Client) Rename(ctx context.Context, who Caller, request api.RenameRequest) error {
	_, err := change(ctx, c, who, request.FromDir.Partition(), api.Rename, &request)
	return err
}

// SetAttr is chmod(2), chown(2), truncate(2) or utimensat(2). This mount's earlier
// writes are published first, or they would later undo the size, time or mode that it sets.
func (c *Client) SetAttr(ctx context.Context, who Caller, request api.SetAttrRequest) (api.Attr, error) {
	if err := c.outlastTornDraft(ctx, request.Inode); err != nil {
		return api.Attr{}, err
	}
	if f := c.files.find(request.Inode); f != nil {
		if made, err := f.flushWithTimes(ctx, who, request); err != nil || made != nil {
			return c.seen(made, err)
		}
	}
	under, err := c.live(ctx)
	if err = cmp.Or(err, c.mayChange(who)); err != nil {
		return api.Attr{}, err
	}
	if f := c.files.find(request.Inode); f != nil && request.Set&api.SetSize != 0 {
		if h := f.openedBy(who.Thread, under); h != nil {
			return h.truncate(ctx, under, who, request)
		}
	}
	return c.sendSetAttr(ctx, under, who, request)
}

// Publish publishes what this mount has written to the inode, if it can before ctx ends. A failure is for the file's writers.
func (c *Client) Publish(ctx context.Context, inode paddock.Inode) {
	if f := c.files.find(inode); f != nil {
		_ = f.flush(ctx)
	}
}

// Space says how full the block servers are.
func (c *Client) Space(ctx context.Context) (*api.SpaceReply, error) {
	return ask(ctx, c, paddock.Control, api.Space, &wire.Empty{})
}
