package data

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/block"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/net/route"
	"github.com/paddockfs/paddock/internal/wait"
)

const (
	// maxOpenTenures bounds how widely a writer spreads large files.
	maxOpenTenures = 4
	// A tenure with this much on its way is busy, and a reason to open another.
	busyBytes = 4 * schema.MaxPieceBytes
	// tenureAge makes even a slow writer seal, so that its leaks can be swept up, and a rebuild of its arenas proved.
	// Each tenure lasts up to tenureSpread longer, by chance, or mounts that started together would all change arenas in the same second.
	tenureAge, tenureSpread = time.Minute, 15 * time.Second
	// resealPause is how soon a seal that failed is tried again.
	resealPause = 15 * time.Second
	// While space is low, a tenure whose credit has lain unused for idleCreditAge is given back.
	idleCreditAge = time.Second
	retryPause    = 100 * time.Millisecond
)

// A tenure is the writer's use of one arena. The writer's lock guards it.
type tenure struct {
	api.TakeArenaReply
	cursor    uint64 // where the next piece goes
	sending   int    // bytes that are not yet confirmed
	unsettled int    // pieces that may yet be published
	retired   bool   // it takes no more pieces, but for those that it has reserved room for
	failed    bool   // nor those, since a server of it has failed
	kept      bool   // it takes the pieces that may have kept room, and no others

	spent, reserved uint64 // of CreditBytes
	usedAt          time.Time
}

func (t *tenure) room() uint64 { return t.End - min(t.cursor+t.reserved, t.End) }

// credit returns the room that is certain, and that nothing has reserved.
func (t *tenure) credit() uint64 { return min(t.CreditBytes-t.spent-t.reserved, t.room()) }

func (t *tenure) sealable() bool { return t.retired && t.unsettled == 0 && t.reserved == 0 }

// place says in the request where its piece goes.
func (t *tenure) place(request *block.WriteRequest) {
	pages := schema.AlignToPage(uint64(len(request.Data)))
	request.Arena, request.Token, request.Offset, request.OnCredit = t.Arena, t.Token, t.cursor, t.credit() >= pages
	if request.OnCredit {
		t.spent += pages
	}
	t.cursor += pages
	t.sending += len(request.Data)
	t.unsettled++
	t.usedAt = time.Now()
}

// choose returns the oldest tenure that is not busy, or else the least busy, or nil.
func (w *Writer) choose(length int, kept bool) (best *tenure) {
	for _, t := range w.tenures {
		switch {
		case t.retired || t.kept != kept:
		case t.room() < uint64(length):
			w.retire(t)
		case best == nil || best.sending >= schema.MaxPieceBytes && t.sending < best.sending:
			best = t
		}
	}
	return best
}

// shortOfRoom reports whether to take another arena now, before a piece has to wait for one.
func (w *Writer) shortOfRoom() bool {
	open := 0
	for _, t := range w.tenures {
		if t.retired || t.kept {
			continue
		}
		if open++; t.sending < busyBytes && t.room() > (t.End-t.Start)/8 {
			return false
		}
	}
	return open < maxOpenTenures
}

func (w *Writer) retire(t *tenure) {
	if t.retired {
		return
	}
	if t.retired = true; t.sealable() {
		w.maySeal.Ring()
	}
	w.waiveCredit(t)
}

// waiveCredit gives back what a retired tenure has not reserved. Its seal would too, but that waits for
// every partition, and for the end of each call that has a piece in it or in an earlier tenure.
func (w *Writer) waiveCredit(t *tenure) {
	if t == nil || !t.retired {
		return
	}
	t.CreditBytes = t.spent + t.reserved
	for _, addr := range t.Addrs {
		block.Waive.Notify(w.pool.To(addr), &block.Waiver{Arena: t.Arena, Token: t.Token, KeptBytes: t.CreditBytes})
	}
}

// begin puts a new tenure to use, until it is old. The caller holds the lock.
func (w *Writer) begin(reply *api.TakeArenaReply, kept bool) {
	t := &tenure{TakeArenaReply: *reply, usedAt: time.Now(), cursor: schema.AlignToPage(reply.Start), kept: kept}
	w.tenures = append(w.tenures, t)
	time.AfterFunc(tenureAge+rand.N(tenureSpread), func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		if w.ctx.Err() == nil {
			w.retire(t)
		}
	})
}

