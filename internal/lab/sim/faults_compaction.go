package sim

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"sync"

	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/block"
	"github.com/paddockfs/paddock/internal/meta/reclaim"
)

// A cache is a file that is overwritten in part during the storm. Each write is whole or absent, so it must end as one of its versions.
type cache struct {
	name          string
	before, after []byte
	confirmed     bool
}

// compactionCalls are those by which pieces are split and moved, and their room is given back.
func compactionCalls() []string {
	return []string{api.TakeArena.Name, block.Fetch.Name, block.Pack.Name, "reclaim.Relocate", block.Resum.Name,
		reclaim.DiscardDead.Name, block.Discard.Name, "reclaim.ListUsed", block.Drop.Name}
}

// interruptMoves has a piece split and every piece moved, and strikes at one of the calls.
func (x *strike) interruptMoves() {
	var causing sync.WaitGroup
	defer causing.Wait()
	cause := &strike{x.schedule, rand.New(rand.NewPCG(x.random.Uint64(), 0))}
	causing.Go(cause.overwriteCache)
	if x.random.IntN(3) > 0 {
		causing.Go(func() { reclaim.Repack(x.ctx, x.router) })
	}
	x.ambushAfter(pick(x.random, compactionCalls()...))
}

func (x *strike) overwriteCache() {
	noise := func(length int) []byte {
		data := make([]byte, length)
		rand.NewChaCha8([32]byte{byte(x.random.Uint32()), byte(x.random.Uint32())}).Read(data)
		return data
	}
	m, c := x.anyMount(), &cache{name: fmt.Sprint("cache", x.random.Uint64()), before: noise(200_000)}
	if m.WriteFile(c.name, c.before) != nil {
		return
	}
	patch, at := noise(20_000+x.random.IntN(80_000)), x.random.IntN(100_000)
	c.after = bytes.Clone(c.before)
	copy(c.after[at:], patch)
	x.caches.Store(c, nil)
	if f, err := m.Open(c.name, os.O_WRONLY); err == nil {
		err = f.Write(patch, int64(at))
		c.confirmed = f.Close() == nil && err == nil
	}
}

// judgeCaches comes once the cluster has healed.
func (s *schedule) judgeCaches() {
	for key := range s.caches.Range {
		c := key.(*cache)
		s.AwaitMounts()
		got, err := s.Mounts[0].ReadFile(c.name)
		if err != nil || !bytes.Equal(got, c.after) && (c.confirmed || !bytes.Equal(got, c.before)) {
			s.Errorf("%s has %d bytes, which are not those that were written; error %v", c.name, len(got), err)
		}
	}
}
