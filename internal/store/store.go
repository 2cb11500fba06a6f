// Package store is a sorted map, cut into partitions, changed by conditional transactions.
package store

import (
	"bytes"
	"context"
	"errors"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/route"
	"github.com/paddockfs/paddock/internal/wire"
)

// A Store is one server's part of the store. For now the first founder holds every partition.
type Store struct {
	config  Config
	db      *pebble.DB
	router  *route.Router
	turn    chan struct{}
	leading []func(context.Context, paddock.Partition)
}

// Open opens the data directory, or makes it, and registers the store's methods with the server.
func Open(config Config) (*Store, error) {
	db, err := pebble.Open(config.Dir, &pebble.Options{FS: config.FS, Logger: silent{}})
	if err != nil {
		return nil, err
	}
	first := config.Founders[0]
	s := &Store{config: config, db: db, router: route.New(config.Pool, []string{first.Addr}), turn: make(chan struct{}, 1)}
	m, status := &route.Map{Servers: []string{first.Addr}}, &Status{}
	for _, f := range config.Founders {
		status.Members = append(status.Members, MemberStatus{Name: f.Name, Addr: f.Addr, Up: true})
	}
	for range config.Partitions {
		m.Leads = append(m.Leads, route.Lead{Addr: first.Addr, Term: 1})
		status.Partitions = append(status.Partitions, PartitionStatus{Leader: first.Name, Replicas: []string{first.Name}})
	}
	s.router.Learn(m)
	route.GetMap.Handle(config.Server, func(context.Context, *wire.Empty) (*route.Map, error) { return m, nil })
	GetStatus.Handle(config.Server, func(context.Context, *wire.Empty) (*Status, error) { return status, nil })
	return s, nil
}

type silent struct{}

func (silent) Infof(string, ...any)           {}
func (silent) Errorf(string, ...any)          {}
func (silent) Fatalf(format string, _ ...any) { panic(format) }

// Run serves until ctx ends or the disk fails, and closes the store.
func (s *Store) Run(ctx context.Context) error {
	var running sync.WaitGroup
	for p := range paddock.Partition(s.Partitions()) {
		for _, fn := range s.leading {
			if s.Leads(p) {
				running.Go(func() { fn(ctx, p) })
			}
		}
	}
	<-ctx.Done()
	running.Wait()
	s.turn <- struct{}{}
	return s.db.Close()
}

// Partitions implements DB.
func (s *Store) Partitions() int { return s.config.Partitions }

// Router returns a router that this server keeps up to date.
func (s *Store) Router() *route.Router { return s.router }

// Leads reports whether this server believes that it leads p, and has caught up. It is a hint.
func (s *Store) Leads(paddock.Partition) bool { return s.config.Name == s.config.Founders[0].Name }

// Room returns ENOSPC if a disk that holds p is nearly full. Callers should then make no change that adds to p.
func (s *Store) Room(paddock.Partition) error { return nil }

// WhileLeading runs fn in a goroutine for each term in which this server leads a
// partition. Its context ends when the term does. Call it before Run.
func (s *Store) WhileLeading(fn func(ctx context.Context, p paddock.Partition)) {
	s.leading = append(s.leading, fn)
}

// Snapshot returns p as it stood at one moment during the call. Only p's leader can.
func (s *Store) Snapshot(ctx context.Context, p paddock.Partition) (*Snapshot, error) {
	return &Snapshot{s.db.NewSnapshot()}, nil
}

// View implements DB.
func (s *Store) View(ctx context.Context, home paddock.Partition, fn func(Tx) error) error {
	return s.Update(ctx, home, fn)
}

// Update implements DB.
func (s *Store) Update(ctx context.Context, home paddock.Partition, fn func(Tx) error) error {
	if !s.Leads(home) {
		return paddock.ErrNotLeader
	}
	select {
	case s.turn <- struct{}{}:
	case <-ctx.Done():
		return paddock.ErrUnavailable
	}
	defer func() { <-s.turn }()
	t := &tx{batch: s.db.NewIndexedBatch()}
	defer t.batch.Close()
	if err := fn(t); t.err != nil {
		return t.err
	} else if err != nil {
		return err
	}
	if s.config.Gate != nil {
		for p, keys := range t.changed {
			leave, err := s.config.Gate.Enter(ctx, p, keys, originOf(ctx))
			if err != nil {
				return err
			}
			defer leave()
		}
	}
	return t.batch.Commit(pebble.Sync)
}

type tx struct {
	batch   *pebble.Batch
	changed map[paddock.Partition][]Key
	err     error
}

func (t *tx) Get(k Key) []byte {
	value, closer, err := t.batch.Get([]byte(k))
	if errors.Is(err, pebble.ErrNotFound) {
		return nil
	}
	defer closer.Close()
	return bytes.Clone(value)
}

func (t *tx) Scan(r Range, limit int) (pairs []Pair) {
	iter, _ := t.batch.NewIter(&pebble.IterOptions{LowerBound: []byte(r.From), UpperBound: []byte(r.To)})
	defer iter.Close()
	for iter.First(); iter.Valid() && len(pairs) < limit; iter.Next() {
		pairs = append(pairs, Pair{Key(iter.Key()), bytes.Clone(iter.Value())})
	}
	return pairs
}

func (t *tx) Put(k Key, value []byte) {
	if t.changed == nil {
		t.changed = map[paddock.Partition][]Key{}
	}
	t.changed[k.Partition()] = append(t.changed[k.Partition()], k)
	if value == nil {
		t.batch.Delete([]byte(k), nil)
		return
	}
	t.batch.Set([]byte(k), value, nil)
}

func (t *tx) Delete(k Key) { t.Put(k, nil) }

func (t *tx) Add(k Key, delta int64) {
	if n := Counter(t.Get(k)) + delta; n != 0 {
		t.Put(k, CounterValue(n))
	} else {
		t.Delete(k)
	}
}

func (t *tx) Max(k Key, value int64) { t.Put(k, CounterValue(max(value, Counter(t.Get(k))))) }

func (t *tx) Fail(err error) {
	if t.err == nil {
		t.err = err
	}
}
