package main

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/cluster"
	"github.com/paddockfs/paddock/internal/lab/simnet"
	"github.com/paddockfs/paddock/internal/net/wire"
	"github.com/paddockfs/paddock/internal/store"
	"github.com/paddockfs/paddock/internal/wait"
)

func TestASurveyWaitsForASlowServerOnlyIfAnotherHearsIt(t *testing.T) {
	for _, heard := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			net := simnet.New()
			for addr, delay := range map[string]time.Duration{"prompt": 0, "slow": 2 * time.Second} {
				node := net.Node(addr, paddock.RoleServer)
				server := wire.NewServer(node)
				store.GetStatus.Handle(server, func(ctx context.Context, _ *wire.Empty) (*store.Status, error) {
					wait.For(ctx, delay)
					return &store.Status{Members: []store.MemberStatus{{Addr: "prompt", Up: true}, {Addr: "slow", Up: heard}}}, nil
				})
				listener, err := node.Listen(addr)
				must(t, err)
				go server.Serve(t.Context(), listener)
			}
			c := &console{config: &cluster.Config{Meta: []cluster.Server{{Addr: "prompt"}}}, pool: wire.NewPool(net.Node("admin", paddock.RoleAdmin))}
			defer c.pool.Close()
			if views := c.memberViews(t.Context()); (views["slow"] != nil) != heard {
				t.Errorf("with the slow server heard %v, the survey has %v", heard, views)
			}
		})
	}
}

func TestStatusOutwaitsAPassingDoubtAndNoMore(t *testing.T) {
	for _, row := range []struct {
		name           string
		up             bool
		doubt, answers time.Duration // how long the server is said to be catching up, and how long surveys are prompt
		want           int
		within         time.Duration
	}{
		{"a passing doubt", true, time.Second, time.Hour, 0, settlingTime},
		{"a server that is behind", true, time.Hour, time.Hour, 1, 3 * time.Second},
		{"a server that is down", false, time.Hour, time.Hour, 1, 0},
		{"a survey that is cut short", true, time.Hour, time.Second, 1, 5 * time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			got := settled(t.Context(), func(ctx context.Context) *status {
				if time.Since(began) >= row.answers {
					<-ctx.Done()
					return &status{}
				}
				s := &status{Leader: "meta1", Servers: []serverStatus{{Name: "meta1", Up: true}, {Name: "meta2", Up: row.up}}}
				if time.Since(began) < row.doubt {
					s.CatchingUp = []string{"meta2"}
				}
				return s
			})
			if took := time.Since(began); len(got.CatchingUp) != row.want || took > row.within {
				t.Errorf("with %s, %v are catching up after %v", row.name, got.CatchingUp, took)
			}
		})
	}
}

func TestUpWaitsForANewServerThatIsCatchingUpAndNotForAnOldOne(t *testing.T) {
	s := &status{Servers: []serverStatus{{Name: "meta1", Up: true, CatchingUp: true}}}
	for _, isNew := range []bool{true, false} {
		if got := s.serves([]cluster.Node{{Name: "meta1"}}, isNew); got == isNew {
			t.Errorf("with the filesystem new %v, it serves %v", isNew, got)
		}
	}
}
