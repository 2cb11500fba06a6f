package meta

import (
	"context"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/net/route"
)

// setAttrAndTell is setAttr. If that gives the root a new owner, it returns once every mount's kernel knows, or that mount is fenced.
func (f *files) setAttrAndTell(ctx context.Context, r *api.SetAttrRequest) (*api.Attr, error) {
	if r.Inode != paddock.Root || r.Set&api.SetUID == 0 || r.ID.Withdraw {
		return f.setAttr(ctx, r)
	}
	before, err := f.getAttr(ctx, &api.InodeRequest{Inode: r.Inode})
	if err != nil {
		return nil, err
	}
	attr, err := f.setAttr(ctx, r)
	if err == nil && (before.UID != attr.UID || r.ID.Retry) {
		question := &api.CensusRequest{Among: []paddock.Inode{r.Inode}, NewOwner: true}
		_, _ = route.Call(ctx, f.store.Router(), paddock.Control, api.Census, question) // the change stands even if the wait is cut short
	}
	return attr, err
}