// retireIdleTenures runs apart from sealTenures, which may wait for long.
func (w *Writer) retireIdleTenures() {
	resealing := time.NewTicker(resealPause)
	defer resealing.Stop()
	for {
		select {
		case <-resealing.C:
		case <-w.lease.LowSpace():
		case <-w.ctx.Done():
			return
		}
		w.mu.Lock()
		for _, t := range w.tenures {
			if w.lease.IsSpaceLow() && t.credit() > 0 && time.Since(t.usedAt) > idleCreditAge {
				w.retire(t)
			}
		}
		w.mu.Unlock()
		w.maySeal.Ring() // the last seal may have failed
	}
}

// A taking is one request for an arena.
type taking struct {
	done chan struct{}
	err  error
	kept bool // as in a tenure
	// wantedAt is when Reserve first waited for it. The writer's lock guards its setting.
	wantedAt time.Time
}

func newTaking() *taking { return &taking{done: make(chan struct{})} }

// takeArenas asks for one arena at a time, which keeps w.tenures in the order of their tokens.
func (w *Writer) takeArenas() {
	for w.wantRoom.Await(w.ctx) {
		w.mu.Lock()
		kept := w.wantsKept
		wanted := kept || w.shortOfRoom()
		w.mu.Unlock()
		if !wanted {
			continue
		}
		reply, err := w.takeArena(kept)
		w.mu.Lock()
		w.wantsKept = w.wantsKept && !kept
		if err == nil && reply.Token > w.forsworn {
			w.begin(reply, kept)
		}
		finished := w.next
		w.next = newTaking()
		w.mu.Unlock()
		finished.err, finished.kept = err, kept
		close(finished.done)
		if err != nil {
			wait.For(w.ctx, retryPause)
		}
	}
}

func (w *Writer) takeArena(kept bool) (*api.TakeArenaReply, error) {
	w.mu.Lock()
	request := &api.TakeArenaRequest{Epoch: w.lease.Epoch(), Avoid: w.suspects.list(), InKeptRoom: kept}
	if len(request.Avoid) == 0 { // a late server is better than a silent one, and the leader could not tell them apart
		request.Avoid = w.laggards.shunned()
	}
	w.mu.Unlock()
	reply, err := route.Call(w.ctx, w.router, paddock.Control, api.TakeArena, request)
	if w.ctx.Err() != nil {
		return nil, context.Cause(w.ctx)
	}
	return reply, w.lease.Notice(err)
}

// sealTenures gives back the oldest tenures once nothing more can come of them.
func (w *Writer) sealTenures() {
	var sealed, wanted paddock.Token
	crossed := false // the last request was for what is sealed already
	for {
		select {
		case <-w.maySeal:
		case wanted = <-w.lease.SealRequests():
			// One request may cross its seal. More come from servers that were restored from a backup, and have forgotten it.
			if wanted <= sealed && crossed {
				sealed = wanted - 1
			}
			crossed = wanted <= sealed
		case <-w.ctx.Done():
			return
		}
		through := w.sealableThrough(wanted)
		if through <= sealed {
			continue
		}
		_, err := route.Call(w.ctx, w.router, paddock.Control, api.Seal, &api.SealRequest{Epoch: w.lease.Epoch(), Through: through})
		if err == nil {
			sealed = through
			w.mu.Lock()
			w.tenures = slices.DeleteFunc(w.tenures, func(t *tenure) bool { return t.Token <= through })
			w.mu.Unlock()
		} else if w.ctx.Err() == nil && !errors.Is(w.lease.Notice(err), paddock.ErrFenced) {
			w.log.Warn("arenas could not be sealed", "error", err)
		}
	}
}

// sealableThrough retires the tenures that are wanted, and returns the greatest token up to which all are sealable.
// The wanted one may be one that this writer never heard of, because its taking failed halfway.
func (w *Writer) sealableThrough(wanted paddock.Token) (through paddock.Token) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.forsworn = max(w.forsworn, wanted)
	for _, t := range w.tenures {
		if t.Token <= wanted {
			w.retire(t)
		}
	}
	for _, t := range w.tenures {
		if t.sealable() {
			through = t.Token
		} else if t.Token <= wanted {
			return through
		} else {
			break
		}
	}
	return max(through, wanted)
}
