// Package backup keeps one moment of the filesystem on the servers' disks, in a form that can be copied while they run.
//
// The control partition's leader takes a backup (take.go), and a record there says which one is open. The parts are
// the servers' own: saved partitions (package host) and pinned disks (package block). They outlast elections and
// restarts, and go only when the leader finds that the record no longer names them.
package backup

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/meta/arena"
	"github.com/paddockfs/paddock/internal/net/wire"
	"github.com/paddockfs/paddock/internal/store"
	"github.com/paddockfs/paddock/internal/wait"
)

// collectPause is how often the leader looks for parts of backups that have ended.
const collectPause = 10 * time.Second

// Config is what Start needs.
type Config struct {
	Store  *store.Store
	Arenas *arena.Manager
	Pool   *wire.Pool
	Server *wire.Server
	Log    *slog.Logger
}

// A term is one spell of leading the control partition.
type term struct {
	Config
	// ctx binds a transaction to this term.
	ctx context.Context
	// busy admits one change at a time.
	busy chan struct{}
}

// Start answers on the server whenever the store leads the control partition. Call it before the store runs.
func Start(config Config) {
	config.Log = cmp.Or(config.Log, slog.New(slog.DiscardHandler))
	var current atomic.Pointer[term]
	handle(config.Server, &current, Begin, (*term).begin)
	handle(config.Server, &current, End, (*term).end)
	handle(config.Server, &current, GetStatus, (*term).status)
	config.Store.WhileLeading(func(ctx context.Context, p paddock.Partition) {
		if p != paddock.Control {
			return
		}
		t := &term{config, ctx, make(chan struct{}, 1)}
		current.Store(t)
		defer current.CompareAndSwap(t, nil)
		for wait.For(ctx, collectPause) {
			t.exclusively(ctx, t.collect) // the next round tries again
		}
	})
}

func handle[Request, Reply any](server *wire.Server, current *atomic.Pointer[term], method wire.Method[Request, Reply], handler func(*term, context.Context, *Request) (*Reply, error)) {
	method.Handle(server, func(call context.Context, request *Request) (*Reply, error) {
		t := current.Load()
		if t == nil {
			return nil, paddock.ErrNotLeader
		}
		ctx, cancel := context.WithCancel(t.ctx)
		defer cancel()
		defer context.AfterFunc(call, cancel)()
		reply, err := handler(t, ctx, request)
		if t.ctx.Err() != nil {
			return nil, paddock.ErrNotLeader
		}
		return reply, err
	})
}

func (t *term) exclusively(ctx context.Context, change func(context.Context) error) error {
	select {
	case t.busy <- struct{}{}:
		defer func() { <-t.busy }()
		return change(ctx)
	case <-ctx.Done():
		return paddock.Interrupted(ctx)
	}
}

func (t *term) read(ctx context.Context) (r schema.Backup, err error) {
	err = t.Store.View(ctx, paddock.Control, func(tx kv.Tx) error {
		r = *cmp.Or(schema.Get[schema.Backup](tx, schema.BackupKey()), &schema.Backup{})
		return nil
	})
	return r, err
}

// write outlasts its caller, so that no write is in doubt while the next change reads.
func (t *term) write(r schema.Backup) error {
	return t.Store.Update(t.ctx, paddock.Control, func(tx kv.Tx) error {
		schema.Put(tx, schema.BackupKey(), &r)
		return nil
	})
}

func (t *term) status(ctx context.Context, _ *wire.Empty) (*Status, error) {
	r, err := t.read(ctx)
	if err != nil || r.ID == 0 {
		return &Status{}, err
	}
	s, err := t.survey(ctx, r.ID)
	if err != nil {
		return nil, err
	}
	status, present := &Status{Backup: r.ID, Time: r.Time, Servers: r.Servers}, map[string]bool{}
	for _, m := range s.metas {
		present[m.name] = m.Sealed
		status.MetadataBytes += m.Bytes
	}
	for _, b := range s.blocks {
		present[b.Name] = b.Backup == r.ID
		status.PinnedBytes += b.Bytes
	}
	status.Missing = slices.DeleteFunc(slices.Clone(r.Servers), func(name string) bool { return present[name] })
	missingBlocks := slices.DeleteFunc(slices.Clone(status.Missing), s.isMetaServer)
	status.MayLackFiles = s.fleet.MayNeed(missingBlocks, present, r.Short) || slices.ContainsFunc(s.holders(), func(names []string) bool { return len(names) == 0 })
	return status, nil
}

func (t *term) end(ctx context.Context, request *EndRequest) (*wire.Empty, error) {
	return nil, t.exclusively(ctx, func(ctx context.Context) error {
		r, err := t.read(ctx)
		if err != nil || r.ID != request.Backup {
			return err
		}
		if err := t.write(schema.Backup{}); err != nil {
			return err
		}
		t.Log.Info("the backup has ended")
		t.collect(ctx) // a server that fails now is seen to later
		return nil
	})
}

// collect frees the parts of every backup but the open one.
func (t *term) collect(ctx context.Context) error {
	s, err := t.survey(ctx, 0)
	if err != nil {
		return err
	}
	if t.isRestoreUnfinished(ctx, s) {
		return nil
	}
	return t.freeOthers(ctx, s)
}

// isRestoreUnfinished reports whether the parts of the backup that was last restored may be needed to run that again.
func (t *term) isRestoreUnfinished(ctx context.Context, s *survey) bool {
	var restored uint64
	err := t.Store.View(ctx, paddock.Control, func(tx kv.Tx) error {
		restored = store.RestoredBackup(tx)
		return nil
	})
	return err != nil || slices.ContainsFunc(s.metas, func(m metaServer) bool { return slices.Contains(m.Others, restored) }) && !t.Store.IsLed(ctx)
}

// freeOthers frees the parts that a survey found of any backup that it did not ask about, unless that is open.
//
// The record is read after the survey, which shows that no later leader had begun by then. And a backup can be
// opened only in the term that took it. So one that had a part, and is found not to be open, never will be.
func (t *term) freeOthers(ctx context.Context, s *survey) error {
	open, err := t.read(ctx)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, writeTimeout)
	defer cancel()
	return errors.Join(s.removeAllBut(ctx, open.ID), s.unpinAllBut(ctx, open.ID))
}
