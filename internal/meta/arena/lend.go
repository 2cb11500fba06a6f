package arena

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/block"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/net/wire"
)

const (
	// maxOrders share one transaction.
	maxOrders = 256
	// maxTenures bounds the work of one epoch's fence. A writer has a few, or hundreds while its writes keep failing.
	maxTenures = 2048
	// openTimeout is short, because Open does not touch the disk and a writer is waiting.
	openTimeout = 500 * time.Millisecond
	// refusalPause is how often the log says why writers wait.
	refusalPause = 10 * time.Second
)

var errStale = fmt.Errorf("the arena or its servers changed meanwhile: %w", paddock.ErrBusy)

// An order asks for a tenure to be stored.
type order struct {
	epoch paddock.Epoch
	site  site
	done  chan struct{}

	// These are set when done is closed.
	token  paddock.Token
	tenure schema.Tenure
	err    error
}

// take lends an arena. Its three steps are in the one order that no fence can slip through:
//
//  1. Choose the servers, and so the run of each that the Opens will name.
//  2. Store the tenure, if the epoch is live. A fence that begins later will find it.
//  3. Open the token on each server. If the fence's Close got there first, it is
//     refused: by the same run for its token, and by any later run for its boot.
//
// A tenure whose Open fails, or whose reply is lost, ends with the epoch's next seal.
func (t *term) take(ctx context.Context, request *api.TakeArenaRequest) (*api.TakeArenaReply, error) {
	if err := t.mayBorrow(ctx, request.Epoch); err != nil {
		return nil, err
	}
	purpose := block.ForWrites
	if block.MayUseReserve(wire.PeerOf(ctx)) {
		purpose = block.ForCompaction
	} else if request.InKeptRoom {
		purpose = block.ForReservations
	}
	site, err := t.findSite(request.Epoch, request.Avoid, purpose)
	if purpose == block.ForReservations && (errors.Is(err, errAwaitsTurn) || errors.Is(err, syscall.ENOSPC)) {
		t.recallTurns()
	}
	if errors.Is(err, errSetAside) {
		err = t.whyNoCredit(ctx)
	}
	if errors.Is(err, paddock.ErrBusy) {
		t.refusals.Do(func() { t.Log.Warn("writes wait, since no arena can be lent", "why", err) })
	}
	if err != nil {
		return nil, err
	}
	o := &order{epoch: request.Epoch, site: site, done: make(chan struct{})}
	select {
	case t.orders <- o:
		<-o.done
	case <-t.ctx.Done():
		return nil, paddock.ErrNotLeader
	}
	if o.err != nil {
		return nil, o.err
	}
	creditBytes, err := t.open(ctx, o, purpose)
	if err != nil {
		return nil, fmt.Errorf("%w: %v", paddock.ErrBusy, err)
	}
	t.shortSince.Store(nil)
	reply := &api.TakeArenaReply{Token: o.token, Start: o.tenure.Start, End: block.ArenaBytes, CreditBytes: creditBytes}
	reply.Arena = o.tenure.Arena
	for _, m := range site.servers {
		reply.Addrs = append(reply.Addrs, m.record.Addr)
	}
	return reply, nil
}

// mayBorrow has an epoch with too many tenures wait until it has sealed some.
func (t *term) mayBorrow(ctx context.Context, e paddock.Epoch) error {
	if err := t.Holders.Check(ctx, e); err != nil {
		return err
	}
	if wire.PeerOf(ctx).ReadOnly {
		return syscall.EROFS
	}
	var tenures []kv.Pair
	err := t.view(ctx, func(tx kv.Tx) error {
		tenures = tx.Scan(schema.TenuresOf(e), maxTenures)
		return nil
	})
	if err != nil || len(tenures) < maxTenures {
		return err
	}
	if t.AskToSeal != nil { // its writer knows nothing of those whose Open failed
		t.AskToSeal(e, schema.Number[paddock.Token](tenures[maxTenures-1].Key, 1))
	}
	return fmt.Errorf("epoch %d has too many arenas: %w", e, paddock.ErrBusy)
}

