package meta

import (
	"context"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/access"
	"github.com/paddockfs/paddock/internal/fs/namespace"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/lease"
	"github.com/paddockfs/paddock/internal/meta/delegation"
	"github.com/paddockfs/paddock/internal/meta/grant"
	"github.com/paddockfs/paddock/internal/meta/usage"
	"github.com/paddockfs/paddock/internal/net/wire"
	"github.com/paddockfs/paddock/internal/store"
	"github.com/paddockfs/paddock/internal/wait"
)

const (
	// spreadPatience is how long a mkdir waits for the partition that was picked for it.
	spreadPatience = time.Second
	formatPause    = 50 * time.Millisecond
	// With more partitions than mostSharingControl, the control partition is given no directories.
	// Every mount's leases and arenas go through its leader, and would wait behind a busy one.
	mostSharingControl = 16
)

// arenas is what files need to know of arenas.
type arenas interface {
	// Hints says where the extents can probably be read.
	Hints(context.Context, []schema.Extent) []api.Placement
	// CheckWrite refuses a piece that does not lie in a tenure of the epoch.
	CheckWrite(context.Context, paddock.Epoch, api.Write) error
}

// files answers the calls that mounts make about files and directories.
type files struct {
	store   *store.Store
	holders *lease.Holders
	arenas  arenas
	arbiter *delegation.Arbiter
	usage   *usage.Keeper
	serials *serials
	waiters lockWaiters
	// Calls that have missed their deadlines keep their places in line, and what they have heard of writers.
	firstCame lateCalls[time.Time]
	heard     lateCalls[namespace.Heard]
	// directories counts the mkdirs, to deal them round the partitions.
	directories atomic.Uint64
	// formatted is set once this server has seen the root.
	formatted atomic.Bool
}

// serveFiles registers the file calls. Call it before the store runs.
func serveFiles(server *wire.Server, s *store.Store, grantor *grant.Grantor, holders *lease.Holders, arenas arenas, arbiter *delegation.Arbiter, quotas *usage.Keeper, owner api.Caller, seed uint64) {
	f := &files{store: s, holders: holders, arenas: arenas, arbiter: arbiter, usage: quotas, serials: newSerials(s)}
	f.directories.Store(seed)
	s.WhileLeading(func(ctx context.Context, p paddock.Partition) { f.format(ctx, p, owner) })

	api.Lookup.Handle(server, f.lookup)
	api.GetAttr.Handle(server, f.getAttr)
	api.Open.Handle(server, f.open)
	api.Extents.Handle(server, f.extents)
	api.List.Handle(server, f.list)
	api.Beneath.Handle(server, f.beneath)
	api.Writers.Handle(server, f.writers)
	api.HasRoom.Handle(server, f.hasRoom)

	api.Clock.Handle(server, readClock)
	serveRoutine(server, grantor, api.Make, f.make)
	serveRoutine(server, grantor, api.Link, f.link)
	serveRoutine(server, grantor, api.Remove, f.remove)
	serveRoutine(server, grantor, api.Rename, f.rename)
	serveRoutine(server, grantor, api.SetAttr, f.setAttrAndTell)
	serveRoutine(server, grantor, api.Publish, f.publish)
	serveRoutine(server, grantor, api.SetIntent, f.setIntent)
	api.SetRunning.Handle(server, f.setRunning)
	serveRoutine(server, grantor, api.Allocate, f.allocate)
	serveRoutine(server, grantor, api.Delegate, f.delegate)

	api.GetXattr.Handle(server, f.getXattr)
	api.ListXattrs.Handle(server, f.listXattrs)
	serveRoutine(server, grantor, api.SetXattr, f.setXattr)

	api.SetTrash.Handle(server, f.setTrash)
	api.ListTrash.Handle(server, f.listTrash)
	api.Restore.Handle(server, f.restore)
	api.Purge.Handle(server, f.purge)

	f.serveUsage(server)

	api.SetLock.Handle(server, f.setLock)
	api.TestLock.Handle(server, f.testLock)
}

