package witness

import (
	"context"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/lab/simnet"
	"github.com/paddockfs/paddock/internal/net/wire"
)

type memoryLedger []byte

func (l *memoryLedger) Load() ([]byte, error)   { return *l, nil }
func (l *memoryLedger) Save(saved []byte) error { *l = saved; return nil }

var (
	peers  = []string{"meta2", "meta3"}
	blocks = []string{"block1", "block2", "block3"}
)

// consult starts the witnesses that are up, on their ledgers, and gives a fresh panel to fn.
func consult(t *testing.T, ledgers map[string]*memoryLedger, up []string, fn func(context.Context, *Panel) error) (err error) {
	synctest.Test(t, func(t *testing.T) {
		network := simnet.New()
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		for _, name := range up {
			if ledgers[name] == nil {
				ledgers[name] = new(memoryLedger)
			}
			node := network.Node(name, paddock.RoleServer)
			server := wire.NewServer(node)
			Serve(server, ledgers[name])
			listener, _ := node.Listen(name)
			go server.Serve(ctx, listener)
		}
		pool := wire.NewPool(network.Node("meta1", paddock.RoleServer))
		defer pool.Close()
		panel := NewPanel(pool, "meta1", blocks)
		panel.Peers = peers
		err = fn(ctx, panel)
	})
	return err
}

func subsets(names []string) (all [][]string) {
	for bits := range 1 << len(names) {
		var subset []string
		for i, name := range names {
			if bits&(1<<i) != 0 {
				subset = append(subset, name)
			}
		}
		all = append(all, subset)
	}
	return all
}

func TestAMarkThatOneQuorumRecordedIsKnownToEveryOther(t *testing.T) {
	var quorums []string
	for _, recorders := range subsets(slices.Concat(peers, blocks)) {
		ledgers := map[string]*memoryLedger{}
		if consult(t, ledgers, recorders, func(ctx context.Context, p *Panel) error { return p.Record(ctx, 7) }) != nil {
			continue
		}
		quorums = append(quorums, strings.Join(recorders, " "))
		for _, askers := range subsets(slices.Concat(peers, blocks)) {
			consult(t, ledgers, askers, func(ctx context.Context, p *Panel) error {
				if p.Ask(ctx) == nil && p.Highest() != 7 {
					t.Errorf("%v recorded a mark that %v do not know", recorders, askers)
				}
				return nil
			})
		}
	}
	for _, enough := range []string{"meta2 meta3", "meta3 block1 block3"} {
		if !slices.Contains(quorums, enough) {
			t.Errorf("%s are not a quorum", enough)
		}
	}
}

func TestOneWitnessThatRemembersOutweighsAQuorumWithDamagedLedgers(t *testing.T) {
	everyone, ledgers := slices.Concat(peers, blocks), map[string]*memoryLedger{}
	consult(t, ledgers, everyone, func(ctx context.Context, p *Panel) error {
		p.known.Marks["meta1"] = 7
		return p.Ask(ctx)
	})
	for _, name := range everyone[:4] {
		(*ledgers[name])[len(*ledgers[name])-5] ^= 0x40
	}
	consult(t, ledgers, everyone, func(ctx context.Context, p *Panel) error {
		if err := p.Ask(ctx); err != nil || p.Highest() != 7 {
			t.Errorf("the mark is %d: %v", p.Highest(), err)
		}
		return nil
	})
}

func TestAMarkThatARecorderHadRecordedIsKnownToEveryQuorum(t *testing.T) {
	for _, blocks := range [][]string{nil, blocks[:1], blocks[:2], blocks} {
		for _, peers := range [][]string{peers, {"meta2", "meta3", "meta4"}} {
			panel, everyone := &Panel{Peers: peers, blocks: blocks}, subsets(slices.Concat(peers, blocks))
			for _, recorders := range everyone {
				recorded := func(addr string) bool { return slices.Contains(recorders, addr) }
				for _, askers := range everyone {
					answered := map[string]bool{}
					for _, addr := range askers {
						answered[addr] = true
					}
					if isHalf(peers, blocks, recorded) && panel.isQuorum(answered) && !slices.ContainsFunc(askers, recorded) {
						t.Errorf("%v recorded a mark that %v do not know", recorders, askers)
					}
				}
			}
		}
	}
}

type slowLedger struct{ memoryLedger }

func (l *slowLedger) Save(saved []byte) error {
	time.Sleep(time.Second)
	return l.memoryLedger.Save(saved)
}

func TestCallsThatWaitForASlowLedgerShareOneSave(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ledger := new(slowLedger)
		w, _ := Serve(wire.NewServer(simnet.New().Node("block1", paddock.RoleServer)), ledger)
		var calls sync.WaitGroup
		for mark := range uint64(50) {
			calls.Go(func() {
				began := time.Now()
				said, err := w.exchange(t.Context(), &statement{Testimony: testimony{Marks: map[string]uint64{"meta1": mark + 1}}})
				if took := time.Since(began); err != nil || took < time.Second || took > 2*time.Second || said.Testimony.Marks["meta1"] <= mark {
					t.Errorf("mark %d took %v and gave %v, %v", mark+1, took, said, err)
				}
			})
			time.Sleep(70 * time.Millisecond)
		}
		calls.Wait()
		if saved := decode(ledger.memoryLedger).Marks["meta1"]; saved != 50 {
			t.Errorf("the ledger has mark %d", saved)
		}
	})
}