// open marks a server that fails, so that the caller's next try goes elsewhere.
func (t *term) open(ctx context.Context, o *order, purpose block.Purpose) (creditBytes uint64, err error) {
	opening, cancel := context.WithTimeout(ctx, openTimeout)
	defer cancel()
	credits := make([]uint64, len(o.site.servers))
	err = errors.Join(inParallel(o.site.servers, func(i int, server member) error {
		t.change(server.name, func(m *member) {
			if m.firstToken == 0 && m.said.Boot == server.said.Boot {
				m.firstToken = o.token
			}
		})
		credit, err := block.Open.Call(opening, t.client(server), &block.OpenRequest{
			Boot: server.said.Boot, Arena: o.tenure.Arena, Token: o.token, Holder: wire.PeerOf(ctx).Name, Start: o.tenure.Start,
			WithCredit: purpose == block.ForWrites, Purpose: purpose,
		})
		if err == nil {
			credits[i] = credit.Bytes
		}
		if err == nil || ctx.Err() != nil {
			return err
		}
		t.change(server.name, func(m *member) {
			if errors.Is(err, syscall.ENOSPC) {
				m.said.Exhaust(purpose)
				return
			}
			before := *m
			m.up = m.up && !errors.Is(err, paddock.ErrUnavailable)
			t.notice(before, m, err)
			m.probeWanted.Ring()
		})
		return err
	})...)
	return slices.Min(credits), err
}

// lendLoop stores tenures in batches. Each needs the same counters, so a
// transaction apiece would have the whole farm conflict when a server dies.
func (t *term) lendLoop() {
	for {
		orders := t.nextOrders()
		if len(orders) == 0 {
			return
		}
		err := t.update(t.ctx, func(tx kv.Tx) error {
			for _, o := range orders {
				o.err = lend(tx, o)
			}
			return nil
		})
		for _, o := range orders {
			if err != nil {
				o.err = err
			}
			if t.noteTurn(o); o.err == nil {
				t.noteLent(o)
			} else if o.site.arena != 0 && errors.Is(o.err, paddock.ErrFenced) {
				t.addSpare(spare{o.site.arena, o.site.names()})
			}
			close(o.done)
		}
	}
}

func (t *term) nextOrders() []*order {
	select {
	case o := <-t.orders:
		return withWaiting(o, t.orders)
	case <-t.ctx.Done():
		return nil
	}
}

func (s site) names() (names []string) {
	for _, m := range s.servers {
		names = append(names, m.name)
	}
	return names
}

// floor returns the greatest token that one of the servers refuses. It is beyond the counter
// if a history that was lost had a fast clock, and they have run on since.
func (s site) floor() (floor paddock.Token) {
	for _, m := range s.servers {
		if m.said.Floor < schema.MaxNumber {
			floor = max(floor, m.said.Floor)
		}
	}
	return floor
}

// lend changes nothing if it fails.
func lend(tx kv.Tx, o *order) error {
	if epoch := schema.GetEpoch(tx, o.epoch); epoch == nil || epoch.State != schema.Live {
		return fmt.Errorf("epoch %d: %w", o.epoch, paddock.ErrFenced)
	}
	if !allActive(tx, o.site.names()...) {
		return errStale
	}
	id, record := occupy(tx, o.site)
	o.token = nextToken(tx, time.Now(), o.site.floor())
	o.tenure = schema.Tenure{Arena: id, Start: record.Sealed}
	record.Owner, record.Token = o.epoch, o.token
	schema.PutArena(tx, id, record)
	schema.Put(tx, schema.TenureKey(o.epoch, o.token), &o.tenure)
	return nil
}

// occupy takes the site's spare. If it has none, or that has since been moved or deleted, it makes a new arena.
func occupy(tx kv.Tx, s site) (paddock.ArenaID, *schema.Arena) {
	if s.arena != 0 && tx.Get(schema.SpareKey(s.arena)) != nil {
		if record := getArena(tx, s.arena); record != nil && slices.Equal(record.Listed(), s.names()) {
			tx.Delete(schema.SpareKey(s.arena))
			return s.arena, record
		}
	}
	return paddock.ArenaID(schema.LastArena.NextUnused(tx, schema.Arenas)), &schema.Arena{Copies: schema.WholeCopies(s.names()...), Version: 1}
}

// allActive is compared by whatever lists a server in an arena, so that none is added behind a drain's plan.
func allActive(tx kv.Tx, names ...string) bool {
	return !slices.ContainsFunc(names, func(name string) bool {
		server := getServer(tx, name)
		return server == nil || server.State != schema.Active
	})
}
