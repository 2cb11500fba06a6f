package arena

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/block"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/net/wire"
	"github.com/paddockfs/paddock/internal/wait"
)

// The leader has the block servers keep room for the reservations of files. schema.KeptFor has each partition's part of it.
// That rises only after the servers have confirmed the room, and falls, to what the partition's files still reserve, before they let it go.
//
// A leader that has been deposed cannot undo this. Each round looks at the servers, then claims LastReserver and reads the counters,
// and only then tells the servers, which refuse if they have been told anything since the look. The transaction that raises a counter
// compares the claim. So whoever lowers a server's room has either read that counter, or has spoilt its raising.

const (
	// grantTime is how long room is kept for a reservation that has yet to be made. A call that comes later asks again.
	grantTime = time.Second
	// auditPause is how often the partitions that should have no reservations are asked.
	auditPause = time.Minute
)

var (
	errNoRoomToKeep = fmt.Errorf("the block servers have no room for the reservation: %w", syscall.ENOSPC)
	errRoomIsAway   = fmt.Errorf("a block server that may have room for the reservation is down, or is being refilled: %w", paddock.ErrBusy)
	errNotKept      = fmt.Errorf("a block server has yet to keep room for reservations: %w", paddock.ErrBusy)
)

// A keeper is the state of keepLoop.
type keeper struct {
	orders chan *keepOrder
	wanted wait.Bell
	// totalBytes is the sum of kept, or more while that is being raised.
	totalBytes atomic.Uint64

	// Only keepLoop uses the rest. Kept and grantedAt are by partition.
	kept      []uint64
	grantedAt []time.Time
	claim     int64 // zero if the outcome of a transaction is unknown
}

type keepOrder struct {
	*api.KeepRoomRequest
	verdict error
	done    chan struct{}
}

func newKeeper(partitions int) *keeper {
	return &keeper{orders: make(chan *keepOrder), wanted: wait.NewBell(), kept: make([]uint64, partitions), grantedAt: make([]time.Time, partitions)}
}

func (k *keeper) read(tx kv.Tx) error {
	for p := range k.kept {
		k.kept[p] = uint64(max(schema.KeptFor(paddock.Partition(p)).Read(tx, paddock.Control), 0))
	}
	k.totalBytes.Store(sum(k.kept))
	return nil
}

// keepRoom waits for credit as long as a writer would: see whyNoCredit.
func (t *term) keepRoom(ctx context.Context, request *api.KeepRoomRequest) (*wire.Empty, error) {
	if int(request.Partition) >= t.Store.Partitions() {
		return nil, syscall.EINVAL
	}
	for began := time.Now(); ; {
		o := &keepOrder{KeepRoomRequest: request, done: make(chan struct{})}
		select {
		case t.keeper.orders <- o:
			<-o.done
		case <-t.ctx.Done():
			return nil, paddock.ErrNotLeader
		}
		switch {
		case o.verdict != errSetAside:
			return nil, o.verdict
		case time.Since(began) > t.Lease+recallSlack:
			return nil, errNoRoomToKeep
		}
		if err := t.recallCredit(ctx); err != nil || !wait.For(ctx, probePause) {
			return nil, errors.Join(errSetAside, err)
		}
	}
}

// checkKeeping fails if a server has restarted, and would let a writer have the room that it should keep. The caller holds the lock.
func (t *term) checkKeeping() error {
	for _, m := range t.members {
		if t.keeper.totalBytes.Load() > 0 && m.available() && m.said.Kept.Serial == 0 {
			t.keeper.wanted.Ring()
			return errNotKept
		}
	}
	return nil
}

// keepLoop does nothing but its audits while no file has a reservation, and no server is being refilled.
func (t *term) keepLoop() {
	k, following := t.keeper, time.NewTicker(probePause)
	defer following.Stop()
	for auditedAt := (time.Time{}); ; {
		var orders []*keepOrder
		select {
		case o := <-k.orders:
			orders = withWaiting(o, k.orders)
		case <-k.wanted:
		case <-following.C:
			audits := time.Since(auditedAt) > auditPause
			if t.follow(audits); audits {
				auditedAt = time.Now()
			}
		case <-t.ctx.Done():
			return
		}
		keepsAny := slices.ContainsFunc(t.fleet(), func(m member) bool { return m.up && m.said.Kept.WantedBytes+m.owedBytes() > 0 })
		if len(orders) == 0 && sum(k.kept) == 0 && k.totalBytes.Load() == 0 && !keepsAny {
			continue
		}
		err := t.keep(orders)
		for _, o := range orders {
			if err != nil {
				o.verdict = fmt.Errorf("%w: %v", paddock.ErrBusy, err)
			}
			close(o.done)
		}
	}
}

// withWaiting returns the first order, and those that are ready to be received.
func withWaiting[Order any](first Order, waiting <-chan Order) []Order {
	orders := []Order{first}
	for len(orders) < maxOrders {
		select {
		case o := <-waiting:
			orders = append(orders, o)
		default:
			return orders
		}
	}
	return orders
}

