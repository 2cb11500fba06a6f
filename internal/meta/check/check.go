// Package check finds what is wrong with a filesystem, and repairs it.
//
// The invariants are written once, as rules (record.go, node.go, extents.go,
// names.go). A rule looks at one subject through an inquiry and finds faults, each
// with its cure. Every finding comes from running a rule in a transaction, and every
// repair from running it again in the transaction that applies the cure. So a
// change that is under way cannot cause a finding, and a stale finding cannot cause a repair.
//
// Transactions are too slow to run on every key, so a partition's leader first
// sifts a snapshot (sift.go), and only the suspects are put to the rules for real.
// The rules that need the block servers are in arenas.go, copies.go and leaks.go.
//
// A coordinator cuts this work into slices and sends each to a leader. There are
// three: Fsck, which is alone and may repair anything; ScrubOnce; and the scrubber,
// which goes slowly, remembers where it was, and like ScrubOnce mends only what is safe.
//
// The healer, too, needs the files' checksums before it calls a copy whole or gives one up. A Rescuer checks for it (rescue.go, prove.go).
package check

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"runtime"
	"sync"
	"syscall"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/meta/arena"
	"github.com/paddockfs/paddock/internal/meta/job"
	"github.com/paddockfs/paddock/internal/net/wire"
	"github.com/paddockfs/paddock/internal/store"
)

// viewsAtOnce is how many transactions one slice has under way, to hide their round trips.
const viewsAtOnce = 32

// maxFindingsOfAKind bounds a reply. It is per kind so that the earliest is never crowded out. A later round finds the rest.
const maxFindingsOfAKind = 1 << 14

// Config is what one metadata server gives to checking.
type Config struct {
	// Store must not be running yet.
	Store   *store.Store
	Pool    *wire.Pool
	Server  *wire.Server
	Log     *slog.Logger
	Jobs    *job.Board            // may be nil
	Metrics prometheus.Registerer // may be nil
}

// An examiner is a metadata server's part in a pass. It keeps nothing from one call to the next.
type examiner struct {
	store *store.Store
	pool  *wire.Pool
	// cores bounds the slices under way, and so the memory that they take.
	cores *semaphore.Weighted
}

// Start makes the server examine and mend on request, and run the scrubber whenever it leads the control partition.
func Start(config Config) {
	e := &examiner{store: config.Store, pool: config.Pool, cores: semaphore.NewWeighted(int64(runtime.GOMAXPROCS(0)))}
	planMethod.Handle(config.Server, e.plan)
	examineMethod.Handle(config.Server, e.examine)
	mendMethod.Handle(config.Server, e.mend)
	releaseMethod.Handle(config.Server, e.release)
	doubtsMethod.Handle(config.Server, e.doubts)
	GetState.Handle(config.Server, func(ctx context.Context, _ *wire.Empty) (*State, error) {
		wentBack, err := arena.AnyWentBack(ctx, config.Store)
		return &State{AwaitsRepair: wentBack}, err
	})
	s := newScrubber(config)
	Scrub.Handle(config.Server, s.control)
	config.Store.WhileLeading(func(term context.Context, p paddock.Partition) {
		if p == paddock.Control {
			s.run(term)
		}
	})
}

func (e *examiner) plan(ctx context.Context, request *planRequest) (reply *planReply, err error) {
	p := request.Partition
	if err := e.refuseOddReplica(ctx, p); err != nil {
		return nil, err
	}
	snapshot, err := e.store.Snapshot(ctx, p)
	if err != nil {
		return nil, err
	}
	defer snapshot.Close()
	tx := snapshot.Tx(p)
	reply = &planReply{
		Inodes: schema.InodeCount.Read(tx, p), OwnedBytes: schema.OwnedBytes.Read(tx, p), LastSerial: schema.LastSerial.Read(tx, p),
		Salvaged: schema.Salvaged.Read(tx, p) != 0, Doubts: len(tx.Scan(schema.DoubtsIn(p), 1)) > 0,
	}
	for _, row := range tx.Scan(schema.Inodes.In(p).After(schema.InodeKey(paddock.Root)), 1) {
		reply.FirstSerial = int64(inodeOf(row.Key).Serial())
	}
	reply.FirstArena, reply.LastArena = busiestArenas(tx, p)
	return reply, tx.Err()
}

