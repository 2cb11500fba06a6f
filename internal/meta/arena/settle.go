package arena

import (
	"context"
	"errors"
	"math"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/block"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/wait"
)

const (
	// An arena is handed on only with this much room.
	minSpareBytes = 8 * schema.MaxPieceBytes

	minSettlePause = 5 * time.Millisecond
	maxSettlePause = time.Second
	// reviewPause is how soon the leader finds work that a deposed one stored after it looked.
	reviewPause = 30 * time.Second

	everyToken paddock.Token = math.MaxUint64
)

var errFencing = errors.New("the fence is not yet recorded")

// A tenure is a stored one, with where its arena is.
type tenure struct {
	tenureID
	schema.Tenure
	arena *schema.Arena // nil if its record is gone
	addrs []string
}

// tenuresOf returns the epoch's tenures up to a token.
func tenuresOf(tx kv.Tx, e paddock.Epoch, through paddock.Token) (tenures []tenure) {
	rows := kv.Range{From: schema.TenureKey(e, 0), To: schema.TenureKey(e, through) + "\x00"}
	for _, row := range schema.Scan[schema.Tenure](tx, rows, math.MaxInt32) {
		lent := tenure{tenureID: tenureID{e, schema.Number[paddock.Token](row.Key, 1)}, Tenure: *row.Record}
		if lent.arena = getArena(tx, lent.Arena); lent.arena != nil {
			lent.addrs = addrsOf(tx, lent.arena.Listed())
		}
		tenures = append(tenures, lent)
	}
	return tenures
}

// closeTenure closes the token on every copy, and returns the answer that all of them together give.
func (m *Manager) closeTenure(ctx context.Context, lent tenure) (block.CloseReply, error) {
	replies := make([]*block.CloseReply, len(lent.addrs))
	err := errors.Join(inParallel(lent.addrs, func(i int, addr string) (err error) {
		replies[i], err = ask(ctx, m.Pool.To(addr), block.Close, &block.CloseRequest{Arena: lent.Arena, Token: lent.token})
		return err
	})...)
	if err != nil {
		return block.CloseReply{}, err
	}
	all := block.CloseReply{Length: lent.Start, Uninterrupted: len(replies) > 0}
	for _, reply := range replies {
		all = block.CloseReply{Length: max(all.Length, reply.Length), Uninterrupted: all.Uninterrupted && reply.Uninterrupted}
	}
	return all, nil
}

// Fence closes the tokens of an epoch whose lease is revoked. It returns when each
// block server has confirmed that, or has not for a second. The leader goes on
// trying those, and hands the arenas on once the fence is recorded.
func (m *Manager) Fence(ctx context.Context, e paddock.Epoch) {
	var tenures []tenure
	for m.view(ctx, func(tx kv.Tx) error { tenures = tenuresOf(tx, e, everyToken); return nil }) != nil {
		if !wait.For(ctx, retryPause) {
			return
		}
	}
	inParallel(tenures, func(_ int, lent tenure) error {
		_, err := m.closeTenure(ctx, lent)
		return err
	})
	if t := m.term.Load(); t != nil && len(tenures) > 0 {
		t.settle(e)
	}
}

// settle sees, in the background, to those of the epoch's tenures from which nothing more can be published.
func (t *term) settle(e paddock.Epoch) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if _, running := t.settling[e]; !running {
		t.spawn(func() { t.settleLoop(e) })
	}
	t.settling[e] = true
}

func (t *term) settleLoop(e paddock.Epoch) {
	for t.keepSettling(e) {
		for rest := minSettlePause; t.settleOnce(e) != nil && wait.For(t.ctx, rest); {
			rest = min(2*rest, maxSettlePause)
		}
	}
}

func (t *term) keepSettling(e paddock.Epoch) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	wanted := t.settling[e]
	if t.settling[e] = false; !wanted {
		delete(t.settling, e)
	}
	return wanted
}

func (t *term) settleOnce(e paddock.Epoch) error {
	var tenures []tenure
	err := t.view(t.ctx, func(tx kv.Tx) error {
		through, err := settledThrough(tx, e)
		tenures = tenuresOf(tx, e, through)
		return err
	})
	if err != nil {
		return err
	}
	return errors.Join(inParallel(tenures, func(_ int, lent tenure) error { return t.endTenure(lent) })...)
}

