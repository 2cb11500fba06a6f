// Package storetest starts real stores in memory, for other packages' tests.
package storetest

import (
	"context"
	"errors"
	"net"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/net/wire"
	"github.com/paddockfs/paddock/internal/net/witness"
	"github.com/paddockfs/paddock/internal/store"
	"github.com/paddockfs/paddock/internal/store/host"
)

// Open returns a store of one server that is not yet running, so that the test
// can call WhileLeading. The options may change its configuration.
func Open(t testing.TB, partitions int, options ...func(*store.Config)) *store.Store {
	t.Helper()
	config := store.Config{
		Name: "meta1", Filesystem: "test", Founders: []store.Member{{Name: "meta1", Addr: "meta1"}},
		Partitions: partitions, Replicas: 1,
		Pool: wire.NewPool(noNetwork{}), Server: wire.NewServer(noNetwork{}), FS: vfs.NewMem(), Dir: "data",
	}
	t.Cleanup(config.Pool.Close)
	for _, option := range options {
		option(&config)
	}
	s, err := store.Open(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	return s
}

// Run formats s if it is new, runs it until the test ends, and returns once it leads every partition.
func Run(t testing.TB, s *store.Store) {
	t.Helper()
	ctx, cancel := context.WithCancel(context.Background())
	stopped := make(chan error, 1)
	go func() { stopped <- s.Run(ctx) }()
	t.Cleanup(func() {
		cancel()
		if err := <-stopped; err != nil {
			t.Errorf("store: %v", err)
		}
	})
	if err := s.Found(ctx, witness.NewFounding()); err != nil && !errors.Is(err, host.ErrFormatted) {
		t.Fatal(err)
	}
	deadline := time.Now().Add(time.Minute)
	for p := range paddock.Partition(s.Partitions()) {
		for !s.Leads(p) {
			if time.Now().After(deadline) {
				t.Fatalf("partition %d has no leader", p)
			}
			time.Sleep(time.Millisecond)
		}
	}
}

// Start is Open and then Run.
func Start(t testing.TB, partitions int, options ...func(*store.Config)) *store.Store {
	t.Helper()
	s := Open(t, partitions, options...)
	Run(t, s)
	return s
}

// noNetwork is enough for a server that has no peers.
type noNetwork struct{ wire.Network }

func (noNetwork) Dial(context.Context, string) (net.Conn, error) {
	return nil, errors.New("this store has no network")
}
