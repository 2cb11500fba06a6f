// Package upgrade keeps the level in force, which lets nodes be replaced one at a time. The invariants:
//
//   - A program stores and relies on nothing beyond the level in force, so until that rises any node can go back.
//   - It rises only while every mount and block server has the new level. Each gives its own in the transaction that lists it, and is refused if that is too low.
//   - No metadata server leads a partition whose level is beyond its own.
package upgrade

import (
	"context"
	"fmt"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/net/wire"
	"github.com/paddockfs/paddock/internal/wait"
)

const askPause = time.Second

// A Guard stops a metadata server that is too old, by calling the function with the reason.
type Guard context.CancelCauseFunc

// MayLead is for store.Config.
func (stop Guard) MayLead(p paddock.Partition, load func(kv.Key) ([]byte, error)) error {
	value, err := load(schema.Level.Key(p))
	if err != nil {
		return err
	}
	return stop.check(value)
}

func (stop Guard) check(value []byte) error {
	err := schema.CheckLevel(paddock.Level, schema.LevelIn(value))
	if err != nil {
		stop(err)
	}
	return err
}

// Ask stops such a server as soon as it can reach a leader, and not only when it is elected.
func (stop Guard) Ask(ctx context.Context, db kv.DB) {
	for wait.For(ctx, askPause) {
		var value []byte
		err := db.View(ctx, paddock.Control, func(tx kv.Tx) error {
			value = tx.Get(schema.Level.Key(paddock.Control))
			return nil
		})
		if err == nil {
			stop.check(value)
			return
		}
	}
}

// Serve registers Finish.
func Serve(server *wire.Server, db kv.DB) {
	Finish.Handle(server, func(ctx context.Context, r *FinishRequest) (reply *FinishReply, err error) {
		if r.Level < 1 || r.Level > paddock.Level {
			return nil, fmt.Errorf("%w: this server has level %d, and cannot put level %d in force", paddock.ErrVersion, paddock.Level, r.Level)
		}
		err = db.Update(ctx, paddock.Control, func(tx kv.Tx) error {
			reply = finish(tx, db.Partitions(), r.Level)
			return nil
		})
		return reply, err
	})
}

// finish writes every partition even if the control partition has the level, since a salvage may have taken another back.
func finish(tx kv.Tx, partitions, level int) *FinishReply {
	reply := &FinishReply{Was: schema.LevelOf(tx, paddock.Control)}
	kv.ScanAll(tx, schema.BlockServers.In(paddock.Control), func(k kv.Key, value []byte) {
		if schema.CheckLevel(schema.BlockServerIn(value).Level, level) != nil {
			reply.Older = append(reply.Older, schema.BlockServerName(k))
		}
	})
	kv.ScanAll(tx, schema.Epochs.In(paddock.Control), func(_ kv.Key, value []byte) {
		if epoch := schema.EpochIn(value); epoch.State != schema.Fenced && schema.CheckLevel(epoch.Level, level) != nil {
			reply.Older = append(reply.Older, epoch.Name)
		}
	})
	if len(reply.Older) == 0 {
		schema.RaiseLevel(tx, partitions, level)
	}
	return reply
}