// format makes the root when the filesystem is new, and puts this program's level in force.
func (f *files) format(ctx context.Context, p paddock.Partition, owner api.Caller) {
	for p == paddock.Control && !f.formatted.Load() && ctx.Err() == nil {
		err := f.store.Update(ctx, p, func(tx kv.Tx) error {
			if namespace.Format(tx, owner, time.Now().UnixNano()) {
				schema.RaiseLevel(tx, f.store.Partitions(), paddock.Level)
			}
			return nil
		})
		if f.formatted.Store(err == nil); err != nil {
			wait.For(ctx, formatPause)
		}
	}
}

func (f *files) make(ctx context.Context, r *api.MakeRequest) (*api.MakeReply, error) {
	home := r.Dir.Partition()
	if err := f.leads(home); err != nil {
		return nil, err
	}
	headroom, mayBeFull := f.usage.ForMake(ctx, r.Dir)
	p := home
	// A retry keeps its directory at home, so that no mkdir depends on a partition that is down.
	if r.Mode&syscall.S_IFMT == syscall.S_IFDIR && !r.ID.Retry {
		p = inTurn(f.directories.Add(1), f.store.Partitions())
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, spreadPatience)
		defer cancel()
	}
	if f.store.Room(p) != nil {
		p = home
	}
	fresh, err := f.serials.take(ctx, p)
	if err != nil {
		return nil, err
	}
	return grow(ctx, f, home, &r.Change, func(c *namespace.Call) (*api.MakeReply, error) {
		c.Headroom = headroom
		reply, err := c.Make(r, fresh)
		if err == nil {
			reply.MayBeFull = mayBeFull
		}
		return reply, err
	})
}

// inTurn returns the partition for a server's nth new directory.
func inTurn(n uint64, partitions int) paddock.Partition {
	if partitions > mostSharingControl {
		return paddock.Control + 1 + paddock.Partition(n%uint64(partitions-1))
	}
	return paddock.Partition(n % uint64(partitions))
}

func (f *files) link(ctx context.Context, r *api.LinkRequest) (*api.Attr, error) {
	if err := f.exists(r.Inode.Partition()); err != nil {
		return nil, err
	}
	headroom := f.usage.ForMove(ctx, r.Dir.Partition(), r.Inode, r.Dir)
	return pastWriters(ctx, f, keyOf(r.Dir.Partition(), r.ID), func(heard namespace.Heard) (*api.Attr, error) {
		return grow(ctx, f, r.Dir.Partition(), &r.Change, func(c *namespace.Call) (*api.Attr, error) {
			c.Heard, c.Headroom = heard, headroom
			return c.Link(r)
		})
	})
}

func (f *files) remove(ctx context.Context, r *api.RemoveRequest) (*api.Affected, error) {
	return alter(ctx, f, r.Dir.Partition(), &r.Change, func(c *namespace.Call) (*api.Affected, error) {
		c.IsLargeMove = f.usage.Mover(ctx, r.Dir.Partition()) // a file then counts under its next name
		return c.Remove(r)
	})
}

func (f *files) rename(ctx context.Context, r *api.RenameRequest) (*api.Affected, error) {
	if err := f.exists(r.ToDir.Partition()); err != nil {
		return nil, err
	}
	headroom := f.headroomToRename(ctx, r)
	return pastWriters(ctx, f, keyOf(r.FromDir.Partition(), r.ID), func(heard namespace.Heard) (*api.Affected, error) {
		return alter(ctx, f, r.FromDir.Partition(), &r.Change, func(c *namespace.Call) (*api.Affected, error) {
			c.Heard, c.Headroom, c.IsLargeMove = heard, headroom, f.usage.Mover(ctx, r.FromDir.Partition())
			return c.Rename(r)
		})
	})
}

