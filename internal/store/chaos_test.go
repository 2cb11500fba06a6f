package store

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/kv"
)

var (
	chaosSeeds = flag.Uint64("chaos.seeds", 3, "how many fault schedules to try")
	chaosFirst = flag.Uint64("chaos.first", 1, "the first schedule's seed")
)

const (
	bankPartitions = 3
	bankAccounts   = 6
	bankClients    = 4
)

// Clients move money between accounts in different partitions, and audit them all,
// while servers fail. The whole history must be linearizable.
func TestTransactionsAreStrictlySerializableUnderFaults(t *testing.T) {
	t.Parallel()
	for seed := *chaosFirst; seed < *chaosFirst+*chaosSeeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			b := &bank{}
			simulate(t, 3, bankPartitions, func(t *testing.T, c *cluster) {
				c.random = rand.New(rand.NewPCG(seed, 0))
				c.net.Seed(seed)
				c.newServer()
				c.slowSyncs(time.Millisecond)
				c.start(c.servers...)
				c.must(c.changeServers(AddServer, c.servers[3]))
				b.run(c, seed, func() {
					for range 8 {
						faults[c.random.IntN(len(faults))](c, c.servers[c.random.IntN(len(c.servers))])
						c.linger()
					}
				})
			})
			b.judge(t)
		})
	}
}

func (c *cluster) linger() {
	time.Sleep(time.Duration(c.random.Int64N(int64(1500 * time.Millisecond))))
}

var faults = []func(*cluster, *server){
	func(c *cluster, s *server) { c.crash(s); c.linger(); c.start(s) },
	func(c *cluster, s *server) { c.stop(s); c.linger(); c.start(s) },
	func(c *cluster, _ *server) { c.crash(c.servers...); c.start(c.servers...) },
	func(c *cluster, s *server) { defer c.net.Isolate(s.name)(); c.linger() },
	func(c *cluster, s *server) { defer s.life.Load().node.Pause()(); c.linger() },
	func(c *cluster, s *server) { defer c.net.Cut(s.name, c.except(s)[c.random.IntN(3)].name)(); c.linger() },
	func(c *cluster, s *server) {
		defer c.net.Stall(s.name, c.except(s)[c.random.IntN(3)].name)()
		c.linger()
	},
	func(c *cluster, s *server) { c.net.Reset(s.name, c.except(s)[c.random.IntN(3)].name) },
	func(c *cluster, s *server) { // a slow disk
		defer s.onSync.Store(s.onSync.Swap(new(func() error { time.Sleep(1200 * time.Millisecond); return nil })))
		time.Sleep(2 * time.Second)
	},
	func(c *cluster, s *server) { // an empty disk
		c.awaitReplicas()
		c.crash(s)
		s.fs = vfs.NewCrashableMem()
		c.start(s)
	},
	func(c *cluster, s *server) { // an older disk
		c.awaitReplicas()
		c.stop(s)
		older := s.copyDisk()
		c.start(s)
		c.linger()
		c.awaitReplicas()
		c.crash(s)
		s.fs = older
		c.start(s)
	},
	func(c *cluster, s *server) { // replicas on the move
		c.awaitReplicas()
		c.must(c.changeServers(DrainServer, s))
		c.linger()
		victim := c.servers[c.random.IntN(len(c.servers))]
		c.crash(victim)
		c.start(victim)
		c.must(c.changeServers(AddServer, s))
	},
}

// A bank records what its clients asked and were told.
type bank struct {
	mu      sync.Mutex
	clock   int64
	history []porcupine.Operation
	// unsure are the transfers that got no answer, by their place in the history.
	unsure map[int]kv.Key
}

type balances [bankAccounts]int64

// A transfer reads From and moves Amount to To by an Add. An audit is a transfer of nothing.
type transfer struct {
	From, To int
	Amount   int64
}

// An answer is the balance that a transfer saw, or all that an audit did.
type answer struct {
	Seen balances
}

func account(i int) kv.Key { return key(paddock.Partition(i%bankPartitions), i) }

func (b *bank) now() int64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.clock++
	return b.clock
}

func (b *bank) record(op porcupine.Operation, receipt kv.Key, sure bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if !sure {
		b.unsure[len(b.history)] = receipt
	}
	b.history = append(b.history, op)
}

