// Package data moves file data between a node and the block servers: a Writer
// appends pieces to the arenas of one epoch, and a Reader fetches and checks them.
//
// Neither knows a file, and neither repairs anything in place. A writer whose copy fails
// moves to another arena (tenure.go). A reader tries another copy, and reports a corrupt one.
// Both avoid a server that has lately failed them (suspects.go), and go round one that is late (reader_hedge.go, writer_hedge.go).
package data

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/block"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/lease"
	"github.com/paddockfs/paddock/internal/net/route"
	"github.com/paddockfs/paddock/internal/net/wire"
	"github.com/paddockfs/paddock/internal/wait"
)

const (
	// A copy that takes this long, or several times what is usual, is taken for failed.
	minPatience    = 700 * time.Millisecond
	patienceFactor = 5
	// A piece's patience doubles with each failure, in case it is merely slow. A server that it has not tried
	// before and that sends nothing at all is probably out of reach, so it takes this many of those to double it.
	silencesPerDoubling = 8
	// maxFullArenas is how often a piece may be refused for lack of space by servers that have failed it before, until
	// the caller hears of it. The leader gives a writer such servers only if it has no others.
	maxFullArenas = 2
)

var (
	errSilent = errors.New("nothing came from it")
	errSlow   = errors.New("it was too slow")
)

// A Writer stores pieces for one epoch.
//
// A piece is confirmed only when every copy of one arena has synced it. If a
// copy fails or dawdles, nothing is repaired in place: the writer retires that
// tenure and sends the piece to another. What it leaves behind is never
// published, and is swept up once the tenure is sealed. It also leaves a server
// that keeps answering later than the others, though no piece has failed.
type Writer struct {
	lease      *lease.Lease
	router     *route.Router
	pool       *wire.Pool
	log        *slog.Logger
	ctx        context.Context
	cancel     context.CancelCauseFunc
	running    sync.WaitGroup
	wantRoom   wait.Bell
	maySeal    wait.Bell
	congestion *congestion
	hedges     *rate.Limiter
	// keptTurn holds a value during StoreKept, and guards the times of the first and last in a run of its refusals.
	keptTurn                      chan struct{}
	keptShortSince, keptRefusedAt time.Time

	mu       sync.Mutex
	tenures  []*tenure     // not yet sealed, in the order of their tokens
	next     *taking       // the coming request for an arena
	forsworn paddock.Token // a tenure up to this one that arrives late is not used, since it may be sealed
	// wantsKept says that a piece waits for a tenure in kept room.
	wantsKept bool
	suspects  suspects
	laggards  laggards
	usual     time.Duration // a moving mean of how long a piece takes
}

// NewWriter returns a writer that works until the lease's epoch ends. It takes no arena until it needs one.
func NewWriter(l *lease.Lease, router *route.Router, pool *wire.Pool, log *slog.Logger) *Writer {
	w := &Writer{lease: l, router: router, pool: pool, log: log, congestion: newCongestion(), keptTurn: make(chan struct{}, 1),
		hedges:   rate.NewLimiter(rate.Every(hedgePause), savedHedges),
		wantRoom: wait.NewBell(), maySeal: wait.NewBell(), next: newTaking(), suspects: suspects{}, laggards: laggards{}}
	w.ctx, w.cancel = context.WithCancelCause(l.Context())
	w.running.Go(w.takeArenas)
	w.running.Go(w.sealTenures)
	w.running.Go(w.retireIdleTenures)
	return w
}

// Close stops the writer. Its arenas go back when its epoch ends.
func (w *Writer) Close() {
	w.cancel(fmt.Errorf("writer is closed: %w", paddock.ErrFenced))
	w.running.Wait()
}

// Store puts 1 to schema.MaxPieceBytes bytes in an arena, and returns once every
// copy has synced them. The caller says where the write belongs, and must Settle it.
func (w *Writer) Store(ctx context.Context, bytes []byte) (api.Write, error) {
	return w.StoreReserved(ctx, bytes, &Reservation{})
}