// settledThrough returns the greatest token under which no partition lets the epoch publish.
func settledThrough(tx kv.Tx, e paddock.Epoch) (paddock.Token, error) {
	epoch := schema.GetEpoch(tx, e)
	standing := schema.Get[schema.Standing](tx, schema.StandingKey(paddock.Control, e))
	switch {
	case epoch == nil || epoch.State == schema.Fenced:
		return everyToken, nil
	case epoch.State == schema.Fencing:
		return 0, errFencing
	case standing == nil:
		return 0, nil
	}
	return standing.SealedThrough, nil
}

// endTenure takes the arena back once every copy has confirmed. It is handed on,
// beyond its longest copy, only if each of them saw the whole tenure. One that has
// restarted may have an old disk, and say that published bytes were never written.
// Nor is it handed on if the epoch published bytes that really were never written.
func (t *term) endTenure(lent tenure) error {
	closed, err := t.closeTenure(t.ctx, lent)
	if err != nil {
		return err
	}
	if lent.arena != nil { // checkLastWrites finds the arena only while it has a tenure
		if err := t.catchUpTallies(lent.arena.Listed()); err != nil {
			return err
		}
	}
	next := schema.AlignToPage(closed.Length)
	end := &doubtedEnd{End: End{lent.Arena, next}}
	if err := t.ends.Join(t.ctx, end); err != nil {
		return err
	}
	handedOn := false
	err = t.update(t.ctx, func(tx kv.Tx) error {
		handedOn = false
		tx.Delete(schema.TenureKey(lent.epoch, lent.token))
		record := getArena(tx, lent.Arena)
		if record == nil || record.Owner != lent.epoch || record.Token != lent.token {
			return nil
		}
		if lent.arena == nil || record.Version != lent.arena.Version {
			return errStale
		}
		record.Owner = 0
		if handedOn = closed.Uninterrupted && !end.isPassed && !isMoving(record) && next+minSpareBytes <= block.ArenaBytes; handedOn {
			record.Sealed = next
			tx.Put(schema.SpareKey(lent.Arena), kv.CounterValue(1))
			tx.Add(schema.SweepKey(lent.Arena), 1)
		} else {
			Retire(tx, lent.Arena, record)
		}
		schema.PutArena(tx, lent.Arena, record)
		return nil
	})
	if err == nil && handedOn {
		t.addSpare(spare{lent.Arena, lent.arena.Listed()})
	}
	if err == nil {
		t.endTurn(lent.tenureID)
	}
	return err
}

// Retire sees that an arena with no owner never has another. The caller stores the record.
func Retire(tx kv.Tx, id paddock.ArenaID, record *schema.Arena) {
	record.Sealed = block.ArenaBytes
	tx.Delete(schema.SpareKey(id))
	tx.Add(schema.SweepKey(id), 1)
}

// reviewLoop takes up the tenures and spares that other leaders stored. There are a few of each for a mount.
func (t *term) reviewLoop() {
	for {
		rest := reviewPause
		if errors.Join(t.reload(t.ctx), t.reviewSpares(), t.reviewTenures()) != nil {
			rest = retryPause
		}
		if !wait.For(t.ctx, rest) {
			return
		}
	}
}

func (t *term) reviewTenures() error {
	var last paddock.Epoch
	return t.scan(t.ctx, schema.Tenures, func(k kv.Key, _ []byte) {
		if e := schema.Number[paddock.Epoch](k, 0); e != last {
			last = e
			t.settle(e)
		}
	})
}

func (t *term) spareArenas(ctx context.Context) (ids []paddock.ArenaID, err error) {
	err = t.scan(ctx, schema.Spares, func(k kv.Key, _ []byte) {
		ids = append(ids, schema.Number[paddock.ArenaID](k, 0))
	})
	return ids, err
}

func (t *term) reviewSpares() error {
	ids, err := t.spareArenas(t.ctx)
	if err != nil {
		return err
	}
	records, err := t.readArenas(t.ctx, ids...)
	if err != nil {
		return err
	}
	var spares []spare
	for i, record := range records {
		if record != nil && record.Owner == 0 {
			spares = append(spares, spare{ids[i], record.Listed()})
		}
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.spares = spares // one that was handed on since the scan waits for the next
	return nil
}
