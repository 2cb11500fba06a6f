package meta

import (
	"context"

	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/namespace"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/net/wire"
)

func (f *files) serveUsage(server *wire.Server) {
	api.SetQuota.Handle(server, f.setQuota)
	api.Exclude.Handle(server, func(ctx context.Context, r *api.ExcludeRequest) (*api.ExcludeReply, error) {
		return alter(ctx, f, r.Dir.Partition(), &r.Change, func(c *namespace.Call) (*api.ExcludeReply, error) { return c.Exclude(r) })
	})
	api.Usage.Handle(server, func(ctx context.Context, r *api.UsageRequest) (*api.UsageReply, error) {
		r.Caller = callerOf(ctx, r.Caller)
		return asLeader(ctx, f, r.Dir.Partition(), f.usage.Usage, r)
	})
	api.ListQuotas.Handle(server, func(ctx context.Context, r *api.ListQuotasRequest) (*api.ListQuotasReply, error) {
		r.Caller = callerOf(ctx, r.Caller)
		return asLeader(ctx, f, r.Dir.Partition(), f.usage.ListQuotas, r)
	})
	api.AdmitWrite.Handle(server, func(ctx context.Context, r *api.AdmitWriteRequest) (*api.AdmitWriteReply, error) {
		return asLeader(ctx, f, r.Inode.Partition(), f.usage.AdmitWrite, r)
	})
	api.Limits.Handle(server, func(ctx context.Context, r *api.LimitsRequest) (*api.LimitsReply, error) {
		return asLeader(ctx, f, paddock.Control, f.usage.Limits, r)
	})
}

func asLeader[Request, Reply any](ctx context.Context, f *files, home paddock.Partition, answer func(context.Context, *Request) (*Reply, error), r *Request) (*Reply, error) {
	if err := f.leads(home); err != nil {
		return nil, err
	}
	return answer(ctx, r)
}

func (f *files) setQuota(ctx context.Context, r *api.SetQuotaRequest) (*wire.Empty, error) {
	_, err := alter(ctx, f, r.Dir.Partition(), &r.Change, func(c *namespace.Call) (*schema.Quota, error) { return c.SetQuota(r) })
	if err != nil {
		return nil, err
	}
	f.usage.Announce(ctx, r.Dir)
	return &wire.Empty{}, nil
}

func (f *files) headroomToRename(ctx context.Context, r *api.RenameRequest) namespace.Headroom {
	headroom := f.usage.ForMove(ctx, r.FromDir.Partition(), r.FromDir, r.ToDir)
	if r.Flags == unix.RENAME_EXCHANGE && !headroom.IsLimited {
		return f.usage.ForMove(ctx, r.FromDir.Partition(), r.ToDir, r.FromDir)
	}
	return headroom
}

func (f *files) headroomToResize(ctx context.Context, r *api.SetAttrRequest) namespace.Headroom {
	if r.Set&api.SetSize == 0 || r.Size == 0 {
		return namespace.Headroom{}
	}
	return f.usage.ForGrowth(ctx, r.Inode)
}