// StoreReserved is Store with room that was reserved, which it empties.
func (w *Writer) StoreReserved(ctx context.Context, bytes []byte, room *Reservation) (api.Write, error) {
	return w.store(ctx, bytes, room, false)
}

func (w *Writer) store(ctx context.Context, bytes []byte, room *Reservation, kept bool) (api.Write, error) {
	sums := schema.Sums(bytes)
	var culprits, avoided []string
	for failures, silences, full := 0, 0, 0; ; failures++ {
		request := &block.WriteRequest{Data: bytes, Sums: sums, InKeptRoom: kept}
		w.congestion.admit(ctx, len(bytes))
		t, patience, err := w.place(ctx, request, room)
		if err != nil {
			w.congestion.release(len(bytes))
			return api.Write{}, err
		}
		patience = max(patience<<min(failures-silences+silences/silencesPerDoubling, 4), w.congestion.leastPatience())
		race, hedge := w.newHedge(ctx, t, request)
		took, creditBytes, culprit, err := w.writeCopies(race, t.Addrs, request, patience, hedge)
		if second := hedge.finish(err); second != nil {
			w.congestion.release(len(bytes))
			w.abandon(t, len(bytes), "", false)
			return *second, nil
		}
		if err == nil {
			w.congestion.noteConfirmed(len(bytes), took.all)
		} else if errors.Is(err, errSlow) && ctx.Err() == nil {
			w.congestion.noteSlow(culprit, patience)
		}
		w.congestion.release(len(bytes))
		if err == nil {
			return w.confirm(t, request, took, creditBytes), nil
		}
		if ctx.Err() != nil {
			w.abandon(t, len(bytes), "", false)
			return api.Write{}, fmt.Errorf("%w: %v", paddock.ErrUnavailable, err)
		}
		w.log.Info("a block server refused a write, or did not answer", "server", culprit, "arena", t.Arena, "token", t.Token, "error", err)
		if errors.Is(err, paddock.ErrBadToken) {
			culprit = "" // it is well: it has restarted, or we are fenced
		}
		if culprit != "" && slices.Contains(avoided, culprit) {
			avoided = nil // the leader has no others, so those that failed longer ago get another chance
		}
		avoided = append(avoided, culprit)
		w.suspectAgain(avoided)
		isFull := errors.Is(err, syscall.ENOSPC)
		w.abandon(t, len(bytes), culprit, !isFull)
		if culprit != "" && !slices.Contains(culprits, culprit) {
			if culprits = append(culprits, culprit); errors.Is(err, errSilent) {
				silences++
			}
		} else if isFull {
			full++
		}
		if full == maxFullArenas {
			return api.Write{}, err
		}
		if !isFull && failures > 1 {
			wait.For(ctx, retryPause)
		}
	}
}

// suspectAgain keeps a piece from going back to the servers that have failed it, however long its later tries took.
func (w *Writer) suspectAgain(addrs []string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, addr := range addrs {
		if addr != "" {
			w.suspects.add(addr)
		}
	}
}

// writeCopies sends the request to every address at once, and names the first that fails.
// It waits for the copies in turn, so it can time only the last against the others, and picks that by chance.
func (w *Writer) writeCopies(ctx context.Context, addrs []string, request *block.WriteRequest, patience time.Duration, hedge *hedge) (took timing, creditBytes uint64, culprit string, err error) {
	start, first := time.Now(), rand.IntN(len(addrs))
	addrs = slices.Concat(addrs[first:], addrs[:first])
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	calls := make([]wire.Pending[block.Credit], len(addrs))
	received := make([]int64, len(addrs))
	for i, addr := range addrs {
		server := w.pool.To(addr)
		received[i] = server.Received()
		calls[i] = block.Write.Start(ctx, server, request)
	}
	hedge.watch(addrs, calls)
	creditBytes = math.MaxUint64
	for i, call := range calls {
		credit, failure := call.Wait(ctx)
		if failure == nil {
			hedge.noteAnswer()
			creditBytes = min(creditBytes, credit.Bytes)
		} else if err == nil {
			if culprit, err = addrs[i], failure; ctx.Err() != nil && w.pool.To(culprit).Received() <= received[i] {
				err = fmt.Errorf("%w: %w", errSilent, err)
			} else if ctx.Err() != nil {
				err = fmt.Errorf("%w: %w", errSlow, err)
			}
			cancel()
		}
		elapsed := time.Since(start)
		if took.others = took.all; i == 0 {
			took.others = elapsed // an only copy is never late
		}
		took.addr, took.all = addrs[i], elapsed
	}
	return took, creditBytes, culprit, err
}

