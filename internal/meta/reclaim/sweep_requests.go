package reclaim

import (
	"bytes"
	"container/list"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/block"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/meta/job"
	"github.com/paddockfs/paddock/internal/net/wire"
	"github.com/paddockfs/paddock/internal/wait"
)

// A sweeper carries out the stored requests to sweep, for one term of the control partition's leader.
//
// A sweep reads every partition. So a request that only an absent copy still needs waits for that copy, and costs nothing meanwhile.
type sweeper struct {
	*reclaimer
	job     *job.Job[kv.Key]
	stirred wait.Bell

	mu sync.Mutex
	// queue has the keys of the requests that wait for a turn, the oldest first.
	queue    list.List
	requests map[kv.Key]*sweepRequest
	turns    int
	// absent is the last partition that was found to be away.
	absent *job.Away
}

type sweepRequest struct {
	// place is nil unless it is in the queue. It stays out of that while it runs.
	place            *list.Element
	isRunning, again bool
	// isForAll says that the copies which answer may have orphans too.
	isForAll bool
}

func (r *reclaimer) sweepOnRequest(term context.Context) {
	s := &sweeper{reclaimer: r, stirred: wait.NewBell(), requests: map[kv.Key]*sweepRequest{}}
	s.job = job.Begin(term, r.lookout.Jobs, job.Config[kv.Key]{Doing: "sweep an arena", Partition: paddock.Control, Name: namer("arena %d"), Again: s.addForAbsent})
	defer s.job.End()
	r.sweeper.Store(s) // before the scan, which then finds whatever an earlier one was told of
	defer r.sweeper.CompareAndSwap(s, nil)
	b := r.lookout.follow(term, r.store, paddock.Control, schema.Sweeps)
	b.job = s.job
	var working sync.WaitGroup
	defer working.Wait()
	working.Go(func() { b.drain(term, sweepPause, func(keys []kv.Key) { s.add(keys, true) }) })
	for s.stirred.Await(term) {
		for r.admitSweep(term) == nil {
			k, isForAll := s.next()
			if k == "" {
				<-r.sweeping
				break
			}
			working.Go(func() {
				defer func() { <-r.sweeping }()
				s.run(term, k, isForAll)
			})
		}
	}
}

// addForAbsent queues requests that have brought no new orphans to the copies that answer.
func (s *sweeper) addForAbsent(keys ...kv.Key) { s.add(keys, false) }

func (s *sweeper) add(keys []kv.Key, isNew bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, k := range keys {
		request := s.requests[k]
		if request == nil {
			request = &sweepRequest{}
			s.requests[k] = request
		}
		switch request.isForAll = request.isForAll || isNew; {
		case request.isRunning:
			request.again = true
		case request.place == nil && isNew:
			request.place = s.queue.PushBack(k)
		case request.place == nil:
			request.place = s.queue.PushFront(k)
		case isNew:
			s.queue.MoveToBack(request.place)
		}
	}
	s.stirred.Ring()
}

// next takes from each end of the queue in turn, so that a new request waits for no backlog, and a backlog ends beside new requests.
func (s *sweeper) next() (_ kv.Key, isForAll bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	place := s.queue.Back()
	if place == nil {
		return "", false
	}
	if s.turns++; s.turns%2 == 0 {
		place = s.queue.Front()
	}
	k := s.queue.Remove(place).(kv.Key)
	isForAll, *s.requests[k] = s.requests[k].isForAll, sweepRequest{isRunning: true}
	return k, isForAll
}

func (s *sweeper) run(term context.Context, k kv.Key, isForAll bool) {
	s.job.Try(k, func() error {
		id := schema.Number[paddock.ArenaID](k, 0)
		if !isForAll {
			if away := s.absentCopy(term, id); away != nil {
				return away
			}
		}
		if away := s.knownAbsence(); away != nil {
			return away
		}
		err := s.answerRequest(term, k)
		if errors.Is(err, errOneCopyAway) || err == nil {
			isForAll = false
		}
		var away *job.Away
		if errors.Is(err, errCopyAway) {
			away = s.absentCopy(term, id)
		} else if errors.Is(err, paddock.ErrUnavailable) || errors.Is(err, paddock.ErrNotLeader) {
			away = s.absentPartition()
		}
		if away != nil {
			return away
		}
		return err
	})
	s.mu.Lock()
	defer s.mu.Unlock()
	request := s.requests[k]
	request.isRunning, request.isForAll = false, request.isForAll || isForAll
	if request.again {
		request.again, request.place = false, s.queue.PushBack(k)
		s.stirred.Ring()
	} else if !request.isForAll {
		delete(s.requests, k)
	}
}

