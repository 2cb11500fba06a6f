package lease

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
)

// ticksPerLease is how finely silence is measured.
const ticksPerLease = 40

// A leader doubts its lead once the store has not confirmed it for doubtTicks.
const doubtTicks = ticksPerLease / 10

// A term is what one leader knows of the epochs that are not yet fenced.
//
// It measures silence in ticks, not by the clock, and a tick counts only if the
// store answered during it. Time in which the leader was paused, or had no
// majority, is thus held against nobody. Otherwise one outage would end every lease
// on the farm. A new leader counts on from what its predecessors noted: see silences.go.
type term struct {
	Config
	ctx     context.Context
	began   time.Time
	joining chan struct{} // holds a value while joiners are being admitted
	// lastFence is the last fence number that was drawn. None is given twice, even once its name has been forgotten.
	lastFence atomic.Uint64
	// confirmed is how long after began the store last answered.
	confirmed atomic.Int64

	mu       sync.Mutex
	tenants  map[paddock.Epoch]*tenant
	listings map[paddock.Epoch]*listing
	joiners  []*joiner
	held     map[heldKey]*heldMount
	fencedAt map[fenceTarget]time.Time // the last fence of each that this term has lately fenced, unless it left
	newest   paddock.Epoch             // every unfenced epoch up to this one is in tenants
	roll     uint64                    // see census
	ticked   chan struct{}             // closed, and replaced, at each tick
	closed   bool
	fences   sync.WaitGroup

	ownerRoll uint64 // as in api.RenewReply
}

// A tenant is an epoch whose fence is not yet recorded.
type tenant struct {
	name, holder string
	nonce        uint64
	lease        time.Duration // that it renews in time for, which may be longer than the keeper's
	silentTicks  int
	hails        hails
	noted        uint8  // the SilentQuarters that are in its record, or on their way there
	roll         uint64 // of the report that listed open
	open         []paddock.Inode
	partial      partialReport
	sealThrough  paddock.Token
	ending       bool
	fencing      progress
	rejoining    atomic.Bool // its record has Follows
	roundTrip    time.Duration
	rejoinedAt   time.Time     // if not zero, its mount may have opened files under an earlier epoch
	fenced       chan struct{} // closed once the fence is recorded
}

func newTerm(ctx context.Context, cfg Config) *term {
	return &term{Config: cfg, ctx: ctx, began: time.Now(), joining: make(chan struct{}, 1), fencedAt: map[fenceTarget]time.Time{},
		tenants: map[paddock.Epoch]*tenant{}, listings: map[paddock.Epoch]*listing{}, held: map[heldKey]*heldMount{}, ticked: make(chan struct{})}
}

// open takes a range of roll and fence numbers above any earlier leader's, and resumes unfinished fences and listings.
func (t *term) open() error {
	err := t.DB.Update(t.ctx, paddock.Control, func(tx kv.Tx) error {
		t.roll = uint64(schema.LastKeeper.Next(tx, paddock.Control, 1)) << 32
		t.lastFence.Store(t.roll)
		return nil
	})
	if err != nil {
		return err
	}
	return t.catchUp(t.ctx)
}

func (t *term) close() {
	t.mu.Lock()
	t.closed = true
	t.mu.Unlock()
	t.fences.Wait()
}

// catchUp learns of the epochs that were made since it last ran, by this leader or another.
func (t *term) catchUp(ctx context.Context) error {
	t.mu.Lock()
	known := t.newest
	t.mu.Unlock()
	var newest paddock.Epoch
	var found map[paddock.Epoch]*schema.Epoch
	err := t.DB.View(ctx, paddock.Control, func(tx kv.Tx) error {
		found = map[paddock.Epoch]*schema.Epoch{}
		if newest = paddock.Epoch(schema.LastEpoch.Read(tx, paddock.Control)); newest > known {
			eachEpoch(tx, known+1, func(e paddock.Epoch, record *schema.Epoch) { found[e] = record })
		}
		return nil
	})
	if err != nil {
		return err
	}
	t.confirmed.Store(int64(time.Since(t.began)))
	t.mu.Lock()
	defer t.mu.Unlock()
	for e, record := range found {
		if e <= t.newest {
			continue
		}
		if record.State == schema.Fenced {
			if t.resumeUnwarned(e, record); record.Unlisted {
				t.beginListing(e)
			}
			continue
		}
		t.tenants[e] = &tenant{name: record.Name, holder: record.Holder, nonce: record.Nonce, lease: time.Duration(record.LeaseNanoseconds), fenced: make(chan struct{}),
			silentTicks: int(min(record.SilentQuarters, mostQuarters)) * ticksPerQuarter, noted: record.SilentQuarters}
		if record.Follows != 0 {
			t.tenants[e].rejoinedAt = time.Now()
			t.tenants[e].rejoining.Store(true)
		}
		if record.State == schema.Fencing {
			t.end(e, record.Reason)
		}
	}
	t.newest = max(t.newest, newest)
	return nil
}