func (b *bank) run(c *cluster, seed uint64, meanwhile func()) {
	b.unsure = map[int]kv.Key{}
	ctx, stop := context.WithCancel(context.Background())
	var clients sync.WaitGroup
	defer clients.Wait()
	defer stop()
	for client := range bankClients {
		random := rand.New(rand.NewPCG(seed, uint64(1+client)))
		clients.Go(func() {
			for turn := 0; ctx.Err() == nil; turn++ {
				if l := c.servers[random.IntN(len(c.servers))].life.Load(); l != nil {
					b.act(c.t, l, random, fmt.Sprint(client, "-", turn))
				}
				time.Sleep(time.Duration(random.IntN(80)) * time.Millisecond)
			}
		})
	}
	meanwhile()
	stop()
	clients.Wait()
	c.awaitHealth()
	b.resolve(c)
}

func (b *bank) act(t *testing.T, l *life, random *rand.Rand, name string) {
	ctx, cancel := context.WithTimeout(l.ctx, 2*time.Second)
	defer cancel()
	home, in := paddock.Partition(random.IntN(bankPartitions)), transfer{}
	if random.IntN(3) > 0 {
		in = transfer{random.IntN(bankAccounts), random.IntN(bankAccounts), 1 + random.Int64N(1000)}
	}
	// The receipt tells later whether it took effect. Its bulk makes the logs turn over.
	receipt, byScan := ownKey(paddock.Partition(random.IntN(bankPartitions)), 'z', []byte(name)...), random.IntN(2) == 0
	var out answer
	called := b.now()
	err := l.Update(ctx, home, func(tx kv.Tx) error {
		if in.Amount == 0 {
			out = audit(tx, byScan)
			return nil
		}
		out = answer{}
		out.Seen[in.From] = kv.Counter(tx.Get(account(in.From)))
		tx.Put(account(in.From), kv.CounterValue(out.Seen[in.From]-in.Amount))
		tx.Add(account(in.To), in.Amount)
		tx.Put(receipt, make([]byte, 8<<10))
		return nil
	})
	op := porcupine.Operation{Input: in, Output: out, Call: called, Return: b.now()}
	switch {
	case err == nil:
		b.record(op, receipt, true)
	case !paddock.Transient(err):
		t.Errorf("%+v: %v", in, err)
	case in.Amount != 0:
		if errors.Is(err, paddock.ErrNotLeader) {
			op.Input = nil // it must not have taken effect
		}
		op.Return = math.MaxInt64
		b.record(op, receipt, false)
	}
}

func audit(tx kv.Tx, byScan bool) (out answer) {
	for i := range bankAccounts {
		if !byScan {
			out.Seen[i] = kv.Counter(tx.Get(account(i)))
		} else if i < bankPartitions {
			for _, pair := range tx.Scan(table(paddock.Partition(i)), bankAccounts) {
				out.Seen[pair.Key[3]-'0'] = kv.Counter(pair.Value)
			}
		}
	}
	return out
}

// resolve drops the unanswered transfers that left no receipt, and ends the history with an audit.
func (b *bank) resolve(c *cluster) {
	var resolved []porcupine.Operation
	for i, op := range b.history {
		happened := true
		if receipt, unsure := b.unsure[i]; unsure {
			c.update(receipt.Partition(), func(tx kv.Tx) error { happened = tx.Get(receipt) != nil; return nil })
		}
		if happened && op.Input == nil {
			c.t.Errorf("a transfer that failed with ErrNotLeader took effect")
		} else if happened {
			op.Return = min(op.Return, b.clock+1)
			resolved = append(resolved, op)
		}
	}
	var last answer
	c.update(0, func(tx kv.Tx) error { last = audit(tx, false); return nil })
	b.history = append(resolved, porcupine.Operation{Input: transfer{}, Output: last, Call: b.clock + 2, Return: b.clock + 3})
}

func (b *bank) judge(t *testing.T) {
	model := porcupine.Model{
		Init: func() any { return balances{} },
		Step: func(state, input, output any) (bool, any) {
			s, in, out := state.(balances), input.(transfer), output.(answer)
			if in.Amount == 0 {
				return out.Seen == s, s
			}
			ok := out.Seen[in.From] == s[in.From]
			s[in.From] -= in.Amount
			s[in.To] += in.Amount
			return ok, s
		},
	}
	if len(b.history) < 50 {
		t.Errorf("only %d transactions finished", len(b.history))
	}
	if !porcupine.CheckOperations(model, b.history) {
		t.Errorf("the history of %d transactions is not linearizable", len(b.history))
	}
}