func (f *files) setAttr(ctx context.Context, r *api.SetAttrRequest) (*api.Attr, error) {
	r.Acquire = r.Acquire && f.arbiter.IsTurnOf(r.Inode, r.ID.Epoch, api.Exclusive)
	headroom := f.headroomToResize(ctx, r)
	spare, err := f.spareFor(ctx, r)
	if err != nil {
		return nil, err
	}
	return alter(ctx, f, r.Inode.Partition(), &r.Change, func(c *namespace.Call) (*api.Attr, error) {
		c.Spare, c.Headroom = spare, headroom
		return c.SetAttr(r)
	})
}

func (f *files) publish(ctx context.Context, r *api.PublishRequest) (*api.Attr, error) {
	var foreign error
	for i := 0; i < len(r.Writes) && foreign == nil; i++ {
		foreign = f.arenas.CheckWrite(ctx, r.ID.Epoch, r.Writes[i])
	}
	// A fence or a receipt is a better answer than a tenure that has ended, so they are looked at first.
	attr, err := grow(ctx, f, r.Inode.Partition(), &r.Change, func(c *namespace.Call) (*api.Attr, error) {
		if foreign != nil {
			return nil, foreign
		}
		return c.Publish(r)
	})
	if err == nil && r.Release {
		f.arbiter.Changed(r.Inode, r.ID.Epoch, api.NoDelegation)
	}
	return attr, err
}

func (f *files) allocate(ctx context.Context, r *api.AllocateRequest) (*api.Attr, error) {
	headroom := f.usage.ForReservation(ctx, r.Inode, r.Length)
	return alter(ctx, f, r.Inode.Partition(), &r.Change, func(c *namespace.Call) (*api.Attr, error) {
		c.Headroom = headroom
		return c.Allocate(r)
	})
}

func (f *files) setXattr(ctx context.Context, r *api.SetXattrRequest) (*api.Attr, error) {
	if r.Remove {
		return alter(ctx, f, r.Inode.Partition(), &r.Change, func(c *namespace.Call) (*api.Attr, error) { return c.RemoveXattr(r) })
	}
	return grow(ctx, f, r.Inode.Partition(), &r.Change, func(c *namespace.Call) (*api.Attr, error) { return c.SetXattr(r) })
}

// alter is a change that a read-only credential may not make.
func alter[Reply any](ctx context.Context, f *files, home paddock.Partition, request *api.Change, run rule[Reply]) (*Reply, error) {
	if wire.PeerOf(ctx).ReadOnly {
		return nil, syscall.EROFS
	}
	return change(ctx, f, home, request, run)
}

// grow is an alteration that needs room in the partition.
func grow[Reply any](ctx context.Context, f *files, home paddock.Partition, request *api.Change, run rule[Reply]) (*Reply, error) {
	return alter(ctx, f, home, request, func(c *namespace.Call) (*Reply, error) {
		if err := f.store.Room(home); err != nil {
			return nil, err
		}
		return run(c)
	})
}

func (f *files) hasRoom(_ context.Context, r *api.HasRoomRequest) (*wire.Empty, error) {
	if err := f.leads(r.Partition); err != nil {
		return nil, err
	}
	return &wire.Empty{}, f.store.Room(r.Partition)
}

// exists refuses a partition that no inode can be in.
func (f *files) exists(p paddock.Partition) error {
	if int(p) >= f.store.Partitions() {
		return syscall.ESTALE
	}
	return nil
}

// leads sends the caller elsewhere unless this server leads p.
func (f *files) leads(p paddock.Partition) error {
	err := f.exists(p)
	if err == nil && (!f.store.Leads(p) || p == paddock.Control && !f.formatted.Load()) {
		err = paddock.ErrNotLeader
	}
	return err
}

// callerOf returns who the caller counts as, given the credential that the call came with.
func callerOf(ctx context.Context, claimed api.Caller) api.Caller {
	if wire.PeerOf(ctx).SquashRoot {
		return access.SquashRoot(claimed)
	}
	return claimed
}