// Settle says that the writes will not be published, or already have been.
func (w *Writer) Settle(writes ...api.Write) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, write := range writes {
		if i := slices.IndexFunc(w.tenures, func(t *tenure) bool { return t.Token == write.Token }); i >= 0 {
			w.settle(w.tenures[i])
		}
	}
}

func (w *Writer) settle(t *tenure) {
	if t.unsettled--; t.sealable() {
		w.maySeal.Ring()
	}
}

// place finds a tenure for the request's piece, waiting for an arena if need be. It empties room.
func (w *Writer) place(ctx context.Context, request *block.WriteRequest, room *Reservation) (t *tenure, patience time.Duration, err error) {
	for {
		w.mu.Lock()
		if t = w.redeem(*room, len(request.Data), request.InKeptRoom); t != nil {
			t.place(request)
			patience = max(minPatience, patienceFactor*w.usual)
		}
		w.waiveCredit(room.tenure)
		*room = Reservation{}
		if request.InKeptRoom {
			w.wantsKept = t == nil
		}
		if w.wantsKept || !request.InKeptRoom && w.shortOfRoom() {
			w.wantRoom.Ring()
		}
		next := w.next
		w.mu.Unlock()
		if w.ctx.Err() != nil {
			return nil, 0, context.Cause(w.ctx)
		}
		if t != nil {
			return t, patience, nil
		}
		select {
		case <-next.done:
			if next.err != nil && next.kept == request.InKeptRoom {
				return nil, 0, next.err
			}
		case <-w.ctx.Done():
		case <-ctx.Done():
			return nil, 0, fmt.Errorf("no arena to write in: %w", paddock.ErrUnavailable)
		}
	}
}

func (w *Writer) confirm(t *tenure, request *block.WriteRequest, took timing, creditBytes uint64) api.Write {
	w.mu.Lock()
	defer w.mu.Unlock()
	t.sending -= len(request.Data)
	if !t.retired {
		t.CreditBytes = max(t.CreditBytes, creditBytes)
	}
	w.usual += (took.all - w.usual) / 16
	if w.laggards.note(took) {
		w.log.Info("a block server keeps answering late, so writes go elsewhere", "server", took.addr, "took", took.all, "others", took.others)
		w.leave(took.addr, false)
	}
	return api.Write{Token: t.Token, Piece: schema.Piece{Arena: t.Arena, Offset: request.Offset, Length: uint32(len(request.Data)), Sums: request.Sums}}
}

// leave retires every tenure with a copy on the server.
func (w *Writer) leave(addr string, hasFailed bool) {
	for _, t := range w.tenures {
		if slices.Contains(t.Addrs, addr) {
			t.failed = t.failed || hasFailed
			w.retire(t)
		}
	}
}

// abandon gives up a piece, its tenure, and every tenure with a copy on the culprit.
// They keep their reservations unless a server has failed, which one that is merely full has not.
func (w *Writer) abandon(t *tenure, length int, culprit string, hasFailed bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	t.sending -= length
	w.settle(t)
	if culprit != "" {
		w.suspects.add(culprit)
	}
	if !t.retired {
		w.leave(culprit, hasFailed)
	}
	t.failed = t.failed || hasFailed
	w.retire(t)
}
