package check

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/block"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/meta/arena"
	"github.com/paddockfs/paddock/internal/net/wire"
)

// blockPatience bounds one call to a block server, which may read much.
const blockPatience = time.Minute

func (e *examiner) layoutOf(ctx context.Context, ids ...paddock.ArenaID) (l arena.Layout, err error) {
	err = e.store.View(ctx, paddock.Control, func(tx kv.Tx) error {
		l = arena.ReadLayout(tx, ids...)
		return nil
	})
	return l, err
}

// ask calls a block server once.
func ask[Request, Reply any](ctx context.Context, pool *wire.Pool, l arena.Layout, server string, method wire.Caller[Request, Reply], request *Request) (*Reply, error) {
	addr, known := l.Addrs[server]
	if !known {
		return nil, fmt.Errorf("block server %s has no address: %w", server, paddock.ErrUnavailable)
	}
	ctx, cancel := context.WithTimeout(ctx, blockPatience)
	defer cancel()
	return method.Call(ctx, pool.To(addr), request)
}

// noteSilent says that a server's copies went unexamined. Silence is never evidence.
func (x *examination) noteSilent(server string) {
	x.noteUnsettled(server)
	x.silent.Store(server, true)
}

// noteUnsettled is noteSilent for one that is still asked.
func (x *examination) noteUnsettled(server string) {
	x.mu.Lock()
	defer x.mu.Unlock()
	if !slices.Contains(x.reply.Silent, server) {
		x.reply.Silent = append(x.reply.Silent, server)
	}
}

func (x *examination) isSilent(server string) bool {
	_, silent := x.silent.Load(server)
	return silent
}

func (x *examination) noteUnreadable(f Finding) {
	x.mu.Lock()
	defer x.mu.Unlock()
	if len(x.reply.Unreadable) < maxFindingsOfAKind {
		x.reply.Unreadable = append(x.reply.Unreadable, f)
	}
}

// healingDuring runs look, and returns those of the servers that were not caught up all the while.
//
// A block server that has been away lacks pieces, and holds dead ones, until the healer has been
// over it. That is stored work under way and no fault, so the scrubber waits for a later pass.
// fsck makes no such allowance, because it has to leave everything right.
func (x *examination) healingDuring(ctx context.Context, l arena.Layout, servers []string, look func() error) (healing []string, err error) {
	before, offline, err := x.caughtUpBoots(ctx, l, servers)
	if err != nil {
		return nil, err
	}
	if err := look(); err != nil || offline {
		return nil, err
	}
	after, _, err := x.caughtUpBoots(ctx, l, servers)
	return slices.DeleteFunc(slices.Clone(servers), func(s string) bool { return before[s] != 0 && before[s] == after[s] }), err
}

// caughtUpBoots returns the present run of each server that is on record as having caught up in it.
func (x *examination) caughtUpBoots(ctx context.Context, l arena.Layout, servers []string) (boots map[string]uint64, offline bool, err error) {
	err = x.store.View(ctx, paddock.Control, func(tx kv.Tx) error {
		boots, offline = map[string]uint64{}, schema.Checker.Read(tx, paddock.Control) != 0
		for _, server := range servers {
			if record := schema.Decoded[schema.BlockServer](tx.Get(schema.BlockServerKey(server))); record != nil && !offline {
				boots[server] = record.Boot
			}
		}
		return nil
	})
	maps.DeleteFunc(boots, func(server string, boot uint64) bool {
		if x.isSilent(server) {
			return true
		}
		said, silence := ask(ctx, x.pool, l, server, block.Describe, &wire.Empty{})
		return silence != nil || said.Boot != boot
	})
	return boots, offline, err
}
