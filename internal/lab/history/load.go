package history

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// A workload is one way to use a room, and the model that explains it.
type workload struct {
	name string
	// workers is how many each mount gives it.
	workers int
	// brief says that its rooms wear out sooner.
	brief bool
	// needsKernel says that it is played only on two or more mounts, each a KernelFS.
	needsKernel bool
	// onlyGrows says that its files are logs.
	onlyGrows bool
	// furnish makes what a new room starts with.
	furnish func(*visit) error
	step    func(*visit)
	// audit observes all that the room holds.
	audit func(*visit)
	// model returns the rules for one subject. It is shown the calls that they will be asked about.
	model func([]*Call) model
}

func workloads() []*workload {
	return []*workload{namesWorkload(), inputsWorkload(), libraryWorkload(), ringWorkload(),
		overwriteWorkload(), appendWorkload(), framesWorkload(), editsWorkload(), locksWorkload(), duelsWorkload()}
}

// workloadOf returns the workload that a subject belongs to.
func workloadOf(subject string) *workload {
	for _, w := range workloads() {
		if strings.HasPrefix(subject, w.name+"-") {
			return w
		}
	}
	return nil
}

// A room is left once it has seen this much. Unknown outcomes are what make a history hard to check.
const (
	maxRoomCalls    = 500
	briefRoomCalls  = 150
	maxRoomUnknowns = 5
)

type room struct {
	*workload
	dir    string
	number uint64
	opens  Time // when a library may be looked into

	calls, unknowns, written atomic.Int64

	mu    sync.Mutex
	files []string // that workers have added
}

func (r *room) addFile(name string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.files = append(r.files, name)
}

func (r *room) listFiles() []string {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.files
}

// A Load is a set of workers, and their record.
type Load struct {
	recorder
	config  Config
	serial  atomic.Uint64
	stop    context.CancelFunc
	running sync.WaitGroup
	hurry   atomic.Pointer[chan struct{}]

	furnished sync.Mutex
	rooms     []*room
}

// A stage is where one workload's workers meet.
type stage struct {
	room     atomic.Pointer[room]
	renewing atomic.Bool
}

// Start starts the load. Every mount must be working.
func Start(config Config) (*Load, error) {
	l := &Load{config: config}
	l.start, l.record = time.Now(), Record{Seed: config.Seed, Recovery: config.Recovery}
	l.hurry.Store(new(make(chan struct{})))
	ctx, stop := context.WithCancel(context.Background())
	l.stop = stop
	for i, kind := range workloads() {
		if kind.needsKernel && !config.hasKernels() {
			continue
		}
		first, err := l.newWorker(ctx, i%len(config.Mounts)).furnish(kind)
		if err != nil {
			stop()
			l.running.Wait()
			return nil, fmt.Errorf("cannot start the load: %w", err)
		}
		s := new(stage)
		s.room.Store(first)
		for m := range kind.workers * len(config.Mounts) {
			w := l.newWorker(ctx, m%len(config.Mounts))
			l.running.Go(func() { w.play(s) })
		}
	}
	return l, nil
}

func (l *Load) newWorker(ctx context.Context, mount int) *worker {
	id := l.serial.Add(1)
	return &worker{load: l, ctx: ctx, id: int(id), place: mount, mount: l.config.Mounts[mount],
		random: rand.New(rand.NewPCG(l.config.Seed, id))}
}

// Hurry has the resting workers take a few steps at once, so that the fault that follows finds calls under way.
func (l *Load) Hurry() { close(*l.hurry.Swap(new(make(chan struct{})))) }

func (l *Load) isWorn(r *room) bool {
	return r.calls.Load() >= maxRoomCalls || r.brief && r.calls.Load() >= briefRoomCalls || r.unknowns.Load() >= maxRoomUnknowns ||
		r.written.Load() >= 4*int64(l.config.MaxWriteBytes)
}

// Finish stops the load, has every mount publish a file, and reads every room
// twice. All faults must have ended. It keeps trying until ctx ends, but cannot
// end a call that hangs.
func (l *Load) Finish(ctx context.Context) *Record {
	l.stop()
	l.running.Wait()
	mounts := len(l.config.Mounts)
	for m := range mounts {
		w := l.newWorker(ctx, m)
		l.running.Go(func() {
			w.insist("publish a file", w.probeWrite)
			for i, r := range l.rooms {
				if !w.troubled && (i%mounts == m || (i+1)%mounts == m) {
					w.insist("read "+r.dir, func() { r.audit(&visit{w, r}) })
				}
			}
		})
	}
	l.running.Wait()
	return &l.record
}