// refuseOddReplica keeps a pass from repairing every replica to match one that is wrong.
// It does not insist on an answer, which a large partition takes long to give.
func (e *examiner) refuseOddReplica(ctx context.Context, p paddock.Partition) error {
	ctx, cancel := context.WithTimeout(ctx, planPatience/2)
	defer cancel()
	if err := e.store.Agreed(ctx, p); errors.Is(err, paddock.ErrCorrupt) || errors.Is(err, paddock.ErrNotLeader) {
		return err
	}
	return nil
}

// busiestArenas returns the arena numbers from before a salvage's leap, or those from after it if they are more.
func busiestArenas(tx kv.Tx, p paddock.Partition) (first, last int64) {
	first, last = schema.SkippedThrough.Read(tx, p), schema.LastArena.Read(tx, p)
	if before := schema.SkippedAfter.Read(tx, p); before > last-first && before <= math.MaxInt32 {
		return 0, before
	}
	return first, last
}

func (e *examiner) examine(ctx context.Context, s *slice) (*sliceReply, error) {
	ctx, cancel, err := e.store.WhileSound(ctx, s.Partition)
	if err != nil {
		return nil, err
	}
	defer cancel()
	if s.Limit < 1 || len(s.Doubted) != 0 && len(s.Doubted) != buckets/8 {
		return nil, fmt.Errorf("malformed slice: %w", syscall.EINVAL)
	}
	if err := e.cores.Acquire(ctx, 1); err != nil {
		return nil, fmt.Errorf("%w: %v", paddock.ErrUnavailable, err)
	}
	defer e.cores.Release(1)
	x := &examination{examiner: e, slice: s, reply: sliceReply{Next: s.To}}
	switch s.Part {
	case arenasPart:
		err = x.arenas(ctx)
	case straysPart:
		err = x.strays(ctx)
	case dataPart:
		err = x.data(ctx)
	case sizesPart:
		err = x.sizes(ctx)
	case settingsPart:
		err = x.settings(ctx)
	case accountsPart:
		err = x.accounts(ctx)
	default:
		err = x.sift(ctx)
	}
	if ctx.Err() != nil {
		return nil, paddock.Interrupted(ctx) // servers may only have seemed silent
	}
	return &x.reply, err
}

// An examination is the work on one slice.
type examination struct {
	*examiner
	*slice
	silent sync.Map // by name, the block servers that are asked no more

	mu    sync.Mutex
	reply sliceReply
	found [len(kinds)]int
}

func (x *examination) report(findings ...Finding) {
	x.mu.Lock()
	defer x.mu.Unlock()
	for _, f := range findings {
		if x.found[f.Kind]++; x.found[f.Kind] <= maxFindingsOfAKind {
			x.reply.Findings = append(x.reply.Findings, f)
		}
	}
}

// judge puts a suspect to its rule, in a transaction.
func (x *examination) judge(ctx context.Context, subject Subject) error {
	var findings []Finding
	err := x.store.View(ctx, subject.partition(), func(tx kv.Tx) error {
		q := x.inquire(tx)
		q.apply(subject)
		findings = q.findings()
		return nil
	})
	if err == nil {
		x.report(findings...)
	}
	return err
}

// each calls do for every item, viewsAtOnce at a time, until one fails.
func each[T any](ctx context.Context, items []T, do func(context.Context, T) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(viewsAtOnce)
	for _, item := range items {
		group.Go(func() error { return do(ctx, item) })
	}
	return group.Wait()
}
