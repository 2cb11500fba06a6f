package check

import (
	"context"
	"log/slog"
	"math"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/lab/simnet"
	"github.com/paddockfs/paddock/internal/lab/storetest"
	"github.com/paddockfs/paddock/internal/meta/job"
	"github.com/paddockfs/paddock/internal/net/route"
	"github.com/paddockfs/paddock/internal/net/wire"
)

func TestAnItemThatCannotBeScrubbedHoldsUpNoOtherAndIsNamed(t *testing.T) {
	const inodes, bad = 3000, 1234
	for _, way := range []string{"fails", "hangs"} {
		t.Run(way, func(t *testing.T) {
			storetest.Bubble(t, func(t *testing.T) {
				var isMended atomic.Bool
				var examined [2]atomic.Uint64
				quiet := slog.New(slog.DiscardHandler)
				db, node := storetest.Start(t, 2), simnet.New().Node("meta", paddock.RoleServer)
				server, pool := wire.NewServer(node), wire.NewPool(node)
				defer pool.Close()
				board := job.NewBoard(server, quiet, nil)
				route.GetMap.Handle(server, func(context.Context, *wire.Empty) (*route.Map, error) {
					return &route.Map{Leads: []route.Lead{{Addr: "meta", Term: 1}, {Addr: "meta", Term: 1}}}, nil
				})
				planMethod.Handle(server, func(context.Context, *planRequest) (*planReply, error) { return &planReply{}, nil })
				examineMethod.Handle(server, func(ctx context.Context, s *slice) (*sliceReply, error) {
					if s.Part != nodesPart || s.From >= inodes {
						return &sliceReply{Next: math.MaxUint64}, nil
					}
					next := min(s.From+uint64(s.Limit), inodes)
					if s.Partition == 0 && s.From <= bad && bad < next && !isMended.Load() {
						if way == "hangs" {
							<-ctx.Done()
						}
						return nil, paddock.ErrCorrupt
					}
					examined[s.Partition].Add(next - s.From)
					return &sliceReply{Next: next}, nil
				})
				listener, err := node.Listen("meta")
				if err != nil {
					t.Fatal(err)
				}
				term, end := context.WithCancel(t.Context())
				var running sync.WaitGroup
				defer running.Wait()
				defer end()
				running.Go(func() { server.Serve(term, listener) })
				s := newScrubber(Config{Store: db, Log: quiet, Jobs: board})
				s.router = route.New(pool, []string{"meta"})
				running.Go(func() { s.run(term) })
				awaitPasses := func(passes uint64) (state *schema.Scrub) {
					for began := time.Now(); state == nil || state.Passes < passes; time.Sleep(time.Second) {
						if err := db.View(t.Context(), paddock.Control, func(tx kv.Tx) error { state = readScrub(tx); return nil }); err != nil || time.Since(began) > time.Hour {
							t.Fatalf("the scrubber stands at %+v: %v", state, err)
						}
					}
					return state
				}

				if time.Sleep(minRest + 20*time.Second); examined[1].Load() != inodes {
					t.Errorf("the other partition has got to %d", examined[1].Load())
				}
				last := awaitPasses(1).Last
				time.Sleep(job.StuckAfter)
				stuck := board.Stuck()
				if examined[0].Load() != inodes-1 || !last.Partial || !last.Tangled || len(stuck) != 1 || !strings.Contains(stuck[0].Item, "1234") {
					t.Errorf("%d were examined, the pass was %+v, and these are stuck: %+v", examined[0].Load(), last, stuck)
				}
				isMended.Store(true)
				if _, err := s.control(t.Context(), &ScrubRequest{Rate: new(int64(1000))}); err != nil {
					t.Fatal(err)
				}
				if last := awaitPasses(2).Last; last.Partial || len(board.Stuck()) > 0 {
					t.Errorf("the next pass was %+v, and these are stuck: %+v", last, board.Stuck())
				}
			})
		})
	}
}
