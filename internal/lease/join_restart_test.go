package lease_test

import (
	"testing"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/lease"
)

func TestARestartIsHeldOnlyIfItsPredecessorWasFenced(t *testing.T) {
	leave := func(f *farm, old *lease.Lease) {
		if err := old.Leave(f.Context()); err != nil {
			f.Fatal(err)
		}
	}
	fence := func(f *farm, old *lease.Lease) { askAsAdmin(f, api.Fence, &api.FenceRequest{Epoch: old.Epoch()}) }
	for name, c := range map[string]struct {
		between    func(f *farm, old *lease.Lease)
		left, held bool
	}{
		"a crash":                      {between: func(*farm, *lease.Lease) {}},
		"a crash and an election":      {between: func(f *farm, _ *lease.Lease) { f.elect() }},
		"a crash just after a leave":   {between: leave},
		"a leave that is forgotten":    {between: func(f *farm, old *lease.Lease) { leave(f, old); time.Sleep(2 * time.Hour) }, left: true},
		"a leave and another's mount":  {between: func(f *farm, old *lease.Lease) { leave(f, old); f.mount("node") }, left: true},
		"a leave and a fence":          {between: func(f *farm, old *lease.Lease) { leave(f, old); fence(f, old) }, left: true, held: true},
		"a fence":                      {between: fence, held: true},
		"a fence that is forgotten":    {between: func(f *farm, old *lease.Lease) { fence(f, old); time.Sleep(2 * time.Hour) }, held: true},
		"the end of the lease":         {between: func(f *farm, _ *lease.Lease) { time.Sleep(3 * f.keeper.Length) }, held: true},
		"another mount of its name":    {between: func(f *farm, _ *lease.Lease) { leave(f, f.mount("node")) }, held: true},
		"a restart that did not serve": {between: func(f *farm, old *lease.Lease) { f.restart(old.AsPredecessor()).Abandon() }},
	} {
		t.Run(name, func(t *testing.T) {
			onFarm(t, func(f *farm) {
				f.lengthenLeases()
				fence(f, f.mount("node")) // a fence from before it joined does not count
				old := f.mount("node")
				old.Abandon()
				c.between(f, old)
				last := old.AsPredecessor()
				last.Left = c.left
				for range 2 {
					next := f.restart(last)
					if held := next.Context().Err() != nil; held != c.held || held == (next.Epoch() > last.Epoch) {
						f.Fatalf("after epoch %d it has epoch %d, and held is %v", last.Epoch, next.Epoch(), held)
					}
					next.Abandon()
					last = next.AsPredecessor()
				}
			})
		})
	}
}

func (f *farm) restart(last lease.Predecessor) *lease.Lease {
	return f.take(f.router("node", paddock.RoleMount), lease.Request{Name: "node", Succeeds: &last})
}