// follow sets the counters to what their partitions reserve. One that does not answer keeps its room.
func (t *term) follow(all bool) {
	k := t.keeper
	ctx, cancel := context.WithTimeout(t.ctx, answerTimeout)
	defer cancel()
	inParallel(k.kept, func(i int, kept uint64) error {
		if kept == 0 && !all || time.Since(k.grantedAt[i]) < grantTime {
			return nil
		}
		p, reserved := paddock.Partition(i), int64(0)
		err := t.update(ctx, func(tx kv.Tx) error {
			if reserved = max(schema.ReservedBytes.Read(tx, p), 0); reserved != schema.KeptFor(p).Read(tx, paddock.Control) {
				schema.KeptFor(p).Set(tx, paddock.Control, reserved)
			}
			return nil
		})
		if err == nil {
			k.kept[i] = uint64(reserved)
		}
		return err
	})
}

// keep is one round. It has the servers keep room for the counters, and for those of the orders that fit.
func (t *term) keep(orders []*keepOrder) error {
	k := t.keeper
	if _, fit := t.judge(t.fleet(), orders); !fit { // nobody is refused for room that has just been given back
		t.follow(false)
		t.probeAll(t.ctx)
	}
	fleet := t.fleet()
	if err := t.claimKeeping(); err != nil {
		return err
	}
	wanted, _ := t.judge(fleet, orders)
	k.totalBytes.Store(sum(wanted))
	grants := !slices.Equal(wanted, k.kept)
	err := t.tellServers(fleet, planKeeping(fleet, t.Copies, sum(wanted)), grants)
	if !grants {
		return nil // what is kept already needs no server's word, and the next round tries again
	} else if err != nil {
		return err
	}
	err = t.update(t.ctx, func(tx kv.Tx) error {
		if schema.LastReserver.Read(tx, paddock.Control) != k.claim {
			return errStale
		}
		for p, bytes := range wanted {
			if bytes > k.kept[p] {
				schema.KeptFor(paddock.Partition(p)).Set(tx, paddock.Control, int64(bytes))
				k.grantedAt[p] = time.Now()
			}
		}
		return nil
	})
	if k.kept = wanted; err != nil {
		k.claim = 0
	}
	return err
}

func (t *term) claimKeeping() error {
	k, claim := t.keeper, int64(0)
	err := t.update(t.ctx, func(tx kv.Tx) error {
		if claim = schema.LastReserver.Read(tx, paddock.Control); claim != k.claim || claim == 0 {
			claim = schema.LastReserver.Next(tx, paddock.Control, 1)
		}
		return k.read(tx)
	})
	if k.claim = claim; err != nil {
		k.claim = 0
	}
	return err
}

// judge gives each order its verdict, and returns what the counters should become.
func (t *term) judge(fleet []member, orders []*keepOrder) (wanted []uint64, allFit bool) {
	wanted, allFit = slices.Clone(t.keeper.kept), true
	for _, o := range orders {
		if o.verdict = nil; o.Bytes > wanted[o.Partition] {
			o.verdict = whyNotKeep(fleet, t.Copies, sum(wanted)-wanted[o.Partition]+min(o.Bytes, schema.MaxNumber))
		}
		if o.verdict == nil {
			wanted[o.Partition] = max(wanted[o.Partition], o.Bytes)
		}
		allFit = allFit && o.verdict == nil
	}
	return wanted, allFit
}

// tellServers lets no server give up room until all the others have theirs. For a grant, each one must answer for its part.
func (t *term) tellServers(fleet []member, plan keepingPlan, grants bool) error {
	mayRaise := func(m member) bool {
		return m.said.Kept.Serial == 0 || plan.bytes[m.name]+m.owedBytes() >= m.said.Kept.WantedBytes
	}
	tell := func(raising bool) error {
		return errors.Join(inParallel(fleet, func(_ int, m member) error {
			bytes, was := plan.bytes[m.name]+m.owedBytes(), m.said.Kept
			if raising && !mayRaise(m) {
				bytes = was.WantedBytes
			}
			unchanged := bytes == was.WantedBytes && was.Serial != 0
			if !m.up || !raising && mayRaise(m) || unchanged && !grants {
				return nil
			}
			if !raising && grants {
				was.Serial++
			}
			kept, err := ask(t.ctx, t.client(m), block.Keep, &block.KeepRequest{Boot: m.said.Boot, Serial: was.Serial, Bytes: bytes})
			t.probe(t.ctx, m.name)
			if err == nil && plan.suffices && kept.Bytes < plan.bytes[m.name] {
				err = errNotKept
			}
			return err
		})...)
	}
	if err := tell(true); err != nil {
		return err
	}
	_ = tell(false) // the room is kept, and the next round lowers whatever this one does not
	return nil
}