func (s *sweeper) knownAbsence() *job.Away {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.absent != nil && s.job.WaitsFor(s.absent.Who) {
		return s.absent
	}
	return nil
}

// absentPartition returns nil if they all answer.
func (s *sweeper) absentPartition() *job.Away {
	for p := range paddock.Partition(s.store.Partitions()) {
		if away, ok := errors.AsType[*job.Away](s.job.Needs(s.store, p)); ok {
			s.mu.Lock()
			defer s.mu.Unlock()
			s.absent = away
			return away
		}
	}
	return nil
}

// absentCopy returns nil if every server answers that may have a copy, or if it cannot tell.
func (s *sweeper) absentCopy(ctx context.Context, id paddock.ArenaID) *job.Away {
	l, err := s.readLayout(ctx, id)
	if err != nil {
		return nil
	}
	servers := slices.Sorted(maps.Keys(l.Addrs))
	if record := l.Arenas[id]; record != nil {
		servers = record.Listed()
	}
	for _, server := range servers {
		if _, isKnown := l.Addrs[server]; !isKnown {
			continue
		}
		isBack := func(ctx context.Context) bool { return s.answersOrIsRemoved(ctx, server) }
		if s.job.WaitsFor(server) || !isBack(ctx) {
			return &job.Away{Who: server, IsBack: isBack}
		}
	}
	return nil
}

func (r *reclaimer) answersOrIsRemoved(ctx context.Context, server string) bool {
	l, err := r.readLayout(ctx)
	if _, isKnown := l.Addrs[server]; err == nil && isKnown {
		_, err = ask(ctx, r, l, server, block.Describe, &wire.Empty{})
	}
	return err == nil
}

// answerRequest sweeps, and then removes the request under k unless it has been made again meanwhile. Nothing else
// removes one. If two sweeps could, the slower might take a new request for the one that both had read.
func (r *reclaimer) answerRequest(ctx context.Context, k kv.Key) error {
	var asked []byte
	err := r.store.View(ctx, paddock.Control, func(tx kv.Tx) error {
		asked = tx.Get(k)
		return nil
	})
	if err == nil {
		_, err = r.sweep(ctx, &SweepRequest{Arena: schema.Number[paddock.ArenaID](k, 0)})
	}
	if err != nil {
		return err
	}
	return r.store.Update(striking(ctx, schema.Sweeps), paddock.Control, func(tx kv.Tx) error {
		if asked != nil && bytes.Equal(asked, tx.Get(k)) {
			tx.Delete(k)
		}
		return nil
	})
}

func (r *reclaimer) requestSweeps(ctx context.Context, arenas []paddock.ArenaID) error {
	if len(arenas) == 0 {
		return nil
	}
	return r.store.Update(ctx, paddock.Control, func(tx kv.Tx) error {
		for _, id := range arenas {
			tx.Add(schema.SweepKey(id), 1)
		}
		return nil
	})
}

// requestSweepsForAbsent is for arenas whose only need is that some copy has missed a discard.
func (r *reclaimer) requestSweepsForAbsent(ctx context.Context, arenas []paddock.ArenaID) error {
	err := r.requestSweeps(striking(ctx, schema.Sweeps), arenas)
	if s := r.sweeper.Load(); s != nil {
		for _, id := range arenas {
			if k := schema.SweepKey(id); !s.isParked(k) {
				s.addForAbsent(k)
			}
		}
	}
	return err
}

// isParked reports whether a request will begin afresh when its turn comes.
func (s *sweeper) isParked(k kv.Key) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return (s.requests[k] == nil || !s.requests[k].isRunning) && s.job.IsAside(k)
}