// checkLead sends a mount to look for another leader, if this one may have been deposed without hearing of it.
// A successor would count the mount as silent for as long as this one answered.
func (t *term) checkLead() error {
	if time.Since(t.began)-time.Duration(t.confirmed.Load()) > doubtTicks*t.Length/ticksPerLease {
		return paddock.ErrNotLeader
	}
	return nil
}

func (t *term) run() {
	period := t.Length / ticksPerLease
	ticker := time.NewTicker(period)
	defer ticker.Stop()
	forgetting := time.NewTicker(rememberFor / 4)
	defer forgetting.Stop()
	for {
		select {
		case <-ticker.C:
			if t.catchUp(t.ctx) == nil && t.ctx.Err() == nil {
				t.tick()
			}
		case <-forgetting.C:
			if t.forgetOldEpochs() {
				forgetting.Reset(t.Length)
			} else {
				forgetting.Reset(rememberFor / 4)
			}
		case <-t.ctx.Done():
			return
		}
	}
}

func (t *term) tick() {
	t.Room() // a renewal waits for this too, and that wait is nobody's silence
	t.mu.Lock()
	defer t.mu.Unlock()
	for e, tenant := range t.tenants {
		if tenant.silentTicks++; tenant.silentTicks > int(ticksPerLease*max(tenant.lease, t.Length)/t.Length) {
			t.end(e, reasonExpired)
		}
	}
	t.forgetSilentHeld()
	close(t.ticked)
	t.ticked = make(chan struct{})
}

// find returns the epoch's tenant, or fails with ErrFenced.
func (t *term) find(ctx context.Context, e paddock.Epoch) (*tenant, error) {
	t.mu.Lock()
	known := e <= t.newest
	t.mu.Unlock()
	if !known {
		if err := t.catchUp(ctx); err != nil {
			return nil, err
		}
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if tenant := t.tenants[e]; tenant != nil {
		return tenant, nil
	}
	return nil, fmt.Errorf("epoch %d: %w", e, paddock.ErrFenced)
}

// renew touches neither the log nor any queue, unless it ends a rejoin.
func (t *term) renew(ctx context.Context, renewal *api.RenewForRequest) (*api.RenewReply, error) {
	request := &renewal.Request
	tenant, err := t.find(ctx, request.Epoch)
	if err != nil {
		return nil, err
	}
	if request.Nonce != 0 && request.Nonce != tenant.nonce {
		// The store has been put back to a copy from before the caller joined.
		return nil, fmt.Errorf("epoch %d has been given to another: %w", request.Epoch, paddock.ErrFenced)
	}
	if err := checkName(renewal.Holder, request.Epoch, tenant.holder); err != nil {
		return nil, err
	}
	room, cramped := t.Room(), t.cramped()
	if !request.Held && tenant.rejoining.Load() {
		if err := t.noteRejoined(ctx, request.Epoch, tenant); err != nil {
			return nil, err
		}
	}
	slices.Sort(request.Open)
	t.mu.Lock()
	defer t.mu.Unlock()
	tenant.silentTicks, tenant.roundTrip = 0, request.RoundTrip
	if err := t.checkLead(); err != nil {
		return nil, err
	}
	if request.Lease > 0 {
		tenant.lease = min(tenant.lease, request.Lease)
	}
	if tenant.roll <= request.Roll && request.Roll <= t.roll {
		tenant.roll, tenant.open = request.Roll, request.Open
	}
	if tenant.partial.roll <= tenant.roll {
		tenant.partial = partialReport{}
	}
	if max(tenant.partial.roll, 1) <= request.PartRoll && request.PartRoll <= t.roll {
		tenant.partial = partialReport{request.PartRoll, request.Open, request.Unsure}
	}
	reply := &api.RenewReply{Roll: t.roll, OwnerRoll: t.ownerRoll, Time: time.Now().UnixNano(), SealThrough: tenant.sealThrough, Ending: tenant.ending, Lease: t.Length, Room: room, Cramped: cramped}
	tenant.sealThrough = 0
	return reply, nil
}

// await waits for done, as long as both the caller and the term last.
func (t *term) await(ctx context.Context, done <-chan struct{}) error {
	select {
	case <-done:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	case <-t.ctx.Done():
		return paddock.ErrUnavailable
	}
}
